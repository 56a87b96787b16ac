package capture

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/base/tick"
	"github.com/faircam/faircam/internal/role/capture/card"
	"github.com/faircam/faircam/internal/role/capture/onvif"
	"github.com/faircam/faircam/internal/videolog"
)

const (
	// cardDelay lets the other nodes import what they hold, and the card record the video after a gap.
	cardDelay = 5 * time.Second
	// cardHistory is how far back a new owner looks for gaps.
	cardHistory = 24 * time.Hour
	// minCardGap excludes the gap of an unproved join, in which no frame fits.
	minCardGap = 20 * time.Millisecond
	// A device may write its card minutes late, so a gap gets several attempts, each four times as much later.
	maxCardAttemptCount = 5
	firstCardRetryDelay = 20 * time.Second
	cardPollInterval    = 500 * time.Millisecond
	deviceCallTimeout   = 10 * time.Second
	minReplayCount      = 2
)

// replaySlots lets one in replaySpeed of a node's cameras with cards replay at a time. Their live video and the replays
// together then stay within twice their bitrate, which is what their rate contracts let them sustain.
type replaySlots struct{ cameraCount, activeCount atomic.Int32 }

func (s *replaySlots) tryAcquire() bool {
	if s.activeCount.Add(1) <= max(s.cameraCount.Load()/replaySpeed, minReplayCount) {
		return true
	}
	s.release()
	return false
}

func (s *replaySlots) release() { s.activeCount.Add(-1) }

// cardFiller fills the gaps of a camera's log from its SD card. It runs at the owner, and only while live video is timely.
type cardFiller struct {
	*services
	assignment *assignment
	reception  *reception
	local      *localWriter
	backlog    *backlog
	contract   *rateContract
	// failure is why the latest attempt got no video, or nil.
	failure guarded[error]

	// The rest belongs to run. The gaps before checkedUntil that may still be filled are in attempts, by their start.
	checkedUntil clock.Time
	attempts     map[clock.Time]cardAttempt
	recording    string // the token that has last had the camera's video
}

type cardAttempt struct {
	count int
	due   time.Time
}

func (f *cardFiller) run(ctx context.Context, _ streamSource) {
	f.replays.cameraCount.Add(1)
	defer f.replays.cameraCount.Add(-1)
	defer f.setFailure(nil)
	f.checkedUntil, f.attempts = f.env.Clock.Now().Add(-cardHistory), map[clock.Time]cardAttempt{}
	for tick.Sleep(ctx, cardPollInterval) {
		since := f.reception.getStreamingSince()
		isDue := since > f.checkedUntil || slices.ContainsFunc(slices.Collect(maps.Values(f.attempts)), cardAttempt.isDue)
		if isDue && f.local.getState().acknowledgedUntil.Sub(since) >= cardDelay && f.isLiveVideoTimely() && f.replays.tryAcquire() {
			err := f.fillNextGap(ctx)
			if f.replays.release(); err != nil {
				tick.Sleep(ctx, cardDelay)
			}
		}
	}
}

func (a cardAttempt) isDue() bool { return a.count < maxCardAttemptCount && !time.Now().Before(a.due) }

func (f *cardFiller) setFailure(err error) { f.failure.update(func(failure *error) { *failure = err }) }

// isLiveVideoTimely is also false while the camera exceeds its rate contract.
func (f *cardFiller) isLiveVideoTimely() bool {
	now := f.env.Clock.Now()
	_, isOverRate := f.contract.getState()
	return f.reception.isStreaming() && f.local.isWriting() && !isOverRate &&
		max(f.reception.getReceiveDelay(now), f.local.getStorageWait(now)) < maxLiveDelay &&
		f.backlog.importingSince.load() == 0 && !f.importer.isLiveVideoLate.Load()
}

// fillNextGap makes one attempt for the oldest gap that is due. It returns only the errors of the cluster, which do not
// count as an attempt.
func (f *cardFiller) fillNextGap(ctx context.Context) error {
	interval := clock.Interval{Start: f.checkedUntil, End: f.reception.getStreamingSince().Add(cardDelay / 2)}
	for start, attempt := range f.attempts {
		if attempt.count < maxCardAttemptCount {
			interval.Start = min(interval.Start, start)
		}
	}
	listing, err := f.sender.FetchGaps(ctx, f.assignment.id, interval, 0)
	if err != nil {
		return err
	} else if hasUnfinishedImport(&listing, f.env.Clock.Now()) {
		return videolog.ErrImportInProgress
	}
	attempts, next := map[clock.Time]cardAttempt{}, clock.Interval{}
	for _, gap := range listing.Gaps {
		// The camera was not to be recorded before its admission, while it was removed, or at another URL.
		if gap.End.Sub(gap.Start) < minCardGap || gap.Start <= max(listing.Camera.GetSourceStart(), listing.Camera.AdmittedAt) {
			continue
		}
		if attempts[gap.Start] = f.attempts[gap.Start]; next.End == 0 && attempts[gap.Start].isDue() {
			next = gap
		}
	}
	if f.checkedUntil, f.attempts = interval.End, attempts; next.End == 0 {
		return nil
	}
	importedUntil, err := f.fillGap(ctx, next)
	if errors.Is(err, errLiveVideoLate) || errors.Is(err, errGapChanged) {
		return err
	}
	if count := attempts[next.Start].count; importedUntil != 0 {
		attempts[next.Start] = cardAttempt{} // The next listing shows what remains.
	} else {
		attempts[next.Start] = cardAttempt{count + 1, time.Now().Add(firstCardRetryDelay << (2 * count))}
	}
	f.setFailure(err)
	return nil
}

// hasUnfinishedImport prevents a new import from aborting one with video that only a node has.
func hasUnfinishedImport(listing *videolog.GapListing, now clock.Time) bool {
	for _, epoch := range listing.Camera.Epochs {
		if epoch.Import && epoch.Seal == nil && now.Sub(epoch.OpenedAt) < videolog.MaxImportDuration {
			return true
		}
	}
	return false
}

// fillGap returns the end of the video that it has stored, or zero.
func (f *cardFiller) fillGap(ctx context.Context, gap clock.Interval) (importedUntil clock.Time, err error) {
	edges, err := f.readEdges(ctx, gap)
	if err != nil || len(edges.right) == 0 {
		return 0, err
	}
	callContext, cancel := context.WithTimeout(ctx, deviceCallTimeout)
	defer cancel()
	sensor, err := onvif.OpenSensor(callContext, &f.assignment.getCamera().Spec, f.dialSocket)
	if err != nil {
		return 0, err
	}
	tokens, err := sensor.ListRecordings(callContext)
	if index := slices.Index(tokens, f.recording); index > 0 {
		tokens[0], tokens[index] = tokens[index], tokens[0]
	}
	for _, token := range tokens {
		callContext, cancel := context.WithTimeout(ctx, deviceCallTimeout)
		recording := cardRecording{cardFiller: f, sensor: sensor}
		recording.url, err = sensor.ReadReplayURL(callContext, token)
		if cancel(); err == nil {
			importedUntil, err = recording.fillGap(ctx, edges)
		}
		if !errors.Is(err, card.ErrNoAnchor) {
			f.recording = token
			break
		}
	}
	return importedUntil, err
}

// listWarnings returns the camera's part of CameraStatus.Warnings.
func (f *cardFiller) listWarnings() []string {
	if err := f.failure.load(); err != nil {
		return []string{fmt.Sprint("a gap was not filled from the SD card: ", err)}
	}
	return nil
}
