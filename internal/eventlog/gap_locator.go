package eventlog

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/node"
	"github.com/faircam/faircam/internal/cluster/rpc"
)

const (
	// maxAnnouncementAge is the age from which a node's announcements no longer exclude it from a query.
	maxAnnouncementAge = 2 * gapHeartbeatInterval
	// Below minLocatedNodeCount record nodes, the streams would cost more than asking all nodes.
	minLocatedNodeCount = 5
)

// gapLocator follows which record nodes hold gap events of which cameras, so that the cost of a
// camera's query does not depend on the size of the cluster. See journal/gap-event-location.md.
type gapLocator struct {
	env        *node.Env
	client     *rpc.Client
	membership Membership
	cancel     context.CancelFunc
	group      sync.WaitGroup

	mutex sync.RWMutex
	// announced has the union of the announcements on each open stream, by node name.
	announced map[string]gapAnnouncement
}

func startGapLocator(env *node.Env, client *rpc.Client, membership Membership) *gapLocator {
	ctx, cancel := context.WithCancel(context.Background())
	l := &gapLocator{
		env: env, client: client, membership: membership, cancel: cancel, announced: map[string]gapAnnouncement{},
	}
	l.group.Go(func() {
		for running := true; running; running = concurrency.Sleep(ctx, maxAnnouncementAge) {
			l.openMissingStreams(ctx)
		}
	})
	return l
}

func (l *gapLocator) close() {
	l.cancel()
	l.group.Wait()
}

func (l *gapLocator) openMissingStreams(ctx context.Context) {
	nodes := l.membership.ListNodes(cluster.RoleRecord)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, member := range nodes {
		if _, isOpen := l.announced[member.Name]; !isOpen && len(nodes) >= minLocatedNodeCount {
			l.announced[member.Name] = gapAnnouncement{}
			l.group.Go(func() { l.followNode(ctx, member) })
		}
	}
}

func (l *gapLocator) followNode(ctx context.Context, member cluster.Node) {
	ranges := gapRanges{}
	// After a failure, which includes a node of an earlier version, every query asks the node.
	_ = gapRangeStream.Receive(ctx, l.client, member.Address, rpc.Empty{}, func(received gapAnnouncement) error {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		for camera, added := range received.Ranges {
			ranges.extendRange(camera, added)
		}
		l.announced[member.Name] = gapAnnouncement{ranges, min(received.Time, l.env.Clock.Now()), received.Restoring}
		return nil
	})
	l.mutex.Lock()
	defer l.mutex.Unlock()
	delete(l.announced, member.Name)
}

// selectNodes returns those of nodes that may hold a gap event that options selects. It adds others
// until two of the selected machines are responsive, so that one failure still leaves an answer.
func (l *gapLocator) selectNodes(nodes []cluster.Node, options ListOptions, now clock.Time) (selected []cluster.Node) {
	interval := clock.Interval{Start: options.Interval.Start, End: cmp.Or(options.Interval.End, clock.MaxTime)}
	responsiveMachines := map[string]bool{}
	var excluded []*cluster.Node
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	for index, member := range nodes {
		announced := l.announced[member.Name]
		switch {
		case announced.Restoring || now.Sub(announced.Time) >= maxAnnouncementAge:
			selected = append(selected, member)
		case slices.ContainsFunc(options.Cameras, func(camera string) bool {
			return announced.Ranges[camera].Overlaps(interval)
		}):
			selected, responsiveMachines[member.Machine] = append(selected, member), true
		default:
			excluded = append(excluded, &nodes[index])
		}
	}
	for index := 0; index < len(excluded) && len(responsiveMachines) < 2; index++ {
		// The offset spreads these requests over the nodes.
		if member := excluded[(index+
			int(hashSource(options.Cameras[0])>>1))%len(excluded)]; !responsiveMachines[member.Machine] {
			selected, responsiveMachines[member.Machine] = append(selected, *member), true
		}
	}
	return selected
}
