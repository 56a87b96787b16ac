package decode

import (
	"errors"
	"image"
	"slices"
	"time"

	"github.com/cenkalti/backoff/v5"

	"github.com/faircam/faircam/internal/base/fairqueue"
	"github.com/faircam/faircam/internal/base/subprocess"
	"github.com/faircam/faircam/internal/detector"
	"github.com/faircam/faircam/internal/detector/companion"
	"github.com/faircam/faircam/internal/media"
	"github.com/faircam/faircam/internal/media/bitstream"
)

// worker is one companion process with the streams whose decoders it holds.
type worker struct {
	stage *Stage
	ready chan struct{}
	// process and payload belong to run.
	process *companion.Process
	payload []byte

	// The stage's mutex protects the rest.
	scheduler      *fairqueue.Scheduler[*Stream]
	streams        []*Stream
	closedDecoders []uint64
	calledAt       time.Time // zero without a request in progress
}

// job is one request. It holds a reference to each frame.
type job struct {
	ticket  fairqueue.Ticket[*Stream]
	request Request
	frames  []queuedFrame
}

func newWorker(stage *Stage) *worker {
	return &worker{stage: stage, ready: make(chan struct{}, 1), scheduler: fairqueue.NewScheduler[*Stream](
		fairqueue.Config{Policy: stage.config.Policy, Quantum: quantum.Microseconds()})}
}

func (w *worker) isStalled(now time.Time) bool {
	return !w.calledAt.IsZero() && now.Sub(w.calledAt) > maxWait
}

func (w *worker) computeLoad() (load float64) {
	for _, stream := range w.streams {
		load += stream.getLoad()
	}
	return load
}

func (w *worker) run() {
	for ctx := w.stage.ctx; ctx.Err() == nil; {
		if w.process == nil && !w.startProcess() {
			return
		}
		if next := w.takeJob(); next != nil {
			w.runJob(next)
			continue
		}
		select {
		case <-w.ready:
		case <-ctx.Done():
		}
	}
	if w.process != nil {
		w.process.Close()
	}
}

// startProcess returns false if the worker should end.
func (w *worker) startProcess() bool {
	process, err := backoff.Retry(w.stage.ctx, func() (*companion.Process, error) {
		process, err := companion.Start(w.stage.ctx, Command)
		if errors.Is(err, companion.ErrUnavailable) {
			err = backoff.Permanent(err)
		}
		return process, err
	}, backoff.WithBackOff(&backoff.ZeroBackOff{}), backoff.WithMaxTries(maxCrashCount+1))
	if err == nil {
		subprocess.LowerPriority(process.GetPID())
		w.process = process
	} else if w.stage.ctx.Err() == nil {
		// An ffmpeg decoder reports its own errors and retries.
		w.stage.mutex.Lock()
		defer w.stage.mutex.Unlock()
		w.stage.markUnavailable(err)
	}
	return err == nil
}

func (w *worker) takeJob() *job {
	w.stage.mutex.Lock()
	defer w.stage.mutex.Unlock()
	for {
		ticket, found := w.scheduler.TryPop()
		if !found {
			return nil
		}
		stream := ticket.Item
		if ticket.Key == stream.getFlowKey() {
			stream.isQueued = false
			if stream.worker == w && stream.nextIndex < len(stream.frames) {
				next := stream.takeFrames()
				next.ticket, next.request.ClosedDecoders = ticket, w.closedDecoders
				w.closedDecoders, w.calledAt = nil, time.Now()
				return next
			}
		}
		w.scheduler.Done(ticket, 0)
	}
}

func (w *worker) runJob(next *job) {
	stream, start := next.ticket.Item, time.Now()
	w.payload = w.payload[:0]
	freshCount := 0
	for _, frame := range next.frames {
		offset := len(w.payload)
		w.payload = appendAnnexB(w.payload, frame.Frame)
		next.request.Frames = append(next.request.Frames,
			RequestFrame{len(w.payload) - offset, frame.Time.Add(frame.PresentationOffset), frame.isReplay})
		if !frame.isReplay {
			freshCount++
		}
		frame.buffer.Release()
	}
	var reply Reply
	data, err := w.process.Call(&next.request, w.payload, &reply)
	if err != nil {
		w.process, reply.FailedCount = nil, freshCount
	}
	if w.finishAbandonedJob(next, err) {
		return
	}
	picture := detector.Picture{Size: image.Pt(next.request.Width, next.request.Height), Data: data}
	if len(data) == detector.ComputeDataSize(picture.Size) && freshCount > 0 {
		stream.options.Sink.Emit(reply.Presentation, picture)
		freshCount--
	}
	failedCount := min(reply.FailedCount, freshCount)
	stream.skipFrames(detector.SkipDecoderFailed, failedCount)
	stream.skipFrames(detector.NotSampled, freshCount-failedCount)

	w.stage.mutex.Lock()
	defer w.stage.mutex.Unlock()
	elapsed := time.Since(start)
	w.calledAt, stream.isDecoding = time.Time{}, false
	w.scheduler.Done(next.ticket, elapsed.Microseconds())
	if err != nil {
		w.handleCrash(stream, err)
		return
	}
	stream.recordReply(reply, len(data) > 0, elapsed/time.Duration(len(next.frames)))
}

// finishAbandonedJob notes that the job's call has returned, and reports whether its stream had abandoned it.
func (w *worker) finishAbandonedJob(next *job, callError error) bool {
	w.stage.mutex.Lock()
	defer w.stage.mutex.Unlock()
	stream := next.ticket.Item
	if stream.decoderID == next.request.Decoder {
		stream.calledAt = time.Time{}
		return false
	}
	w.scheduler.Done(next.ticket, 0)
	if callError != nil {
		w.handleCrash(stream, callError)
	} else { // The request was only slow, so the next one gets more time.
		stream.frameCost += (time.Since(w.calledAt) - stream.frameCost) / costSmoothing
	}
	w.calledAt, stream.hasAbandonedCall = time.Time{}, false
	return true
}

// handleCrash restarts every decoder of the worker from its stream's last keyframe.
func (w *worker) handleCrash(active *Stream, cause error) {
	if w.stage.ctx.Err() != nil {
		return
	}
	w.stage.config.Logger.Warn("decoding worker is restarted", "camera", active.options.Camera, "error", cause)
	active.crashCount++
	if active.crashCount >= maxCrashCount && active.worker != nil {
		active.isolate()
	}
	for _, stream := range slices.Clone(w.streams) {
		stream.moveTo(w)
	}
}

// appendAnnexB appends the frame's NAL units with start codes, and a keyframe's parameter sets.
func appendAnnexB(output []byte, frame media.Frame) []byte {
	start := len(output)
	output = bitstream.AppendSelfContained(output, frame)
	end := start
	for nalUnit := range media.NALUnits(output[start:]) {
		end += copy(output[end:], "\x00\x00\x00\x01")
		end += copy(output[end:], nalUnit)
	}
	return output[:end]
}
