package repair

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/rpc"
	"github.com/faircam/faircam/internal/media/segment"
	"github.com/faircam/faircam/internal/role/record/volume"
)

// copyStream carries a round's copies to one destination. Its first error ends it.
type copyStream struct {
	destination cluster.RepairTarget
	kind        byte // of the frames
	hasFailed   atomic.Bool

	mutex sync.Mutex
	conn  *rpc.FrameConn // nil until the first segment
	// joinedEpochs has the result of adding the destination to each nodeset.
	joinedEpochs map[epochID]error
}

func newCopyStream(destination cluster.RepairTarget, kind byte) *copyStream {
	return &copyStream{destination: destination, kind: kind, joinedEpochs: map[epochID]error{}}
}

// runJobs copies for maxRoundTime, one urgency after another and from every disk at once.
func (r *round) runJobs(ctx context.Context) (hasProgressed bool) {
	SortJobs(r.jobs)
	deadline := time.Now().Add(maxRoundTime)
	for jobs := r.jobs; len(jobs) > 0 && ctx.Err() == nil && time.Now().Before(deadline); {
		count := slices.IndexFunc(jobs, func(job Job) bool { return job.Urgency != jobs[0].Urgency })
		if count < 0 {
			count = len(jobs)
		}
		hasProgressed, jobs = r.sendCopies(ctx, jobs[:count], deadline) || hasProgressed, jobs[count:]
	}
	return hasProgressed
}

// sendCopies reports whether a destination has stored all that it was sent. A segment that is unreadable or refused does
// not stop the later ones.
func (r *round) sendCopies(ctx context.Context, jobs []Job, deadline time.Time) (hasSucceeded bool) {
	ctx, cancel := context.WithCancel(ctx) // Its end closes the connections.
	defer cancel()
	streams, ranges := map[string]*copyStream{}, make([]volume.SequenceRange, len(jobs))
	for index, job := range jobs {
		ranges[index] = volume.SequenceRange{Camera: job.Camera, Epoch: job.Epoch, First: job.First, End: job.End}
		if streams[job.Destination.Name] == nil {
			streams[job.Destination.Name] = newCopyStream(job.Destination, frameSegment)
		}
	}
	r.Store.RunSweep(ctx, volume.Sweep{
		Ranges: ranges, Deadline: deadline,
		IsNeeded: func(index int) bool { return !streams[jobs[index].Destination.Name].hasFailed.Load() },
		Deliver: func(index int, item segment.Segment, err error) {
			job := jobs[index]
			if err != nil {
				err = fmt.Errorf("the local copy is unreadable: %w", err)
			} else {
				err = r.sendSegment(ctx, streams[job.Destination.Name], item, job.Urgency)
			}
			if err != nil {
				r.recordFailure(fmt.Errorf("copy segments %d to %d of epoch %d of camera %q to node %q: %w", job.First, job.End-1,
					job.Epoch, job.Camera, job.Destination.Name, err))
			}
		},
	})
	return r.finishStreams(streams)
}

// finishStreams reports whether a destination has stored all that it was sent.
func (r *round) finishStreams(streams map[string]*copyStream) (hasSucceeded bool) {
	var results sync.WaitGroup
	var successCount atomic.Int64
	for _, stream := range streams {
		if stream.conn != nil && !stream.hasFailed.Load() {
			results.Go(func() {
				if err := finishStream(stream.conn); err != nil {
					r.recordFailure(fmt.Errorf("copy segments to node %q: %w", stream.destination.Name, err))
				} else {
					successCount.Add(1)
				}
			})
		}
	}
	results.Wait()
	return successCount.Load() > 0
}

func (r *Repairer) sendSegment(ctx context.Context, stream *copyStream, item segment.Segment, urgency Urgency) error {
	stream.mutex.Lock()
	defer stream.mutex.Unlock()
	if stream.hasFailed.Load() {
		return nil // The failure is recorded.
	}
	if err := r.joinNodeset(ctx, stream, epochID{item.Camera, item.Epoch}); err != nil {
		return err
	}
	if err := waitForBytes(ctx, r.sendLimiter, len(item.Body.Bytes)); err != nil {
		stream.hasFailed.Store(true)
		return err
	}
	if err := r.writeSegment(ctx, stream, item); err != nil {
		return err
	}
	r.progress.recordCopy(int64(len(item.Body.Bytes)), urgency)
	return nil
}

// writeSegment connects if necessary, until ctx ends. The caller holds stream.mutex or is the stream's only user.
func (r *Repairer) writeSegment(ctx context.Context, stream *copyStream, item segment.Segment) (err error) {
	defer func() { stream.hasFailed.Store(err != nil) }()
	if stream.conn == nil {
		dialContext, cancel := context.WithTimeout(ctx, callTimeout)
		defer cancel()
		conn, err := copyProtocol.Dial(dialContext, r.Client, stream.destination.Address)
		if err != nil {
			return err
		}
		stream.conn = conn
		context.AfterFunc(ctx, func() { _ = conn.Close() })
	}
	return writeSegmentFrame(stream.conn, stream.kind, item)
}

// joinNodeset makes the destination a member of an epoch, where readers look for the copy. The caller holds stream.mutex.
func (r *Repairer) joinNodeset(ctx context.Context, stream *copyStream, id epochID) error {
	err, wasTried := stream.joinedEpochs[id]
	if !wasTried && !r.isMember(stream.destination.Name, id.Camera, id.Epoch) {
		callContext, cancel := context.WithTimeout(ctx, callTimeout)
		defer cancel()
		_, err = r.Control.ExtendNodeset(callContext, id.Camera, id.Epoch, stream.destination.Name)
	}
	stream.joinedEpochs[id] = err
	return err
}

func finishStream(conn *rpc.FrameConn) error {
	if err := writeFrame(conn, frameEnd); err != nil {
		return err
	}
	kind, message, err := readFrame(conn)
	if err != nil {
		return err
	}
	defer message.Release()
	if kind != frameResult || len(message.Bytes) > 0 {
		return errors.New("destination refused: " + string(message.Bytes))
	}
	return nil
}
