package protocol_test

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/media/segment"
	"github.com/faircam/faircam/internal/testutil/videologtest"
	"github.com/faircam/faircam/internal/videolog/protocol"
)

const normalSyncLatency = 5 * time.Millisecond

// recordNode is a disk with the process that currently serves it.
type recordNode struct {
	*process
	videologtest.Store
	replica *protocol.Replica
	// syncedAt is when each stored segment became durable. It is in the future for unsynced data.
	syncedAt    map[segmentID]time.Duration
	syncLatency time.Duration
	// mayLoseDisk marks the one node of a run that restarts with an old or empty disk.
	mayLoseDisk   bool
	isRemoved     bool
	hasFailedDisk bool
	appendCount   int
	space         *limitedSpace // nil is unlimited
}

func (n *recordNode) startReplica() {
	n.process = n.startProcess(n.name)
	n.replica = protocol.NewReplica(protocol.ReplicaConfig{
		Store: n, Incarnation: n.random.Uint64() | 1, GetUptime: n.GetUptime, Call: n.callPeer,
	})
	n.handleRequest = func(request protocol.Request, reply func(protocol.Response)) {
		n.replica.Handle(context.Background(), request, func(response protocol.Response) {
			reply(response)
			// The most dangerous instant for a crash is right after a promise.
			if request.Kind == protocol.KindFence && n.drawBool(n.crashAfterReply) ||
				request.Kind == protocol.KindWrite && n.drawBool(n.crashAfterReply/4) {
				n.scheduleAction(0, func() { n.crashFor(n.drawDuration(100 * time.Millisecond)) })
			}
		})
	}
	n.learnFences()
}

func (n *recordNode) learnFences() {
	callProcess(n.process, n.processes[controlName], nil, func(reply func([]cluster.Camera)) {
		reply(slices.Collect(maps.Values(n.cameras)))
	}, func(cameras []cluster.Camera) {
		if cameras == nil {
			n.scheduleAction(100*time.Millisecond, n.learnFences)
		} else {
			n.replica.LearnFences(cameras)
		}
	})
}

func (n *recordNode) Append(s segment.Segment, done func(error)) {
	n.appendCount++
	if err := n.reserveSpace(s.Header); err != nil {
		done(err)
		return
	}
	latency, writebackDelay := n.syncLatency+n.drawDuration(n.syncLatency), time.Duration(0)
	if n.mutation == withoutFsync {
		latency, writebackDelay = 0, 5*time.Second
	}
	n.scheduleAction(latency, func() {
		if n.hasFailedDisk || n.drawBool(n.diskError) {
			done(errors.New("injected fsync error"))
			return
		}
		id := getSegmentID(s.Header)
		if _, found := n.syncedAt[id]; !found {
			n.syncedAt[id] = n.now + writebackDelay
		}
		n.recordCopy(s.Header, n.name)
		n.Insert(s)
		done(nil)
	})
}

// crashFor cuts the node's power, which drops its unsynced data, and restarts it after downtime.
func (n *recordNode) crashFor(downtime time.Duration) {
	if n.hasCrashed {
		return
	}
	retainedUntil := n.now
	if n.mayLoseDisk {
		retainedUntil -= drawItem(n.simulation, []time.Duration{n.now, n.drawDuration(5 * time.Second)})
	}
	n.writeTrace("%s crashes and keeps what was synced until %s", n.name, retainedUntil)
	n.hasCrashed = true
	n.rollBackDisk(retainedUntil)
	n.scheduleEvent(downtime, n.startReplica)
}

func (n *recordNode) rollBackDisk(retainedUntil time.Duration) {
	maps.DeleteFunc(n.syncedAt, func(_ segmentID, syncedAt time.Duration) bool { return syncedAt > retainedUntil })
	n.DeleteSegments(func(header segment.Header) bool {
		_, found := n.syncedAt[getSegmentID(header)]
		return !found
	})
}
