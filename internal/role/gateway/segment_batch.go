package gateway

import (
	"archive/tar"
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/media/segment"
	"github.com/faircam/faircam/internal/role/gateway/auth"
	"github.com/faircam/faircam/internal/role/gateway/window"
)

const (
	// batchReadBudget bounds the estimated bytes of the running and unsent reads of one batch.
	batchReadBudget = 1 << 20
	// batchReadOverhead is charged for each read's goroutine.
	batchReadOverhead = 8 << 10
	// batchFlushInterval bounds how long a slow read withholds the entries that are complete.
	batchFlushInterval = 50 * time.Millisecond
)

func (s *playbackService) addBatchRoutes(routes *router) {
	addStreamRoute(routes, route{
		id: "read_segment_batch", method: http.MethodGet, path: "/segments.tar", role: auth.RoleViewer,
		auditsView: true, servesRecordings: true, servedBy: servedByHub,
		summary: "Read segments of many cameras by ID as one tar archive, in the order in which their reads end",
	}, "application/x-tar", s.writeSegmentBatch)
}

type segmentBatchInput struct {
	ID string `query:"id" doc:"Up to 1000 of CAMERA/SEGMENT_ID, separated by commas. Each names its entry. A failed read has the entry CAMERA/SEGMENT_ID.error with its problem details instead."`
}

// batchItem is one read of a batch.
type batchItem struct {
	name     string
	call     request // for the item's camera
	epoch    uint32
	sequence uint64
	stored   segment.Segment
	err      error
}

func (item *batchItem) estimateMemory() int64 {
	return estimateSegmentSize(&item.call.camera) + batchReadOverhead
}

// parseBatchItems refuses the whole batch if it names a camera that the caller cannot read here.
func (s *playbackService) parseBatchItems(call *request) ([]batchItem, error) {
	names := call.getQueryList("id")
	if len(names) == 0 || len(names) > api.MaxSegmentBatchLength {
		return nil, newFieldProblem("query.id", len(names), fmt.Sprintf("list 1 to %d segments", api.MaxSegmentBatchLength))
	}
	items := make([]batchItem, len(names))
	for index, name := range names {
		cameraID, segmentID, _ := strings.Cut(name, "/")
		item, err := &items[index], error(nil)
		item.name, item.call = name, *call
		if item.epoch, item.sequence, err = segment.ParseID(segmentID); err != nil {
			return nil, newFieldProblem("query.id", name, "use CAMERA/SEGMENT_ID, such as platform-1/1-42")
		}
		if item.call.camera, err = s.authorizer.findCamera(call, cameraID); err != nil {
			call.camera = item.call.camera // for the audit entry of the refusal
			return nil, err
		}
		if cell := s.authorizer.hub.FindCell(cameraID); cell != "" {
			return nil, newFieldProblem("query.id", name, fmt.Sprintf(
				"its camera is in cell %q: send the request to that cell's gateway, or use GET /cameras/ID/segments.tar", cell))
		}
	}
	return items, nil
}

// writeSegmentBatch gives each item the result and the audit entry that readSegment would.
func (s *playbackService) writeSegmentBatch(call *request, _ *segmentBatchInput) error {
	items, err := s.parseBatchItems(call)
	if err != nil {
		return err
	}
	call.isAudited = true
	return s.streams.videoSlots.runInSlot(call, func() error {
		output := s.streams.newBulkWriter(call)
		defer output.Close()
		if err := s.writeBatchItems(call, output, items); !errors.Is(err, http.ErrBodyNotAllowed) {
			return err
		}
		return nil // HEAD stops at the first byte
	})
}

func (s *playbackService) writeBatchItems(call *request, output *bulkWriter, unread []batchItem) error {
	ctx, cancel := context.WithCancel(call.Context)
	finished, runningCount, runningSize := make(chan *batchItem, len(unread)), 0, int64(0)
	defer func() {
		cancel()
		for range runningCount {
			(<-finished).stored.Body.Release()
		}
	}()
	buffered := bufio.NewWriterSize(output, window.ChunkSize)
	archive, flush := tar.NewWriter(buffered), time.NewTicker(batchFlushInterval)
	defer flush.Stop()
	for runningCount > 0 || len(unread) > 0 {
		for ; len(unread) > 0 && runningSize < batchReadBudget; unread = unread[1:] {
			runningCount, runningSize = runningCount+1, runningSize+unread[0].estimateMemory()
			go s.readBatchItem(ctx, &unread[0], finished)
		}
		var err error
		select {
		case item := <-finished:
			runningCount, runningSize = runningCount-1, runningSize-item.estimateMemory()
			err = s.writeBatchItem(call, archive, item)
		case <-flush.C:
			err = buffered.Flush()
		}
		if err != nil {
			return err
		}
	}
	return errors.Join(archive.Close(), buffered.Flush())
}

func (s *playbackService) readBatchItem(ctx context.Context, item *batchItem, finished chan<- *batchItem) {
	ctx, cancel := context.WithTimeout(ctx, defaultRouteTimeout)
	defer cancel()
	item.stored, item.err = s.reader.ReadSegment(ctx, item.call.camera.ID, item.epoch, item.sequence)
	finished <- item
}

func (s *playbackService) writeBatchItem(call *request, archive *tar.Writer, item *batchItem) error {
	defer item.stored.Body.Release()
	if item.call.principal = call.principal; item.err == nil {
		item.err = s.authorizeSegment(&item.call, item.stored.Header)
	}
	if item.err != nil {
		problem := convertError(item.err)
		s.auditor.recordCall(&item.call, problem.Status)
		body, err := json.Marshal(problem)
		return errors.Join(err, writeArchiveEntry(archive, item.name+api.FailedEntrySuffix, time.Time{}, body))
	}
	s.auditor.recordCall(&item.call, http.StatusOK)
	for _, site := range item.call.touchedSites { // The response ends when the caller loses one of them.
		if !slices.Contains(call.touchedSites, site) {
			call.touchedSites = append(call.touchedSites, site)
		}
	}
	return writeArchiveEntry(archive, item.name, item.stored.Start.Std(), item.stored.Body.Bytes)
}
