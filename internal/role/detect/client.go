package detect

import (
	"context"
	"fmt"
	"time"

	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/cluster/rpc"
	"github.com/faircam/faircam/internal/detector"
)

// maxAbandonedFrames bounds the queue beyond one full window. Without it a hung stage would
// accumulate the frames of each connection that times out.
const maxAbandonedFrames = 256

// client is one capture node's connection to a stage. Each unanswered request holds a slot, and
// results has room for all of them, so a worker never waits for a paused capture node.
type client struct {
	ctx          context.Context
	stage        *stage
	slots        chan struct{}
	results      chan detector.FrameResult
	resultsReady chan struct{}
}

func (s *stage) addClient(ctx context.Context) *client {
	maxWindow := s.workerCount * windowPerWorker
	return &client{
		ctx: ctx, stage: s, slots: make(chan struct{}, maxWindow),
		results: make(chan detector.FrameResult, maxWindow), resultsReady: make(chan struct{}, 1),
	}
}

// readRequests queues the requests of one write together, so that a free worker takes them as one batch.
func (c *client) readRequests(conn *rpc.FrameConn) error {
	var jobs []job
	for {
		next, hasNext, err := c.readRequest(conn)
		if err != nil {
			return err
		}
		jobs = append(jobs, next)
		if hasNext && len(jobs) < detector.MaxBatchSize {
			continue
		}
		for _, next := range jobs {
			if err := c.stage.queue.Push(c.ctx, next.input.Camera, next, 1); err != nil {
				return err
			}
		}
		jobs = jobs[:0]
	}
}

// readRequest takes a slot for the next request.
func (c *client) readRequest(conn *rpc.FrameConn) (next job, hasNext bool, err error) {
	request, payload, err := detector.ReadRequest(conn)
	if err != nil {
		return job{}, false, err
	}
	header, data := request.Header, request.Data
	if length := c.stage.queue.Len(); length > cap(c.slots)+maxAbandonedFrames {
		return job{}, false, fmt.Errorf("%d frames are queued because the workers are stalled", length)
	}
	select {
	case c.slots <- struct{}{}:
	case <-c.ctx.Done():
		return job{}, false, c.ctx.Err()
	}
	c.stage.setDemand(c, header.DemandFPS)
	input := detector.Input{Camera: header.Camera, Data: data, Zones: header.Zones, Options: header.Options, IsMosaic: header.IsMosaic}
	now := time.Now()
	return job{header.ID, input, payload, c, now, now.Add(min(header.FillTime, detector.MaxFillTime))}, header.HasNext, nil
}

func (c *client) notifyWriter() {
	concurrency.SendSignal(c.resultsReady)
}

// writeReplies sends the initial credit, then results until the connection fails.
func (c *client) writeReplies(conn *rpc.FrameConn) {
	for {
		reply := c.stage.makeReply(c)
		for len(c.results) > 0 {
			reply.Results = append(reply.Results, <-c.results)
			<-c.slots
		}
		if detector.WriteReply(conn, &reply) != nil {
			return
		}
		for waiting := true; waiting; waiting = len(c.results) == 0 {
			select {
			case <-c.resultsReady:
			case <-c.ctx.Done():
				return
			}
		}
	}
}
