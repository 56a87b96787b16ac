package checker

import (
	"archive/tar"
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/api/apiclient"
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/media"
	"github.com/faircam/faircam/internal/media/segment"
	"github.com/faircam/faircam/internal/testutil/clocktest"
	"github.com/faircam/faircam/internal/testutil/memorynet"
)

const (
	testCamera = "camera"
	testFPS    = 10
	// The frame with sequence testOriginSequence+n is captured n/testFPS seconds into the run.
	testOriginSequence = 1000
)

func newCameraTruth(intrusions ...Interval) CameraTruth {
	return CameraTruth{
		ID: testCamera, Priority: "normal", Analyzed: true, FPS: testFPS, GOP: time.Second,
		Origin: -testOriginSequence / testFPS * time.Second, Intrusions: intrusions,
	}
}

func generateFrame(sequence uint64) []byte {
	return append(binary.BigEndian.AppendUint64(nil, sequence), bytes.Repeat([]byte{byte(sequence)}, 32)...)
}

func verifyFrame(data []byte) (uint64, error) {
	sequence := binary.BigEndian.Uint64(data)
	if !bytes.Equal(data, generateFrame(sequence)) {
		return 0, errors.New("the bytes differ")
	}
	return sequence, nil
}

type mockSegment struct {
	api.Segment
	body               []byte
	isAnnounced        bool
	isListed           bool
	isOmittedFromRange bool
	isOmittedFromBatch bool
	// readableAt is the time before which a read by ID reports the segment absent.
	readableAt time.Time
}

// mockGateway serves a 4 s run of one camera with one intrusion, through the public API.
type mockGateway struct {
	start    time.Time
	segments []*mockSegment
	gaps     []api.Gap
	alerts   []api.Alert
	// replacedBody replaces the bodies of the first three segments from 3 s into the run, when it is set.
	replacedBody []byte
	// imported is first listed when, after the end of the run, the gap index is requested.
	imported   *mockSegment
	isImported atomic.Bool
	// breaksRanges closes the connection after the first segment of each range.
	breaksRanges bool
	// deniesRanges answers each range with 404.
	deniesRanges bool
	// isReadBack sets Config.ReadsBackAtEnd, which reads ranges.
	isReadBack bool
	// breaksBatches closes the connection after the first entry of each batch.
	breaksBatches bool
	// A batch takes batchDelay, and batchedCount of its segments are then being read.
	batchDelay     time.Duration
	batchedCount   atomic.Int64
	hasExcessReads atomic.Bool
	// otherCameras have healthySegments and no intrusion.
	otherCameras    []string
	healthySegments []*mockSegment
}

func newMockGateway(otherCameraCount int) *mockGateway {
	g := &mockGateway{start: time.Now().Add(time.Second).Round(0)}
	for index := -1; index < 5; index++ {
		g.segments = append(g.segments, g.buildSegment(index, nil))
		g.healthySegments = append(g.healthySegments, g.buildSegment(index, nil))
	}
	for index := range otherCameraCount {
		g.otherCameras = append(g.otherCameras, fmt.Sprint("other-", index))
	}
	g.alerts = []api.Alert{{ID: "alert", Camera: testCamera, CaptureTime: g.start.Add(1100 * time.Millisecond)}}
	return g
}

// buildSegment returns the segment of one second, after editFrames has changed its frames.
func (g *mockGateway) buildSegment(second int, editFrames func([]media.Frame) []media.Frame) *mockSegment {
	start := g.start.Add(time.Duration(second) * time.Second)
	var frames []media.Frame
	for index := range testFPS {
		frames = append(frames, media.Frame{
			Time:       clock.Time(start.Add(time.Duration(index) * time.Second / testFPS).UnixNano()),
			Data:       generateFrame(uint64(testOriginSequence + second*testFPS + index)),
			Parameters: &media.Parameters{Codec: media.H264},
		})
	}
	if editFrames != nil {
		frames = editFrames(frames)
	}
	var builder segment.Builder
	for _, frame := range frames {
		builder.AddFrame(frame)
	}
	built := builder.Finish(testCamera, clock.Interval{})
	return &mockSegment{body: built.Body.Bytes, isAnnounced: true, isListed: true, Segment: api.Segment{
		ID: fmt.Sprint("1-", second), Camera: testCamera, Start: start, End: start.Add(time.Second),
		Size: int64(built.Size), CRC32C: built.CRC32C, Machines: []string{"first", "second"},
	}}
}

func (g *mockGateway) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	camera, _, _ := strings.Cut(strings.TrimPrefix(request.URL.Path, api.BasePath+"/cameras/"), "/")
	g = g.selectCamera(camera)
	cameraPath, encoder := api.BasePath+"/cameras/"+camera, json.NewEncoder(writer)
	switch request.URL.Path {
	case api.BasePath + "/segments.tar":
		g.writeBatch(writer, request)
	case api.BasePath + "/events":
		g.streamEvents(writer, request)
	case api.BasePath + "/cameras":
		_ = encoder.Encode(api.Page[api.Camera]{})
	case api.BasePath + "/alerts":
		_ = encoder.Encode(api.Page[api.Alert]{Items: g.alerts})
	case cameraPath + "/gaps":
		g.isImported.Store(time.Since(g.start) >= 4*time.Second)
		_ = encoder.Encode(api.Page[api.Gap]{Items: g.gaps})
	case cameraPath + "/segments":
		var page api.Page[api.Segment]
		for _, stored := range g.segments {
			if stored.isListed && (stored != g.imported || g.isImported.Load()) && !time.Now().Before(stored.End) {
				page.Items = append(page.Items, stored.Segment)
			}
		}
		_ = encoder.Encode(page)
	case cameraPath + "/segments.tar":
		g.writeArchive(writer, request)
	default:
		body := g.getBody(slices.IndexFunc(g.segments, func(s *mockSegment) bool {
			return request.URL.Path == cameraPath+"/segments/"+s.ID
		}))
		if body == nil {
			writer.WriteHeader(http.StatusNotFound)
		}
		_, _ = writer.Write(body)
	}
}

// selectCamera returns the mock that serves the requests for camera.
func (g *mockGateway) selectCamera(camera string) *mockGateway {
	if strings.HasPrefix(camera, "other-") {
		return &mockGateway{start: g.start, segments: g.healthySegments}
	}
	return g
}

func (g *mockGateway) writeBatch(writer http.ResponseWriter, request *http.Request) {
	archive, names := tar.NewWriter(writer), strings.Split(request.URL.Query().Get("id"), ",")
	if g.batchedCount.Add(int64(len(names))) > defaultMaxReadCount {
		g.hasExcessReads.Store(true)
	}
	time.Sleep(g.batchDelay)
	g.batchedCount.Add(-int64(len(names)))
	for _, name := range names {
		camera, id, _ := strings.Cut(name, "/")
		source := g.selectCamera(camera)
		index := slices.IndexFunc(source.segments, func(s *mockSegment) bool { return s.ID == id })
		body := source.getBody(index)
		if body == nil {
			name, body = name+api.FailedEntrySuffix, []byte(`{"status":404}`)
		}
		if !source.segments[index].isOmittedFromBatch {
			_ = archive.WriteHeader(&tar.Header{Name: name, Size: int64(len(body))})
			_, _ = archive.Write(body)
		}
		if g.breaksBatches {
			writer.(http.Flusher).Flush()
			panic(http.ErrAbortHandler)
		}
	}
	_ = archive.Close()
}

func (g *mockGateway) getBody(index int) []byte {
	if time.Now().Before(g.segments[index].readableAt) {
		return nil
	}
	if g.replacedBody != nil && time.Since(g.start) > 3*time.Second && index < 3 {
		return g.replacedBody
	}
	return g.segments[index].body
}

func (g *mockGateway) writeArchive(writer http.ResponseWriter, request *http.Request) {
	start, _ := time.Parse(time.RFC3339, request.URL.Query().Get("start"))
	end, _ := time.Parse(time.RFC3339, request.URL.Query().Get("end"))
	if g.deniesRanges {
		writer.WriteHeader(http.StatusNotFound)
		return
	}
	archive := tar.NewWriter(writer)
	for index, stored := range g.segments {
		if body := g.getBody(index); body != nil && !stored.isOmittedFromRange && stored.End.After(start) &&
			stored.Start.Before(end) {
			_ = archive.WriteHeader(&tar.Header{Name: stored.ID, Size: int64(len(body))})
			_, _ = archive.Write(body)
			if g.breaksRanges {
				writer.(http.Flusher).Flush()
				panic(http.ErrAbortHandler)
			}
		}
	}
	_ = archive.Close()
}

func (g *mockGateway) streamEvents(writer http.ResponseWriter, request *http.Request) {
	sendEvent := func(eventType string, item any) {
		if (eventType == api.EventAlert) == (request.URL.Query().Get("type") == api.EventAlert) {
			data, _ := json.Marshal(item)
			fmt.Fprintf(writer, "event: %s\ndata: %s\n\n", eventType, data)
		}
	}
	for previous := (time.Time{}); SleepUntil(request.Context(), previous.Add(frameAgePeriod)); {
		now := time.Now()
		isDue := func(at time.Time) bool { return at.After(previous) && !at.After(now) }
		sendSegments := func(camera string) {
			for _, stored := range g.selectCamera(camera).segments {
				if item := stored.Segment; stored.isAnnounced && isDue(stored.End) {
					item.Camera = camera
					sendEvent(api.EventSegment, item)
				}
			}
		}
		for _, camera := range append(slices.Clip(g.otherCameras), testCamera) {
			sendSegments(camera)
		}
		for _, alert := range g.alerts {
			if isDue(alert.CaptureTime) {
				sendEvent(api.EventAlert, alert)
			}
		}
		sendEvent(api.EventAnalysis, api.AnalysisProgress{
			Node: "capture", NewestAnalyzedMS: map[string]int64{testCamera: now.UnixMilli()},
		})
		fmt.Fprint(writer, ":\n\n")
		writer.(http.Flusher).Flush()
		previous = now
	}
}

func checkMockGateway(t *testing.T, g *mockGateway, runCameraCount int) (Result, error) {
	listener, server := memorynet.Listen(), &http.Server{Handler: g}
	go func() { _ = server.Serve(listener) }()
	defer server.Close()
	gateways, err := NewGateways(apiclient.Options{
		URLs: []string{"http://" + listener.Addr().String()}, DialContext: memorynet.DialContext,
	})
	if err != nil {
		return Result{}, err
	}
	defer gateways.Close()
	truth := &Truth{Duration: 4 * time.Second, Cameras: []CameraTruth{
		newCameraTruth(Interval{-20 * time.Second, -18 * time.Second}, Interval{time.Second, 2 * time.Second}),
	}}
	cameras := []Camera{{ID: testCamera, VerifyFrame: verifyFrame}}
	for _, id := range g.otherCameras {
		other := newCameraTruth()
		other.ID, other.Analyzed = id, false
		cameras, truth.Cameras = append(cameras, Camera{ID: id, VerifyFrame: verifyFrame}), append(truth.Cameras, other)
	}
	observations, err := NewObserver(Config{
		Gateways: gateways, Cameras: cameras, Start: g.start,
		ClusterStart: g.start, RunCameraCount: runCameraCount, ReadsBackAtEnd: g.isReadBack,
		Duration: truth.Duration, Retention: time.Hour, ConsumerCount: 2, ListsAlerts: true,
		RecheckTimes: []time.Duration{3500 * time.Millisecond}, Logger: slog.New(slog.DiscardHandler),
	}).Run(t.Context())
	if err != nil {
		return Result{}, err
	}
	return evaluateBothWays(t, truth, observations), nil
}

// TestCheckerDetectsDefects gives the whole checker an API with one defect at a time. Index 2 of
// mockGateway.segments is the segment of second 1.
func TestCheckerDetectsDefects(t *testing.T) {
	tests := []struct {
		name      string
		addDefect func(g *mockGateway)
		expected  []Kind
	}{
		{"no defect", func(*mockGateway) {}, nil},
		{"segment without an event", func(g *mockGateway) { g.segments[2].isAnnounced = false }, nil},
		{"import between the two lists of an audit", func(g *mockGateway) {
			g.imported, g.segments[4].isAnnounced = g.segments[4], false
		}, nil},
		{"acknowledged segment is unreadable", func(g *mockGateway) { g.segments[2].body = nil }, []Kind{SegmentLost}},
		{"every range breaks", func(g *mockGateway) { g.isReadBack, g.breaksRanges = true, true }, nil},
		{"every batch breaks", func(g *mockGateway) { g.breaksBatches = true }, nil},
		{"first segment of an epoch is readable late", func(g *mockGateway) {
			g.segments[2].ID, g.segments[2].readableAt = "7-0", g.segments[2].End.Add(300*time.Millisecond)
		}, []Kind{SegmentLost}},
		{"segment on another machine is readable late", func(g *mockGateway) {
			g.segments[2].Machines[1], g.segments[2].readableAt = "third", g.segments[2].End.Add(300*time.Millisecond)
		}, []Kind{SegmentLost}},
		{"acknowledged segment is not listed", func(g *mockGateway) { g.segments[2].isListed = false }, []Kind{SegmentLost}},
		{"byte changed on disk", func(g *mockGateway) {
			g.segments[2].body[50] ^= 1
		}, []Kind{SegmentChanged, FrameChanged, SilentHole, FramesLost}},
		{"byte changed before the checksum", func(g *mockGateway) {
			g.segments[2] = g.buildSegment(1, func(frames []media.Frame) []media.Frame {
				frames[4].Data[20] ^= 1
				return frames
			})
		}, []Kind{FrameChanged}},
		{"bytes changed after the first read", func(g *mockGateway) {
			g.replacedBody = []byte("other")
		}, []Kind{SegmentChanged}},
		{"both copies on one machine", func(g *mockGateway) { g.segments[2].Machines[1] = "first" }, []Kind{SingleCopy}},
		{"duplicate segment", func(g *mockGateway) {
			g.segments = slices.Insert(g.segments, 3, g.buildSegment(1, nil))
			g.segments[3].ID = "copy"
		}, []Kind{OutOfOrder, DuplicateFrame}},
		{"duplicate frame", func(g *mockGateway) {
			g.segments[2] = g.buildSegment(1, func(frames []media.Frame) []media.Frame {
				return slices.Insert(frames, 4, frames[4])
			})
		}, []Kind{DuplicateFrame}},
		{"list out of order", func(g *mockGateway) {
			g.segments[2], g.segments[3] = g.segments[3], g.segments[2]
		}, []Kind{OutOfOrder}},
		{"silent hole between segments", func(g *mockGateway) {
			g.segments = slices.Delete(g.segments, 2, 3)
		}, []Kind{SilentHole, FramesLost}},
		{"silent hole in a segment", func(g *mockGateway) {
			g.segments[2] = g.buildSegment(1, func(frames []media.Frame) []media.Frame { return slices.Delete(frames, 4, 5) })
		}, []Kind{SilentHole}},
		{"silent hole at a segment's end", func(g *mockGateway) {
			g.segments[2] = g.buildSegment(1, func(frames []media.Frame) []media.Frame { return frames[:testFPS-1] })
		}, []Kind{SilentHole, FramesLost}},
		{"loss blamed on a healthy camera", func(g *mockGateway) {
			g.gaps = []api.Gap{{Start: g.segments[2].Start, End: &g.segments[2].End, Cause: "camera_stalled"}}
			g.segments = slices.Delete(g.segments, 2, 3)
		}, []Kind{WrongGapCause, FramesLost}},
		{"gap over recorded video", func(g *mockGateway) {
			g.gaps = []api.Gap{{Start: g.segments[2].Start, End: &g.segments[2].End, Cause: "capture_failover"}}
		}, []Kind{FalseGap}},
		{"expiry before retention", func(g *mockGateway) {
			g.gaps = []api.Gap{{Start: g.start.Add(-time.Minute), End: &g.segments[0].Start, Cause: "expired"}}
		}, []Kind{ExpiredEarly}},
		{"missed intrusion", func(g *mockGateway) { g.alerts = nil }, []Kind{MissedIntrusion}},
		{"two alerts for one intrusion", func(g *mockGateway) {
			g.alerts = append(g.alerts, api.Alert{
				ID: "second", Camera: testCamera, CaptureTime: g.start.Add(1500 * time.Millisecond),
			})
		}, []Kind{DuplicateAlert}},
		{"alert without an intrusion", func(g *mockGateway) {
			g.alerts = append(g.alerts, api.Alert{
				ID: "false", Camera: testCamera, CaptureTime: g.start.Add(3500 * time.Millisecond),
			})
		}, []Kind{FalseAlert}},
		{"unmarked stale alert", func(g *mockGateway) {
			g.alerts = append(g.alerts, api.Alert{ID: "old", Camera: testCamera, CaptureTime: g.start.Add(-20 * time.Second)})
		}, []Kind{WrongStaleMark}},
		{"marked stale alert", func(g *mockGateway) {
			g.alerts = append(g.alerts, api.Alert{
				ID: "old", Camera: testCamera, CaptureTime: g.start.Add(-20 * time.Second), Stale: true,
			})
		}, nil},
		{"fresh alert marked stale", func(g *mockGateway) { g.alerts[0].Stale = true }, []Kind{WrongStaleMark}},
	}
	for _, test := range tests {
		t.Run(test.name, func(t *testing.T) {
			assertViolations(t, smallRunCameraCount, test.addDefect, test.expected...)
			assertViolations(t, largeRunCameraCount, test.addDefect, test.expected...)
		})
	}
}

const smallRunCameraCount, largeRunCameraCount = 200, 6000

var otherCameraCount = flag.Int("other-cameras", 3, "healthy cameras that the observer of a large run also has")

func assertViolations(t *testing.T, runCameraCount int, addDefect func(*mockGateway), expected ...Kind) {
	clocktest.Run(t, func(t *testing.T) {
		g := newMockGateway(0)
		if runCameraCount == largeRunCameraCount {
			g = newMockGateway(*otherCameraCount)
		}
		addDefect(g)
		result, err := checkMockGateway(t, g, runCameraCount)
		assert.NoError(t, err)
		assert.ElementsMatch(t, expected, slices.Collect(maps.Keys(result.ViolationCounts)), "%d cameras: %+v", runCameraCount,
			result.Violations)
		assert.GreaterOrEqual(t, result.Checked.VerifiedFrameCount, int64(4*testFPS*(1+len(g.otherCameras))))
	})
}

func TestEverySegmentIsReadAtItsAcknowledgement(t *testing.T) {
	for index := 1; index <= 4; index++ {
		for _, runCameraCount := range []int{smallRunCameraCount, largeRunCameraCount} {
			assertViolations(t, runCameraCount, func(g *mockGateway) {
				g.segments[index].readableAt = g.segments[index].End.Add(batchInterval + time.Millisecond)
			}, SegmentLost)
		}
	}
}

func TestSlowGatewayGetsNoMoreReadsThanTheLimit(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		g := newMockGateway(100)
		g.batchDelay = 3900 * time.Millisecond
		result, err := checkMockGateway(t, g, largeRunCameraCount)
		assert.NoError(t, err)
		assert.Empty(t, result.Violations)
		assert.False(t, g.hasExcessReads.Load())
	})
}

func TestBatchThatOmitsASegmentIsALoss(t *testing.T) {
	assertViolations(t, largeRunCameraCount, func(g *mockGateway) { g.segments[2].isOmittedFromBatch = true }, SegmentLost)
}

func TestRangeThatDeniesASegmentIsALoss(t *testing.T) {
	assertViolations(t, largeRunCameraCount, func(g *mockGateway) {
		g.isReadBack, g.segments[2].isOmittedFromRange = true, true
	}, SegmentLost)
	assertViolations(t, largeRunCameraCount, func(g *mockGateway) { g.isReadBack, g.deniesRanges = true, true }, SegmentLost)
}
