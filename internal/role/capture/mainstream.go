package capture

import (
	"context"
	"fmt"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/media"
	"github.com/faircam/faircam/internal/role/capture/rtsp"
)

// cameraBufferDuration is how long a typical camera buffers before it discards frames.
const cameraBufferDuration = 2 * time.Second

func (p *pipeline) runMainStream(ctx context.Context, source streamSource) {
	options := p.buildClientOptions(source)
	options.BatchReads = true
	// Only the frame that ends a segment affects the recording lag.

	client := rtsp.NewClient(options)
	defer client.Close()
	p.wasLastFrameUsed = false
	if p.segmenter.getReceivedUntil() != 0 {
		p.recordLoss(cluster.Gap{Cause: cluster.CauseStarting, Message: "the camera's URL or credentials changed"})
	}
	repeatAttempts(ctx, func() {
		isResuming := p.gaps.getState().Cause != ""
		err := p.runSession(ctx, client)
		if ctx.Err() != nil {
			return
		}
		p.recordLoss(cluster.Gap{Cause: rtsp.GetCause(err), Message: fmt.Sprint(err)})
		// A stalled camera and a vanished one look alike until the next attempt.
		if isResuming || rtsp.GetCause(err) != cluster.CauseCameraStalled {
			p.gaps.publishCause()
		}
	})
	p.segmenter.markDiscontinuity()
}

func (p *pipeline) runSession(ctx context.Context, client *rtsp.Client) error {
	session, err := client.Dial(ctx)
	if err != nil {
		return err
	}
	defer session.Close()
	p.gaps.publishCause()
	if err := p.encoder.scheduleSetup(ctx, p.id); err != nil {
		return err
	}
	if p.camera.Load().Spec.Priority == cluster.PriorityCritical {
		p.encoder.setupQueue.Expedite(p.id) // A long wait would make the standby take over.
	}
	p.counters.sessions.Add(1)
	return session.Run(ctx, func(frame media.Frame, lossBefore cluster.GapCause) error {
		if client.GetSessionClock().GetTimeError() > time.Second {
			p.hasUnconfirmedTimes.Store(true)
		}
		return p.receiveFrame(ctx, frame, lossBefore)
	})
}

func (p *pipeline) receiveFrame(ctx context.Context, frame media.Frame, lossBefore cluster.GapCause) error {
	now := p.env.Clock.Now()
	p.lastArrival.store(now)
	isResuming := p.streamingSince.load() == 0
	switch {
	case lossBefore != "" && !isResuming:
		p.recordLoss(cluster.Gap{Cause: lossBefore})
		isResuming = true
	case lossBefore == "" && isResuming && p.wasLastFrameUsed:
		p.segmenter.cancelDiscontinuity() // a silent connection has released its backlog
	case isResuming && frame.Keyframe && p.segmenter.isNextFrameTime(frame.Time):
		p.segmenter.cancelDiscontinuity() // a new session starts where the last one ended
	}
	if !p.segmenter.addFrame(frame, now) {
		p.wasLastFrameUsed = false
		return nil
	}
	p.wasLastFrameUsed = true
	if isResuming {
		p.streamingSince.store(frame.Time)
		p.gaps.closeGap(frame.Time)
	}
	if p.backlog.hasCredit() {
		return nil
	}
	return p.applyBackpressure(ctx)
}

// isNextFrameTime reports whether captureTime is that of the frame that follows a discontinuity's last.
func (s *segmenter) isNextFrameTime(captureTime clock.Time) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return captureTime.Sub(s.lastFrame.Add(s.frameInterval)).Abs() < s.frameInterval/2
}

// applyBackpressure stops reading this camera's socket until its backlog has credit again.
func (p *pipeline) applyBackpressure(ctx context.Context) error {
	defer func() { p.lastBackpressure.store(p.env.Clock.Now()) }()
	buffered, cancel := context.WithTimeout(ctx, cameraBufferDuration)
	defer cancel()
	if p.backlog.waitForCredit(buffered) == nil {
		return nil
	}
	p.streamingSince.store(0)
	p.gaps.setCause(p.describeBackpressure(), p.segmenter.markDiscontinuity(), p.env.Clock.Now())
	p.gaps.publishCause()
	return p.backlog.waitForCredit(ctx)
}

func (p *pipeline) describeBackpressure() cluster.Gap {
	if measuredMbps, isOverRate := p.contract.getState(); isOverRate {
		return cluster.Gap{Cause: cluster.CauseOverRate, Message: fmt.Sprintf(
			"the camera sends %.1f Mbit/s but bitrate_mbps is %g: lower its rate or raise bitrate_mbps", measuredMbps,
			p.camera.Load().Spec.BitrateMbps)}
	}
	return cluster.Gap{
		Cause: cluster.CauseStorageUnavailable, Message: "neither two record nodes nor the spool accept video",
	}
}

// recordLoss ends the contiguous video. A loss that began while this node was not reading the
// socket is the cluster's, whatever the session reports.
func (p *pipeline) recordLoss(gap cluster.Gap) {
	videoEnd, now := p.segmenter.markDiscontinuity(), p.env.Clock.Now()
	switch wasStreaming := p.streamingSince.load() != 0; {
	case wasStreaming && p.pauses.explainsLoss(videoEnd, now):
		gap = cluster.Gap{Cause: cluster.CauseCaptureStalled, Message: "capture node " + p.env.Config.Name + " was paused"}
	case wasStreaming && p.lastBackpressure.load() > videoEnd:
		gap = p.describeBackpressure()
	}
	p.streamingSince.store(0)
	p.gaps.setCause(gap, videoEnd, now)
}
