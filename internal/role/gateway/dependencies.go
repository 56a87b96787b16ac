package gateway

import (
	"context"
	"fmt"
	"sync/atomic"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/cluster/node"
	"github.com/faircam/faircam/internal/cluster/viewcheck"
	"github.com/faircam/faircam/internal/eventlog"
	"github.com/faircam/faircam/internal/eventlog/feed"
	eventpublisher "github.com/faircam/faircam/internal/eventlog/publisher"
	"github.com/faircam/faircam/internal/role/gateway/auth"
	"github.com/faircam/faircam/internal/role/gateway/window"
	"github.com/faircam/faircam/internal/videolog"
)

// dependencies are the gateway's connections to the rest of the cluster.
type dependencies struct {
	control   *controlclient.Client
	reader    limitedReader
	events    *eventlog.Client
	publisher *eventpublisher.Publisher
	feed      *feed.Feed
	viewCheck *viewcheck.Checker
}

func connectDependencies(ctx context.Context, env *node.Env) (dependencies, error) {
	var reported atomic.Pointer[dependencies]
	control, err := controlclient.Connect(ctx, env.GetControlEnvironment(), controlclient.Options{
		Capacity: env.GetBaseCapacity(),
		Report:   func() cluster.NodeReport { return reported.Load().buildReport(env.Config.Name) },
	})
	if err != nil {
		return dependencies{}, err
	}
	connected := dependencies{
		control: control,
		reader: limitedReader{
			Reader: videolog.NewReader(env.GetVideoEnvironment(), control), control: control, limiter: window.NewReadLimiter(),
		},
		events: eventlog.NewClient(env.Client, control), publisher: eventpublisher.New(env.GetEventEnvironment(), control),
		feed:      feed.New(env.GetEventEnvironment(), control),
		viewCheck: viewcheck.NewChecker(env.Client, control, computeViewDigest),
	}
	viewcheck.Serve(env.Server, control, computeViewDigest)
	reported.Store(&connected)
	return connected, nil
}

// buildReport tells control whether erasing the gateway nodeName would lose events. d is nil until the outbox is open.
func (d *dependencies) buildReport(nodeName string) cluster.NodeReport {
	if d == nil {
		return cluster.NodeReport{Gateway: &cluster.GatewayReport{HasUnstoredEvents: true}}
	}
	self, _ := d.control.GetNode(nodeName)
	report := &cluster.GatewayReport{HasUnstoredEvents: d.publisher.HasUnstoredEvents()}
	return cluster.NodeReport{
		Gateway: report, Evacuated: self.State == cluster.NodeDecommissioning && !report.HasUnstoredEvents,
	}
}

func (d *dependencies) close() {
	d.feed.Close()
	d.publisher.Close()
	d.events.Close()
	d.reader.Close()
	d.control.Close()
}

// controlDocuments implements auth.Documents.
type controlDocuments struct {
	control *controlclient.Client
}

func (d controlDocuments) Get(kind, key string) ([]byte, int64) {
	document, _ := d.control.GetDocument(kind, key)
	return document.Value, document.Revision
}

func (d controlDocuments) IsSuspended() bool { return d.control.GetSettings().AreCredentialsSuspended }

func (d controlDocuments) ListKeys(kind string) []string {
	return convertSlice(d.control.ListDocuments(kind),
		func(document controlclient.Document) string { return document.Key })
}

func (d controlDocuments) Put(ctx context.Context, expected auth.Version, value []byte, guards []auth.Version) error {
	if len(value) > controlclient.MaxDocumentBytes { // The other fields of a user or a token are short.
		return newFieldProblem("body.sites", nil, fmt.Sprintf("the %s has %d bytes with the names of its sites, and the limit is %d: "+
			"give fewer sites, or sites with shorter names", expected.Kind, len(value), controlclient.MaxDocumentBytes))
	}
	_, err := d.control.PutDocument(ctx, expected.Kind, expected.Key, value, expected.Revision,
		convertSlice(guards, convertVersion)...)
	return err
}

func (d controlDocuments) Delete(ctx context.Context, expected auth.Version, guards []auth.Version) error {
	return d.control.DeleteDocument(ctx, expected.Kind, expected.Key, expected.Revision,
		convertSlice(guards, convertVersion)...)
}

func convertVersion(version auth.Version) controlclient.Document {
	return controlclient.Document{Kind: version.Kind, Key: version.Key, Revision: version.Revision}
}
