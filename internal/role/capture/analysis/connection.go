package analysis

import (
	"context"
	"fmt"
	"image"
	"slices"
	"sync"
	"time"

	"github.com/cenkalti/backoff/v5"

	"github.com/faircam/faircam/internal/base/bufferpool"
	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/base/fairqueue"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/rpc"
	"github.com/faircam/faircam/internal/detector"
	"github.com/faircam/faircam/internal/detector/mosaic"
)

const (
	dialTimeout    = 2 * time.Second
	redialInterval = 200 * time.Millisecond
	maxWindow      = 4096
	// The wait before a probe doubles with each recent suspension or failed probe.
	minProbeInterval  = 20 * time.Millisecond
	maxProbeInterval  = time.Second
	probeBackoffReset = 5 * time.Second
	// latencySmoothing is the number of results over which a connection's latency is averaged.
	latencySmoothing = 8
	// A connection that has been unused for idleDiscountPeriod is assumed twice as fast as last measured,
	// so that every connection is tried again.
	idleDiscountPeriod = 200 * time.Millisecond
	// A detect node in this process costs no network and no wakeup. It is preferred until another is expected to answer
	// localPreference sooner, and beside it the others are tried again only rarely.
	localPreference         = 5 * time.Millisecond
	localIdleDiscountPeriod = 10 * time.Second
)

// request is a frame that a connection has accepted and its detector has not answered.
type request struct {
	header        detector.RequestHeader
	frame         analysisFrame
	sentAt        time.Time
	lane          *Lane // nil for a probe and for a sample of a backlog
	backlog       *backlog
	sample        *backlogSample
	ticket        fairqueue.Ticket[*Lane]
	pictureBounds [2]int // of the connection's last reply
}

// connection is the connection to one detect node for one method.
type connection struct {
	pool          *pool
	name, address string
	isLocal       bool
	stop          context.CancelFunc

	// The dispatcher's mutex protects the rest.
	isDraining   bool
	disconnect   context.CancelFunc // ends the current connection
	sendQueue    chan *request
	credit       detector.Reply // the last reply; Window is zero without a connection
	outstanding  []*request     // in the order sent
	sentAt       time.Time
	latency      time.Duration
	hasError     bool // its last result was an error, of the detector or of one camera's frame
	suspended    bool // it gets probes only
	suspendedAt  time.Time
	probeBackoff backoff.ExponentialBackOff
	nextProbeAt  time.Time
}

func startConnection(pool *pool, node cluster.Node) *connection {
	ctx, cancel := context.WithCancel(pool.dispatcher.ctx)
	c := &connection{pool: pool, name: node.Name, address: node.Address, stop: cancel}
	c.isLocal = pool.dispatcher.config.Client.IsLocal(node.Address)
	c.probeBackoff = backoff.ExponentialBackOff{
		InitialInterval: minProbeInterval, MaxInterval: maxProbeInterval, Multiplier: 2,
	}
	pool.dispatcher.group.Go(func() {
		for {
			c.handleDisconnect(c.runStream(ctx))
			if !concurrency.Sleep(ctx, redialInterval) {
				return
			}
		}
	})
	return c
}

func (c *connection) connectsTo(node cluster.Node) bool {
	return c.name == node.Name && c.address == node.Address
}

func (c *connection) runStream(ctx context.Context) error {
	dispatcher := c.pool.dispatcher
	var writer sync.WaitGroup
	defer writer.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	handshakeTimer := time.AfterFunc(dialTimeout, cancel)
	defer handshakeTimer.Stop()
	conn, err := detector.Protocol.Dial(ctx, dispatcher.config.Client, c.address)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	if err := conn.WriteFrame(detector.KindHello, []byte(c.pool.detector)); err != nil {
		return err
	}
	reply, err := detector.ReadReply(conn)
	handshakeTimer.Stop()

	sendQueue := make(chan *request, maxWindow)
	dispatcher.mutex.Lock()
	c.disconnect, c.sendQueue = cancel, sendQueue
	dispatcher.mutex.Unlock()
	writer.Go(func() {
		defer cancel()
		writeRequests(ctx, conn, sendQueue)
	})
	for ; err == nil; reply, err = detector.ReadReply(conn) {
		c.handleReply(reply)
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

// getMosaic returns nil if the detector examines the whole frame.
func (r *request) getMosaic() *mosaic.Mosaic {
	if r.header.IsMosaic {
		return r.frame.mosaic
	}
	return nil
}

// convertFrame exchanges one reference to the frame for the bytes that the detect node takes.
func (r *request) convertFrame() *bufferpool.Buffer {
	if !r.frame.isPicture {
		return r.frame.data
	}
	defer r.frame.data.Release()
	picture, _ := detector.ParsePicture(r.frame.data.Bytes) // Picture.Encode has made it.
	if crops := r.getMosaic(); crops != nil {
		picture = crops.Render(picture)
		return picture.Encode(picture.Size)
	}
	bounds := picture.Size
	if min(r.pictureBounds[0], r.pictureBounds[1]) > 0 {
		bounds = image.Pt(min(r.pictureBounds[0], bounds.X), min(r.pictureBounds[1], bounds.Y))
	}
	return picture.Encode(detector.FitSize(picture.Size, bounds))
}

func (c *connection) handleReply(reply detector.Reply) {
	c.pool.dispatcher.mutex.Lock()
	defer c.pool.dispatcher.mutex.Unlock()
	now := time.Now()
	c.credit = reply
	c.credit.Window = min(reply.Window, maxWindow)
	for _, result := range reply.Results {
		index := slices.IndexFunc(c.outstanding, func(sent *request) bool { return sent.header.ID == result.ID })
		if index < 0 {
			continue
		}
		answered := c.outstanding[index]
		c.outstanding = slices.Delete(c.outstanding, index, index+1)
		c.hasError = result.Error != ""
		if latency := now.Sub(answered.sentAt); answered.backlog != nil {
			answered.backlog.receiveResult(answered.sample, answered.getMosaic(), result, now)
		} else if answered.lane == nil {
			c.finishProbe(latency, now)
		} else {
			if !c.hasError {
				c.latency += (latency - c.latency) / latencySmoothing
				c.pool.setProbe(answered)
			}
			answered.lane.receiveResult(c, answered, result, now)
		}
		answered.frame.data.Release()
	}
	c.pool.dispatchFrames(now)
}

func (c *connection) handleDisconnect(cause error) {
	c.pool.dispatcher.mutex.Lock()
	defer c.pool.dispatcher.mutex.Unlock()
	now := time.Now()
	c.credit = detector.Reply{
		Refusal: fmt.Sprintf("%s is unreachable (%v); restart it or add a detect node", c.name, cause),
	}
	if len(c.outstanding) > 0 {
		c.suspend(skipDetectorLost, now)
	}
	for _, lost := range c.outstanding {
		lost.frame.data.Release()
	}
	c.outstanding = nil
	c.pool.dispatchFrames(now)
}

// The methods below run under the dispatcher's mutex.

func (c *connection) isUsable() bool { return c.credit.Window > 0 && !c.suspended }

func (c *connection) hasCredit() bool { return c.isUsable() && len(c.outstanding) < c.credit.Window }

// sendRequest never blocks, because sendQueue holds a full window.
func (c *connection) sendRequest(next *request) {
	c.outstanding, c.sentAt = append(c.outstanding, next), next.sentAt
	next.pictureBounds, next.header.IsMosaic = c.credit.PictureBounds, c.credit.TakesMosaics && next.frame.mosaic != nil
	next.frame.data.Retain() // for the writer
	c.sendQueue <- next
}

func (c *connection) getOldestAge(now time.Time) time.Duration {
	if len(c.outstanding) == 0 {
		return 0
	}
	return now.Sub(c.outstanding[0].sentAt)
}

// estimateDelay returns a score in seconds. It includes the age of the oldest request, so a detector
// that hangs stops receiving frames well before its timeout.
func (c *connection) estimateDelay(now time.Time, discountPeriod time.Duration) float64 {
	if len(c.outstanding) == 0 {
		return c.latency.Seconds() / (1 + now.Sub(c.sentAt).Seconds()/discountPeriod.Seconds())
	}
	backlog := float64(len(c.outstanding)) / float64(max(c.credit.WorkerCount, 1))
	return max(c.latency, c.getOldestAge(now), time.Microsecond).Seconds() * (1 + backlog)
}

// suspend resends the connection's frames elsewhere and excludes it until a probe succeeds in time.
func (c *connection) suspend(skipReason string, now time.Time) {
	if !c.suspended {
		c.suspended, c.suspendedAt = true, now
	}
	c.postponeProbe(now)
	for _, sent := range c.outstanding {
		if sent.lane != nil && sent.lane.inFlight == sent {
			sent.lane.abandonRequest(skipReason, now)
		}
	}
}

func (c *connection) postponeProbe(now time.Time) {
	if now.Sub(c.nextProbeAt) > probeBackoffReset {
		c.probeBackoff.Reset()
	}
	c.nextProbeAt = now.Add(c.probeBackoff.NextBackOff())
}

// finishProbe demands a margin below the timeout, because a probe meets an unloaded detector.
func (c *connection) finishProbe(latency time.Duration, now time.Time) {
	if !c.hasError {
		c.latency = latency
	}
	if timeout, _ := c.pool.computeFrameTimeout(); !c.hasError && latency < timeout*2/3 {
		c.suspended = false
	} else {
		c.postponeProbe(now)
	}
}
