package capture

import "github.com/faircam/faircam/internal/cluster"

// addEvacuationProgress tells control what erasing a decommissioning node would lose.
func (s *supervisor) addEvacuationProgress(report *cluster.NodeReport) {
	if self, _ := s.control.GetNode(s.env.Config.Name); self.State != cluster.NodeDecommissioning {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	report.Evacuated = true
	for id, b := range s.backlogs {
		running := s.pipelines[id]
		// The owner of the camera receives the same frames as a standby or a candidate.
		isSecondSession := running != nil && (running.assignment.isStandby() || running.assignment.isCandidate()) && !running.local.isResponsible()
		b.findSegment(0, func(entry *backlogSegment) bool {
			if entry.pages != nil {
				report.UnstoredBytes += max(entry.pages.usedBytes, 1) // Segments on the record nodes use no spool.
			} else if entry.state == stateOffered || entry.state != stateSettled && !isSecondSession {
				report.UnstoredBytes += int64(entry.Size)
			}
			return false
		})
		report.Evacuated = report.Evacuated && report.UnstoredBytes == 0 && (isSecondSession || !b.isReceiving.Load())
	}
	report.Evacuated = report.Evacuated && !s.publisher.HasUnstoredEvents()
}
