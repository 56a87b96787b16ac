// Package ffmpeg decodes, samples and scales one camera's video in a supervised ffmpeg subprocess. A
// process that is missing, exits or hangs affects only that camera's analysis, and is replaced. Package
// decode uses it for the streams that its shared workers cannot take.
package ffmpeg

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/cenkalti/backoff/v5"
	"golang.org/x/sync/errgroup"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/detector"
	"github.com/faircam/faircam/internal/media"
)

const (
	hangTimeout       = 5 * time.Second
	hangCheckInterval = time.Second
	minRestartDelay   = 250 * time.Millisecond
	maxRestartDelay   = 10 * time.Second
)

// Options configures a Decoder.
type Options struct {
	Logger        *slog.Logger
	Sink          detector.Sink
	SamplingPhase time.Duration // of detector.StartsSlot
}

// Decoder is one camera's decoder.
type Decoder struct {
	options      Options
	queue        frameQueue
	failure      atomic.Pointer[error]
	pictureCount atomic.Int64
	cancel       context.CancelFunc
	done         chan struct{}
}

// Start returns a decoder that emits pictures to options.Sink, one call at a time.
func Start(options Options) *Decoder {
	ctx, cancel := context.WithCancel(context.Background())
	d := &Decoder{options: options, cancel: cancel, done: make(chan struct{})}
	d.queue.ready, d.queue.open = make(chan struct{}, 1), true
	go d.superviseProcess(ctx)
	return d
}

// Decode queues a copy of frame without blocking.
func (d *Decoder) Decode(frame media.Frame) {
	if reason := d.queue.pushFrame(frame); reason != "" {
		d.options.Sink.Skip(reason, 1)
	}
}

// GetError returns why the latest process failed, until another one has produced a picture.
func (d *Decoder) GetError() error {
	if failure := d.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}

// Close kills the process and waits for it.
func (d *Decoder) Close() {
	d.cancel()
	<-d.done
}

func (d *Decoder) superviseProcess(ctx context.Context) {
	defer close(d.done)
	delays := &backoff.ExponentialBackOff{InitialInterval: minRestartDelay, Multiplier: 2, MaxInterval: maxRestartDelay}
	for {
		err := d.runProcess(ctx)
		d.skipFrames(detector.SkipDecoderFailed, d.queue.reset(false))
		if ctx.Err() == nil && d.failure.Swap(&err) == nil {
			d.options.Logger.Warn("video decoder failed", "error", err)
			delays.Reset()
		}
		if !concurrency.Sleep(ctx, delays.NextBackOff()) {
			return
		}
		d.queue.reset(true)
	}
}

// runProcess returns once the process has exited, with an error that tells an operator what to do.
func (d *Decoder) runProcess(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	first, found := d.queue.waitForFrame(ctx)
	if !found {
		return ctx.Err()
	}
	running, err := startProcess(ctx, first.Parameters)
	if err != nil {
		return fmt.Errorf("cannot start ffmpeg (%w): install ffmpeg 5.1 or later on the PATH of the capture node", err)
	}
	group.Go(func() error { return d.writeFrames(ctx, running, first) })
	group.Go(func() error { return d.readPictures(running) })
	group.Go(func() error {
		_, _ = io.Copy(&running.stderr, running.errorOutput)
		return nil
	})
	group.Go(func() error { return d.detectHang(ctx) })
	err = group.Wait()
	_ = running.command.Wait()
	return fmt.Errorf("ffmpeg failed and is restarted (%w; %v; output %q): if this persists, check that the capture node "+
		"has spare CPU time and that its ffmpeg is 5.1 or later and can play sub_url", err, running.command.ProcessState,
		running.stderr.String())
}

func (d *Decoder) writeFrames(ctx context.Context, running *process, first queuedFrame) error {
	for frame, found := first, true; found; frame, found = d.queue.waitForFrame(ctx) {
		err := running.writeFrame(frame.Frame, d.options.SamplingPhase)
		frame.buffer.Release()
		if err != nil {
			return err
		}
	}
	return ctx.Err()
}

func (d *Decoder) readPictures(running *process) error {
	var guaranteedAt clock.Time
	for {
		picture, presentation, err := running.readPicture()
		if err != nil {
			return fmt.Errorf("read picture: %w", err)
		}
		captureTime, omittedCount := d.queue.completeFrames(presentation)
		if captureTime != 0 {
			d.pictureCount.Add(1)
			d.failure.Store(nil)
			d.skipFrames(detector.NotSampled, omittedCount)
			isGuaranteed := captureTime.Sub(guaranteedAt).Abs() > detector.GuaranteedInterval-detector.SlotDuration/2
			if isGuaranteed {
				guaranteedAt = captureTime
			}
			d.options.Sink.Emit(captureTime, picture, isGuaranteed)
		}
	}
}

// detectHang counts checks rather than elapsed time, so that a pause of this process is not a hang.
func (d *Decoder) detectHang(ctx context.Context) error {
	var previousCount int64
	for overdue := time.Duration(0); overdue < hangTimeout; {
		if !concurrency.Sleep(ctx, hangCheckInterval) {
			return ctx.Err()
		}
		overdue += hangCheckInterval
		if count := d.pictureCount.Load(); count != previousCount || !d.queue.isPictureDue() {
			previousCount, overdue = count, 0
		}
	}
	return fmt.Errorf("no picture for %v", hangTimeout)
}

func (d *Decoder) skipFrames(reason string, frameCount int) {
	if frameCount > 0 {
		d.options.Sink.Skip(reason, frameCount)
	}
}
