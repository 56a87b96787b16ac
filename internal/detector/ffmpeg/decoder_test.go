package ffmpeg

import (
	"bytes"
	"crypto/md5"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/detector"
	"github.com/faircam/faircam/internal/media"
	"github.com/faircam/faircam/internal/testutil/mediatest"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

type emittedPicture struct {
	captureTime clock.Time
	data        []byte
}

type recordingSink struct {
	pictures       chan emittedPicture
	accountedCount atomic.Int64
}

func (s *recordingSink) Emit(captureTime clock.Time, picture detector.Picture, _ bool) detector.Demand {
	s.accountedCount.Add(1)
	s.pictures <- emittedPicture{captureTime, bytes.Clone(picture.Data)}
	return detector.DemandAll
}

func (*recordingSink) HasChanged(detector.Picture) bool { return true }

func (s *recordingSink) Skip(_ string, frameCount int) { s.accountedCount.Add(int64(frameCount)) }

func startDecoder(t *testing.T) (*Decoder, *recordingSink) {
	sink := &recordingSink{pictures: make(chan emittedPicture, 1000)}
	decoder := Start(Options{Logger: slog.New(slog.DiscardHandler), Sink: sink})
	t.Cleanup(decoder.Close)
	return decoder, sink
}

func receivePicture(t *testing.T, decoder *Decoder, sink *recordingSink) emittedPicture {
	t.Helper()
	select {
	case picture := <-sink.pictures:
		return picture
	case <-time.After(15 * time.Second):
		require.FailNow(t, "no picture", "after %d frames, decoder error: %v", sink.accountedCount.Load(), decoder.GetError())
		return emittedPicture{}
	}
}

func TestPicturesHaveTheirCaptureTimes(t *testing.T) {
	for _, encoder := range []string{mediatest.H264BFrames, mediatest.H265OpenGOP} {
		path := mediatest.EncodeClip(t, "testsrc2=duration=2:size=640x360", encoder)
		frames := mediatest.ReadFrames(t, path)
		checksums, _ := mediatest.DecodeFile(t, path)
		decoder, sink := startDecoder(t)
		for _, frame := range frames {
			decoder.Decode(frame)
		}
		for range 9 {
			picture := receivePicture(t, decoder, sink)
			index := (picture.captureTime.Sub(mediatest.Origin) - frames[0].PresentationOffset) / (40 * time.Millisecond)
			require.Equal(t, checksums[index], fmt.Sprintf("%x", md5.Sum(picture.data)))
		}
		decoder.Close()
		require.EqualValues(t, len(frames), sink.accountedCount.Load())
	}
}

func TestPictureDoesNotWaitForLaterFrames(t *testing.T) {
	for _, encoder := range []string{mediatest.H264, mediatest.H265} {
		small := mediatest.ReadFrames(t, mediatest.EncodeClip(t, "testsrc2=duration=2:size=320x180", encoder))
		large := mediatest.ReadFrames(t, mediatest.EncodeClip(t, "testsrc2=duration=1:size=1280x720", encoder))
		decoder, sink := startDecoder(t)
		for index, frame := range mediatest.ShiftFrames(slices.Concat(small, mediatest.ShiftFrames(large, 2*time.Second)),
			time.Millisecond) {
			decoder.Decode(frame)
			if index%5 == 0 {
				picture := receivePicture(t, decoder, sink)
				require.Equal(t, frame.Time, picture.captureTime)
				require.Len(t, picture.data, 640*360*3/2)
			}
		}
	}
}

func TestFailedProcessIsReportedAndReplaced(t *testing.T) {
	frames := mediatest.ReadFrames(t, mediatest.EncodeClip(t, "testsrc2=duration=1:size=320x180", mediatest.H264))
	workingPath := os.Getenv("PATH")
	for expectedMessage, script := range map[string]string{
		"install ffmpeg": "", "unknown codec": "echo unknown codec >&2; exit 1", "no picture for 5s": "/bin/sleep 600",
	} {
		directory := t.TempDir()
		if script != "" {
			require.NoError(t, os.WriteFile(filepath.Join(directory, "ffmpeg"), []byte("#!/bin/sh\n"+script), 0o700))
		}
		t.Setenv("PATH", directory)
		decoder, sink := startDecoder(t)
		frameCount := feedUntil(t, decoder, frames, 0, func() bool { return decoder.GetError() != nil })
		require.ErrorContains(t, decoder.GetError(), expectedMessage)
		t.Setenv("PATH", workingPath)
		frameCount = feedUntil(t, decoder, frames, frameCount, func() bool { return decoder.GetError() == nil })
		receivePicture(t, decoder, sink)
		decoder.Close()
		require.EqualValues(t, frameCount, sink.accountedCount.Load())
	}
}

// feedUntil repeats frames in real time from index until condition holds, and returns the next index.
func feedUntil(t *testing.T, decoder *Decoder, frames []media.Frame, index int, condition func() bool) int {
	const frameInterval = 40 * time.Millisecond
	require.Eventually(t, func() bool {
		frame := frames[index%len(frames)]
		frame.Time = mediatest.Origin.Add(time.Duration(index) * frameInterval)
		decoder.Decode(frame)
		index++
		return condition()
	}, 30*time.Second, frameInterval)
	return index
}
