package eventlog

import (
	"context"
	"fmt"
	"strconv"
	"time"

	"google.golang.org/grpc/metadata"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/rpc"
)

const (
	// HeartbeatInterval is the longest silence of a publisher's stream.
	HeartbeatInterval = 250 * time.Millisecond
	// IdleHeartbeatInterval replaces it for a TransientStream with an ID. That belongs to a gateway, which judges the
	// path by its ResumableStream.
	IdleHeartbeatInterval = StreamTimeout / 3
	// StreamTimeout is the silence after which a stream is opened again on a new connection.
	StreamTimeout = 3 * time.Second
	// CloseTimeout is how long a stopping publisher or feed waits for its events to be stored.
	CloseTimeout = 2 * time.Second
	// StreamIDKey is the metadata key of a TransientStream's ID.
	StreamIDKey = "faircam-stream-id"
	// ResumePositionKey is the metadata key of the StreamPosition after which a TransientStream starts.
	ResumePositionKey = "faircam-resume-position"
)

// Calls to a publisher. SelectCamerasMethod limits a TransientStream to some cameras.
const (
	ResumableStream     rpc.Stream[ResumableRequest, StreamBatch]      = "eventlog.v1/FollowResumable"
	TransientStream     rpc.Stream[cluster.EventType, []cluster.Event] = "eventlog.v1/FollowTransient"
	SelectCamerasMethod rpc.Method[SelectRequest, rpc.Empty]           = "eventlog.v1/SelectCameras"
)

// SelectedStream is a TransientStream that starts with a selection. It needs cluster.FormatVersion3.
const SelectedStream rpc.Stream[SelectedRequest, []cluster.Event] = "eventlog.v1/FollowSelected"

// SelectedRequest opens a SelectedStream.
type SelectedRequest struct {
	Type      cluster.EventType `cbor:"Type"`
	Selection SelectRequest     `cbor:"Selection"`
}

// TransientRelayStream is a publisher's TransientStream, forwarded by another gateway or by a record node.
const TransientRelayStream rpc.Stream[TransientRelayRequest, []cluster.Event] = "eventlog.v1/RelayTransient"

// TransientRelayRequest names the stream to forward.
type TransientRelayRequest struct {
	Source         string            `cbor:"Source"`
	Type           cluster.EventType `cbor:"Type"`
	ResumePosition clock.Time        `cbor:"ResumePosition,omitempty"`
}

// WithResumePosition makes a TransientStream start with the retained events after position. Zero requests none.
func WithResumePosition(ctx context.Context, position clock.Time) context.Context {
	return metadata.AppendToOutgoingContext(ctx, ResumePositionKey, strconv.FormatInt(int64(position), 10))
}

// SelectRequest sets the cameras of one TransientStream.
type SelectRequest struct {
	StreamID string          `cbor:"StreamID"`
	Version  uint64          `cbor:"Version"` // A delayed request does not replace one with a higher version.
	Cameras  map[string]bool `cbor:"Cameras"` // empty selects all
}

// ResumableRequest opens a ResumableStream.
type ResumableRequest struct {
	Machine string `cbor:"Machine"` // of the gateway
}

// StreamBatch states that the stream has now carried every resumable event in (From, Through].
type StreamBatch struct {
	Records []Record   `cbor:"Records,omitempty"`
	From    clock.Time `cbor:"From"`
	Through clock.Time `cbor:"Through"`
	// StoredThrough is the position up to which every event is stored.
	StoredThrough clock.Time `cbor:"StoredThrough"`
	// IsFinal means that the publisher has stopped with every event stored.
	IsFinal bool `cbor:"IsFinal,omitempty"`
}

// ReceiveStream is ReceiveSharedStream on a new connection, so that alerts never queue behind segment events, and no
// earlier failure delays it.
func ReceiveStream[Request, Item any](ctx context.Context, client *rpc.Client, stream rpc.Stream[Request, Item],
	address string, request Request, timeout time.Duration, handle func(Item) error) error {
	client = client.Clone()
	defer client.Close()
	return ReceiveSharedStream(ctx, client, stream, address, request, timeout, handle)
}

// ReceiveSharedStream receives on the connection of client until the stream fails, handle fails, or timeout passes
// without an item.
func ReceiveSharedStream[Request, Item any](ctx context.Context, client *rpc.Client, stream rpc.Stream[Request, Item],
	address string, request Request, timeout time.Duration, handle func(Item) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	watchdog := time.AfterFunc(timeout, cancel)
	defer watchdog.Stop()
	return stream.Receive(ctx, client, address, request, func(item Item) error {
		watchdog.Reset(timeout)
		return handle(item)
	})
}

// ServeTransientRelay forwards the stream of any capture node in membership, until lifetime ends.
func ServeTransientRelay(lifetime context.Context, env Environment, membership Membership) {
	TransientRelayStream.Handle(env.Server, rpc.FromGateway,
		func(ctx context.Context, request TransientRelayRequest, send func([]cluster.Event) error) error {
			source, found := membership.GetNode(request.Source)
			if !found || source.Role != cluster.RoleCapture {
				return fmt.Errorf("capture node %q is not in the view of %q", request.Source, env.Name)
			}
			ctx, cancel := context.WithCancel(WithResumePosition(ctx, request.ResumePosition))
			defer cancel()
			defer context.AfterFunc(lifetime, cancel)()
			return ReceiveStream(ctx, env.Client, TransientStream, source.Address, request.Type, StreamTimeout, send)
		})
}
