package comparison

import (
	"context"
	"fmt"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/simulation/simulator"
)

const concurrentVerifications = 16

// verifyRecordings checks that every frame captured in interval is recorded once, in order and byte
// for byte. It returns their number.
func verifyRecordings(ctx context.Context, running recorder, verifier *simulator.Verifier,
	cameras []simulator.CameraInfo, interval clock.Interval) (int64, error) {
	var frameCount atomic.Int64
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(concurrentVerifications)
	for _, camera := range cameras {
		group.Go(func() error {
			sequences := newSequenceChecker(camera.MainSchedule.GetNextSequence(interval.Start),
				camera.MainSchedule.GetNextSequence(interval.End))
			err := running.readFrames(ctx, camera.ID, interval, func(frame []byte) error {
				frameMarker, err := verifier.VerifyFrame(camera.ID, frame)
				if err != nil {
					return err
				}
				return sequences.checkNext(frameMarker.Sequence)
			})
			if err == nil {
				err = sequences.checkComplete()
			}
			if err != nil {
				return fmt.Errorf("camera %s: %w", camera.ID, err)
			}
			frameCount.Add(int64(sequences.end - sequences.first))
			return nil
		})
	}
	err := group.Wait()
	return frameCount.Load(), err
}

// sequenceChecker expects each sequence of [first, end) once and in order, and ignores all others.
type sequenceChecker struct{ first, next, end uint64 }

func newSequenceChecker(first, end uint64) *sequenceChecker {
	return &sequenceChecker{first: first, next: first, end: end}
}

func (c *sequenceChecker) checkNext(sequence uint64) error {
	if sequence < c.first || sequence >= c.end {
		return nil
	}
	if sequence != c.next {
		return fmt.Errorf("the recording has frame %d of the interval, expected frame %d", sequence-c.first, c.next-c.first)
	}
	c.next++
	return nil
}

func (c *sequenceChecker) checkComplete() error {
	if c.next != c.end {
		return fmt.Errorf("the recording has %d of the interval's %d frames", c.next-c.first, c.end-c.first)
	}
	return nil
}
