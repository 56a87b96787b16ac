package emulation

import (
	"context"
	"net"
	"sync"
	"time"

	"github.com/faircam/faircam/internal/base/concurrency"
)

const (
	// TCP's first retransmission timeouts, which double while a link is cut.
	dataRetransmissionTimeout, handshakeRetransmissionTimeout = 200 * time.Millisecond, time.Second
	// A relay forwards chunks that take chunkDuration at the link's rate, within these sizes.
	chunkDuration              = 2 * time.Millisecond
	minChunkSize, maxChunkSize = 1460, 64 << 10
	// maxChunksInFlight bounds the delayed bytes of one direction of a connection.
	maxChunksInFlight = 256
)

// WideAreaLink carries the TCP connections of its relays with a delay and a rate, and can be cut silently. It needs no
// privileges and works between hosts. Connections share the rate in turns, as behind a router with fair queuing, and a
// sender's kernel measures only the round trip to the relay.
type WideAreaLink struct {
	delay    time.Duration
	lifetime context.Context
	stop     context.CancelFunc

	mutex    sync.Mutex
	cutCount int
	// rates has the limits in Mbit/s, by name. The lowest applies.
	rates map[string]float64
	// busyUntil is when each direction has sent the chunks that it has accepted.
	busyUntil [2]time.Time
}

// NewWideAreaLink returns a link with a one-way delay, and with mbps in each direction unless that is zero.
func NewWideAreaLink(delay time.Duration, mbps float64) *WideAreaLink {
	l := &WideAreaLink{delay: delay, rates: map[string]float64{"": mbps}}
	l.lifetime, l.stop = context.WithCancel(context.Background())
	return l
}

// Close ends all relays and connections.
func (l *WideAreaLink) Close() { l.stop() }

// Cut passes no byte, handshake or close until heal is called. Cuts may overlap.
func (l *WideAreaLink) Cut() (heal func()) {
	addCuts := func(count int) {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.cutCount += count
	}
	addCuts(1)
	return func() { addCuts(-1) }
}

// SetRate replaces the limit called name. Zero removes it.
func (l *WideAreaLink) SetRate(name string, mbps float64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.rates[name] = mbps
}

// Relay forwards the connections of listener to target until Close.
func (l *WideAreaLink) Relay(listener net.Listener, target string) {
	context.AfterFunc(l.lifetime, func() { _ = listener.Close() })
	go func() {
		for {
			client, err := listener.Accept()
			if err != nil {
				return
			}
			go l.relayConnection(client, target)
		}
	}()
}

func (l *WideAreaLink) relayConnection(client net.Conn, target string) {
	defer client.Close()
	l.retransmitDuringCut(handshakeRetransmissionTimeout)
	concurrency.Sleep(l.lifetime, 2*l.delay)
	server, err := new(net.Dialer).DialContext(l.lifetime, "tcp", target)
	if err != nil {
		return
	}
	defer server.Close()
	defer context.AfterFunc(l.lifetime, func() { _, _ = client.Close(), server.Close() })()
	var directions sync.WaitGroup
	directions.Go(func() { l.relayBytes(0, client, server) })
	directions.Go(func() { l.relayBytes(1, server, client) })
	directions.Wait()
}

// chunk is data on its way, or without data the end of the stream.
type chunk struct {
	data        []byte
	arrivalTime time.Time
}

// relayBytes closes output after the end of input, which also ends the opposite direction.
func (l *WideAreaLink) relayBytes(direction int, input, output net.Conn) {
	if connection, isTCP := input.(*net.TCPConn); isTCP {
		_ = connection.SetReadBuffer(maxChunkSize) // A larger buffer only hides the rate from the sender for longer.
	}
	chunks := make(chan chunk, maxChunksInFlight)
	go func() {
		defer close(chunks)
		for buffer, err := make([]byte, maxChunkSize), error(nil); err == nil; {
			var size int
			size, err = input.Read(buffer[:l.getChunkSize()])
			l.retransmitDuringCut(dataRetransmissionTimeout)
			sentAt := l.reserveTransmission(direction, size)
			chunks <- chunk{append([]byte(nil), buffer[:size]...), sentAt.Add(l.delay)}
			concurrency.Sleep(l.lifetime, time.Until(sentAt)-chunkDuration) // The overlap absorbs a late wakeup.
		}
	}()
	for next := range chunks {
		concurrency.Sleep(l.lifetime, time.Until(next.arrivalTime))
		if len(next.data) == 0 {
			continue
		} else if _, err := output.Write(next.data); err != nil {
			_ = input.Close()
		}
	}
	_ = output.Close()
}

// retransmitDuringCut returns at the first attempt that finds the link intact.
func (l *WideAreaLink) retransmitDuringCut(timeout time.Duration) {
	isCut := func() bool {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		return l.cutCount > 0
	}
	for isCut() && concurrency.Sleep(l.lifetime, timeout) {
		timeout *= 2
	}
}

// getByteRate returns zero for no limit. It requires the mutex.
func (l *WideAreaLink) getByteRate() (lowest float64) {
	for _, mbps := range l.rates {
		if rate := mbps * 1e6 / 8; rate > 0 && (lowest == 0 || rate < lowest) {
			lowest = rate
		}
	}
	return lowest
}

func (l *WideAreaLink) getChunkSize() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if rate := l.getByteRate(); rate > 0 {
		return min(max(int(rate*chunkDuration.Seconds()), minChunkSize), maxChunkSize)
	}
	return maxChunkSize
}

// reserveTransmission returns when the link has sent size more bytes.
func (l *WideAreaLink) reserveTransmission(direction, size int) time.Time {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	end, rate := time.Now(), l.getByteRate()
	if rate > 0 {
		end = end.Add(max(l.busyUntil[direction].Sub(end), 0) + time.Duration(float64(size)/rate*float64(time.Second)))
	}
	l.busyUntil[direction] = end
	return end
}
