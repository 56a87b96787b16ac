package availability

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"
	"pgregory.net/rapid"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/eventlog"
	"github.com/faircam/faircam/internal/role/gateway/gapindex"
)

const (
	admission = clock.Time(20_000*day + 7*time.Hour)
	retention = 4 * day
)

// fakeCluster has one camera, whose gaps become cluster.CauseExpired after the retention.
type fakeCluster struct {
	Control
	now           clock.Time
	camera        cluster.Camera
	gaps          []gapindex.Gap
	events        []cluster.Event
	progress      controlclient.Document
	losesProgress bool
	isUnavailable bool
}

func (c *fakeCluster) GetSettings() cluster.Settings {
	return cluster.Settings{Retention: retention, ExpiryTime: c.now.Add(-retention), ConfirmedTime: c.now}
}

func (c *fakeCluster) GetDocument(_, _ string) (controlclient.Document, bool) {
	return c.progress, true
}

func (c *fakeCluster) PutDocument(_ context.Context, _, _ string, value []byte, _ int64,
	_ ...controlclient.Document) (controlclient.Document, error) {
	if c.losesProgress {
		return c.progress, errors.New("no leader")
	}
	c.progress.Value = value
	return c.progress, nil
}

func (c *fakeCluster) getSource() Source {
	return Source{
		ListCameras: func() []*cluster.Camera { return []*cluster.Camera{new(c.camera)} },
		ReadGaps: func(context.Context, *cluster.Camera, clock.Interval) ([]gapindex.Gap, clock.Time, error) {
			expired := gapindex.Gap{Interval: clock.Interval{End: c.now.Add(-retention)}, Cause: cluster.CauseExpired}
			if c.isUnavailable {
				expired.End, expired.Cause = c.now, cluster.CauseUnavailable
			}
			return append([]gapindex.Gap{expired}, c.gaps...), c.now, nil
		},
		ListEvents: func(_ context.Context, options eventlog.ListOptions) (eventlog.Page, error) {
			return eventlog.Page{Events: slices.DeleteFunc(slices.Clone(c.events), func(event cluster.Event) bool {
				return !options.Interval.Contains(event.Time)
			})}, nil
		},
	}
}

// advanceTime runs the archiver at the new time.
func (c *fakeCluster) advanceTime(duration time.Duration) {
	c.now = c.now.Add(duration)
	archiver := Archiver{
		Source: c.getSource(), Control: c, Logger: slog.Default(), GetTime: func() clock.Time { return c.now },
		Store: func(_ context.Context, event cluster.Event) error {
			c.events = append(c.events, event)
			return nil
		},
	}
	for hasMore := true; hasMore; {
		hasMore, _ = archiver.archivePeriod(context.Background(), day, rate.NewLimiter(rate.Inf, 1))
	}
}

func (c *fakeCluster) readReport(t require.TestingT, interval clock.Interval) []api.Availability {
	items, _, err := c.getSource().ReadReport(context.Background(), Query{
		Interval: interval, Limit: 10, IsSelected: func(_, _ string) bool { return true },
	})
	require.NoError(t, err)
	return items
}

func TestReportEqualsTheGapsAfterTheirVideoHasExpired(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		moveTime := admission.Add(time.Duration(rapid.IntRange(1, 300).Draw(t, "moveHour")) * time.Hour)
		c := &fakeCluster{now: admission, camera: cluster.Camera{
			ID: "a", AdmittedAt: admission, Spec: cluster.CameraSpec{Site: "west"},
			SiteHistory: []cluster.FormerSite{{Site: "east", Until: moveTime}},
		}}
		maxSeconds := rapid.SampledFrom([]int{600, 100_000}).Draw(t, "maxSeconds")
		for end, index := admission, rapid.IntRange(0, 400).Draw(t, "gapCount"); index > 0; index-- {
			start := end.Add(time.Duration(rapid.IntRange(0, maxSeconds).Draw(t, "distance")) * time.Second)
			end = start.Add(time.Duration(rapid.IntRange(1, maxSeconds).Draw(t, "length")) * time.Second)
			c.gaps = append(c.gaps, gapindex.Gap{Interval: clock.Interval{Start: start, End: end}, Cause: cluster.GapCause(fmt.Sprint(index % 3))})
		}
		for step := range 20 {
			c.losesProgress = step%2 == 0 && rapid.Bool().Draw(t, "losesProgress")
			c.isUnavailable = step%2 == 0 && rapid.Bool().Draw(t, "isUnavailable")
			c.advanceTime(time.Duration(rapid.IntRange(1, 11).Draw(t, "hours")) * time.Hour)
		}
		start := admission.Add(time.Duration(rapid.IntRange(-10, 70).Draw(t, "firstBucket")) * bucketDuration)
		interval := clock.Interval{Start: start, End: min(start.Add(time.Duration(rapid.IntRange(11, 900).Draw(t, "bucketCount"))*bucketDuration), c.now)}

		var expected []api.Availability
		for _, period := range listPeriods(&c.camera, interval) {
			row := api.Availability{
				Camera: "a", Site: period.Site, RecordedSeconds: period.Interval.End.Sub(period.Interval.Start).Seconds(),
				GapSeconds: map[string]float64{},
			}
			for _, missing := range c.gaps {
				if part := intersect(missing.Interval, period.Interval); part.Start < part.End {
					row.GapSeconds[string(missing.Cause)] += part.End.Sub(part.Start).Seconds()
					row.RecordedSeconds -= part.End.Sub(part.Start).Seconds()
				}
			}
			expected = append(expected, row)
		}
		require.Equal(t, expected, c.readReport(t, interval))
	})
}

func TestTimeThatWasNotArchivedIsExpiredAndNeverRecorded(t *testing.T) {
	c := &fakeCluster{now: admission, camera: cluster.Camera{ID: "a", AdmittedAt: admission}}
	c.advanceTime(retention + day)
	c.advanceTime(day)
	require.Equal(t, []api.Availability{{
		Camera: "a", RecordedSeconds: (retention + day).Seconds(), GapSeconds: map[string]float64{"expired": day.Seconds()},
	}}, c.readReport(t, clock.Interval{End: c.now}))
}

func TestReportHasACameraThatControlHasForgotten(t *testing.T) {
	c := &fakeCluster{now: admission, camera: cluster.Camera{ID: "a", AdmittedAt: admission, RemovedAt: admission.Add(time.Hour)}}
	c.advanceTime(2 * day)
	c.camera = cluster.Camera{ID: "b", AdmittedAt: c.now}
	require.Equal(t, []api.Availability{{Camera: "a", RecordedSeconds: 3600, GapSeconds: map[string]float64{}}},
		c.readReport(t, clock.Interval{End: c.now}))
}
