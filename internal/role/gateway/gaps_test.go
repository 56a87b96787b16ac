package gateway

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"net/url"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/api/apiclient"
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/media"
	"github.com/faircam/faircam/internal/role/gateway/gapindex"
	"github.com/faircam/faircam/internal/videolog"
)

const lossyGapInterval = 1400 * time.Millisecond

// recordLossyVideo gives camera "a" count runs of one frame, each followed by a gap with its event.
func (f *fixture) recordLossyVideo(start clock.Time, count int) {
	var frames []media.Frame
	var stores errgroup.Group
	stores.SetLimit(64)
	for index := range count {
		frameTime := start.Add(time.Duration(index) * lossyGapInterval)
		frames = append(frames, newOpaqueFrames(frameTime, frameInterval, 10)...)
		stores.Go(func() error {
			return f.storeClosedGap(frameTime.Add(frameInterval), frameTime.Add(lossyGapInterval), cluster.CauseCorruptStream)
		})
	}
	f.recordFrames("a", frames, 1)
	require.NoError(f.t, stores.Wait())
}

func (f *fixture) storeClosedGap(start, end clock.Time, cause cluster.GapCause) error {
	return f.publisher.Store(f.t.Context(), cluster.Event{
		Type: cluster.EventGap, ID: rand.Text(), Camera: "a", Time: start, Gap: &cluster.Gap{Cause: cause, End: end},
	})
}

func TestGapsOfALossyCameraAreTheSameInPagesOfAnySize(t *testing.T) {
	t.Parallel()
	const count = 400
	f := newFixture(t)
	admission := f.putCamera("a", "")
	f.advanceClock(6 * time.Hour)
	f.recordLossyVideo(admission.Add(time.Second), count)
	f.recordFrames("a", newOpaqueFrames(admission.Add(5*time.Hour), time.Second, 10), 25)
	expected, err := f.client.GetTimeline(t.Context(), "a", time.Time{}, time.Time{})
	require.NoError(t, err)
	require.Len(t, expected.Gaps, count+2)

	gaps, err := apiclient.ListAll[api.Gap](t.Context(), f.client, "/cameras/a/gaps", url.Values{"limit": {"37"}})
	require.NoError(t, err)
	require.Equal(t, expected.Gaps, gaps)

	var joined api.Timeline
	for start := new(admission.Std()); start != nil; {
		var page api.Timeline
		query := url.Values{"start": {start.Format(time.RFC3339Nano)}, "recorded_limit": {"70"}}
		require.NoError(t, json.Unmarshal([]byte(f.get("/cameras/a/timeline?"+query.Encode()).body), &page))
		require.LessOrEqual(t, len(page.Recorded), 70)
		joined.Recorded, joined.Gaps, start = append(joined.Recorded, page.Recorded...), append(joined.Gaps, page.Gaps...),
			page.NextStart
	}
	require.Equal(t, []any{expected.Recorded, expected.Gaps}, []any{joined.Recorded, joined.Gaps})

	inside, err := f.client.GetTimeline(t.Context(), "a", admission.Add(2*time.Hour).Std(),
		admission.Add(3*time.Hour).Std())
	require.NoError(t, err)
	require.Equal(t, expected.Gaps[count:count+1], inside.Gaps, "a gap is reported whole")
}

func TestTimelineIsCompleteUnlessTheClientAsksForPages(t *testing.T) {
	t.Parallel()
	const count = 6000
	f := newFixture(t)
	admission := f.putCamera("a", "")
	f.advanceClock(6 * time.Hour)
	f.recordLossyVideo(admission.Add(time.Second), count)
	timeline, err := f.client.GetTimeline(t.Context(), "a", time.Time{}, time.Time{})
	require.NoError(t, err)
	require.Nil(t, timeline.NextStart)
	require.Len(t, timeline.Recorded, count)
	for _, gap := range timeline.Gaps[1:count] {
		require.EqualValues(t, cluster.CauseCorruptStream, gap.Cause, gap.Start)
	}
}

// prunedView is the control plane after it has pruned the first and the fourth epoch of every camera.
type prunedView struct {
	videolog.Control
	hold cluster.Hold
}

func (v prunedView) GetCamera(id string) (cluster.Camera, bool) {
	camera, found := v.Control.GetCamera(id)
	camera.Holds = []cluster.Hold{v.hold}
	camera.Epochs = slices.DeleteFunc(slices.Clone(camera.Epochs), func(epoch cluster.Epoch) bool {
		isPruned := epoch.Number == 1 || epoch.Number == 4
		if isPruned {
			camera.RecordPruning(clock.Interval{Start: epoch.Seal.Start, End: epoch.Seal.End})
		}
		return isPruned
	})
	return camera, found
}

func (v prunedView) FetchCamera(_ context.Context, id string) (cluster.Camera, error) {
	camera, _ := v.GetCamera(id)
	return camera, nil
}

func TestGapsInAHoldKeepTheirCausesWhenLaterEpochsArePruned(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	admission := f.putCamera("a", "")
	f.advanceClock(time.Hour)
	at := func(second int) clock.Time { return admission.Add(time.Duration(second) * time.Second) }
	for _, starts := range [][]int{{10}, {20, 30}, {40}, {50}, {60}} {
		var frames []media.Frame
		for _, start := range starts {
			frames = append(frames, newOpaqueFrames(at(start), time.Second, 10)...)
		}
		f.recordFrames("a", frames, 25)
	}
	causes := []cluster.GapCause{
		cluster.CauseCameraStalled, cluster.CauseCameraUnreachable, cluster.CauseAuthenticationFailed,
	}
	for index, cause := range causes {
		require.NoError(t, f.storeClosedGap(at(10*index+11), at(10*index+20), cause))
	}
	view := prunedView{f.server.control, cluster.Hold{Interval: clock.Interval{Start: at(15), End: at(41)}}}
	reader := videolog.NewReader(f.control.NewEnv(t, "reader", cluster.RoleGateway).GetVideoEnvironment(), view)
	defer reader.Close()
	recordings := *f.server.recordings
	recordings.reader.Reader = reader
	camera, _ := view.GetCamera("a")
	covered, err := recordings.readCoverage(t.Context(), &camera, clock.Interval{Start: admission, End: at(61)}, 100)
	require.NoError(t, err)
	expected := slices.Concat([]cluster.GapCause{cluster.CauseExpired}, causes, []cluster.GapCause{cluster.CauseExpired})
	require.Equal(t, expected,
		convertSlice(covered.gaps[:5], func(gap gapindex.Gap) cluster.GapCause { return gap.Cause }))
}

// BenchmarkTimelineOfLossyCamera requests one day with a gap every 1.4 s.
func BenchmarkTimelineOfLossyCamera(b *testing.B) {
	f := newFixture(b)
	admission := f.putCamera("a", "")
	f.advanceClock(25 * time.Hour)
	f.recordLossyVideo(admission.Add(time.Second), int(24*time.Hour/lossyGapInterval))
	for name, path := range map[string]string{
		"first page": "/cameras/a/timeline?recorded_limit=5000", "whole day": "/cameras/a/timeline",
		"gaps": "/cameras/a/gaps", "segments": "/cameras/a/segments",
	} {
		b.Run(name, func(b *testing.B) {
			var durations []time.Duration
			for b.Loop() {
				start := time.Now()
				f.downloadBody(b, path)
				durations = append(durations, time.Since(start))
			}
			slices.Sort(durations)
			b.ReportMetric(durations[len(durations)*99/100].Seconds()*1000, "p99-ms")
		})
	}
}
