package protocol

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/media/segment"
)

// retainedEpochCount bounds the epochs of one camera whose watermark a replica keeps in memory.
const retainedEpochCount = 16

// Store is a record node's local segment storage. A segment is visible to the other methods only
// after its fsync, and before Append's callback runs.
type Store interface {
	// Append never blocks and takes one reference to the body. It calls done after the fsync, from
	// any goroutine. Sequences arrive in any order, and a duplicate succeeds.
	Append(s segment.Segment, done func(error))
	// Read returns the stored form of a segment. The caller owns the only reference to its body.
	Read(ctx context.Context, camera string, epoch uint32, sequence uint64) (segment.Segment, error)
	// ListHeaders returns, in order, the first limit headers from firstSequence that overlap interval.
	ListHeaders(ctx context.Context, camera string, epoch uint32, firstSequence uint64, interval clock.Interval,
		limit int) ([]segment.Header, error)
	// ListRuns returns, in order, the first limit of the runs that overlap interval and the nearest one on either side.
	ListRuns(ctx context.Context, camera string, epoch uint32, interval clock.Interval, limit int) ([]segment.Run, error)
	// GetLastDeletion returns the newest run of the camera that was deleted on purpose, and why.
	GetLastDeletion(camera string) (segment.Run, cluster.GapCause)
	// GetDeletedSequence returns LastDeletion.Sequence.
	GetDeletedSequence(camera string, epoch uint32) uint64
}

// ReplicaConfig holds the dependencies of a Replica.
type ReplicaConfig struct {
	Store  Store
	Cipher *segment.Cipher
	// Coded may be nil.
	Coded CodedStore
	// Incarnation is non-zero and differs for each start of the process.
	Incarnation uint64
	GetUptime   func() time.Duration
	// GetCamera is that of Directory.
	GetCamera func(id string) (cluster.Camera, bool)
	// Call sends a request to another record node without blocking, and calls done once.
	Call func(node string, request Request, done func(Response))
}

// Replica is the record side of the protocol. It is safe for concurrent use.
//
// Its state is in memory only. A restarted node cannot tell whether its disk is current, so it would
// have to relearn durable fences too; without them a fence waits for no disk.
type Replica struct {
	config        ReplicaConfig
	pendingWrites sync.WaitGroup

	mutex       sync.Mutex
	cameras     map[string]*replicaCamera
	knowsFences bool
	isDraining  bool
}

type replicaCamera struct {
	fencedThrough uint32
	// newestAtStart is the newest epoch that existed when the fences were relearned. An earlier
	// incarnation may have fenced the epochs before it, and held segments of those up to it.
	newestAtStart uint32
	epochs        map[uint32]replicaEpoch
	// copiedSpans has the Start and End of what KindCopy has stored of each of the newest epochs.
	copiedSpans []segment.Run
	// markedImport is the newest import with an ImportMark, and importMark its highest.
	markedImport uint32
	importMark   ImportMark
	provenances  []retainedProvenance // in order of arrival
}

type replicaEpoch struct {
	watermark Watermark
	// readerWatermark is the highest that a reader has written back.
	readerWatermark Watermark
	// isAnnounced means that the writer has seen this incarnation, and therefore counts no copy above
	// watermark that an earlier incarnation confirmed.
	isAnnounced bool
	isUnfenced  bool
}

// NewReplica returns a replica that serves reads and fences at once, and writes after LearnFences.
func NewReplica(config ReplicaConfig) *Replica {
	return &Replica{config: config, cameras: map[string]*replicaCamera{}}
}

// LearnFences takes every camera with this node in a nodeset, read linearizably after NewReplica.
func (r *Replica) LearnFences(cameras []cluster.Camera) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, camera := range cameras {
		state := r.getCamera(camera.ID)
		for _, epoch := range camera.Epochs {
			if epoch.Import {
				continue
			}
			state.newestAtStart = max(state.newestAtStart, epoch.Number)
			if epoch.Seal != nil {
				state.fencedThrough = max(state.fencedThrough, epoch.Number)
			}
		}
	}
	r.knowsFences = true
}

// Drain refuses new writes and waits until the pending ones are answered.
func (r *Replica) Drain() {
	r.mutex.Lock()
	r.isDraining = true
	r.mutex.Unlock()
	r.pendingWrites.Wait()
}

// Handle executes a request and calls reply once, from any goroutine. Only requests that read the
// store can block.
func (r *Replica) Handle(ctx context.Context, request Request, reply func(Response)) {
	respond := func(response Response) {
		response.Incarnation = r.config.Incarnation
		reply(response)
	}
	switch request.Kind {
	case KindPing, KindAnnounce:
		respond(Response{Status: r.admitRequest(request)})
	case KindWrite, KindCopy:
		r.storeSegment(request, respond)
	case KindForward, KindForwardCopy:
		r.storeForwardedSegment(request, respond)
	case KindFence:
		r.fenceEpoch(request.Camera, request.Epoch)
		respond(r.getTail(ctx, request))
	case KindGetFence:
		respond(r.getFence(request))
	case KindGetTail:
		respond(r.getTail(ctx, request))
	case KindList:
		respond(r.listSegments(ctx, request))
	case KindRead:
		respond(r.readSegment(ctx, request))
	default:
		respond(describeFailure(fmt.Errorf("request kind %d is not served by a record node", request.Kind)))
	}
}

func (r *Replica) getCamera(id string) *replicaCamera {
	state := r.cameras[id]
	if state == nil {
		state = &replicaCamera{epochs: map[uint32]replicaEpoch{}}
		r.cameras[id] = state
	}
	return state
}

// prepareEpoch returns the state of an epoch for an update. A new epoch evicts the oldest by count, because
// numbers jump at each election.
func (c *replicaCamera) prepareEpoch(number uint32) replicaEpoch {
	epoch, found := c.epochs[number]
	if !found && len(c.epochs) >= retainedEpochCount {
		delete(c.epochs, slices.Min(slices.Collect(maps.Keys(c.epochs))))
	}
	return epoch
}

func (r *Replica) fenceEpoch(camera string, epoch uint32) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	state := r.getCamera(camera)
	state.fencedThrough = max(state.fencedThrough, epoch)
}

func (r *Replica) isFenced(camera string, epoch uint32) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return epoch <= r.getCamera(camera).fencedThrough
}

// isProvedUnfenced reports whether no takeover relies on a fence of epoch by an earlier incarnation.
func (r *Replica) isProvedUnfenced(camera *replicaCamera, epoch uint32) bool {
	return camera.epochs[epoch].isUnfenced || r.knowsFences && epoch >= camera.newestAtStart
}

// admitRequest decides whether the sender may write. It counts an admitted segment as pending.
func (r *Replica) admitRequest(request Request) Status {
	isFormerSource := r.isFormerSource(request)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	status := StatusOK
	if r.isDraining {
		status = StatusUnavailable
	} else if request.Kind == KindAnnounce || request.Kind == KindWrite {
		status = r.applyAnnouncement(request)
	}
	if status == StatusOK && isFormerSource {
		status = StatusFormerSource
	}
	if status == StatusOK && (request.Kind == KindWrite || request.Kind == KindCopy) {
		r.pendingWrites.Add(1)
	}
	return status
}

func (r *Replica) applyAnnouncement(request Request) Status {
	camera := r.getCamera(request.Camera)
	if request.Epoch <= camera.fencedThrough {
		return StatusFenced
	}
	if request.Incarnation != r.config.Incarnation {
		return StatusFailed
	}
	epoch := camera.prepareEpoch(request.Epoch)
	epoch.watermark = epoch.watermark.Merge(request.Watermark)
	epoch.isAnnounced = true
	epoch.isUnfenced = request.Unfenced || r.isProvedUnfenced(camera, request.Epoch)
	camera.epochs[request.Epoch] = epoch
	if !epoch.isUnfenced {
		return StatusUnknownFences
	}
	return StatusOK
}

func (r *Replica) storeSegment(request Request, respond func(Response)) {
	if err := r.validateSegment(&request); err != nil {
		request.Segment.Body.Release()
		respond(describeFailure(err))
		return
	}
	if status := r.admitRequest(request); status != StatusOK {
		request.Segment.Body.Release()
		respond(Response{Status: status})
		return
	}
	r.retainProvenance(request)
	if request.Kind == KindCopy {
		r.recordCopy(request.Segment.Header)
	}
	kind, camera, epoch := request.Kind, request.Camera, request.Epoch
	r.config.Store.Append(request.Segment, func(err error) {
		defer r.pendingWrites.Done()
		switch {
		case kind == KindWrite && r.isFenced(camera, epoch):
			// The fence's reply may have omitted this copy, so the writer must not count it.
			respond(Response{Status: StatusFenced})
		case err != nil:
			respond(describeFailure(err))
		default:
			respond(Response{Status: StatusOK})
		}
	})
}

func (r *Replica) validateSegment(request *Request) error {
	s := request.Segment
	if s.Body == nil {
		return errors.New("write request has no segment")
	}
	if s.Camera != request.Camera || s.Epoch != request.Epoch || s.Sequence <= s.Watermark || s.End <= s.Start {
		return fmt.Errorf("%w: header %+v is invalid for camera %q, epoch %d", segment.ErrCorrupt, s.Header, request.Camera,
			request.Epoch)
	}
	if s.Encrypted && request.Digest != nil {
		return segment.Proof{Digest: request.Digest, StoredChecksum: request.StoredChecksum}.Verify(&request.Segment)
	}
	return r.config.Cipher.Verify(s)
}

func describeFailure(err error) Response {
	refusal, _ := errors.AsType[segment.EvictionRequiredError](err)
	return Response{Status: StatusFailed, Message: err.Error(), OldestEvictable: refusal.OldestEvictable}
}
