package analysis

import (
	"context"
	"hash/crc32"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/rpc"
)

// A crashed owner answers no poll, so each node copies its reports to one other capture node, and a new lane reads
// that replica. Nothing waits for either call. A replica only links alerts, so losing it suppresses none.
const (
	putReportReplicas rpc.Method[map[string]alertReport, struct{}] = "analysis.v1/PutReportReplicas"
	getReportReplica  rpc.Method[string, alertReport]              = "analysis.v1/GetReportReplica"
)

// replicaRetention exceeds the time for which a tracker follows an object without frames.
const replicaRetention = 2 * handoverTimeout

func (d *Dispatcher) storeReplicas(_ context.Context, reports map[string]alertReport) (struct{}, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for cameraID, report := range reports {
		d.replicas[cameraID] = retainedReport{report, time.Now().Add(replicaRetention)}
	}
	return struct{}{}, nil
}

func (d *Dispatcher) getReplica(_ context.Context, cameraID string) (alertReport, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.replicas[cameraID].alertReport, nil
}

// findReplicaHolder chooses by rendezvous hashing, in another failure domain than the owner's if there is one.
func (d *Dispatcher) findReplicaHolder(ownerName string) (holder cluster.Node, found bool) {
	owner, _ := d.control.GetNode(ownerName)
	var bestRank uint64
	for _, node := range d.control.ListNodes(cluster.RoleCapture) {
		rank := uint64(crc32.ChecksumIEEE([]byte(ownerName + "/" + node.Name)))
		if node.GetFailureDomain() != owner.GetFailureDomain() {
			rank |= 1 << 32
		}
		if node.Name != ownerName && node.IsAvailable() && rank >= bestRank {
			holder, bestRank, found = node, rank, true
		}
	}
	return holder, found
}

// replicateReports sends the reports of the cameras that have recent alerts.
func (d *Dispatcher) replicateReports() {
	reports := map[string]alertReport{}
	d.mutex.Lock()
	for lane := range d.lanes {
		if lane.alerts.isOwner && len(lane.alerts.published) > 0 {
			reports[lane.camera.ID] = lane.makeAlertReport()
		}
	}
	d.mutex.Unlock()
	if len(reports) == 0 {
		return
	}
	if holder, found := d.findReplicaHolder(d.config.NodeName); found {
		ctx, cancel := context.WithTimeout(d.ctx, pollTimeout)
		defer cancel()
		_, _ = putReportReplicas.Call(ctx, d.config.Client, holder.Address, reports) // The next call supersedes it.
	}
}

// fetchReplica gives lane the last report of the node predecessor, unless a poll has returned a later one.
func (d *Dispatcher) fetchReplica(lane *Lane, cameraID, predecessor string) {
	holder, found := d.findReplicaHolder(predecessor)
	if !found {
		return
	}
	ctx, cancel := context.WithTimeout(d.ctx, handoverTimeout)
	defer cancel()
	if report, err := getReportReplica.Call(ctx, d.config.Client, holder.Address, cameraID); err == nil {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		lane.alerts.retainPeerReport(report)
	}
}

func (s *alertState) retainPeerReport(report alertReport) {
	if report.Progress > s.peerReport.Progress {
		s.peerReport = report
	}
}

// linkToPeerAlert sets Continues if the object of next was present when this lane started, and is where the peer last
// saw one of its own. Each of the peer's alerts is continued once, so a further object is never linked.
func (s *alertState) linkToPeerAlert(next *alert) {
	if next.event.Alert.Onset != 0 {
		return
	}
	for _, other := range slices.Backward(s.peerReport.Alerts) {
		isContinued := slices.ContainsFunc(s.published, func(own *alert) bool {
			return own.event.ID == other.Event.ID || own.event.Alert.Continues == other.Event.ID
		})
		if !isContinued && other.IsInZone && next.track.CanContinue(other.LastSeen, other.LastBox) {
			next.event.Alert.Continues = other.Event.ID
			return
		}
	}
}
