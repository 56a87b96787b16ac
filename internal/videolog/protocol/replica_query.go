package protocol

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/media/segment"
)

// Limits of one KindList response, which keep it within a frame.
const (
	MaxListedHeaders = 10_000
	maxPageRuns      = 10_000
)

var allTime = clock.Interval{End: clock.MaxTime}

func (r *Replica) getTail(ctx context.Context, request Request) Response {
	r.mutex.Lock()
	camera := r.getCamera(request.Camera)
	epoch := camera.epochs[request.Epoch]
	if request.Watermark.Sequence > epoch.readerWatermark.Sequence {
		epoch = camera.prepareEpoch(request.Epoch)
		epoch.readerWatermark = request.Watermark
		camera.epochs[request.Epoch] = epoch
	}
	isFenced := request.Epoch <= camera.fencedThrough
	isReconciled := epoch.isAnnounced || r.knowsFences && request.Epoch > camera.newestAtStart
	r.mutex.Unlock()

	stored, err := r.readStoredWatermark(ctx, request)
	if err != nil {
		return describeFailure(err)
	}
	watermark := epoch.watermark.Merge(stored)
	// After a restart nothing else shows expired segments. A seal before them would hide the held ones among them.
	if deleted := r.getLastDeletion(request.Camera, request.Epoch); request.Kind == KindFence && deleted.Run.Epoch == request.Epoch &&
		deleted.Cause == cluster.CauseExpired && !epoch.isAnnounced {
		watermark = watermark.Merge(Watermark{Sequence: deleted.Run.Last, End: deleted.Run.End})
	}
	headers, err := r.config.Store.ListHeaders(ctx, request.Camera, request.Epoch, stored.Sequence, allTime,
		MaxListedHeaders)
	if err != nil {
		return describeFailure(err)
	}
	if r.config.Coded != nil { // The node may have dropped every header that shows these segments.
		watermark = watermark.Merge(r.config.Coded.GetWatermark(request.Camera, request.Epoch))
	}
	return Response{
		Status: StatusOK, Watermark: watermark, Committed: epoch.readerWatermark, Headers: headers,
		Reconciled: isReconciled, Fenced: isFenced, Uptime: r.config.GetUptime(),
	}
}

// GetAnnouncedWatermark returns the highest watermark that an epoch's writer has sent to this incarnation.
func (r *Replica) GetAnnouncedWatermark(camera string, epoch uint32) Watermark {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.getCamera(camera).epochs[epoch].watermark
}

func (r *Replica) getFence(request Request) Response {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	camera, response := r.getCamera(request.Camera), Response{Status: StatusUnknownFences}
	if request.Epoch <= camera.fencedThrough {
		response.Status = StatusFenced
	} else if r.isProvedUnfenced(camera, request.Epoch) {
		response.Status = StatusOK
	}
	if r.knowsFences {
		newest := camera.newestAtStart
		for number := range camera.epochs {
			newest = max(newest, number)
		}
		response.NewestEpoch = &newest
	}
	if response.HasImportMark = request.ImportMark != 0; response.HasImportMark {
		camera.applyImportMark(request)
	}
	for _, span := range camera.copiedSpans {
		isUnproposed := span.Epoch == camera.markedImport && camera.importMark == MarkUnproposed
		if span.Interval().Overlaps(request.Interval) && !isUnproposed {
			response.Runs = append(response.Runs, span)
		}
	}
	return response
}

// recordCopy lets a reader that cannot reach control notice an import.
func (r *Replica) recordCopy(header segment.Header) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.getCamera(header.Camera).addCopiedSpan(header.Epoch, header.Interval())
}

func (c *replicaCamera) addCopiedSpan(epoch uint32, interval clock.Interval) {
	spans := c.copiedSpans
	index, found := slices.BinarySearchFunc(spans, epoch, func(span segment.Run, epoch uint32) int {
		return cmp.Compare(span.Epoch, epoch)
	})
	if !found {
		spans = slices.Insert(spans, index, segment.Run{Epoch: epoch, Start: interval.Start})
	}
	spans[index].Start, spans[index].End = min(spans[index].Start, interval.Start), max(spans[index].End, interval.End)
	c.copiedSpans = spans[max(len(spans)-retainedEpochCount, 0):]
}

// applyImportMark takes the marks in any order.
func (c *replicaCamera) applyImportMark(request Request) {
	if request.Epoch > c.markedImport || request.Epoch == c.markedImport && request.ImportMark > c.importMark {
		c.markedImport, c.importMark = request.Epoch, request.ImportMark
	}
	if request.ImportMark == MarkProposed {
		c.addCopiedSpan(request.Epoch, request.Interval)
	}
}

// readStoredWatermark returns the watermark in the header of the epoch's last local segment.
func (r *Replica) readStoredWatermark(ctx context.Context, request Request) (Watermark, error) {
	runs, err := r.config.Store.ListRuns(ctx, request.Camera, request.Epoch,
		clock.Interval{Start: clock.MaxTime, End: clock.MaxTime}, 1)
	if err != nil || len(runs) == 0 {
		return Watermark{}, err
	}
	headers, err := r.config.Store.ListHeaders(ctx, request.Camera, request.Epoch, runs[len(runs)-1].Last, allTime, 1)
	if err != nil || len(headers) == 0 {
		return Watermark{}, err
	}
	return Watermark{Sequence: headers[0].Watermark}, nil
}

func (r *Replica) listSegments(ctx context.Context, request Request) Response {
	response := Response{Status: StatusOK}
	runLimit := min(request.RunLimit, maxPageRuns) + 1 // with the nearest run before Interval
	// The order of the three reads makes the headers cover the runs, and the last deletion cover any deletion.
	runs, err := r.config.Store.ListRuns(ctx, request.Camera, request.Epoch, request.Interval, runLimit+1)
	if err != nil {
		return describeFailure(err)
	}
	if len(runs) > runLimit && runs[runLimit].Start < request.Interval.End {
		request.Interval.End, response.ListedUntil = runs[runLimit].Start, runs[runLimit].Start
	}
	response.PackedRuns = runs
	if request.Limit > 0 {
		limit := min(request.Limit, MaxListedHeaders)
		if response.Headers, err = r.config.Store.ListHeaders(ctx, request.Camera, request.Epoch, 1, request.Interval,
			limit); err != nil {
			return describeFailure(err)
		}
	}
	if r.config.Coded != nil {
		if err := r.addCodedSegments(ctx, request, runLimit, &response); err != nil {
			return describeFailure(err)
		}
	}
	response.LastDeletion = r.getLastDeletion(request.Camera, request.Epoch)
	return response
}

func (r *Replica) readSegment(ctx context.Context, request Request) Response {
	var stored segment.Segment
	var err error
	if request.Mode != 0 && r.config.Coded != nil {
		stored, err = r.config.Coded.Read(ctx, request.Mode, request.Camera, request.Epoch, request.Sequence)
	} else {
		stored, err = r.config.Store.Read(ctx, request.Camera, request.Epoch, request.Sequence)
	}
	if err == nil {
		return Response{Status: StatusOK, Segment: stored, Provenance: r.findProvenance(request)}
	}
	if !errors.Is(err, segment.ErrCorrupt) && !r.isAbsent(ctx, request) {
		return describeFailure(err)
	}
	response := Response{Status: StatusNotFound}
	if r.config.Coded != nil {
		if run, isCoded := r.config.Coded.FindRun(request.Camera, request.Epoch, request.Sequence); isCoded && request.Mode == ReadDecoded {
			return describeFailure(err) // The other shards may return.
		} else if isCoded {
			response.CodedRuns = PackedRuns{run}
		}
	}
	response.LastDeletion = r.getLastDeletion(request.Camera, request.Epoch)
	return response
}

func (r *Replica) isAbsent(ctx context.Context, request Request) bool {
	headers, err := r.config.Store.ListHeaders(ctx, request.Camera, request.Epoch, request.Sequence, allTime, 1)
	return err == nil && (len(headers) == 0 || headers[0].Sequence != request.Sequence)
}

func (r *Replica) getLastDeletion(camera string, epoch uint32) (deletion LastDeletion) {
	deletion.Run, deletion.Cause = r.config.Store.GetLastDeletion(camera)
	deletion.Sequence = r.config.Store.GetDeletedSequence(camera, epoch)
	return deletion
}
