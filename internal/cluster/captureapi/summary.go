package captureapi

import "github.com/faircam/faircam/internal/cluster"

// CameraSummary has only the IDs of the cameras that are recorded without a problem.
type CameraSummary struct {
	AnalyzedIDs []string `cbor:"1,keyasint,omitempty"`
	// LanelessIDs have no analysis lane.
	LanelessIDs []string               `cbor:"2,keyasint,omitempty"`
	Others      []cluster.CameraStatus `cbor:"3,keyasint,omitempty"`
}

// NewCameraSummary summarizes statuses.
func NewCameraSummary(statuses []cluster.CameraStatus) (summary CameraSummary) {
	for index := range statuses {
		status := &statuses[index]
		isRecorded := status.State == cluster.CameraRecording && status.RecurringCause == "" && !status.HasPendingCredentials
		switch lane := &status.Analysis; {
		case isRecorded && lane.Healthy:
			summary.AnalyzedIDs = append(summary.AnalyzedIDs, status.Camera)
		case isRecorded && lane.Message == "" && lane.BlindCause == "" && lane.NewestAnalyzed == 0:
			summary.LanelessIDs = append(summary.LanelessIDs, status.Camera)
		default:
			summary.Others = append(summary.Others, *status)
		}
	}
	return summary
}

// GetStatuses returns the statuses by camera ID. The summarized cameras share one with only State and Analysis.Healthy.
func (s *CameraSummary) GetStatuses() map[string]*cluster.CameraStatus {
	statuses := make(map[string]*cluster.CameraStatus, len(s.AnalyzedIDs)+len(s.LanelessIDs)+len(s.Others))
	addRecorded := func(ids []string, isAnalyzed bool) {
		status := &cluster.CameraStatus{State: cluster.CameraRecording, Analysis: cluster.LaneStatus{Healthy: isAnalyzed}}
		for _, id := range ids {
			statuses[id] = status
		}
	}
	addRecorded(s.AnalyzedIDs, true)
	addRecorded(s.LanelessIDs, false)
	for index := range s.Others {
		statuses[s.Others[index].Camera] = &s.Others[index]
	}
	return statuses
}
