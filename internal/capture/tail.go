package capture

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/framematch"
	"github.com/faircam/faircam/internal/replication"
	"github.com/faircam/faircam/internal/segment"
)

const tailReadTimeout = 5 * time.Second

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
			tail, err = p.readSignatures(ctx, epochs, computeTailInterval(logEnd).Start)
		}
		if err == nil || errors.Is(err, replication.ErrExpired) || errors.Is(err, replication.ErrDataLost) {
			cancel()
		}
	})
	return tail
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
// because a listing would wait for the record node on a failed predecessor's machine.
func (p *pipeline) readSignatures(ctx context.Context, epochs []cluster.Epoch, start clock.Time) (signatures []framematch.Signature, _ error) {
	for _, epoch := range slices.Backward(epochs) {
		if epoch.Import || epoch.Seal == nil {
			continue
		}
		for sequence, end := epoch.Seal.LastSequence, epoch.Seal.End; sequence > 0 && end > start; sequence-- {
			stored, err := p.reader.ReadSegment(ctx, p.id, epoch.Number, sequence)
			if err != nil {
				return nil, err
			}
			frames, _ := segment.ParseFrames(stored.Body.Bytes) // verified by the reader
			if end = stored.Start; stored.End > start {
				signatures = append(framematch.ComputeSignatures(frames), signatures...)
			}
			stored.Body.Release()
		}
	}
	return signatures, nil
}
