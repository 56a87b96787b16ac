package rpc

import (
	"errors"
	"os"
	"sync"
	"time"

	"github.com/faircam/faircam/internal/base/tick"
)

// deferredBytes is how much may arrive before it wakes the reader between two ticks. Linux grows the receive buffer to
// hold it, and also wakes the reader when the receive window closes, so deferring does not limit the throughput.
const deferredBytes = 2 << 20

// tickReader reads a socket whose arriving bytes wake nothing.
type tickReader struct {
	socket *socket

	mutex  sync.Mutex // orders the changes of the socket's deadline
	period time.Duration
}

// DeferReads has no effect where SO_RCVLOWAT does not work as on Linux.
func (c *networkFrames) DeferReads(period time.Duration) {
	if c.socket.ticks == nil && setReceiveLowWatermark(c.socket.Conn, deferredBytes) {
		c.socket.ticks = &tickReader{socket: c.socket}
	}
	if r := c.socket.ticks; r != nil {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.period = period
		r.armDeadline()
	}
}

// armDeadline makes a blocked read return at the next tick, or at the caller's deadline if that is sooner. It reports
// whether the caller's deadline is still ahead. The caller holds mutex.
func (r *tickReader) armDeadline() (isAhead bool) {
	now := time.Now()
	deadline := now.Add(tick.GetDelay(r.period))
	if limit := r.socket.readDeadline.Load(); limit != nil && !limit.IsZero() && limit.Before(deadline) {
		deadline = *limit
	}
	_ = r.socket.Conn.SetReadDeadline(deadline) // The read reports a closed socket.
	return deadline.After(now)
}

// Read relies on Go trying the system call before it waits, and on Linux returning fewer bytes than the low watermark to
// a non-blocking read.
func (r *tickReader) Read(output []byte) (int, error) {
	for {
		r.mutex.Lock()
		isAhead := r.armDeadline()
		r.mutex.Unlock()
		if count, err := r.socket.Conn.Read(output); !isAhead || !errors.Is(err, os.ErrDeadlineExceeded) {
			return count, err
		}
	}
}
