package protocol

import (
	"slices"
	"time"
)

// A yield ends an epoch without a fence. Its writer numbers no more segments, and stops once the numbered ones are
// acknowledged. No member can then hold a segment beyond its watermark, so that seal is unique: every recovery reaches
// it. The successor therefore records before control has stored the seal, and whichever members fail meanwhile.
const (
	// yieldTimeout is how long a successor waits for the writer's segments in flight before it fences.
	yieldTimeout = time.Second
	// yieldLease is how long a writer numbers no segment after a request to yield.
	yieldLease = 250 * time.Millisecond
)

// yieldRequest is the state of a successor that asks an epoch's writer to yield.
type yieldRequest struct {
	isEnabled  bool // false once the writer has refused or the timeout has passed
	isInFlight bool
	deadline   time.Duration // zero before the first request
}

// requestYield reports whether the recovery must wait for the writer instead of fencing it. Like a fence, the request
// needs canComplete: the successor may have to read the end of the log.
func (r *recovery) requestYield() bool {
	yield, runtime := &r.yield, r.sender.runtime
	if yield.deadline != 0 && runtime.GetUptime() >= yield.deadline {
		yield.isEnabled = false
	}
	if !yield.isEnabled || yield.isInFlight || !r.canComplete() {
		return yield.isEnabled
	}
	if yield.deadline == 0 {
		yield.deadline = runtime.GetUptime() + yieldTimeout
	}
	yield.isInFlight = true
	request := Request{Kind: KindGetWatermark, Camera: r.camera, Epoch: r.epoch.Number, RequestsYield: true}
	runtime.Call(r.epoch.Owner, request, func(response Response) {
		yield.isInFlight = false
		switch {
		case !r.isRunning():
		case response.IsFinal:
			r.proposeUniqueSeal(response.Watermark.toSeal())
		case !response.IsYielding:
			yield.isEnabled = false
			r.fenceMembers()
		}
	})
	return true
}

// yieldEpoch stops the writer if it writes epoch and has no segment in flight. It reports whether the request should be
// repeated.
func (w *Writer) yieldEpoch(epoch uint32) (isYielding bool) {
	switch {
	case !w.isWriting() || epoch != w.epoch.Number && epoch != w.newestEpoch.Number:
		return false
	case w.state == stateActive && w.isDrained():
		w.sender.counters.Yields++
		w.sealOwnEpoch()
		w.stop(ErrFenced)
		return false
	}
	w.yieldsUntil = w.sender.runtime.GetUptime() + yieldLease
	return true
}

// findUniqueSeal returns the unique seal of an epoch, from its decision until maxViewDelay after it was stored.
func (s *Sender) findUniqueSeal(camera string, epoch uint32) (_ Watermark, found bool) {
	index := slices.IndexFunc(s.sealers, func(job *sealer) bool {
		return job.uniqueSeal != nil && job.epoch.Number == epoch && job.camera == camera
	})
	if index < 0 {
		return Watermark{}, false
	}
	return GetSealWatermark(*s.sealers[index].uniqueSeal), true
}
