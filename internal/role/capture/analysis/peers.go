package analysis

import (
	"context"
	"fmt"
	"maps"
	"time"

	"github.com/faircam/faircam/internal/cluster/rpc"
)

// exchangeAlertReports answers with the report of each polled camera for which the node has or has just had a lane.
const exchangeAlertReports rpc.Method[alertPoll, map[string]alertReport] = "analysis.v1/ExchangeAlertReports"

// pollTimeout only ends a call. A failed poll decides nothing, and a late answer still counts.
const pollTimeout = 2 * maxPeerLag

// alertPoll has the reports of those lanes of Node that have the called node as a peer.
type alertPoll struct {
	Node    string                 `cbor:"1,keyasint"`
	Reports map[string]alertReport `cbor:"2,keyasint"` // by camera
}

func (d *Dispatcher) answerPoll(_ context.Context, poll alertPoll) (map[string]alertReport, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	reports := make(map[string]alertReport, len(poll.Reports))
	for cameraID := range poll.Reports {
		reports[cameraID] = d.closedReports[cameraID].alertReport
	}
	for lane := range d.lanes {
		if report, isPolled := poll.Reports[lane.camera.ID]; isPolled {
			lane.applyPoll(poll.Node, report)
			reports[lane.camera.ID] = lane.makeAlertReport()
		}
	}
	return reports, nil
}

// outgoingPoll is a poll with the lanes that it is from.
type outgoingPoll struct {
	alertPoll
	lanes []*Lane
}

func (d *Dispatcher) pollPeers() {
	for name, poll := range d.preparePolls() {
		d.group.Go(func() {
			reports, err := d.sendPoll(name, poll.alertPoll)
			d.finishPoll(name, poll, reports, err)
		})
	}
}

// preparePolls advances the running time, and returns a poll for each peer that has none in progress.
func (d *Dispatcher) preparePolls() map[string]*outgoingPoll {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	maps.DeleteFunc(d.closedReports, func(_ string, report retainedReport) bool {
		return time.Now().After(report.expiresAt)
	})
	maps.DeleteFunc(d.closedScenes, func(_ string, retained retainedScene) bool { return time.Now().After(retained.expiresAt) })
	polls := map[string]*outgoingPoll{}
	for lane := range d.lanes {
		lane.advanceRunningTime(d.wasPausedFor(maxPeerLag))
		for name := range lane.alerts.peers {
			if !d.activePolls[name] {
				d.activePolls[name] = true
				polls[name] = &outgoingPoll{alertPoll: alertPoll{d.config.NodeName, map[string]alertReport{}}}
			}
			if poll := polls[name]; poll != nil {
				poll.Reports[lane.camera.ID], poll.lanes = lane.makeAlertReport(), append(poll.lanes, lane)
			}
		}
	}
	d.polledAt = time.Now()
	return polls
}

// wasPausedFor is true from the end of a longer pause of this process until the next timer tick. It runs under the mutex.
func (d *Dispatcher) wasPausedFor(duration time.Duration) bool {
	return !d.polledAt.IsZero() && time.Since(d.polledAt) > duration
}

func (d *Dispatcher) finishPoll(name string, poll *outgoingPoll, reports map[string]alertReport, err error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	delete(d.activePolls, name)
	for _, lane := range poll.lanes {
		if err == nil && !lane.closed {
			lane.applyAnswer(name, poll.Reports[lane.camera.ID], reports[lane.camera.ID])
		}
	}
}

func (d *Dispatcher) sendPoll(name string, poll alertPoll) (map[string]alertReport, error) {
	peer, found := d.control.GetNode(name)
	if !found {
		return nil, fmt.Errorf("capture node %q is not in the view", name)
	}
	ctx, cancel := context.WithTimeout(d.ctx, pollTimeout)
	defer cancel()
	return exchangeAlertReports.Call(ctx, d.config.Client, peer.Address, poll)
}
