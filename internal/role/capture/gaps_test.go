package capture

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
)

const testOrigin = clock.Time(1_800_000_000 * time.Second)

func TestGapEventsCoverEachCauseOnce(t *testing.T) {
	var events []cluster.Event
	gaps := gapTracker{publish: func(event cluster.Event) bool {
		events = append(events, event)
		return true
	}}
	gaps.setCause(cluster.Gap{Cause: cluster.CauseCameraStalled}, 10, 20)
	for index, cause := range []cluster.GapCause{
		cluster.CauseCameraUnreachable, cluster.CauseCameraUnreachable, cluster.CauseAuthenticationFailed,
	} {
		gaps.setCause(cluster.Gap{Cause: cause}, 10, clock.Time(30+index))
		gaps.publishCause()
	}
	gaps.closeGap(40)
	require.Equal(t, []cluster.Event{
		newGapEvent("", 10, cluster.Gap{Cause: cluster.CauseCameraUnreachable}),
		newGapEvent("", 10, cluster.Gap{Cause: cluster.CauseCameraUnreachable, End: 32}),
		newGapEvent("", 32, cluster.Gap{Cause: cluster.CauseAuthenticationFailed}),
		newGapEvent("", 32, cluster.Gap{Cause: cluster.CauseAuthenticationFailed, End: 40}),
	}, events)
}

func TestTakeoverGapIsTheCamerasOnlyWhenAStandbySawItBeginOrATrialFailedToo(t *testing.T) {
	start, end := testOrigin, testOrigin.Add(12*time.Second)
	gaps := gapTracker{publish: func(cluster.Event) bool { return false }}
	gaps.setCause(cluster.Gap{Cause: cluster.CauseCameraStalled}, start, start)
	gaps.closeGap(end)
	require.Equal(t, cluster.Gap{Cause: cluster.CauseCameraStalled, End: end, IsConfirmed: true},
		gaps.explainTakeoverGap(clock.Interval{Start: start, End: end}, cluster.CauseCaptureFailover, false))
	longer := clock.Interval{Start: start.Add(-3 * time.Second), End: end}
	require.Equal(t, cluster.Gap{Cause: cluster.CauseCaptureFailover, End: end},
		gaps.explainTakeoverGap(longer, cluster.CauseCaptureFailover, false))
	require.Equal(t, cluster.Gap{Cause: cluster.CauseCameraStalled, End: end, IsConfirmed: true},
		gaps.explainTakeoverGap(longer, cluster.CauseCaptureFailover, true))
}

func TestConfirmationOfAPublishedGapIsANewEvent(t *testing.T) {
	interval := clock.Interval{Start: testOrigin, End: testOrigin.Add(3 * time.Second)}
	var publishedIDs []string
	gaps := gapTracker{publish: func(event cluster.Event) bool {
		publishedIDs = append(publishedIDs, event.ID)
		return true
	}}
	gaps.setCause(cluster.Gap{Cause: cluster.CauseCameraStalled}, interval.Start, interval.Start)
	gaps.closeGap(interval.End)
	confirmed := gaps.explainTakeoverGap(interval, cluster.CauseCaptureFailover, false)
	require.True(t, confirmed.IsConfirmed)
	require.Len(t, publishedIDs, 2)
	require.NotContains(t, publishedIDs, newGapEvent("", interval.Start, confirmed).ID)
}

func TestSlowFirstHandshakeDoesNotMakeAFailoverTheCamerasFault(t *testing.T) {
	interval := clock.Interval{Start: testOrigin, End: testOrigin.Add(2 * time.Second)}
	gaps := gapTracker{publish: func(cluster.Event) bool { return false }}
	gaps.state.since = testOrigin.Add(600 * time.Millisecond)
	gaps.setCause(cluster.Gap{Cause: cluster.CauseCameraUnreachable}, 0, testOrigin.Add(1200*time.Millisecond))
	gaps.closeGap(interval.End)
	require.Equal(t, cluster.CauseCaptureFailover,
		gaps.explainTakeoverGap(interval, cluster.CauseCaptureFailover, false).Cause)
}

func TestNewWriterPublishesTheGapsInItsUnwrittenVideo(t *testing.T) {
	tracker := gapTracker{publish: func(cluster.Event) bool { return false }}
	for _, start := range []clock.Time{10, 30, 50} {
		tracker.setCause(cluster.Gap{Cause: cluster.CauseCameraStalled}, start, start)
		tracker.closeGap(start + 5)
	}
	var published []clock.Interval
	tracker.publish = func(event cluster.Event) bool {
		published = append(published, clock.Interval{Start: event.Time, End: event.Gap.End})
		return true
	}
	tracker.publishClosedGaps(20)
	tracker.publishClosedGaps(20)
	require.Equal(t, []clock.Interval{{Start: 30, End: 35}, {Start: 50, End: 55}}, published)
}
