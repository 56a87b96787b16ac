package volume

import (
	"bytes"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net/url"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/api/apiclient"
	"github.com/faircam/faircam/internal/base/measure"
	"github.com/faircam/faircam/internal/base/vfs"
	"github.com/faircam/faircam/internal/cluster"
)

var (
	queryCount    = flag.Int("index.queries", 200, "queries of each kind in BenchmarkColdAPI")
	exportSeconds = flag.Int("index.export-seconds", 900,
		"seconds of video in each export of BenchmarkColdAPI, under an hour")
)

const (
	// playlistSeconds is the interval of the console's playlists.
	playlistSeconds = 930
	// mediaSegmentSeconds is the duration of an HLS media segment at a 1 s GOP.
	mediaSegmentSeconds = 2
	exportCount         = 3
	// Evicting every index file takes longer than a query, and random queries rarely share one.
	queriesPerIndexEviction = 20
)

var (
	initURIPattern    = regexp.MustCompile(`hls/init\.mp4[^"]+`)
	segmentURIPattern = regexp.MustCompile(`hls/segment\.m4s\S+`)
)

// BenchmarkColdAPI measures timelines, playback starts and exports through the HTTP API of a cluster
// with full record nodes. With -index.iops it repeats the queries on capped disks.
func BenchmarkColdAPI(b *testing.B) {
	getIndexOptions(b)
	playable := map[position]bool{}
	exported := choosePositions(playable, exportCount, *exportSeconds)
	iopsCaps := []int{0}
	if *indexIOPS > 0 {
		iopsCaps = append(iopsCaps, *indexIOPS)
	}
	played := map[int][]position{}
	for _, iops := range iopsCaps {
		played[iops] = choosePositions(playable, *queryCount, mediaSegmentSeconds+1)
	}
	a := startArchive(b, playable)

	for _, iops := range iopsCaps {
		a.setIOPSCap(b, iops)
		b.Run(fmt.Sprint("timeline,iops=", iops), func(b *testing.B) { a.measureQueries(b, played[iops], a.queryTimeline) })
		b.Run(fmt.Sprint("playback,iops=", iops), func(b *testing.B) { a.measureQueries(b, played[iops], a.startHLS) })
	}
	a.setIOPSCap(b, 0)
	for _, at := range exported {
		b.Run("export", func(b *testing.B) { a.measureExport(b, at) })
	}
}

// setIOPSCap caps the video disk of each record node. Zero removes the cap.
func (a *archive) setIOPSCap(b *testing.B, iops int) {
	for _, member := range a.ListNodes(cluster.RoleRecord) {
		require.NoError(b, a.InjectFault(b.Context(), member.Name, "disk", vfs.Faults{IOPS: iops}))
	}
}

// choosePositions returns random positions before the last day, each followed by segmentCount
// segments without a gap, and adds those segments to playable.
func choosePositions(playable map[position]bool, count, segmentCount int) (chosen []position) {
	for len(chosen) < count {
		at := position{
			rand.IntN(referenceFeedCount), secondsPerHole + rand.IntN((*indexDays-1)*secondsPerDay-2*secondsPerHole),
		}
		length := 0
		for length < segmentCount && !isHole(at.feed, at.second+length) {
			length++
		}
		if length < segmentCount {
			continue
		}
		for offset := range segmentCount {
			playable[position{at.feed, at.second + offset}] = true
		}
		chosen = append(chosen, at)
	}
	return chosen
}

// measureQueries times query, which also checks its result, once at each position.
func (a *archive) measureQueries(b *testing.B, positions []position, query func(*testing.B, position)) {
	var durations []time.Duration
	for index, at := range positions {
		for _, member := range a.ListNodes(cluster.RoleRecord) {
			measure.EvictDirectory(filepath.Join(member.DataDir, "events"))
			if index%queriesPerIndexEviction == 0 {
				measure.EvictDirectory(filepath.Join(member.DataDir, "volumes"))
			}
		}
		start := time.Now()
		query(b, at)
		durations = append(durations, time.Since(start))
	}
	reportPercentiles(b, "api", durations)
	b.ReportMetric(durations[len(durations)-1].Seconds()*1e3, "api-max-ms")
}

func (a *archive) getRange(at position, seconds int) (start, end time.Time) {
	return getBoundary(a.start, at.feed, at.second).Std(), getBoundary(a.start, at.feed, at.second+seconds).Std()
}

func (a *archive) queryTimeline(b *testing.B, at position) {
	const gapsPerDay = secondsPerDay / secondsPerHole
	start, end := a.getRange(at, secondsPerDay)
	timeline, err := a.API.GetTimeline(b.Context(), getFeedName(at.feed), start, end)
	require.NoError(b, err)
	require.Len(b, timeline.Alerts, secondsPerDay/secondsPerAlert)
	require.Len(b, timeline.Gaps, gapsPerDay)
	for _, gap := range timeline.Gaps {
		require.EqualValues(b, cluster.CauseCameraStalled, gap.Cause)
	}
	var recorded time.Duration
	for _, interval := range timeline.Recorded {
		recorded += interval.End.Sub(interval.Start)
	}
	require.Equal(b, end.Sub(start)-gapsPerDay*archiveGap, recorded)
}

// startHLS makes a player's requests in turn: the playlist, the initialization section and the first
// media segment.
func (a *archive) startHLS(b *testing.B, at position) {
	var playlist, video bytes.Buffer
	a.downloadURI(b, &playlist, at, "video.m3u8?"+apiclient.BuildRangeQuery(a.getRange(at, playlistSeconds)).Encode())
	a.downloadURI(b, &video, at, initURIPattern.FindString(playlist.String()))
	a.downloadURI(b, &video, at, segmentURIPattern.FindString(playlist.String()))
	requireFrames(b, video.Bytes(), at, mediaSegmentSeconds)
}

// downloadURI copies the response for a URI that is relative to the camera's path.
func (a *archive) downloadURI(b *testing.B, output io.Writer, at position, uri string) {
	parsed, err := url.Parse(uri)
	require.NoError(b, err)
	response, err := a.API.Open(b.Context(), apiclient.BuildPath("cameras", getFeedName(at.feed))+"/"+parsed.Path,
		parsed.Query())
	require.NoError(b, err)
	defer response.Body.Close()
	_, err = io.Copy(output, response.Body)
	require.NoError(b, err)
}

// requireFrames checks that video has the SPS and then every frame of segmentCount segments, in order.
func requireFrames(b *testing.B, video []byte, first position, segmentCount int) {
	require.InEpsilon(b, segmentCount*referenceSegmentBytes, len(video), 0.01)
	_, video, found := bytes.Cut(video, archiveParameters.SPS)
	require.True(b, found, "the SPS is missing")
	for index := range segmentCount * framesPerSegment {
		label := position{first.feed, first.second + index/framesPerSegment}.getFrameLabel(index % framesPerSegment)
		_, video, found = bytes.Cut(video, label)
		require.True(b, found, "%s is missing", label)
	}
}

func (a *archive) measureExport(b *testing.B, at position) {
	video := bytes.NewBuffer(make([]byte, 0, *exportSeconds*referenceSegmentBytes*102/100))
	start, gatewayTime, recordTime := time.Now(), a.sumCPUTimes(b, cluster.RoleGateway),
		a.sumCPUTimes(b, cluster.RoleRecord)
	a.downloadURI(b, video, at, "video.mp4?"+apiclient.BuildRangeQuery(a.getRange(at, *exportSeconds)).Encode())
	megabytes, elapsed := float64(video.Len())/1e6, time.Since(start)
	gatewayTime, recordTime = a.sumCPUTimes(b, cluster.RoleGateway)-gatewayTime,
		a.sumCPUTimes(b, cluster.RoleRecord)-recordTime
	requireFrames(b, video.Bytes(), at, *exportSeconds)
	b.ReportMetric(megabytes/elapsed.Seconds(), "MB/s")
	b.ReportMetric(megabytes/(gatewayTime+recordTime).Seconds(), "MB/core-s")
	b.ReportMetric(gatewayTime.Seconds()*1e3/megabytes, "gateway-ms/MB")
	b.ReportMetric(recordTime.Seconds()*1e3/megabytes, "record-ms/MB")
}

func (a *archive) sumCPUTimes(b *testing.B, role cluster.Role) (total time.Duration) {
	for _, member := range a.ListNodes(role) {
		cpuTime, err := measure.ReadCPUTime(member.PID())
		require.NoError(b, err)
		total += cpuTime
	}
	return total
}
