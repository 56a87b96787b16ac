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
	schedulers     [tierCount]*fairqueue.Scheduler[*Stream]
	streams        []*Stream
	closedDecoders []uint64
	calledAt       time.Time // zero without a request in progress
}

// job is one request. It holds a reference to each frame.
type job struct {
	ticket  fairqueue.Ticket[*Stream]
	tier    tier // of ticket
	request Request
	frames  []queuedFrame
	isProbe bool // see takeFrames
}

func newWorker(stage *Stage) *worker {
	w := &worker{stage: stage, ready: make(chan struct{}, 1)}
	for index := range w.schedulers {
		w.schedulers[index] = fairqueue.NewScheduler[*Stream](fairqueue.Config{Policy: stage.config.Policy, Quantum: quantum.Microseconds()})
	}
	return w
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
	for queue := tierGuaranteed; queue < tierCount; queue++ {
		scheduler := w.schedulers[queue]
		for ticket, found := scheduler.TryPop(); found; ticket, found = scheduler.TryPop() {
			stream, now := ticket.Item, time.Now()
			if ticket.Key == stream.getFlowKey() {
				stream.isQueued[queue] = false
				if index, required := stream.chooseSample(now); stream.worker == w && !stream.isDecoding && index >= 0 && required <= queue {
					next := stream.takeFrames(index)
					next.ticket, next.tier, next.request.ClosedDecoders = ticket, queue, w.closedDecoders
					w.closedDecoders, w.calledAt = nil, now
					return next
				}
				stream.schedule(now)
			}
			scheduler.Done(ticket, 0)
		}
	}
	return nil
}

func (w *worker) runJob(next *job) {
	stream, start := next.ticket.Item, time.Now()
	w.payload = w.payload[:0]
	for _, frame := range next.frames {
		offset := len(w.payload)
		w.payload = appendAnnexB(w.payload, frame.Frame)
		next.request.Frames = append(next.request.Frames, RequestFrame{len(w.payload) - offset, frame.GetPresentationTime()})
		frame.buffer.Release()
	}
	var reply Reply
	data, err := w.process.Call(&next.request, w.payload, &reply)
	if err != nil {
		w.process = nil
	}
	if w.finishAbandonedJob(next, err) {
		return
	}
	picture := detector.Picture{Size: image.Pt(next.request.Width, next.request.Height), Data: data}
	hasPicture, isSample := len(data) == detector.ComputeDataSize(picture.Size), next.request.NeedsPicture
	sample, sink := next.frames[len(next.frames)-1], stream.options.Sink
	if next.isProbe {
		catchesUp := hasPicture && sink.HasChanged(picture)
		w.stage.mutex.Lock()
		isSample = err == nil && stream.finishProbe(sample, catchesUp)
		w.stage.mutex.Unlock()
	}
	var demand detector.Demand
	switch {
	case !isSample || err != nil:
	case hasPicture:
		demand = sink.Emit(reply.Presentation, picture, sample.isGuaranteed)
	case reply.Error != "":
		sink.Skip(detector.SkipDecoderFailed, 1)
	default:
		sink.Skip(detector.NotSampled, 1)
	}

	w.stage.mutex.Lock()
	defer w.stage.mutex.Unlock()
	now := time.Now()
	w.calledAt, stream.isDecoding = time.Time{}, false
	w.schedulers[next.tier].Done(next.ticket, now.Sub(start).Microseconds())
	if err != nil {
		stream.restoreCalledSample()
		w.handleCrash(stream, err)
		return
	}
	if isSample && hasPicture {
		stream.demand = demand
	}
	stream.recordReply(next, reply, hasPicture, now.Sub(start))
	stream.schedule(now)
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
	w.schedulers[next.tier].Done(next.ticket, 0)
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
