package simulator

import (
	"slices"
	"sync"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
)

// uplinkPacketSize is the number of bytes after which another connection gets a shared uplink.
const uplinkPacketSize = 8 << 10

// uplink is the link that all connections to the cameras of one FaultSharedUplink share.
type uplink struct {
	bytesPerSecond float64

	mutex     sync.Mutex
	busyUntil clock.Time
}

// newUplink returns a link that carries factor times the bitrate of both streams of all the cameras.
func newUplink(cameras []*camera, factor float64) *uplink {
	link := &uplink{}
	for _, member := range cameras {
		for _, stream := range member.streams {
			link.bytesPerSecond += factor * stream.getBytesPerSecond()
		}
	}
	return link
}

// enqueuePacket returns the time at which a packet of size bytes has passed the link.
func (u *uplink) enqueuePacket(now clock.Time, size int) clock.Time {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	// The link keeps trickleInterval of credit, so that late timers do not lower its rate.
	u.busyUntil = max(u.busyUntil, now.Add(-trickleInterval)).
		Add(time.Duration(float64(size) / u.bytesPerSecond * float64(time.Second)))
	return u.busyUntil
}

// writeThroughUplink queues one packet at a time, so that busy connections get equal shares, as with TCP.
func (c *connection) writeThroughUplink(fault *scheduledFault, data []byte) error {
	for packet := range slices.Chunk(data, uplinkPacketSize) {
		if now := c.simulator.Now(); now < fault.end {
			if _, err := c.waitUntil(min(fault.uplink.enqueuePacket(now, len(packet)), fault.end), nil); err != nil {
				return err
			}
		}
		if err := c.writeSocket(packet); err != nil {
			return err
		}
	}
	return nil
}
