package capture

import (
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/base/cpupressure"
	"github.com/faircam/faircam/internal/cluster"
)

const (
	// Recording is behind when behindCameraShare of the cameras are received behindReceiveDelay late, or wait
	// behindStorageWait for their acknowledgements.
	behindCameraShare  = 0.25
	behindReceiveDelay = 2 * cluster.MaxTimelyDelay
	behindStorageWait  = time.Second
	// A camera counts in proportion to its wait, up to maxBehindWeight times.
	maxBehindWeight = 4
	// Above severeCPUWait one such camera suffices. The one with the highest bitrate falls behind first.
	severeCPUWait = 10 * time.Millisecond
	// No disk or link delays a segment before its encoder slot, so that wait shows a shortage long before the others do.
	behindEncoderWait      = cluster.MaxTimelyDelay
	minEncoderBoundCPUWait = severeCPUWait / 2
	// maxRedundancyShedHeadroom is the headroom up to which replication omits its optional work too.
	maxRedundancyShedHeadroom = 0.1
)

// loadShedder gives recording the CPU when that is short: it lowers sampling to its floor, and then stops third copies.
// The leader learns of both, and starts no trial on the node. Only the supervisor's goroutine uses governor.
type loadShedder struct {
	monitor  cpupressure.Monitor
	steal    cpupressure.StealMonitor
	governor cpupressure.Governor
}

// recordingProgress is the state of one camera that decides whether less optional work could help it.
type recordingProgress struct {
	receiveDelay, encoderWait, storageWait time.Duration
	lastArrival, lastAcknowledgement       clock.Time
}

// isRecordingBehind ignores the cameras that send nothing, and all storage waits while nothing is stored. No CPU
// shortens an outage.
func isRecordingBehind(cameras []recordingProgress, cpuWait time.Duration, now clock.Time) bool {
	var lastAcknowledgement clock.Time
	for _, camera := range cameras {
		lastAcknowledgement = max(lastAcknowledgement, camera.lastAcknowledgement)
	}
	isStoring, behindCount := now.Sub(lastAcknowledgement) < silenceThreshold, 0.0
	for _, camera := range cameras {
		if camera.encoderWait > behindEncoderWait && cpuWait > minEncoderBoundCPUWait {
			return true
		}
		isReceiving := now.Sub(camera.lastArrival) < behindReceiveDelay/2
		if isStoring && camera.storageWait > behindStorageWait {
			behindCount += min(camera.storageWait.Seconds()/behindStorageWait.Seconds(), maxBehindWeight)
		} else if isReceiving && camera.receiveDelay > behindReceiveDelay {
			behindCount++
		}
	}
	return behindCount > 0 && (cpuWait > severeCPUWait || behindCount >= behindCameraShare*float64(len(cameras)))
}

// shedLoad applies the headroom, and adds it to report.
func (s *supervisor) shedLoad(pipelines []*pipeline, report *cluster.CaptureReport, now clock.Time) {
	cameras := make([]recordingProgress, 0, len(pipelines))
	for _, p := range pipelines {
		// A storm of setups delays only its own cameras, and ends by itself.
		if p.local.isResponsible() && !s.encoder.isSetupPending(p.id) {
			cameras = append(cameras, recordingProgress{
				receiveDelay: p.reception.getReceiveDelay(now), storageWait: p.local.getRecordNodeWait(now),
				encoderWait: s.encoder.getSegmentWait(p.id),
				lastArrival: p.reception.getState().lastArrival, lastAcknowledgement: p.local.getState().lastAcknowledgement,
			})
		}
	}
	report.CPUWait, report.StolenShare = s.shedder.monitor.GetMeanWait(), s.shedder.steal.GetStolenShare()
	isBehind := isRecordingBehind(cameras, report.CPUWait, now)
	s.importer.isLiveVideoLate.Store(isBehind)
	headroom := s.shedder.governor.UpdateHeadroom(time.Now(), report.CPUWait, isBehind || s.encoder.areSetupsStarved())
	report.ShedFraction = 1 - headroom
	s.dispatcher.SetCPUHeadroom(headroom)
	s.sender.SetShortOfCPU(headroom <= maxRedundancyShedHeadroom)
}
