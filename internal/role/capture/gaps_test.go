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
	gaps := gapTracker{isLossConfirmed: func(clock.Time) bool { return false }, publish: func(event cluster.Event) bool {
		events = append(events, event)
		return true
	}}
	gaps.setCause(cluster.Gap{Cause: cluster.CauseCameraStalled}, 10, 20)
	for index, cause := range []cluster.GapCause{
		cluster.CauseCameraUnreachable, cluster.CauseCameraUnreachable, cluster.CauseAuthenticationFailed,
	} {
		gaps.setCause(cluster.Gap{Cause: cause}, 10, clock.Time(30+index))
		gaps.publishCause(testOrigin)
	}
	gaps.closeGap(40)
	require.Equal(t, []cluster.Event{
		newGapEvent("", 10, cluster.Gap{Cause: cluster.CauseCameraUnreachable}),
		newGapEvent("", 10, cluster.Gap{Cause: cluster.CauseCameraUnreachable, End: 32}),
		newGapEvent("", 32, cluster.Gap{Cause: cluster.CauseAuthenticationFailed}),
		newGapEvent("", 32, cluster.Gap{Cause: cluster.CauseAuthenticationFailed, End: 40}),
	}, events)
}

func TestNewWriterPublishesTheGapsInItsUnwrittenVideo(t *testing.T) {
	tracker := gapTracker{isLossConfirmed: func(clock.Time) bool { return false }, publish: func(cluster.Event) bool { return false }}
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

func TestLostConnectionIsPublishedOnceAfterItsComparisonWithThePeers(t *testing.T) {
	var events []cluster.Event
	isAsTimely := false
	gaps := gapTracker{isLossConfirmed: func(clock.Time) bool { return isAsTimely }, publish: func(event cluster.Event) bool {
		events = append(events, event)
		return true
	}}
	gaps.setCause(cluster.Gap{Cause: cluster.CauseCameraUnreachable}, testOrigin, testOrigin)
	gaps.publishCause(testOrigin)
	gaps.publishDueCause(testOrigin.Add(comparisonDelay / 2))
	require.Empty(t, events)
	isAsTimely = true
	gaps.publishDueCause(testOrigin.Add(comparisonDelay))
	isAsTimely = false // The peers reconnect first.
	gaps.setCause(cluster.Gap{Cause: cluster.CauseCameraUnreachable}, testOrigin, testOrigin.Add(time.Minute))
	gaps.closeGap(testOrigin.Add(time.Minute))
	require.Equal(t, []cluster.Event{
		newGapEvent("", testOrigin, cluster.Gap{Cause: cluster.CauseCameraUnreachable, IsConfirmed: true}),
		newGapEvent("", testOrigin, cluster.Gap{Cause: cluster.CauseCameraUnreachable, IsConfirmed: true, End: testOrigin.Add(time.Minute)}),
	}, events)
}

func TestGapsThatKeepRecurringAreOneFault(t *testing.T) {
	gaps := gapTracker{publish: func(cluster.Event) bool { return true }}
	requireRecurring := func(now clock.Time, isExpected bool) {
		cause, since := gaps.getRecurringCause(now)
		require.Equal(t, isExpected, cause == cluster.CauseCorruptStream && since == testOrigin, now.Sub(testOrigin))
	}
	start := testOrigin
	for index := range 20 {
		start = testOrigin.Add(time.Duration(index) * 2 * time.Second)
		gaps.setCause(cluster.Gap{Cause: cluster.CauseCorruptStream}, start, start)
		requireRecurring(start, index > 0)
		gaps.closeGap(start.Add(time.Second))
		requireRecurring(start.Add(time.Second), index > 0)
	}
	requireRecurring(start.Add(time.Second+recurrenceInterval), false)
}

func TestNodeIsAtFaultOnlyIfItLacksMoreOfItsOtherCamerasThanItsPeers(t *testing.T) {
	for counts, expected := range map[lateCounts]bool{
		{2, 1, 0}: true, {40, 5, 0}: true, {40, 40, 1}: true, {40, 34, 0.8}: true, {1, 1, 1}: true,
		{1, 1, 0}: false, {2, 2, 0}: false, {40, 16, 0}: false, {40, 40, 0.5}: false,
	} {
		peers := peerComparison{state: guarded[lateCounts]{value: counts}}
		require.Equal(t, expected, peers.isAsTimelyAsPeers(), counts)
	}
}
