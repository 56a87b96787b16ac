package mediaclock

import (
	"cmp"
	"sync"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
)

// minSetCameraTime is the year 1990. A clock that shows less may count from the start of each session.
const minSetCameraTime = clock.Time(631_152_000 * time.Second)

// SenderReport is the camera's statement that an RTP timestamp corresponds to a time on its clock.
type SenderReport struct {
	Timestamp  uint32
	CameraTime clock.Time
	Arrival    clock.Time
}

// CameraClock bounds the offset from a camera's wall clock to the monotonic clock, from the sender reports of all
// of its streams and sessions. The zero value is ready, and it is safe for concurrent use.
type CameraClock struct {
	mutex sync.Mutex
	// offset is an upper bound of monotonic time minus camera time at updatedAt.
	offset      time.Duration
	updatedAt   clock.Time
	confirmedAt clock.Time // when a report last came within minTimeError of offset
	steppedAt   clock.Time
	tightest    offsetBounds // of any recent report
}

// offsetBounds bounds monotonic time minus camera time at the arrival of a report.
type offsetBounds struct {
	lower, upper time.Duration
	arrival      clock.Time
}

// exchangeBounds keeps the tighter of own and the earlier bounds. It returns the earlier lower bound, and whether own
// has the same upper bound, which shows that the camera's clock has not been set since.
func (c *CameraClock) exchangeBounds(own offsetBounds) (lower time.Duration, isConfirmed bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	earlier, age := c.tightest, own.arrival.Sub(c.tightest.arrival).Abs()
	lower, isRecent := earlier.lower-time.Duration(float64(age)*maxDrift), age < 2*maxBacklog
	if !isRecent || own.upper-own.lower <= earlier.upper-lower {
		c.tightest = own
	}
	return lower, isRecent && (own.upper-earlier.upper).Abs() < minTimeError
}

// observeReport returns the upper bound of the offset and the time of its last confirmation. After a step, reports
// from before it can be in transit for maxBacklog, so each report stands alone for that long.
func (c *CameraClock) observeReport(report SenderReport, isAfterStep bool) (time.Duration, clock.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now, offset := report.Arrival, report.Arrival.Sub(report.CameraTime)
	if isAfterStep {
		c.steppedAt = now
	}
	if now.Sub(c.confirmedAt) > maxBacklog || now.Sub(c.steppedAt) < maxBacklog {
		c.offset, c.updatedAt = offset, now
	}
	c.offset, c.updatedAt = min(c.offset+time.Duration(float64(now.Sub(c.updatedAt).Abs())*maxDrift), offset), now
	if offset-c.offset < minTimeError {
		c.confirmedAt = now
	}
	return c.offset, c.confirmedAt
}

func (c *CameraClock) forgetOffset() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.confirmedAt, c.tightest = 0, offsetBounds{}
}

// ObserveSenderReport tightens the bounds with an RTCP sender report. Its timestamp is that of the moment at which
// the camera sent it, which lies between the PLAY request and its arrival.
func (s *Session) ObserveSenderReport(report SenderReport) {
	const maxCameraTime = 1 << 62 // in 2116, after every NTP timestamp; the sum of two times does not overflow
	report.CameraTime = min(report.CameraTime, maxCameraTime)
	if s.unwrapper.frameCount == 0 {
		s.earlyReport = cmp.Or(s.earlyReport, report)
		return
	}
	mediaTime, lead := s.unwrapper.locateTimestamp(report.Timestamp)
	if lead > maxBacklog {
		return // The report belongs to a clock step whose first frame has not been observed yet.
	}
	origin, ownBound, playBound := &s.origin, report.Arrival.Add(-mediaTime), s.playTime.Add(-mediaTime)
	cameraOrigin := report.CameraTime.Add(-mediaTime)
	lag := cameraOrigin.Sub(s.cameraOrigin)
	isAfterStep := s.hasReport && lag.Abs() >= minTimeError
	origin.doReportsAgree = s.hasReport && !isAfterStep
	s.cameraOrigin, s.hasReport = cameraOrigin, true
	origin.disagreeingCount++
	if !isAfterStep {
		origin.disagreeingCount = 0
	}
	if isAfterStep && lag > 0 {
		origin.observeLag(lag, ownBound)
	}

	cameraClock := s.mapper.CameraClock
	if report.CameraTime < minSetCameraTime {
		cameraClock = &s.privateClock
	}
	offset, confirmedAt := cameraClock.observeReport(report, isAfterStep)
	bound := cameraOrigin.Add(offset)
	switch {
	case confirmedAt < s.playTime && playBound.Sub(bound) >= minTimeError:
		// An earlier session's offset dates this report before PLAY, so the camera's clock has been set since.
		cameraClock.forgetOffset()
		bound = ownBound
	case s.startup.isAnchored && ownBound.Sub(bound) < minTimeError:
		// A report can precede the first frame after a small step, so only two in a row lower the bound.
		bound = max(bound, cmp.Or(s.previousReportBound, origin.latest))
	}
	origin.reportLatest, s.previousReportBound = bound, cameraOrigin.Add(offset)
	origin.raiseEarliest(playBound)
	origin.resolveContradiction()
	s.inheritLowerBound(cameraClock, report)
}

// inheritLowerBound tightens a lower bound that a slow answer to PLAY has left wide, with that of another session. One
// report could agree with that session by chance, if the camera's clock has advanced by as much as a queue delays it.
func (s *Session) inheritLowerBound(cameraClock *CameraClock, report SenderReport) {
	own := offsetBounds{s.origin.earliest.Sub(s.cameraOrigin), report.Arrival.Sub(report.CameraTime), report.Arrival}
	lower, isConfirmed := cameraClock.exchangeBounds(own)
	switch {
	case !isConfirmed:
		s.offsetConfirmedSince = 0
	case s.offsetConfirmedSince == 0:
		s.offsetConfirmedSince = report.Arrival
	case report.Arrival.Sub(s.offsetConfirmedSince) >= windowDuration && lower-own.lower >= minLateness:
		s.origin.raiseEarliest(s.cameraOrigin.Add(lower))
	}
}
