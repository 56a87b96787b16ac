package monitor

import (
	"slices"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
)

// convertStatus returns the public form of the leader's report. A node that is down has no section,
// because its last report is out of date.
func convertStatus(report controlclient.Status, now clock.Time) api.Status {
	status := api.Status{
		Time: now.Std(), ReportedAt: now.Std(), ControlLeader: report.Leader, Resources: []api.Resource{},
		Nodes:       make([]api.Node, len(report.Nodes)),
		SamplingFPS: cluster.ComputeSamplingRate(report.SamplingShare, cluster.PriorityNormal),
		Storage:     api.Storage{RetentionSeconds: report.Settings.Retention.Seconds()},

		ClusterVersion: report.Settings.GetClusterVersion(),
	}
	status.Storage.UnacknowledgedLossSeconds = map[string]float64{}
	for cause, duration := range report.Retention.LostDurations {
		status.Storage.UnacknowledgedLossSeconds[string(cause)] = duration.Seconds()
	}
	slowNodes := findSlowNodes(report.Nodes)
	for index, reported := range report.Nodes {
		node := &status.Nodes[index]
		*node = api.Node{
			Name: reported.Node.Name, Role: string(reported.Node.Role), Machine: reported.Node.Machine,
			FailureDomain: reported.Node.Domain, Address: reported.Node.Address, EventMember: reported.IsEventMember,
			State: string(reported.Node.State), Alive: reported.Alive, Version: reported.Report.Version,
			CameraCount: reported.CameraCount, FormatVersion: reported.Node.FormatVersion,
			Witness: reported.Node.Capacity.IsWitness,
		}
		if progress := reported.Decommission; progress != nil {
			node.Decommission = &api.Decommission{
				RemainingBytes: progress.RemainingBytes, WaitingFor: progress.WaitingFor,
				DeclaredDead: reported.Node.IsDeclaredDead(),
			}
		}
		if reported.Alive && reported.Node.State != cluster.NodeRemoved && !node.Witness {
			node.Capture = addCaptureReport(&status, reported.Report)
			node.Record = addRecordReport(&status.Storage, reported.Report.Record, slowNodes[node.Name])
			node.Detect = addDetectReport(&status, reported.Report.Detect, slowNodes[node.Name])
		}
	}
	for _, resource := range report.Resources {
		status.Resources = append(status.Resources, api.Resource(resource))
		if resource.Name == "disk_bandwidth" && resource.Reserved > 0 {
			status.Storage.CapacitySeconds = float64(status.Storage.CapacityBytes) / resource.Reserved
		}
	}
	completeStorage(&status.Storage, report.Settings, report.Retention)
	status.Problems = listProblems(slices.Concat(report.Warnings, listDetectionWarnings(report.Nodes)), status)
	status.Healthy = !slices.ContainsFunc(status.Problems, func(problem api.Health) bool { return !problem.Notice })
	return status
}

func findSlowNodes(nodes []controlclient.NodeStatus) map[string]bool {
	var names []string
	for _, node := range nodes {
		if capture := node.Report.Capture; node.Alive && capture != nil {
			names = append(names, capture.SlowRecordNodes...)
		}
		if analysis := node.Report.Analysis; node.Alive && analysis != nil {
			names = append(names, analysis.SlowDetectNodes...)
		}
	}
	slowNodes := map[string]bool{}
	for _, name := range names {
		slowNodes[name] = true
	}
	return slowNodes
}

func addCaptureReport(status *api.Status, report cluster.NodeReport) *api.CaptureNode {
	if report.Capture == nil {
		return nil
	}
	node := &api.CaptureNode{
		StreamingCount: report.Capture.StreamingCount, IngestMbps: report.Capture.IngestBytesPerSecond * 8 / 1e6,
		MaxRecordingLagMS: api.ConvertToMilliseconds(report.Capture.MaxRecordingLag), SpoolBytes: report.Capture.SpoolBytes,
	}
	if report.Analysis != nil {
		node.MaxFrameAgeMS = api.ConvertToMilliseconds(report.Analysis.MaxFrameAge)
	}
	status.IngestMbps += node.IngestMbps
	status.MaxRecordingLagMS = max(status.MaxRecordingLagMS, node.MaxRecordingLagMS)
	status.MaxFrameAgeMS = max(status.MaxFrameAgeMS, node.MaxFrameAgeMS)
	return node
}

// completeStorage takes the cameras with their own retention out of CapacitySeconds, and sets ProtectedSince.
func completeStorage(storage *api.Storage, settings cluster.Settings, retention controlclient.RetentionStatus) {
	if rate := retention.ClusterRetentionBytesPerSecond; rate > 0 {
		storage.CapacitySeconds = max(float64(storage.CapacityBytes)-retention.OwnRetentionBytes, 1) / rate
	} else if retention.OwnRetentionBytes > 0 {
		storage.CapacitySeconds = 0
	}
	if settings.Retention == 0 && storage.OldestVideo != nil && storage.OldestVideo.Before(settings.ExpiryTime.Std()) {
		storage.ProtectedSince = new(settings.ExpiryTime.Std())
	}
}

func addRecordReport(storage *api.Storage, report *cluster.RecordReport, isSlow bool) *api.RecordNode {
	if report == nil {
		return nil
	}
	node := &api.RecordNode{
		UsedBytes: report.UsedBytes, CapacityBytes: report.CapacityBytes,
		OldestVideo:   api.ConvertOptionalTime(report.OldestVideo),
		SyncLatencyMS: api.ConvertToMilliseconds(report.SyncLatency), Slow: isSlow, Alarms: report.Alarms,
	}
	storage.UsedBytes += report.UsedBytes
	storage.CapacityBytes += report.CapacityBytes
	storage.HeldBytes += report.HeldBytes
	if parity := report.Repair.Parity; parity != nil {
		storage.CodedBytes, storage.ParityBytes = storage.CodedBytes+parity.CodedBytes, storage.ParityBytes+parity.ParityBytes
	}
	storage.Repair.SingleCopyBytes += report.Repair.SingleCopyBytes
	storage.Repair.PendingBytes += report.Repair.PendingBytes
	storage.Repair.SingleDomainBytes += report.Repair.SingleDomainBytes
	storage.Repair.CopiedBytes += report.Repair.CopiedBytes
	storage.Repair.BytesPerSecond += report.Repair.BytesPerSecond
	storage.Repair.RemainingSeconds = max(storage.Repair.RemainingSeconds, report.Repair.TimeLeft.Seconds())
	if node.OldestVideo != nil && (storage.OldestVideo == nil || node.OldestVideo.Before(*storage.OldestVideo)) {
		storage.OldestVideo = node.OldestVideo
	}
	return node
}

func addDetectReport(status *api.Status, report *cluster.DetectReport, isSlow bool) *api.DetectNode {
	if report == nil {
		return nil
	}
	status.DetectionFPS += report.FramesPerSecond
	return &api.DetectNode{
		WorkerCount: report.WorkerCount, FPS: report.FramesPerSecond, CapacityFPS: report.CapacityFramesPerSecond,
		Slow: isSlow,
	}
}
