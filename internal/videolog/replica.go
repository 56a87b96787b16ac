package videolog

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/node/videoenv"
	"github.com/faircam/faircam/internal/cluster/rpc"
	"github.com/faircam/faircam/internal/videolog/protocol"
	"github.com/faircam/faircam/internal/videolog/transport"
)

const (
	retryDelay         = 100 * time.Millisecond
	fetchedCameraLimit = 500 // per call
)

// Replica serves a record node's store to writers and readers.
type Replica struct {
	env     videoenv.Environment
	control Control
	core    *protocol.Replica
	client  *transport.Client // reads forwarded segments
	ready   chan struct{}
}

// NewReplica starts serving store, which must have recovered its index. coded may be nil.
func NewReplica(env videoenv.Environment, control Control, store Store, coded protocol.CodedStore) *Replica {
	startedAt, client := time.Now(), transport.NewClient(env.Client, control)
	r := &Replica{env: env, control: control, client: client, ready: make(chan struct{}),
		core: protocol.NewReplica(protocol.ReplicaConfig{
			Store: store, Coded: coded, Cipher: env.Cipher, Incarnation: rand.Uint64() | 1, Call: client.Call,
			GetUptime: func() time.Duration { return time.Since(startedAt) }, GetCamera: control.GetCamera,
		})}
	transport.Serve(env.Server, r.handleRequest)
	return r
}

// Run relearns the fences from control and returns when ctx ends.
func (r *Replica) Run(ctx context.Context) {
	defer r.client.Close()
	logLimit := rate.Sometimes{Interval: 10 * time.Second}
	for err := r.learnFences(ctx); err != nil; err = r.learnFences(ctx) {
		if !concurrency.Sleep(ctx, retryDelay) {
			return
		}
		logLimit.Do(func() {
			r.env.Logger.Warn("cannot relearn fences from control; accepting only epochs that other record nodes accept",
				"error", err)
		})
	}
	close(r.ready)
	<-ctx.Done()
}

func (r *Replica) learnFences(ctx context.Context) error {
	if err := r.control.SyncView(ctx); err != nil {
		return err
	}
	// The view omits the epochs whose nodeset lacks this node, such as an open epoch's successor.
	cameras := r.control.ListCameras()
	var openIDs []string
	for _, camera := range cameras {
		if slices.ContainsFunc(camera.Epochs, func(epoch cluster.Epoch) bool { return epoch.Seal == nil }) {
			openIDs = append(openIDs, camera.ID)
		}
	}
	for ids := range slices.Chunk(openIDs, fetchedCameraLimit) {
		fetched, err := r.control.FetchCameras(ctx, ids)
		if err != nil {
			return err
		}
		cameras = append(cameras, fetched...)
	}
	r.core.LearnFences(cameras)
	return nil
}

// Ready is closed once the replica has relearned its fences from control.
func (r *Replica) Ready() <-chan struct{} { return r.ready }

// GetAnnouncedWatermark calls protocol.Replica.GetAnnouncedWatermark.
func (r *Replica) GetAnnouncedWatermark(camera string, epoch uint32) protocol.Watermark {
	return r.core.GetAnnouncedWatermark(camera, epoch)
}

// Drain refuses new writes, which moves the writers to other nodes, and waits for the pending ones.
func (r *Replica) Drain(ctx context.Context) {
	drained := make(chan struct{})
	go func() {
		r.core.Drain()
		close(drained)
	}()
	select {
	case <-drained:
	case <-ctx.Done():
	}
}

func (r *Replica) handleRequest(ctx context.Context, peer rpc.Peer, request protocol.Request,
	reply func(protocol.Response)) {
	if isPermitted(peer.Role, request.Kind) && (request.ImportMark == 0 || peer.Role == cluster.RoleCapture) {
		r.core.Handle(ctx, request, reply)
	} else {
		rejectRequest(peer, request, reply)
	}
}

// isPermitted lets only capture nodes change a log, and keeps recorded video from detect nodes.
func isPermitted(role cluster.Role, kind protocol.Kind) bool {
	isReadOnly := kind == protocol.KindGetFence || kind == protocol.KindGetTail || kind == protocol.KindList ||
		kind == protocol.KindRead
	return role == cluster.RoleCapture || isReadOnly && (role == cluster.RoleGateway || role == cluster.RoleRecord)
}

func rejectRequest(peer rpc.Peer, request protocol.Request, reply func(protocol.Response)) {
	request.Segment.Body.Release()
	reply(protocol.Response{
		Status:  protocol.StatusFailed,
		Message: fmt.Sprintf("this node does not serve request kind %d to role %q", request.Kind, peer.Role),
	})
}
