package protocol_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/media/segment"
	"github.com/faircam/faircam/internal/videolog/protocol"
)

func TestHoldThatEndsInAGapIsAvailableWithoutOneMember(t *testing.T) {
	getTime := func(seconds time.Duration) clock.Time { return clock.Time(seconds * time.Second) }
	// Sequences 1 to 10 last until 110 s. After a gap, 11 to 20 have expired.
	hold := cluster.Hold{
		Interval: clock.Interval{Start: getTime(100), End: getTime(113)},
		Stored:   clock.Interval{Start: getTime(100), End: getTime(110)},
	}
	isUnavailable := func(lastListed uint64, silentCount int) bool {
		listing := protocol.NewListing(protocol.Request{Epoch: 1, Interval: hold.Interval}, cluster.Epoch{},
			protocol.Watermark{Sequence: 20, Start: getTime(100), End: getTime(126)}, 1+silentCount)
		listing.Retention = protocol.Retention{
			Camera: &cluster.Camera{Holds: []cluster.Hold{hold}}, Settings: cluster.Settings{ExpiryTime: getTime(200)},
		}
		listing.AddResponse("a", protocol.Response{
			Status:     protocol.StatusOK,
			PackedRuns: []segment.Run{{Epoch: 1, First: 1, Last: lastListed, Start: getTime(100), End: getTime(100 + time.Duration(lastListed))}},
			LastDeletion: protocol.LastDeletion{
				Run: segment.Run{Epoch: 1, First: 11, Last: 20, Start: getTime(116), End: getTime(126)}, Cause: cluster.CauseExpired,
			},
		})
		return listing.ListMissing()[0].Cause == cluster.CauseUnavailable
	}
	require.False(t, isUnavailable(10, 1))
	require.True(t, isUnavailable(8, 1), "the silent member may have the only copy of stored video")
	require.True(t, isUnavailable(10, 2), "both copies of video that no audit has seen may be silent")
}

func TestHoldWithinAGapIsAvailableWithoutOneMember(t *testing.T) {
	getTime := func(seconds time.Duration) clock.Time { return clock.Time(seconds * time.Second) }
	// Sequences 1 to 10 are held, and last until 110 s. Sequences 11 to 20 start at 116 s, and have expired.
	video := clock.Interval{Start: getTime(100), End: getTime(110)}
	gap := clock.Interval{Start: getTime(112), End: getTime(114)}
	listing := protocol.NewListing(protocol.Request{Epoch: 1, Interval: gap}, cluster.Epoch{},
		protocol.Watermark{Sequence: 20, Start: getTime(100), End: getTime(126)}, 2)
	listing.Retention = protocol.Retention{
		Camera:   &cluster.Camera{Holds: []cluster.Hold{{Interval: video, Stored: video}, {Interval: gap, IsEmpty: true}}},
		Settings: cluster.Settings{ExpiryTime: getTime(200)},
	}
	listing.AddResponse("a", protocol.Response{
		Status:     protocol.StatusOK,
		PackedRuns: []segment.Run{{Epoch: 1, First: 1, Last: 10, Start: video.Start, End: video.End}},
		LastDeletion: protocol.LastDeletion{
			Run: segment.Run{Epoch: 1, First: 11, Last: 20, Start: getTime(116), End: getTime(126)}, Cause: cluster.CauseExpired,
		},
	})
	for _, missing := range listing.ListMissing() {
		require.NotEqual(t, cluster.CauseUnavailable, missing.Cause)
	}
	listing.Retention.Camera.Holds[1].IsEmpty = false
	require.Equal(t, cluster.CauseUnavailable, listing.ListMissing()[0].Cause, "no audit has seen the hold")
}

func TestVideoAroundAHoldIsExpiredIfItsOnlyAnsweringHolderHasDeletedNothing(t *testing.T) {
	getInterval := func(start, end time.Duration) clock.Interval {
		return clock.Interval{Start: clock.Time(start * time.Second), End: clock.Time(end * time.Second)}
	}
	expired := func(start, end time.Duration) protocol.MissingRange {
		return protocol.MissingRange{Interval: getInterval(start, end), Cause: cluster.CauseExpired}
	}
	unavailable := func(start, end time.Duration) protocol.MissingRange {
		return protocol.MissingRange{Interval: getInterval(start, end), Cause: cluster.CauseUnavailable}
	}
	// Sequences 1 to 30 last from 100 s to 130 s. Repair has copied 11 to 20 to the member that answers.
	all, copied := getInterval(100, 130), getInterval(110, 120)
	for name, test := range map[string]struct {
		retention, expiry, holdEnd time.Duration
		silentCount                int
		expected                   []protocol.MissingRange
	}{
		"expired":      {time.Hour, 200, 120, 1, []protocol.MissingRange{expired(100, 110), expired(120, 130)}},
		"unexpired":    {time.Hour, 125, 120, 1, []protocol.MissingRange{expired(100, 110), expired(120, 125), unavailable(125, 130)}},
		"held":         {time.Hour, 200, 125, 1, []protocol.MissingRange{expired(100, 110), unavailable(120, 125), expired(125, 130)}},
		"two silent":   {time.Hour, 200, 120, 2, []protocol.MissingRange{unavailable(100, 110), unavailable(120, 130)}},
		"no retention": {0, 125, 120, 1, []protocol.MissingRange{expired(100, 110), expired(120, 125), unavailable(125, 130)}},
		"no expiry":    {0, 0, 120, 1, []protocol.MissingRange{unavailable(100, 110), unavailable(120, 130)}},
	} {
		listing := protocol.NewListing(protocol.Request{Epoch: 1, Interval: all}, cluster.Epoch{},
			protocol.Watermark{Sequence: 30, Start: all.Start, End: all.End}, 1+test.silentCount)
		held := getInterval(110, test.holdEnd)
		listing.Retention = protocol.Retention{
			Camera:   &cluster.Camera{Holds: []cluster.Hold{{Interval: held, Stored: held}}},
			Settings: cluster.Settings{Retention: test.retention, ExpiryTime: clock.Time(test.expiry * time.Second)},
		}
		listing.AddResponse("a", protocol.Response{
			Status: protocol.StatusOK, PackedRuns: []segment.Run{{Epoch: 1, First: 11, Last: 20, Start: copied.Start, End: copied.End}},
		})
		require.Equal(t, test.expected, listing.ListMissing(), name)
	}
}
