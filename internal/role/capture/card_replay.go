package capture

import (
	"context"
	"errors"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/media"
	"github.com/faircam/faircam/internal/role/capture/card"
	"github.com/faircam/faircam/internal/role/capture/join"
	"github.com/faircam/faircam/internal/role/capture/onvif"
	"github.com/faircam/faircam/internal/role/capture/rtsp"
	"github.com/faircam/faircam/internal/videolog"
)

const (
	// A replay runs at replaySpeed times real time, and one import epoch takes what it delivers in maxReplayDuration.
	replaySpeed       = 4
	maxReplayDuration = videolog.MaxImportDuration * 3 / 4
	maxScanDuration   = replaySpeed * maxReplayDuration * 3 / 4 // of video
	// A replay pauses while live video is maxLiveDelay late, and ends after maxReplayPause.
	maxLiveDelay   = 500 * time.Millisecond
	maxReplayPause = 3 * time.Second
)

var (
	errLiveVideoLate = errors.New("live video is late")
	errReplayDone    = errors.New("the replay has delivered all that one import takes")
)

// cardRecording is one recording of a camera's device.
type cardRecording struct {
	*cardFiller
	sensor *onvif.Sensor
	url    string
}

// readClocks returns the same instant on the cluster's clock and on the camera's.
func (r cardRecording) readClocks() (now, cameraNow clock.Time) {
	return r.env.Clock.Now(), clock.Time(r.sensor.GetDeviceTime().UnixNano())
}

// fillGap imports the video that continues the log before the gap, or else the video that the log after it continues.
func (r cardRecording) fillGap(ctx context.Context, gap cardGap) (importedUntil clock.Time, err error) {
	if gap.anchor.KeyframeHash != 0 {
		if importedUntil, err = r.importVideo(ctx, gap); importedUntil != 0 || err != nil && !errors.Is(err, card.ErrNoAnchor) {
			return importedUntil, err
		}
	}
	// The first scan is short, since the recording may be another camera's.
	for _, duration := range []time.Duration{0, min(gap.End.Sub(gap.Start), maxScanDuration)} {
		if gap.anchor, err = r.findAnchorBefore(ctx, gap.right[0], duration); err != nil {
			return 0, err
		}
	}
	if gap.start = (join.KnownIndex{}); gap.anchor.KeyframeHash == gap.right[0].KeyframeHash {
		return 0, nil
	}
	return r.importVideo(ctx, gap)
}

func (r cardRecording) findAnchorBefore(ctx context.Context, stored join.Frame, duration time.Duration) (join.Frame, error) {
	now, cameraNow := r.readClocks()
	scanner := card.NewScanner(stored, now, cameraNow)
	if err := r.replay(ctx, scanner.GetReplayInterval(duration), scanner.AddFrame); err != nil && !errors.Is(err, card.ErrEnded) {
		return join.Frame{}, err
	}
	return scanner.GetAnchor()
}

// replay paces the frames by their times, and holds them back for live video.
func (r cardRecording) replay(ctx context.Context, interval clock.Interval, handle rtsp.ReplayHandler) error {
	spec := &r.assignment.getCamera().Spec
	options := r.buildClientOptions(streamSource{r.url, spec.TLSFingerprint, credentials{spec.Username, spec.Password}})
	options.GetRefreshMode = r.assignment.getRefreshMode
	start, due, newestTime := time.Now(), time.Now(), clock.Time(0)
	return rtsp.Replay(ctx, options, interval, func(frame media.Frame, followsHole bool) error {
		now, step := time.Now(), min(max(frame.Time.Sub(newestTime), 0), maxFrameInterval)
		if newestTime, due = max(newestTime, frame.Time), due.Add(step/replaySpeed); due.Before(now.Add(-tickInterval)) {
			due = now
		} else if due.Sub(now) > tickInterval {
			concurrency.Sleep(ctx, due.Sub(now))
		}
		for !r.isLiveVideoTimely() {
			if time.Since(now) > maxReplayPause || !concurrency.Sleep(ctx, tickInterval) {
				return errLiveVideoLate
			}
		}
		if time.Since(start) > maxReplayDuration {
			return errReplayDone
		}
		return handle(frame, followsHole)
	})
}
