package detect

import (
	"context"
	"math"
	"strings"
	"sync"
	"time"

	"github.com/faircam/faircam/internal/base/bufferpool"
	"github.com/faircam/faircam/internal/base/fairqueue"
	"github.com/faircam/faircam/internal/detector"
)

const (
	// windowPerWorker is the credit that all connections share: one batch in progress, one queued,
	// and one in transit.
	windowPerWorker = 3 * detector.MaxBatchSize
	minWindow       = 2
	// A stage is saturated when its mean batch size, smoothed over saturationBatchCount batches per
	// worker, is at least saturatedBatchSize. At the reference cost that is 89% of its capacity.
	saturatedBatchSize   = 5
	saturationBatchCount = 16
	// Few cameras cannot fill batches, since each has one frame in flight. A stage is therefore also saturated when other
	// frames delay a frame by saturatedDelay on average.
	saturatedDelay = detector.SlotDuration / 3
)

// job is one queued frame.
type job struct {
	id      uint64
	input   detector.Input
	payload *bufferpool.Buffer // backs input.Data
	client  *client
	// The frame waits for others to join its batch from receivedAt until fillDeadline.
	receivedAt, fillDeadline time.Time
}

// stage is the queue and the workers of one detection method.
type stage struct {
	server      *Server
	detector    detector.Detector
	workerCount int
	queue       *fairqueue.Queue[job]
	// fillMutex lets one worker at a time collect a batch, so that a burst is not split into batches of one.
	fillMutex sync.Mutex

	mutex         sync.Mutex
	demandFPS     map[*client]float64
	meanBatchSize float64
	meanDelay     time.Duration
}

func newStage(server *Server, detector detector.Detector, workerCount int) *stage {
	return &stage{
		server: server, detector: detector, workerCount: workerCount, demandFPS: map[*client]float64{},
		queue: fairqueue.NewQueue[job](fairqueue.Config{Policy: server.env.Config.Scheduler}),
	}
}

func (s *stage) setDemand(client *client, demandFPS float64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if demandFPS > 0 && !math.IsInf(demandFPS, 0) {
		s.demandFPS[client] = demandFPS
	} else {
		delete(s.demandFPS, client)
	}
}

// makeReply divides the window in proportion to demand. Under overload a connection's throughput is
// proportional to its window, so a capture node with more cameras gets more, even without control.
func (s *stage) makeReply(client *client) detector.Reply {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	totalFPS := math.SmallestNonzeroFloat64
	for _, demandFPS := range s.demandFPS {
		totalFPS += demandFPS
	}
	window := math.Round(s.demandFPS[client] / totalFPS * float64(s.workerCount*windowPerWorker))
	reply := detector.Reply{
		Window: max(int(window), minWindow), WorkerCount: s.workerCount,
		Saturated: s.meanBatchSize >= saturatedBatchSize || s.meanDelay >= saturatedDelay,
	}
	if pictures, takesPictures := s.detector.(detector.PictureDetector); takesPictures {
		format := pictures.GetPictureFormat()
		reply.PictureBounds, reply.TakesMosaics = [2]int{format.Bounds.X, format.Bounds.Y}, format.TakesMosaics
	}
	return reply
}

func (s *stage) runWorker(ctx context.Context) {
	batch := make([]fairqueue.Ticket[job], 0, detector.MaxBatchSize)
	for ctx.Err() == nil {
		batch = s.collectBatch(ctx, batch[:0])
		if len(batch) > 0 {
			s.runBatch(ctx, batch)
		}
	}
}

// collectBatch waits for one frame and adds those that are ready or arrive before any frame's fillDeadline.
func (s *stage) collectBatch(ctx context.Context, batch []fairqueue.Ticket[job]) []fairqueue.Ticket[job] {
	s.fillMutex.Lock()
	defer s.fillMutex.Unlock()
	ticket, err := s.queue.Pop(ctx)
	batchSize := s.server.meter.computeBatchSize(1 + s.queue.Len())
	if ticket.Item.fillDeadline.After(ticket.Item.receivedAt) {
		batchSize = max(batchSize, s.server.meter.computeFilledBatchSize())
	}
	for deadline := ticket.Item.fillDeadline; err == nil; ticket, err = s.popBefore(ctx, deadline) {
		batch = append(batch, ticket)
		if len(batch) == batchSize {
			break
		}
		if ticket.Item.fillDeadline.Before(deadline) {
			deadline = ticket.Item.fillDeadline
		}
	}
	return batch
}

// popBefore returns a frame that is ready or arrives before deadline.
func (s *stage) popBefore(ctx context.Context, deadline time.Time) (fairqueue.Ticket[job], error) {
	ticket, found := s.queue.TryPop()
	if found {
		return ticket, nil
	}
	if !time.Now().Before(deadline) {
		return ticket, context.DeadlineExceeded
	}
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	return s.queue.Pop(ctx)
}

func (s *stage) runBatch(ctx context.Context, batch []fairqueue.Ticket[job]) {
	inputs := make([]detector.Input, len(batch))
	for index := range batch {
		inputs[index] = batch[index].Item.input
	}
	start := time.Now()
	s.server.meter.startBatch(start)
	results := s.detector.Detect(ctx, inputs)
	s.server.applyFault(ctx, time.Since(start))
	s.recordBatch(results, batch[0].Item.receivedAt, start)
	if ctx.Err() != nil {
		return // the connections are closing, and the results may be cancellation errors
	}
	for index, ticket := range batch {
		// Refunding the cost makes DRR share concurrent frames only. Capture nodes set the rates, and
		// a lasting charge would hold a camera's next frame behind new flows until it times out.
		s.queue.Done(ticket, 0)
		ticket.Item.payload.Release()
		ticket.Item.client.results <- makeFrameResult(ticket.Item.id, results[index])
	}
	for _, ticket := range batch {
		ticket.Item.client.notifyWriter() // after the loop above, so that a batch is one reply per connection
	}
}

func (s *stage) recordBatch(results []detector.Result, receivedAt, start time.Time) {
	elapsed, batchSize := time.Since(start), 0
	for _, result := range results {
		if result.Err == nil {
			batchSize++
		}
	}
	if batchSize == 0 {
		s.server.meter.failBatch(start.Add(elapsed))
		return
	}
	s.server.meter.finishBatch(start.Add(elapsed), batchSize, elapsed)
	s.server.batchSizes.Observe(float64(batchSize))
	s.server.batchDuration.Observe(elapsed.Seconds())
	s.recordLoad(batchSize, start.Sub(receivedAt), elapsed)
}

func (s *stage) recordLoad(batchSize int, queueingDelay, elapsed time.Duration) {
	// The limit keeps one pause of this process from counting as saturation.
	delay := min(queueingDelay+elapsed-elapsed/time.Duration(batchSize), 2*detector.SlotDuration)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.meanBatchSize += (float64(batchSize) - s.meanBatchSize) / float64(saturationBatchCount*s.workerCount)
	s.meanDelay += (delay - s.meanDelay) / time.Duration(saturationBatchCount*s.workerCount)
}

func makeFrameResult(id uint64, result detector.Result) detector.FrameResult {
	if result.Err != nil {
		return detector.FrameResult{ID: id, Error: strings.ToValidUTF8(result.Err.Error(), "?")}
	}
	return detector.FrameResult{
		ID: id, Detections: result.Detections[:min(len(result.Detections), detector.MaxDetections)],
	}
}
