package decode

import (
	"bytes"
	"crypto/md5"
	"fmt"
	"image"
	"log/slog"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/detector"
	"github.com/faircam/faircam/internal/detector/companion"
	"github.com/faircam/faircam/internal/media"
	"github.com/faircam/faircam/internal/testutil/clocktest"
	"github.com/faircam/faircam/internal/testutil/mediatest"
)

// testStream records what its stream emits.
type testStream struct {
	*Stream
	t *testing.T

	mutex           sync.Mutex
	pictures        map[clock.Time]detector.Picture
	skips           map[string]int
	frameCount      int
	emitDelay       time.Duration // stands for an expensive picture
	guaranteedTimes []clock.Time
	// demand is the result of Emit, and hasChanged that of HasChanged.
	demand     detector.Demand
	hasChanged bool
}

func (s *testStream) Emit(captureTime clock.Time, picture detector.Picture, isGuaranteed bool) detector.Demand {
	time.Sleep(s.emitDelay)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.pictures[captureTime] = detector.Picture{Size: picture.Size, Data: bytes.Clone(picture.Data)}
	s.frameCount++
	if isGuaranteed {
		s.guaranteedTimes = append(s.guaranteedTimes, captureTime)
	}
	return s.demand
}

func (s *testStream) HasChanged(detector.Picture) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.hasChanged
}

func (s *testStream) Skip(reason string, frameCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.skips[reason] += frameCount
	s.frameCount += frameCount
}

func (s *testStream) waitUntil(condition func() bool) {
	s.t.Helper()
	require.Eventually(s.t, func() bool {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		return condition()
	}, 30*time.Second, time.Millisecond)
}

func (s *testStream) decodeFrames(frames []media.Frame) {
	s.t.Helper()
	// One at a time, so that a slow test machine sheds none.
	for _, frame := range frames {
		s.Decode(frame)
		s.waitUntilIdle()
	}
}

func (s *testStream) waitUntilIdle() {
	s.t.Helper()
	require.Eventually(s.t, func() bool {
		stats, _ := s.GetStatus()
		return stats.QueuedItems+stats.InFlight == 0
	}, 30*time.Second, time.Millisecond)
}

func startStage(t *testing.T) *Stage {
	stage := NewStage(Config{Logger: slog.New(slog.DiscardHandler)})
	t.Cleanup(stage.Close)
	return stage
}

// runStageInVirtualTime has real companions, whose calls take no virtual time. They start before the virtual clock, which
// does not advance while one of its goroutines reads a companion's standard error.
func runStageInVirtualTime(t *testing.T, workerCount int, test func(*testing.T, *Stage)) {
	processes := make([]*companion.Process, workerCount)
	for index := range processes {
		var err error
		processes[index], err = companion.Start(t.Context(), Command)
		require.NoError(t, err)
	}
	clocktest.Run(t, func(t *testing.T) {
		stage := startStage(t)
		stage.config.WorkerCount = workerCount
		for _, process := range processes {
			w := newWorker(stage)
			w.process, stage.workers = process, append(stage.workers, w)
			stage.group.Go(w.run)
		}
		test(t, stage)
	})
}

func openStream(t *testing.T, stage *Stage) *testStream {
	stream := &testStream{t: t, pictures: map[clock.Time]detector.Picture{}, skips: map[string]int{}}
	stream.Stream = stage.Open(Options{Sink: stream})
	t.Cleanup(stream.Close)
	return stream
}

// encodeClip returns the frames of a clip, and the checksum of each picture by its capture time.
func encodeClip(t *testing.T, source, encoder string) ([]media.Frame, map[clock.Time]string) {
	path := mediatest.EncodeClip(t, source, encoder)
	frames, byTime := mediatest.ReadFrames(t, path), map[clock.Time]string{}
	checksums, _ := mediatest.DecodeFile(t, path)
	for index, checksum := range checksums {
		byTime[mediatest.Origin.Add(frames[0].PresentationOffset+time.Duration(index)*40*time.Millisecond)] = checksum
	}
	return frames, byTime
}

func (s *testStream) requireChecksums(checksums map[clock.Time]string, minCount int) {
	s.t.Helper()
	require.GreaterOrEqual(s.t, len(s.pictures), minCount)
	for captureTime, picture := range s.pictures {
		require.Equal(s.t, checksums[captureTime], fmt.Sprintf("%x", md5.Sum(picture.Data)))
	}
}

// listCompanions returns the IDs of this process's children that are companions.
func listCompanions(t *testing.T) (ids []int) {
	entries, err := os.ReadDir("/proc")
	require.NoError(t, err)
	for _, entry := range entries {
		stat, _ := os.ReadFile("/proc/" + entry.Name() + "/stat")
		if fields := strings.Fields(string(stat)); len(fields) > 3 && strings.HasPrefix(fields[1], "(faircam-compan") &&
			fields[3] == strconv.Itoa(os.Getpid()) && fields[2] != "Z" {
			id, _ := strconv.Atoi(entry.Name())
			ids = append(ids, id)
		}
	}
	return ids
}

func TestStreamsShareOneProcessAndMatchFFmpeg(t *testing.T) {
	mediatest.UseCompanion(t)
	stage := startStage(t)
	for _, encoder := range []string{mediatest.H264, mediatest.H264BFrames, mediatest.H265OpenGOP} {
		frames, checksums := encodeClip(t, "testsrc2=duration=2:size=640x360", encoder)
		stream := openStream(t, stage)
		stream.decodeFrames(frames)
		stream.requireChecksums(checksums, 9)
		stream.Close()
		require.Equal(t, map[string]int{detector.NotSampled: len(frames) - len(stream.pictures)}, stream.skips)
	}
	require.Len(t, listCompanions(t), 1)
}

func TestPictureHasTheDisplayAspectRatio(t *testing.T) {
	for _, hasCompanion := range []bool{false, true} {
		if hasCompanion {
			mediatest.UseCompanion(t)
		}
		stage := startStage(t)
		if !hasCompanion {
			stage.isUnavailable = true
		}
		for source, expected := range map[string]image.Point{
			"size=180x320": {360, 640}, "size=704x576,setsar=12/11": {640, 480}, "size=640x720,setsar=2": {640, 360},
		} {
			stream := openStream(t, stage)
			for _, frame := range mediatest.ReadFrames(t,
				mediatest.EncodeClip(t, "testsrc2=duration=0.2:"+source, mediatest.H264)) {
				stream.Decode(frame)
			}
			stream.waitUntil(func() bool { return stream.pictures[mediatest.Origin].Size == expected })
			require.Equal(t, hasCompanion, stream.isolated == nil)
		}
	}
}

func TestCrashedOrHungWorkerLosesNoPicture(t *testing.T) {
	mediatest.UseCompanion(t)
	frames, checksums := encodeClip(t, "testsrc2=duration=2:size=640x360", mediatest.H264)
	// The worker fails while it has the frames from failedIndex to sampleIndex. frameCost decides whether the failed request
	// reaches the sample or has a single frame.
	for name, test := range map[string]struct {
		signal                   syscall.Signal
		frameCost                time.Duration
		failedIndex, sampleIndex int
	}{
		"killed in a sample":             {syscall.SIGKILL, time.Microsecond, 7, 10},
		"killed before a sample":         {syscall.SIGKILL, quantum, 7, 10},
		"killed in a guaranteed sample":  {syscall.SIGKILL, time.Microsecond, 25, 25},
		"stopped in a sample":            {syscall.SIGSTOP, time.Microsecond, 7, 10},
		"stopped before a sample":        {syscall.SIGSTOP, quantum, 7, 10},
		"stopped in a guaranteed sample": {syscall.SIGSTOP, time.Microsecond, 25, 25},
	} {
		t.Run(name, func(t *testing.T) {
			stage, signal, groupCount := startStage(t), test.signal, 1+test.sampleIndex/25
			active, other := openStream(t, stage), openStream(t, stage)
			other.decodeFrames(frames[:7])
			active.decodeFrames(frames[:test.failedIndex])
			stage.mutex.Lock()
			active.frameCost = test.frameCost
			worker, decoderID := active.worker, active.decoderID
			failedID := worker.process.GetPID()
			stage.mutex.Unlock()
			require.NoError(t, syscall.Kill(failedID, signal))
			for _, frame := range frames[test.failedIndex : test.sampleIndex+1] {
				active.Decode(frame)
			}
			require.Eventually(t, func() bool {
				stage.mutex.Lock()
				defer stage.mutex.Unlock()
				return worker.isStalled(time.Now()) || active.decoderID != decoderID
			}, 30*time.Second, time.Millisecond)
			other.decodeFrames(frames[7:25]) // without another keyframe
			other.requireChecksums(checksums, 5)
			stage.mutex.Lock()
			if signal == syscall.SIGSTOP {
				active.calledAt = active.calledAt.Add(-time.Minute)
			}
			stage.mutex.Unlock()
			active.decodeFrames(frames[test.sampleIndex+1 : 25*groupCount])
			active.requireChecksums(checksums, 5*groupCount)
			require.Len(t, active.guaranteedTimes, groupCount)
			require.Zero(t, active.skips[detector.SkipDecoderFailed])
			require.Equal(t, signal == syscall.SIGSTOP, slices.Contains(listCompanions(t), failedID), "before its timeout")
			active.Close()
			require.Equal(t, 25*groupCount, active.frameCount, "each frame is accounted for once")
		})
	}
}

func TestCompanionThatCannotStartLeavesStreamsToFFmpeg(t *testing.T) {
	frames, checksums := encodeClip(t, "testsrc2=duration=1:size=640x360", mediatest.H264)
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(directory+"/faircam-companion", []byte("#!/bin/sh\nexit 1"), 0o700))
	t.Setenv("PATH", directory+":"+os.Getenv("PATH"))
	stream := openStream(t, startStage(t))
	for _, frame := range frames {
		stream.Decode(frame)
	}
	stream.waitUntil(func() bool { return len(stream.pictures) == 5 })
	stream.requireChecksums(checksums, 5)
}

func TestOverloadShedsOnlyTheExpensiveStreams(t *testing.T) {
	mediatest.UseCompanion(t)
	frames := mediatest.ReadFrames(t, mediatest.EncodeClip(t, "testsrc2=duration=3:size=320x180", mediatest.H264))
	runStageInVirtualTime(t, 1, func(t *testing.T, stage *Stage) {
		// The expensive streams together need twice the worker's time.
		streams := []*testStream{openStream(t, stage)}
		for range 10 {
			streams = append(streams, openStream(t, stage))
			streams[len(streams)-1].emitDelay = 40 * time.Millisecond
		}
		streams[0].decodeFrames(frames[:1])
		for index, frame := range frames[1:] {
			time.Sleep(40 * time.Millisecond)
			for _, stream := range streams {
				if index == 0 && stream != streams[0] {
					stream.Decode(frames[0])
				}
				stream.Decode(frame)
			}
		}
		var counts []int
		for _, stream := range streams {
			stream.waitUntilIdle()
			require.Len(t, stream.guaranteedTimes, 3)
			require.Equal(t, stream != streams[0], stream.skips[detector.SkipDecoderOverloaded] > 0)
			counts = append(counts, len(stream.pictures))
		}
		require.Equal(t, 15, counts[0])
		require.LessOrEqual(t, slices.Max(counts[1:])-slices.Min(counts[1:]), 3, counts)
	})
}

func TestLowerFrameRateIsNoLoss(t *testing.T) {
	mediatest.UseCompanion(t)
	frames := mediatest.ReadFrames(t, mediatest.EncodeClip(t, "testsrc2=duration=1:size=320x180", mediatest.H264))
	stream := openStream(t, startStage(t))
	stream.decodeFrames(slices.Concat(frames[:5], mediatest.ShiftFrames(frames[5:], 2*time.Second)))
	require.NotContains(t, stream.skips, detector.SkipAwaitingKeyframe)
}

func TestCompanionThatDiesWhileStartingIsStartedAgain(t *testing.T) {
	mediatest.UseCompanion(t)
	frames, _ := encodeClip(t, "testsrc2=duration=0.2:size=640x360", mediatest.H264)
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(directory+"/faircam-companion", []byte("#!/bin/sh\nrm \"$0\"; kill -9 $$"), 0o700))
	t.Setenv("PATH", directory+":"+os.Getenv("PATH"))
	stream := openStream(t, startStage(t))
	stream.decodeFrames(frames[:1])
	require.Len(t, stream.pictures, 1)
	require.Nil(t, stream.isolated)
}
