package capture

import (
	"runtime"
	"sync/atomic"
	"time"

	"github.com/faircam/faircam/internal/cluster"
)

const maxGatedTickAge = cameraBufferDuration * 3 / 4

// tickGate gives the supervisor and the control client priority over the sessions and the encoder, as Go cannot.
// On a node short of CPU every session is always runnable, so each wakeup of another goroutine takes a round of all of
// them, and the node learned of its moves 10 s late (journal/planner.md). The zero value is open.
type tickGate struct{ lastTick atomic.Pointer[gateTick] }

type gateTick struct {
	time     time.Time
	replaced chan struct{}
}

// recordTick first passes through the run queue, which a goroutine that a timer has woken skips.
func (g *tickGate) recordTick() {
	runtime.Gosched()
	g.replaceTick(&gateTick{time.Now(), make(chan struct{})})
}

// open lets everything pass until the next recordTick.
func (g *tickGate) open() { g.replaceTick(nil) }

func (g *tickGate) replaceTick(next *gateTick) {
	if previous := g.lastTick.Swap(next); previous != nil {
		close(previous.replaced)
	}
}

// waitIfOverdue blocks until the next tick if the last one is older than cluster.MaxTimelyDelay. It opens before the
// cameras discard video, so a supervisor that is blocked for another reason does not stop the recording.
func (g *tickGate) waitIfOverdue() {
	last := g.lastTick.Load()
	if last == nil {
		return
	}
	if age := time.Since(last.time); age > cluster.MaxTimelyDelay && age < maxGatedTickAge {
		select {
		case <-last.replaced:
		case <-time.After(maxGatedTickAge - age):
		}
	}
}
