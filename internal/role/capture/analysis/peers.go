package analysis

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/cluster/captureapi"
	"github.com/faircam/faircam/internal/cluster/rpc"
	"github.com/faircam/faircam/internal/detector"
)

// getAlertReports returns the report of each requested camera for which the node has or has just had a lane.
const getAlertReports rpc.Method[[]string, map[string]alertReport] = "analysis.v1/GetAlertReports"

// pollTimeout is the silence after which a peer counts as unreachable.
const pollTimeout = 2 * detector.SlotDuration

func (d *Dispatcher) listAlertReports(_ context.Context, cameraIDs []string) (map[string]alertReport, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	reports := make(map[string]alertReport, len(cameraIDs))
	for _, id := range cameraIDs {
		reports[id] = d.closedReports[id].alertReport
	}
	for lane := range d.lanes {
		if _, isRequested := reports[lane.camera.ID]; isRequested {
			reports[lane.camera.ID] = lane.makeAlertReport()
		}
	}
	return reports, nil
}

// pollPeers starts one call to each node that a lane follows, unless the previous one is in progress.
func (d *Dispatcher) pollPeers() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, reports := range []map[string]retainedReport{d.closedReports, d.replicas} {
		maps.DeleteFunc(reports, func(_ string, report retainedReport) bool { return time.Now().After(report.expiresAt) })
	}
	followers := map[string]map[*Lane]string{} // camera IDs by lane, by peer
	for lane := range d.lanes {
		if peer := lane.alerts.peer; peer != "" && !d.activePolls[peer] {
			if followers[peer] == nil {
				followers[peer] = map[*Lane]string{}
			}
			followers[peer][lane] = lane.camera.ID
		}
	}
	for peer, lanes := range followers {
		d.activePolls[peer] = true
		d.group.Go(func() { d.pollPeer(peer, lanes) })
	}
}

func (d *Dispatcher) pollPeer(peer string, lanes map[*Lane]string) {
	start := time.Now()
	reports, err := d.fetchAlertReports(peer, slices.Collect(maps.Values(lanes)))
	d.mutex.Lock()
	defer d.mutex.Unlock()
	delete(d.activePolls, peer)
	// A call that outlasts its timeout by far says that this process was paused, and nothing about the peer.
	if d.ctx.Err() != nil || time.Since(start) > 2*pollTimeout {
		return
	}
	for lane, cameraID := range lanes {
		if !lane.closed && lane.alerts.peer == peer {
			lane.applyPeerReport(reports[cameraID], err == nil, start)
		}
	}
}

func (d *Dispatcher) fetchAlertReports(name string, cameraIDs []string) (map[string]alertReport, error) {
	peer, found := d.control.GetNode(name)
	if !found {
		return nil, fmt.Errorf("capture node %q is not in the view", name)
	}
	ctx, cancel := context.WithTimeout(d.ctx, pollTimeout)
	defer cancel()
	reports, err := getAlertReports.Call(ctx, d.config.Client, peer.Address, cameraIDs)
	if err == nil {
		return reports, nil
	}
	// A node of the first release reports only its progress, and only while it publishes.
	statuses, err := captureapi.GetCameraStatus.Call(ctx, d.config.Client, peer.Address,
		captureapi.StatusRequest{Cameras: cameraIDs})
	reports = map[string]alertReport{}
	for _, status := range statuses {
		progress := status.Analysis.NewestAnalyzed
		reports[status.Camera] = alertReport{IsPublishing: true, Progress: progress, Watermark: progress}
	}
	return reports, err
}
