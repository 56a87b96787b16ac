package capture

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/videolog"
	"github.com/faircam/faircam/internal/videolog/framematch"
	"github.com/faircam/faircam/internal/videolog/segment"
)

const (
	tailReadTimeout    = 5 * time.Second
	historyReadTimeout = time.Second
)

// readTail returns the signatures of the log's last frames, or nil when they cannot be read or this
// node has no frames near them.
func (p *pipeline) readTail(ctx context.Context, logEnd clock.Time) (tail []framematch.Signature) {
	if logEnd < p.startedAt.Add(-maxKeyframeWait) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, tailReadTimeout)
	defer cancel()
	repeatAttempts(ctx, func() {
		epochs, err := p.listEpochsUntil(ctx, logEnd)
		if err == nil {
			writerEpochs := slices.DeleteFunc(slices.Clone(epochs), func(epoch cluster.Epoch) bool { return epoch.Import })
			if tail, err = p.readSignatures(ctx, writerEpochs, computeTailInterval(logEnd).Start); err != nil {
				tail = nil
			}
		}
		if err == nil || errors.Is(err, videolog.ErrExpired) || errors.Is(err, videolog.ErrDataLost) {
			cancel()
		}
	})
	return tail
}

// readHistory returns the signatures of the log's last framematch.SearchDuration, imports included, as far
// as they can be read in historyReadTimeout. It returns nil if this node's frames are known to be newer.
func (p *pipeline) readHistory(ctx context.Context, logEnd clock.Time) []framematch.Signature {
	if logEnd < p.startedAt && !p.hasUnconfirmedTimes.Load() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, historyReadTimeout)
	defer cancel()
	camera, _ := p.control.FetchCamera(ctx, p.id) // an error leaves no epochs
	history, _ := p.readSignatures(ctx, camera.Epochs, logEnd.Add(-framematch.SearchDuration))
	slices.SortStableFunc(history, func(a, b framematch.Signature) int { return cmp.Compare(a.Time, b.Time) })
	return history
}

// listEpochsUntil returns the camera's epochs up to the one whose seal ends at logEnd. After a
// provisional seal there is none.
func (p *pipeline) listEpochsUntil(ctx context.Context, logEnd clock.Time) (_ []cluster.Epoch, err error) {
	isLast := func(epoch cluster.Epoch) bool { return !epoch.Import && epoch.Seal != nil && epoch.Seal.End == logEnd }
	camera, _ := p.control.GetCamera(p.id)
	if !slices.ContainsFunc(camera.Epochs, isLast) {
		camera, err = p.control.FetchCamera(ctx, p.id)
	}
	return camera.Epochs[:slices.IndexFunc(camera.Epochs, isLast)+1], err
}

// readSignatures reads the segments of epochs that end after start. It goes backward from the seals,
// because a listing would wait for the record node on a failed predecessor's machine. With an error
// it returns the signatures that it has read.
func (p *pipeline) readSignatures(ctx context.Context, epochs []cluster.Epoch,
	start clock.Time) (signatures []framematch.Signature, _ error) {
	for _, epoch := range slices.Backward(epochs) {
		if epoch.Seal == nil {
			continue
		}
		for sequence, end := epoch.Seal.LastSequence, epoch.Seal.End; sequence > 0 && end > start; sequence-- {
			stored, err := p.reader.ReadSegment(ctx, p.id, epoch.Number, sequence)
			if err != nil {
				return signatures, err
			}
			frames, _ := segment.ParseFrames(stored.Body.Bytes) // verified by the reader
			end = stored.Start
			if stored.End > start {
				signatures = append(framematch.ComputeSignatures(frames), signatures...)
			}
			stored.Body.Release()
		}
	}
	return signatures, nil
}
