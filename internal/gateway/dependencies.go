package gateway

import (
	"context"

	"github.com/faircam/faircam/internal/captureapi"
	"github.com/faircam/faircam/internal/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/controlplane"
	"github.com/faircam/faircam/internal/eventlog"
	"github.com/faircam/faircam/internal/gateway/monitor"
	"github.com/faircam/faircam/internal/gateway/video"
	"github.com/faircam/faircam/internal/rpc"
)

// dependencies are the gateway's connections to the rest of the cluster.
type dependencies struct {
	control   controlClient
	reader    video.Reader
	capture   captureClient
	events    eventQuery
	publisher eventPublisher
	feed      *eventlog.Feed
}

// controlClient is implemented by *controlplane.Client.
type controlClient interface {
	monitor.Control
	GetCamera(id string) (cluster.Camera, bool)
	IsConnected() bool
	SyncView(ctx context.Context) error

	PutCameras(ctx context.Context, puts []controlplane.CameraPut, dryRun bool) ([]controlplane.PutResult, error)
	RemoveCamera(ctx context.Context, id string) error
	DisarmZone(ctx context.Context, cameraID string, zone int, until clock.Time) error
	PutHold(ctx context.Context, cameraID string, hold cluster.Hold) error
	ReleaseHold(ctx context.Context, cameraID, holdID string) error

	Drain(ctx context.Context, name string) error
	Undrain(ctx context.Context, name string) error
	Decommission(ctx context.Context, name string) error

	GetDocument(kind, key string) (controlplane.Document, bool)
	ListDocuments(kind string) []controlplane.Document
	PutDocument(ctx context.Context, kind, key string, value []byte, expectedRevision int64) (controlplane.Document, error)
	DeleteDocument(ctx context.Context, kind, key string, expectedRevision int64) error
}

// eventQuery is implemented by *eventlog.Query.
type eventQuery interface {
	List(ctx context.Context, options eventlog.ListOptions) (eventlog.Page, error)
	Get(ctx context.Context, eventType cluster.EventType, id string) (cluster.Event, error)
	GetSnapshot(ctx context.Context, alertID string) ([]byte, error)
}

// eventPublisher is implemented by *eventlog.Publisher.
type eventPublisher interface {
	Publish(event cluster.Event)
	Store(ctx context.Context, event cluster.Event) error
}

// captureClient calls capture nodes.
type captureClient struct {
	client *rpc.Client
}

func (c captureClient) FetchStatuses(ctx context.Context, address string, request captureapi.StatusRequest) ([]cluster.CameraStatus, error) {
	return captureapi.GetCameraStatus.Call(ctx, c.client, address, request)
}

func (c captureClient) Probe(ctx context.Context, address string, request captureapi.ProbeRequest) (captureapi.ProbeResult, error) {
	return captureapi.Probe.Call(ctx, c.client, address, request)
}

// controlDocuments implements auth.Documents.
type controlDocuments struct {
	control controlClient
}

func (d controlDocuments) Get(kind, key string) ([]byte, int64) {
	document, _ := d.control.GetDocument(kind, key)
	return document.Value, document.Revision
}

func (d controlDocuments) ListKeys(kind string) []string {
	return convertSlice(d.control.ListDocuments(kind), func(document controlplane.Document) string { return document.Key })
}

func (d controlDocuments) Put(ctx context.Context, kind, key string, value []byte, expectedRevision int64) error {
	_, err := d.control.PutDocument(ctx, kind, key, value, expectedRevision)
	return err
}

func (d controlDocuments) Delete(ctx context.Context, kind, key string) error {
	return d.control.DeleteDocument(ctx, kind, key, controlplane.AnyRevision)
}
