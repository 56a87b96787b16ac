package eventlog

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/node"
)

const (
	maxIntrusionWrites    = 1024
	intrusionWriteTimeout = time.Second
	// recentEpochCount epochs cover the predecessor of a node that has needed two takeover attempts.
	recentEpochCount = 3
)

// IntrusionLog passes the state of open intrusions to a camera's next analyzer. It writes to the
// camera's nodeset, so that a successor asks a few record nodes instead of all. It is best effort:
// lost state repeats an alert and never suppresses one.
type IntrusionLog struct {
	membership Membership
	replicator *replicator
	slots      chan struct{}
	group      sync.WaitGroup
}

// NewIntrusionLog returns a log that writes to the record nodes in membership.
func NewIntrusionLog(env *node.Env, membership Membership) *IntrusionLog {
	return &IntrusionLog{
		membership: membership, replicator: newReplicator(env.Client), slots: make(chan struct{}, maxIntrusionWrites),
	}
}

// Save stores an intrusion event in the background. It never blocks.
func (l *IntrusionLog) Save(camera cluster.Camera, event cluster.Event) {
	select {
	case l.slots <- struct{}{}:
	default:
		return
	}
	l.group.Go(func() {
		ctx, cancel := context.WithTimeout(context.Background(), intrusionWriteTimeout)
		defer cancel()
		// The next Save supersedes a failed one.
		_ = l.replicator.storeRecords(ctx, []record{{Event: event}}, func() []cluster.Node { return l.listNodes(camera, 1) })
		<-l.slots
	})
}

// Load returns, in time order, the camera's intrusion events from since onward that the record
// nodes report before ctx ends.
func (l *IntrusionLog) Load(ctx context.Context, camera cluster.Camera, since clock.Time) []cluster.Event {
	options := ListOptions{
		Type: cluster.EventIntrusion, Cameras: []string{camera.ID}, Interval: clock.Interval{Start: since},
	}
	responses, _ := gatherResponses(ctx, l.replicator.client, l.listNodes(camera, recentEpochCount), listMethod, options)
	records, _ := mergeResponses(responses, options.compareRecords)
	events := make([]cluster.Event, len(records))
	for index := range records {
		events[index] = records[index].Event
	}
	return events
}

// Close waits for the writes in progress. Save must not be called during or after it.
func (l *IntrusionLog) Close() {
	l.group.Wait()
	l.replicator.close()
}

// listNodes returns the members of the camera's last epochCount nodesets.
func (l *IntrusionLog) listNodes(camera cluster.Camera, epochCount int) []cluster.Node {
	var names []string
	for _, epoch := range slices.Backward(camera.Epochs) {
		if !epoch.Import && epochCount > 0 {
			names = append(names, epoch.Nodeset...)
			epochCount--
		}
	}
	var members []cluster.Node
	for _, candidate := range l.membership.ListNodes(cluster.RoleRecord) {
		if slices.Contains(names, candidate.Name) {
			members = append(members, candidate)
		}
	}
	if len(members) < 2 {
		return l.membership.ListSubset(cluster.RoleRecord)
	}
	return members
}
