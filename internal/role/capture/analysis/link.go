package analysis

import (
	"context"
	"fmt"
	"image"
	"slices"
	"sync"
	"time"

	"github.com/faircam/faircam/internal/base/bufferpool"
	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/base/fairqueue"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/rpc"
	"github.com/faircam/faircam/internal/detector"
)

const (
	dialTimeout    = 2 * time.Second
	redialInterval = 200 * time.Millisecond
	maxWindow      = 4096
	// The wait before a probe doubles with each recent suspension or failed probe.
	minProbeInterval  = 20 * time.Millisecond
	maxProbeInterval  = time.Second
	probeBackoffReset = 5 * time.Second
	// latencySmoothing is the number of results over which a link's latency is averaged.
	latencySmoothing = 8
	// A link that has been unused for idleDiscountPeriod is assumed twice as fast as last measured,
	// so that every link is tried again.
	idleDiscountPeriod = 200 * time.Millisecond
)

// request is a frame that a link has accepted and its detector has not answered.
type request struct {
	header        detector.RequestHeader
	frame         analysisFrame
	sentAt        time.Time
	lane          *Lane // nil for a probe
	ticket        fairqueue.Ticket[*Lane]
	pictureBounds [2]int // of the link's last reply
}

// link is the connection to one detect node for one method.
type link struct {
	pool          *pool
	name, address string
	stop          context.CancelFunc

	// The dispatcher's mutex protects the rest.
	disconnect    context.CancelFunc // ends the current connection
	sendQueue     chan *request
	credit        detector.Reply // the last reply; Window is zero without a connection
	outstanding   []*request     // in the order sent
	sentAt        time.Time
	latency       time.Duration
	suspended     bool // it gets probes only
	suspendedAt   time.Time
	probeInterval time.Duration
	nextProbeAt   time.Time
}

func startLink(pool *pool, node cluster.Node) *link {
	ctx, cancel := context.WithCancel(pool.dispatcher.ctx)
	l := &link{pool: pool, name: node.Name, address: node.Address, stop: cancel}
	pool.dispatcher.group.Go(func() {
		for {
			l.handleDisconnect(l.runConnection(ctx))
			if !concurrency.Sleep(ctx, redialInterval) {
				return
			}
		}
	})
	return l
}

func (l *link) connectsTo(node cluster.Node) bool {
	return l.name == node.Name && l.address == node.Address
}

func (l *link) runConnection(ctx context.Context) error {
	dispatcher := l.pool.dispatcher
	var writer sync.WaitGroup
	defer writer.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	handshakeTimer := time.AfterFunc(dialTimeout, cancel)
	defer handshakeTimer.Stop()
	conn, err := detector.Protocol.Dial(ctx, dispatcher.config.Client, l.address)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	if err := conn.WriteFrame(detector.KindHello, []byte(l.pool.detector)); err != nil {
		return err
	}
	reply, err := detector.ReadReply(conn)
	handshakeTimer.Stop()

	sendQueue := make(chan *request, maxWindow)
	dispatcher.mutex.Lock()
	l.disconnect, l.sendQueue = cancel, sendQueue
	dispatcher.mutex.Unlock()
	writer.Go(func() {
		defer cancel()
		writeRequests(ctx, conn, sendQueue)
	})
	for ; err == nil; reply, err = detector.ReadReply(conn) {
		l.handleReply(reply)
	}
	return err
}

// writeRequests sends the waiting requests, up to one batch in each write.
func writeRequests(ctx context.Context, conn *rpc.FrameConn, sendQueue <-chan *request) {
	var batch []*request
	for {
		select {
		case <-ctx.Done():
			return
		case next := <-sendQueue:
			batch = append(batch, next)
			if len(sendQueue) > 0 && len(batch) < detector.MaxBatchSize {
				continue
			}
			if writeBatch(conn, batch) != nil {
				return
			}
			batch = batch[:0]
		}
	}
}

// writeBatch releases the writer's reference to each frame.
func writeBatch(conn *rpc.FrameConn, batch []*request) error {
	requests := make([]detector.Request, 0, detector.MaxBatchSize)
	for _, next := range batch {
		data := next.convertFrame()
		defer data.Release()
		requests = append(requests, detector.Request{Header: next.header, Data: data.Bytes})
	}
	return detector.WriteRequests(conn, requests...)
}

// convertFrame exchanges one reference to the frame for the bytes that the detect node takes.
func (r *request) convertFrame() *bufferpool.Buffer {
	if !r.frame.isPicture {
		return r.frame.data
	}
	defer r.frame.data.Release()
	picture, _ := detector.ParsePicture(r.frame.data.Bytes) // Picture.Encode has made it.
	bounds := image.Pt(min(r.pictureBounds[0], picture.Size.X), min(r.pictureBounds[1], picture.Size.Y))
	if bounds.X <= 0 || bounds.Y <= 0 {
		return bufferpool.Copy(picture.EncodeJPEG())
	}
	return picture.Encode(detector.FitSize(picture.Size, bounds))
}

func (l *link) handleReply(reply detector.Reply) {
	l.pool.dispatcher.mutex.Lock()
	defer l.pool.dispatcher.mutex.Unlock()
	now := time.Now()
	l.credit = reply
	l.credit.Window = min(reply.Window, maxWindow)
	for _, result := range reply.Results {
		index := slices.IndexFunc(l.outstanding, func(sent *request) bool { return sent.header.ID == result.ID })
		if index < 0 {
			continue
		}
		answered := l.outstanding[index]
		l.outstanding = slices.Delete(l.outstanding, index, index+1)
		if latency := now.Sub(answered.sentAt); answered.lane == nil {
			l.finishProbe(latency, now)
		} else {
			l.latency += (latency - l.latency) / latencySmoothing
			answered.lane.receiveResult(l, answered, result, now)
		}
		answered.frame.data.Release()
	}
	l.pool.dispatchFrames(now)
}

func (l *link) handleDisconnect(cause error) {
	l.pool.dispatcher.mutex.Lock()
	defer l.pool.dispatcher.mutex.Unlock()
	now := time.Now()
	l.credit = detector.Reply{
		Refusal: fmt.Sprintf("%s is unreachable (%v); restart it or add a detect node", l.name, cause),
	}
	if len(l.outstanding) > 0 {
		l.suspend(skipDetectorLost, now)
	}
	for _, lost := range l.outstanding {
		lost.frame.data.Release()
	}
	l.outstanding = nil
	l.pool.dispatchFrames(now)
}

// The methods below run under the dispatcher's mutex.

func (l *link) isUsable() bool { return l.credit.Window > 0 && !l.suspended }

func (l *link) hasCredit() bool { return l.isUsable() && len(l.outstanding) < l.credit.Window }

// sendRequest never blocks, because sendQueue holds a full window.
func (l *link) sendRequest(next *request) {
	l.outstanding, l.sentAt = append(l.outstanding, next), next.sentAt
	next.pictureBounds = l.credit.PictureBounds
	next.frame.data.Retain() // for the writer
	l.sendQueue <- next
}

func (l *link) getOldestAge(now time.Time) time.Duration {
	if len(l.outstanding) == 0 {
		return 0
	}
	return now.Sub(l.outstanding[0].sentAt)
}

// estimateDelay returns a score in seconds. It includes the age of the oldest request, so a detector
// that hangs stops receiving frames well before its timeout.
func (l *link) estimateDelay(now time.Time) float64 {
	if len(l.outstanding) == 0 {
		return l.latency.Seconds() / (1 + now.Sub(l.sentAt).Seconds()/idleDiscountPeriod.Seconds())
	}
	backlog := float64(len(l.outstanding)) / float64(max(l.credit.WorkerCount, 1))
	return max(l.latency, l.getOldestAge(now), time.Microsecond).Seconds() * (1 + backlog)
}

// suspend resends the link's frames elsewhere and excludes it until a probe is answered in time.
func (l *link) suspend(skipReason string, now time.Time) {
	if !l.suspended {
		l.suspended, l.suspendedAt = true, now
	}
	l.postponeProbe(now)
	for _, sent := range l.outstanding {
		if sent.lane != nil && sent.lane.inFlight == sent {
			sent.lane.abandonRequest(skipReason, now)
		}
	}
}

func (l *link) postponeProbe(now time.Time) {
	if now.Sub(l.nextProbeAt) > probeBackoffReset {
		l.probeInterval = 0
	}
	l.probeInterval = min(max(2*l.probeInterval, minProbeInterval), maxProbeInterval)
	l.nextProbeAt = now.Add(l.probeInterval)
}

// finishProbe demands a margin below the timeout, because a probe meets an unloaded detector.
func (l *link) finishProbe(latency time.Duration, now time.Time) {
	l.latency = latency
	if timeout, _ := l.pool.computeFrameTimeout(); latency < timeout*2/3 {
		l.suspended = false
	} else {
		l.postponeProbe(now)
	}
}
