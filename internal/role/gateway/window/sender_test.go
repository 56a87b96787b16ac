package window

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/faircam/faircam/internal/testutil/clocktest"
)

// fakeLink is an unbounded FIFO queue with a fixed rate.
type fakeLink struct {
	mbps      float64
	busyUntil time.Time
	maxDelay  time.Duration
}

func (l *fakeLink) passBytes(arrival time.Time, size int64) (departure time.Time) {
	if l.busyUntil.Before(arrival) {
		l.busyUntil = arrival
	}
	l.maxDelay = max(l.maxDelay, l.busyUntil.Sub(arrival))
	l.busyUntil = l.busyUntil.Add(time.Duration(float64(size) * 8 / l.mbps * float64(time.Microsecond)))
	return l.busyUntil
}

// fakeClient is a destination behind the gateway's link and its own.
type fakeClient struct {
	network       *fakeNetwork
	link          fakeLink
	roundTripTime time.Duration
	isDead        bool
	receivedSize  int64
}

// fakeSocket sends whatever is written at once, as TCP does with a large congestion window.
type fakeSocket struct {
	client           *fakeClient
	acknowledgedSize int64
	writtenSize      int64
	inFlight         []fakeChunk
}

type fakeChunk struct {
	size    int64
	ackTime time.Time
}

func (s *fakeSocket) GetState() SocketState {
	s.client.network.mutex.Lock()
	defer s.client.network.mutex.Unlock()
	for len(s.inFlight) > 0 && !s.inFlight[0].ackTime.After(time.Now()) && (!s.client.isDead || s.client.network.isClosed) {
		s.client.receivedSize += s.inFlight[0].size
		s.inFlight, s.acknowledgedSize = s.inFlight[1:], s.acknowledgedSize+s.inFlight[0].size
	}
	return SocketState{
		AcknowledgedSize: s.acknowledgedSize, InFlightSize: s.writtenSize - s.acknowledgedSize, ReceiveWindow: 1 << 30,
		SegmentSize: 1448, MinRoundTripTime: s.client.roundTripTime,
	}
}

func (s *fakeSocket) writeChunk(size int64) {
	network := s.client.network
	network.mutex.Lock()
	defer network.mutex.Unlock()
	arrival := s.client.link.passBytes(network.link.passBytes(time.Now(), size), size)
	s.inFlight, s.writtenSize = append(s.inFlight, fakeChunk{size, arrival.Add(s.client.roundTripTime)}), s.writtenSize+size
}

type fakeNetwork struct {
	ctx    context.Context
	sender *Sender
	flows  sync.WaitGroup

	mutex    sync.Mutex
	link     fakeLink
	clients  []*fakeClient
	isClosed bool
	// scalesRequests applies to the flows of further clients.
	scalesRequests bool
}

// runOnNetwork also checks that the sender keeps no state once all flows are closed.
func runOnNetwork(t *testing.T, gatewayMbps float64, test func(*testing.T, *fakeNetwork)) {
	clocktest.Run(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		n := &fakeNetwork{ctx: ctx, sender: NewSender(), link: fakeLink{mbps: gatewayMbps}}
		test(t, n)
		cancel()
		n.flows.Wait()
		n.update(func() { n.isClosed = true })
		time.Sleep(time.Minute)
		n.sender.mutex.Lock()
		defer n.sender.mutex.Unlock()
		assert.Empty(t, n.sender.connections)
		assert.Empty(t, n.sender.destinations)
		assert.Zero(t, n.sender.links["gateway"].used)
	})
}

func (n *fakeNetwork) update(change func()) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	change()
}

// addClient starts flowCount downloads that always have more to send.
func (n *fakeNetwork) addClient(mbps float64, roundTripTime time.Duration, flowCount int) *fakeClient {
	client := &fakeClient{network: n, link: fakeLink{mbps: mbps}, roundTripTime: roundTripTime}
	n.clients = append(n.clients, client)
	for range flowCount {
		socket := &fakeSocket{client: client}
		flow := n.sender.openSocketFlow(socket, route{"gateway", fmt.Sprint(len(n.clients))})
		flow.ScalesRequests = n.scalesRequests
		n.flows.Go(func() {
			defer flow.Close()
			for {
				request := flow.Request(ChunkSize)
				select {
				case <-request.Granted:
				case <-n.ctx.Done():
					return
				}
				socket.writeChunk(int64(request.Size))
				request.Finish()
			}
		})
	}
	return client
}

// measureRates lets the windows settle, and returns each client's Mbit/s. It resets every link's maxDelay first.
func (n *fakeNetwork) measureRates() (rates []float64) {
	const duration = 2 * time.Second
	time.Sleep(duration)
	n.update(func() {
		n.link.maxDelay = 0
		for _, client := range n.clients {
			client.receivedSize, client.link.maxDelay = 0, 0
		}
	})
	time.Sleep(duration)
	n.update(func() {
		for _, client := range n.clients {
			rates = append(rates, float64(client.receivedSize)*8/1e6/duration.Seconds())
		}
	})
	return rates
}

func (n *fakeNetwork) getMaxDelay(link *fakeLink) (delay time.Duration) {
	n.update(func() { delay = link.maxDelay })
	return delay
}

const (
	nearRoundTrip = 500 * time.Microsecond
	unlimitedMbps = 100_000
)

func TestGatewayLinkStaysFullWithAShortQueue(t *testing.T) {
	runOnNetwork(t, 1000, func(t *testing.T, n *fakeNetwork) {
		for index := range 20 {
			n.addClient(unlimitedMbps, nearRoundTrip, 1+index)
		}
		n.measureRates()
		n.update(func() { n.link.mbps = 100 })
		time.Sleep(time.Second)
		assert.Less(t, n.getMaxDelay(&n.link), 300*time.Millisecond, "while the limit falls")
		for _, rate := range n.measureRates() {
			assert.InEpsilon(t, 100.0/20, rate, 0.15, "each client has the same share, whatever its number of flows")
		}
		assert.Less(t, n.getMaxDelay(&n.link), 3*linkSettings.targetDelay)
	})
}

func TestSlowClientHasAShortQueueAndSlowsNoOther(t *testing.T) {
	runOnNetwork(t, 1000, func(t *testing.T, n *fakeNetwork) {
		slow := n.addClient(20, nearRoundTrip, 50)
		n.addClient(unlimitedMbps, nearRoundTrip, 1)
		rates := n.measureRates()
		assert.InEpsilon(t, 20, rates[0], 0.1)
		assert.Greater(t, rates[1], 900.0)
		assert.Less(t, n.getMaxDelay(&slow.link), 100*time.Millisecond)
	})
}

func TestDistantClientFillsItsLinkAndSlowsNoOther(t *testing.T) {
	runOnNetwork(t, 1000, func(t *testing.T, n *fakeNetwork) {
		distant := n.addClient(200, 100*time.Millisecond, 4)
		assert.Greater(t, n.measureRates()[0], 180.0)
		n.addClient(unlimitedMbps, nearRoundTrip, 1)
		rates := n.measureRates()
		assert.Greater(t, rates[0], 150.0)
		assert.Greater(t, rates[1], 750.0)
		assert.Less(t, n.getMaxDelay(&distant.link), 100*time.Millisecond)
	})
}

func TestDeadClientsSlowNoOther(t *testing.T) {
	runOnNetwork(t, 1000, func(t *testing.T, n *fakeNetwork) {
		for range 6 {
			n.addClient(unlimitedMbps, nearRoundTrip, 10)
		}
		n.measureRates()
		n.update(func() {
			for _, client := range n.clients[1:] {
				client.isDead = true
			}
		})
		assert.Greater(t, n.measureRates()[0], 900.0)
	})
}

func TestReadsKeepTheInboundQueueShortBesideAHungDisk(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		const readSize, mbps, duration = 500_000, 150, 5 * time.Second
		ctx, cancel := context.WithTimeout(t.Context(), duration)
		defer cancel()
		limiter, n, readCount := NewReadLimiter(), &fakeNetwork{link: fakeLink{mbps: mbps}}, 0
		read := func() error {
			var arrival time.Time
			n.update(func() { arrival, readCount = n.link.passBytes(time.Now(), readSize), readCount+1 })
			time.Sleep(time.Until(arrival))
			return nil
		}
		for index := range 100 {
			n.flows.Go(func() {
				for ctx.Err() == nil {
					_ = limiter.RunRead(ctx, fmt.Sprint(index), readSize, func() error {
						if index%10 == 0 {
							<-ctx.Done()
							return ctx.Err()
						}
						return read()
					})
				}
			})
		}
		time.Sleep(duration / 2)
		start := time.Now()
		assert.NoError(t, limiter.RunRead(WithPriority(ctx), "1", readSize, read))
		assert.Less(t, time.Since(start), 300*time.Millisecond, "a playback starts ahead of 2 s of waiting reads")
		n.flows.Wait()
		assert.Less(t, n.link.maxDelay, 200*time.Millisecond)
		assert.Greater(t, float64(readCount)*readSize*8/1e6/duration.Seconds(), 0.85*mbps)
		assert.Empty(t, limiter.readCounts)
	})
}

// A burst raises the limit to its maximum before the rate falls.
func TestReadQueueStaysShortWhenTheLinkRateFalls(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		const readSize, playerCount, duration = 500_000, 100, 8 * time.Second
		limiter, n := NewReadLimiter(), &fakeNetwork{link: fakeLink{mbps: 10_000}}
		read := func() error {
			var arrival time.Time
			n.update(func() { arrival = n.link.passBytes(time.Now(), readSize) })
			time.Sleep(time.Until(arrival) + 5*time.Millisecond)
			return nil
		}
		for index := range playerCount {
			n.flows.Go(func() {
				for startTime := time.Now(); time.Since(startTime) < duration; {
					assert.NoError(t, limiter.RunRead(t.Context(), fmt.Sprint(index), readSize, read))
					if time.Since(startTime) > time.Second {
						time.Sleep(time.Second/2 + time.Duration(index)*time.Second/playerCount)
					}
				}
			})
		}
		time.Sleep(duration / 2)
		limiter.updateWindow(func() { assert.Equal(t, readSettings.maxLimit, limiter.window.limit) })
		n.update(func() { n.link.mbps, n.link.maxDelay = 150, 0 })
		n.flows.Wait()
		assert.Less(t, n.link.maxDelay, 200*time.Millisecond)
	})
}

func TestScaledRequestsFillAStationsLinkWithAShortQueue(t *testing.T) {
	for _, mbps := range []float64{1, 2, 100} {
		for _, roundTripTime := range []time.Duration{nearRoundTrip, 40 * time.Millisecond} {
			runOnNetwork(t, 1000, func(t *testing.T, n *fakeNetwork) {
				n.scalesRequests = true
				hub := n.addClient(mbps, roundTripTime, 6)
				assert.Greater(t, n.measureRates()[0], 0.8*mbps, "%v Mbit/s, %s", mbps, roundTripTime)
				assert.Less(t, n.getMaxDelay(&hub.link), 150*time.Millisecond, "%v Mbit/s, %s", mbps, roundTripTime)
			})
		}
	}
}
