package archive

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/api/apiclient"
	"github.com/faircam/faircam/internal/api/evidence"
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/base/concurrency"
)

const (
	passInterval = 30 * time.Second
	// Each fullPassInterval, a pass reads all alerts of --alert-age, among which a cell's backlog arrives, and deletes.
	// The others read those of twice that interval.
	fullPassInterval = 30 * time.Minute
	// maxConcurrentCells download at once, each for cellTurnDuration before its pieces are planned again.
	maxConcurrentCells = 32
	cellTurnDuration   = 2 * time.Minute
	// A piece that has failed, has no video or is incomplete waits twice as long each time, up to maxRetryDelay.
	maxRetryDelay = 6 * time.Hour
	// maxCameraMbps bounds a download, so that a compromised cell cannot fill the disk with one reply.
	maxCameraMbps = 1000
	maxKeySize    = 4 << 10
	readSize      = 64 << 10
)

var errIncomplete = errors.New("its cluster cannot read all of the video yet")

type archiver struct {
	*Command
	client    *apiclient.Client
	files     directory
	slots     *semaphore.Weighted
	downloads sync.WaitGroup

	mutex       sync.Mutex
	isCellBusy  map[string]bool
	retries     map[piece]retry
	failedCount int
}

type retry struct {
	delay time.Duration
	at    time.Time
}

func newArchiver(command *Command, client *apiclient.Client, files directory) *archiver {
	return &archiver{
		Command: command, client: client, files: files, slots: semaphore.NewWeighted(maxConcurrentCells),
		isCellBusy: map[string]bool{}, retries: map[piece]retry{},
	}
}

func (a *archiver) runOnce(ctx context.Context) error {
	_, err := a.runPass(ctx, nil, true)
	if a.downloads.Wait(); a.failedCount > 0 {
		err = errors.Join(err, fmt.Errorf("pieces that are not copied: %d", a.failedCount))
	}
	return errors.Join(err, ctx.Err())
}

// runUntilCanceled returns an error only for a refused token, which no later pass can overcome.
func (a *archiver) runUntilCanceled(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer a.downloads.Wait()
	defer cancel()
	var remaining []piece
	var fullPassAt time.Time
	for isRunning := true; isRunning; isRunning = concurrency.Sleep(ctx, passInterval) {
		isFull := time.Since(fullPassAt) > fullPassInterval
		if isFull {
			fullPassAt, remaining = time.Now(), nil
		}
		var err error
		if remaining, err = a.runPass(ctx, remaining, isFull); apiclient.GetStatusCode(err) == http.StatusUnauthorized {
			return err
		} else if err != nil && ctx.Err() == nil {
			fmt.Fprintf(os.Stderr, "%q\n", err)
		}
	}
	return nil
}

// runPass starts the downloads of each cell that has none running. It takes and returns the pieces that are planned.
func (a *archiver) runPass(ctx context.Context, earlier []piece, isFull bool) (remaining []piece, _ error) {
	status, err := a.client.GetStatus(ctx)
	if err != nil {
		return earlier, err
	}
	alertAge := min(a.AlertAge.Duration, cmp.Or(a.Keep.Duration, a.AlertAge.Duration))
	if !isFull {
		alertAge = min(alertAge, 2*fullPassInterval)
	}
	needed, listError := a.listNeeded(ctx, status.Time, alertAge)
	if isFull {
		listError = errors.Join(listError, a.files.setAsideDamagedFiles(needed))
	}
	planned, err := planPieces(a.files, append(needed, earlier...), clock.FromStd(status.Time))
	if a.Once {
		reportUnfinishedPieces(needed, clock.FromStd(status.Time))
	}
	for cell, pieces := range planned {
		remaining = append(remaining, pieces...)
		a.startCell(ctx, cell, pieces)
	}
	if isFull && a.Keep.Duration > 0 {
		err = errors.Join(err, a.deleteOldFiles(ctx, clock.FromStd(status.Time.Add(-a.Keep.Duration))))
	}
	return remaining, errors.Join(listError, err)
}

func reportUnfinishedPieces(needed []piece, now clock.Time) {
	for _, part := range needed {
		if part.End > now {
			fmt.Fprintf(os.Stderr, "%q from %s to %s has not ended, so a later run copies the rest\n", part.camera, part.Start, part.End)
		}
	}
}

func (a *archiver) startCell(ctx context.Context, cell string, pieces []piece) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	maps.DeleteFunc(a.retries, func(_ piece, next retry) bool { return time.Since(next.at) > maxRetryDelay })
	pieces = slices.DeleteFunc(slices.Clone(pieces), func(planned piece) bool { return time.Now().Before(a.retries[planned].at) })
	if a.isCellBusy[cell] || len(pieces) == 0 {
		return
	}
	a.isCellBusy[cell] = true
	a.downloads.Go(func() {
		if a.slots.Acquire(ctx, 1) == nil {
			a.copyPieces(ctx, pieces)
			a.slots.Release(1)
		}
		a.mutex.Lock()
		defer a.mutex.Unlock()
		delete(a.isCellBusy, cell)
	})
}

// copyPieces takes those of one cell.
func (a *archiver) copyPieces(ctx context.Context, pieces []piece) {
	limiter, startTime := rate.NewLimiter(rate.Limit(a.CellMbps*1e6/8), readSize), time.Now()
	for len(pieces) > 0 && ctx.Err() == nil && (a.Once || time.Since(startTime) < cellTurnDuration) {
		requested := pieces[0]
		stored, err := a.copyPiece(ctx, requested, limiter)
		if pieces = pieces[1:]; err == nil && stored.End < requested.End {
			requested.Start = stored.End
			pieces = slices.Insert(pieces, 0, requested)
		} else if err != nil && ctx.Err() == nil {
			a.scheduleRetry(requested, err)
		}
	}
}

func (a *archiver) scheduleRetry(requested piece, cause error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	delay, status := min(max(2*a.retries[requested].delay, passInterval), maxRetryDelay), apiclient.GetStatusCode(cause)
	if status == http.StatusServiceUnavailable { // It cost no video, and the end of a cut must not wait for hours.
		delay = min(delay, 10*passInterval)
	}
	a.retries[requested] = retry{delay, time.Now().Add(delay)}
	if status != http.StatusNotFound && status != http.StatusGone { // Those say that there is no video.
		a.failedCount++
	}
	if delay == passInterval {
		fmt.Fprintf(os.Stderr, "%s from %s to %s is not copied: %q\n", requested.camera, requested.Start, requested.End, cause)
	}
}

func (a *archiver) copyPiece(ctx context.Context, requested piece, limiter *rate.Limiter) (storedFile, error) {
	key, err := a.fetchKey(ctx, requested)
	if err != nil {
		return storedFile{}, err
	}
	response, err := a.client.Open(ctx, apiclient.BuildPath("cameras", requested.camera, "evidence.zip"),
		apiclient.BuildRangeQuery(requested.Start.Std(), requested.End.Std()))
	if err != nil {
		return storedFile{}, err
	}
	defer response.Body.Close()
	maxSize := int64((requested.End.Sub(requested.Start) + time.Minute).Seconds() * maxCameraMbps * 1e6 / 8)
	stored, err := a.files.storeExport(requested, pacedReader{ctx, io.LimitReader(response.Body, maxSize), limiter}, key)
	if err != nil {
		return stored, err
	}
	if a.JSON {
		line, _ := json.Marshal(map[string]string{"file": stored.path}) // It holds one string.
		fmt.Printf("%s\n", line)
	} else {
		fmt.Println(stored.path)
	}
	if !stored.isComplete {
		return stored, errIncomplete
	}
	return stored, nil
}

// fetchKey returns the key that signs the piece, and stores it for a later `faircam verify --key`.
func (a *archiver) fetchKey(ctx context.Context, requested piece) (ed25519.PublicKey, error) {
	response, err := a.client.Open(ctx, "/evidence-key.pem", url.Values{"for_camera": {requested.camera}})
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	data, err := io.ReadAll(io.LimitReader(response.Body, maxKeySize))
	if err != nil {
		return nil, err
	}
	key, err := evidence.ParsePublicKey(data)
	if err != nil {
		return nil, err
	}
	return key, a.files.storeKey(requested.cell, key)
}

// deleteOldFiles deletes a file only on a complete answer that no hold overlaps it. It keeps those of a camera that is
// unreachable or unknown, as after its cell has burnt.
func (a *archiver) deleteOldFiles(ctx context.Context, oldest clock.Time) error {
	cameraIDs, err := a.files.listCameras()
	failures := []error{err}
	for _, id := range cameraIDs {
		files, err := a.files.listFiles(id)
		files = slices.DeleteFunc(files, func(file storedFile) bool { return file.End >= oldest })
		if failures = append(failures, err); len(files) == 0 {
			continue
		}
		camera, err := a.client.GetCamera(ctx, id)
		if err != nil {
			continue
		}
		holds, err := a.client.ListHolds(ctx, id)
		if err != nil {
			continue
		}
		for _, file := range files {
			// A camera that was admitted later is another one, whose holds say nothing about the file.
			if file.End > clock.FromStd(camera.AdmittedAt) && !slices.ContainsFunc(holds, func(hold api.Hold) bool {
				return makePiece("", id, hold.Start, hold.End).Overlaps(file.Interval)
			}) {
				failures = append(failures, os.Remove(file.path))
			}
		}
	}
	return errors.Join(failures...)
}

type pacedReader struct {
	ctx     context.Context
	input   io.Reader
	limiter *rate.Limiter
}

func (r pacedReader) Read(data []byte) (int, error) {
	size, err := r.input.Read(data[:min(len(data), readSize)])
	return size, cmp.Or(r.limiter.WaitN(r.ctx, size), err)
}
