package gateway

import (
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/activity"
	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/api/apiclient"
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/detector"
)

// testIndexer plays the search index's side of a capture node.
type testIndexer struct {
	t       testing.TB
	dataKey []byte
	sender  *activity.Sender
}

func (f *fixture) startIndexer() *testIndexer {
	env := f.control.NewEnv(f.t, "indexer", cluster.RoleCapture)
	waitUntil(f.t, "the cluster has version 3", func() bool { return f.server.control.HasClusterVersion(cluster.FormatVersion3) })
	return &testIndexer{f.t, env.Credentials.DataKey, activity.NewSender(env.Client, f.server.control)}
}

// indexSeconds stores a picture in the middle of each of secondCount seconds, and of the seconds before and after them.
func (x *testIndexer) indexSeconds(camera string, start clock.Time, secondCount int, addSample func(*activity.Builder, clock.Time, int)) {
	builder, files := activity.NewBuilder(x.dataKey, camera), map[activity.Key][]byte{}
	for index := -1; index <= secondCount; index++ {
		if addSample(builder, start.Add(time.Duration(index)*time.Second+time.Second/2), index); index%10 == 0 || index == secondCount {
			chunks, _ := builder.TakeChunks()
			for _, chunk := range chunks {
				files[chunk.Key] = append(files[chunk.Key], chunk.Data...)
			}
		}
	}
	for key, data := range files {
		require.NoError(x.t, x.sender.SendChunks(x.t.Context(), []activity.Chunk{{Key: key, Data: data}}))
	}
}

// addWalker has a person in the top left corner in the picture of second 3 of every ten.
func addWalker(builder *activity.Builder, captureTime clock.Time, index int) {
	var person activity.Grid
	if index%10 == 3 {
		person = activity.MakeGrid(detector.Box{0.1, 0.1, 0.1, 0.2})
	}
	builder.AddChanges(captureTime, person)
	builder.AddPeople(captureTime, person, activity.MakeZoneGrid(nil))
	builder.AddThumbnail(captureTime, func() []byte { return []byte(captureTime.String()) })
}

func roundUpToSecond(value clock.Time) clock.Time {
	return clock.FromStd(value.Std().Truncate(time.Second).Add(time.Second))
}

// formatOffsets returns the seconds of intervals since start, such as "2-4".
func formatOffsets(start clock.Time, intervals []api.Interval) []string {
	return convertSlice(intervals, func(interval api.Interval) string {
		return fmt.Sprintf("%g-%g", interval.Start.Sub(start.Std()).Seconds(), interval.End.Sub(start.Std()).Seconds())
	})
}

func TestSearchListsMatchesAndUnexaminedTime(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	start := roundUpToSecond(f.putCamera("a", "")).Add(10 * time.Second)
	indexer := f.startIndexer()
	indexer.indexSeconds("a", start, 30, addWalker)
	indexer.indexSeconds("a", start.Add(40*24*time.Hour), 10, addWalker)
	f.advanceClock(41 * 24 * time.Hour)
	search := func(parameters string) (matches, unindexed []string) {
		query, _ := url.ParseQuery(fmt.Sprintf("start=%s&end=%s&%s", start.Add(-time.Minute), start.Add(time.Minute), parameters))
		for hasMore := true; hasMore; {
			page, err := apiclient.Fetch[api.Activity](t.Context(), f.client, http.MethodGet, "/cameras/a/activity", query, nil)
			require.NoError(t, err)
			matches, unindexed = append(matches, formatOffsets(start, page.Items)...), append(unindexed, formatOffsets(start, page.Unindexed)...)
			query.Set("cursor", page.NextCursor)
			hasMore = page.NextCursor != ""
		}
		return matches, unindexed
	}
	for parameters, expected := range map[string][]string{
		"":                                 {"2-4", "12-14", "22-24"},
		"region=0.15,0.15,0.5,0.5&limit=1": {"2-4", "12-14", "22-24"},
		"region=0.25,0,1,1":                nil,
		"class=person":                     {"3-4", "13-14", "23-24"},
		"join_seconds=8":                   {"2-24"},
	} {
		matches, unindexed := search(parameters)
		require.Equal(t, expected, matches, parameters)
		require.Equal(t, []string{"-60-0", "30-60"}, unindexed, parameters)
	}
	all, err := f.client.SearchActivity(t.Context(), "a", url.Values{})
	require.NoError(t, err)
	require.Len(t, all.Items, 4, "over more than one search's duration")

	response := f.get("/cameras/a/thumbnail.jpg?time=" + start.Add(15*time.Second).String())
	require.Equal(t, "image/jpeg", response.header.Get("Content-Type"))
	require.Equal(t, response.body, response.header.Get(api.ThumbnailTimeHeader))
	for path, expected := range map[string]string{
		"thumbnail.jpg?time=" + start.Add(time.Minute).String(): "has no thumbnail within 5s", "thumbnail.jpg?time=9999-01-01T00:00:00Z": "has no thumbnail",
		"thumbnail.jpg": "query.time", "thumbnail.jpg?time=noon": "query.time", "activity?class=car": "use person",
		"activity?region=0,0,1": "X0,Y0,X1,Y1", "activity?region=0.5,0,0.5,1": "bottom right corner", "activity?region=0,0,640,360": "not a number in 0..1",
		"activity?region=0,0,NaN,1": "not a number in 0..1", "activity?start=2027-01-02T00:00:00Z&end=2027-01-01T00:00:00Z": "query.end",
	} {
		response := f.get("/cameras/a/" + path)
		require.Equal(t, 4, response.status/100, path)
		require.Contains(t, response.body, expected, path)
	}
	waitUntil(t, "the searches and the thumbnail are in the audit log", func() bool {
		return len(listPages[api.AuditEntry](t, f.client, "/audit", "action=view_activity")) == 4 &&
			len(listPages[api.AuditEntry](t, f.client, "/audit", "action=view_thumbnail")) == 1
	})
}

func TestSearchShowsOnlyTheCallersSite(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	admittedAt, movedAt := f.moveCamera()
	builder, indexer := activity.NewBuilder(f.server.env.Credentials.DataKey, "a"), f.startIndexer()
	for captureTime := admittedAt; captureTime < movedAt.Add(2*time.Second); captureTime = captureTime.Add(time.Second) {
		builder.AddChanges(captureTime, activity.MakeZoneGrid(nil))
	}
	builder.AddThumbnail(movedAt-1, func() []byte { return []byte("east") })
	builder.Close()
	chunks, _ := builder.TakeChunks()
	require.NoError(t, indexer.sender.SendChunks(t.Context(), chunks))
	f.advanceClock(time.Minute)
	east, west := f.newClient(f.createToken("viewer", "east").Token), f.newClient(f.createToken("viewer", "west").Token)

	found, err := east.SearchActivity(t.Context(), "a", url.Values{})
	require.NoError(t, err)
	require.Equal(t, []api.Interval{convertInterval(clock.Interval{Start: admittedAt, End: movedAt})}, found.Items)
	found, err = west.SearchActivity(t.Context(), "a", url.Values{})
	require.NoError(t, err)
	require.Equal(t, movedAt, clock.FromStd(found.Items[0].Start))

	image, err := east.ReadThumbnail(t.Context(), "a", (movedAt - 2).Std())
	require.NoError(t, err)
	require.Equal(t, "east", string(image))
	for captureTime, expected := range map[clock.Time]int{movedAt - 1: http.StatusForbidden, movedAt: http.StatusNotFound} {
		_, err = west.ReadThumbnail(t.Context(), "a", captureTime.Std())
		require.Equal(t, expected, apiclient.GetStatusCode(err))
	}
}

func TestSearchHidesExpiredVideoUnlessItIsHeld(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	start := f.putCamera("a", "")
	builder, indexer := activity.NewBuilder(f.server.env.Credentials.DataKey, "a"), f.startIndexer()
	builder.AddChanges(start, activity.MakeZoneGrid(nil))
	builder.AddChanges(start.Add(time.Second), activity.MakeZoneGrid(nil))
	builder.Close()
	chunks, _ := builder.TakeChunks()
	require.NoError(t, indexer.sender.SendChunks(t.Context(), chunks))
	held, searched := clock.Interval{Start: start.Add(100 * time.Millisecond), End: start.Add(200 * time.Millisecond)},
		clock.Interval{Start: start, End: start.Add(300 * time.Millisecond)}
	require.NoError(t, f.server.control.PutHold(t.Context(), "a", cluster.Hold{ID: "hold", Interval: held}))
	response := f.send(getAdminToken(), http.MethodPut, "/retention", `{"retention": "1s", "confirm": true}`)
	require.Less(t, response.status, http.StatusMultipleChoices, response.body)
	waitUntil(t, "the interval has expired", func() bool { return f.server.control.GetSettings().ExpiryTime > searched.End })

	found, err := f.client.SearchActivity(t.Context(), "a", apiclient.BuildRangeQuery(searched.Start.Std(), searched.End.Std()))
	require.NoError(t, err)
	require.Equal(t, []string{"0.1-0.2", "0-0.1", "0.2-0.3"}, formatOffsets(start, slices.Concat(found.Items, found.Unindexed)))
}
