package protocol_test

import (
	"errors"
	"fmt"
	"maps"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/media/segment"
	"github.com/faircam/faircam/internal/testutil/videologtest"
	"github.com/faircam/faircam/internal/videolog/protocol"
)

const segmentDuration = 250 * time.Millisecond

var errControlUnavailable = errors.New("control did not answer")

// captureNode drives a Sender as the capture role does, and implements protocol.Runtime.
type captureNode struct {
	*process
	config protocol.SenderConfig
	sender *protocol.Sender
	view   map[string]cluster.Camera
	feeds  map[string]*feed
	// The process claims each epoch whose RequestID is epochToken once, from a view that may be old.
	epochToken    uint64
	claimedEpochs map[string]uint32
}

// feed is a session with a camera. The segments from next onwards wait for the writer.
type feed struct {
	writer *protocol.Writer
	next   clock.Time
}

func (n *captureNode) startSender() {
	n.process = n.startProcess(n.name)
	n.view, n.feeds, n.config.Name = nil, map[string]*feed{}, n.name
	n.epochToken, n.claimedEpochs = n.epochToken+1, map[string]uint32{}
	if n.mutation == withoutEpochToken {
		n.epochToken = 1
	}
	n.sender = protocol.NewSender(n.config, n)
	if n.mutation == withoutSecondCopy {
		n.sender.SetCopyCount(1)
	}
	n.handleRequest = func(request protocol.Request, reply func(protocol.Response)) {
		reply(n.sender.GetWatermark(request))
	}
	n.repeatAction(protocol.TickInterval, func() {
		n.sender.Tick()
		for _, id := range n.cameraIDs {
			n.advanceFeed(id)
		}
	})
	var viewTime time.Duration
	n.repeatAction(300*time.Millisecond, func() {
		view, sentAt := maps.Clone(n.cameras), n.now
		n.processes[controlName].sendMessage(n.process, func() {
			if sentAt > viewTime {
				n.view, viewTime = view, sentAt
			}
		})
	})
}

func (n *captureNode) crashFor(downtime time.Duration) {
	if !n.hasCrashed {
		n.writeTrace("%s crashes", n.name)
		n.hasCrashed = true
		n.scheduleEvent(downtime, n.startSender)
	}
}

// advanceFeed starts a feed for an owned camera. A feed ends only when its writer stops.
func (n *captureNode) advanceFeed(id string) {
	switch f := n.feeds[id]; {
	case f == nil && n.view[id].Owner == n.name:
		options := protocol.WriterOptions{OnChange: func() {}, OnAcknowledge: func(header segment.Header, _ []string) {
			n.recordAcknowledgement(header)
		}}
		options.RequestsYield = n.yieldShare > 0 && n.drawBool(n.yieldShare)
		start := n.GetClusterTime().Add(-n.drawDuration(time.Second))
		n.feeds[id] = &feed{n.sender.OpenWriter(id, options), start}
	case f == nil:
	case f.writer.Err() != nil:
		n.closeFeed(id)
	case f.writer.IsReady():
		f.next = max(f.next, f.writer.PreviousEnd())
		for f.next.Add(segmentDuration) <= n.GetClusterTime() && f.writer.HasCredit() {
			interval := clock.Interval{Start: f.next, End: f.next.Add(segmentDuration)}
			err := f.writer.Append(videologtest.BuildSegment(id, interval,
				append(fmt.Append(nil, n.random.Uint64()), n.segmentPadding...)))
			n.requireTrue(err == nil, "append failed: %v", err)
			f.next = interval.End
			if n.drawBool(0.05) {
				f.next = f.next.Add(segmentDuration) // the camera stalls
			}
		}
	}
}

func (n *captureNode) closeFeed(id string) {
	if f := n.feeds[id]; f != nil {
		f.writer.Close(nil)
		delete(n.feeds, id)
	}
}

func (n *captureNode) RunConcurrently(work, done func()) {
	delay := time.Duration(0)
	if n.longDelay > 0 && n.drawBool(n.longDelay) {
		delay = n.drawDuration(time.Second)
	}
	work()
	n.scheduleAction(delay, done)
}

func (n *captureNode) GetCamera(id string) (cluster.Camera, bool) {
	camera, found := n.view[id]
	return camera, found
}

func (n *captureNode) GetNode(name string) (cluster.Node, bool) {
	for _, record := range n.records {
		if record.isRemoved && record.name == name {
			return cluster.Node{Name: name, Machine: name, State: cluster.NodeRemoved}, true
		}
	}
	node := cluster.Node{Name: name, Machine: name, State: cluster.NodeActive}
	if n.processes[name].hasCrashed {
		node.DownSince = timeOrigin
	}
	return node, true
}

// callControl runs apply on the control process, and then the function that it returns on this one.
func (n *captureNode) callControl(onFailure func(), apply func() func()) {
	callProcess(n.process, n.processes[controlName], onFailure, func(reply func(func())) { reply(apply()) },
		func(done func()) { done() })
}

// electionEpochJump stands for a new leader, which numbers epochs from the Unix time of its election.
const electionEpochJump = 1000

func (n *captureNode) OpenEpoch(id string, _ bool, done func(cluster.Camera, cluster.Epoch, error)) {
	viewed := n.view[id]
	if epoch, _ := viewed.GetLatestEpoch(); epoch.Owner == n.name && viewed.Owner == n.name && epoch.Seal == nil &&
		epoch.RequestID == n.epochToken && epoch.Number > n.claimedEpochs[id] {
		n.claimedEpochs[id] = epoch.Number
		n.scheduleAction(0, func() { done(viewed, n.mutation.changeOwnEpoch(epoch), nil) })
		return
	}
	n.callControl(func() { done(cluster.Camera{}, cluster.Epoch{}, errControlUnavailable) }, func() func() {
		if n.cameras[id].Owner != n.name {
			return func() { done(cluster.Camera{}, cluster.Epoch{}, protocol.ErrRejected) }
		}
		camera := n.cameras[id]
		if len(camera.Epochs)%2 == 1 {
			camera.LastEpoch += electionEpochJump
		}
		camera, epoch := videologtest.AppendEpoch(camera, n.drawEpoch())
		n.cameras[id] = camera
		n.writeTrace("%s opens %s epoch %d on %v in domains %v", n.name, id, epoch.Number, epoch.Nodeset, epoch.Domains)
		return func() { done(camera, n.mutation.changeOwnEpoch(epoch), nil) }
	})
}

func (s *simulation) drawNodeset() (nodeset []string) {
	for _, index := range s.random.Perm(len(s.records)) {
		if record := s.records[index]; !record.isRemoved && len(nodeset) < s.nodesetSize {
			nodeset = append(nodeset, record.name)
		}
	}
	return nodeset
}

func (n *captureNode) CommitSeal(id string, epoch uint32, seal cluster.Seal, done func(cluster.Seal, error)) {
	n.callControl(func() { done(cluster.Seal{}, errControlUnavailable) }, func() func() {
		camera, stored := videologtest.CommitSeal(n.cameras[id], epoch, seal)
		n.cameras[id] = camera
		sealed, _ := camera.GetEpoch(epoch)
		n.checkSealedDomains(id, sealed, stored)
		n.writeTrace("%s proposes %+v for %s epoch %d; stored is %+v", n.name, seal, id, epoch, stored)
		return func() { done(stored, nil) }
	})
}
