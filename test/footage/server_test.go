package footage

import (
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bluenviron/gortsplib/v5"
	"github.com/bluenviron/gortsplib/v5/pkg/base"
	"github.com/bluenviron/gortsplib/v5/pkg/description"
	"github.com/bluenviron/gortsplib/v5/pkg/format"
	"github.com/pion/rtp"
	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/media"
	"github.com/faircam/faircam/internal/testutil/loopbacktest"
)

const leadInInterval = 200 * time.Millisecond

// cameraServer plays clips over RTSP in real time, so that each frame's capture time is known.
type cameraServer struct {
	*gortsplib.Server
	t        *testing.T
	streams  sync.Map // by path
	players  sync.WaitGroup
	sessions sync.Map // the path of each *gortsplib.ServerSession
	// The streams whose names have these prefixes refuse sessions, and send nothing. Nil or "" means none.
	outagePrefix, stalledPrefix atomic.Pointer[string]
	// started is closed at startTime. Until then each stream repeats its first frame.
	started   chan struct{}
	startTime time.Time
}

func startCameraServer(t *testing.T) *cameraServer {
	s := &cameraServer{t: t, started: make(chan struct{})}
	s.Server = &gortsplib.Server{Handler: s, RTSPAddress: loopbacktest.ReserveAddress(t), WriteQueueSize: 4096}
	require.NoError(t, s.Start())
	t.Cleanup(s.Close)
	t.Cleanup(s.players.Wait)
	return s
}

func hasPrefix(path string, prefix *string) bool {
	return prefix != nil && *prefix != "" && strings.HasPrefix(strings.TrimPrefix(path, "/"), *prefix)
}

// setOutage also ends the sessions of the streams.
func (s *cameraServer) setOutage(prefix string) {
	s.outagePrefix.Store(&prefix)
	for session, path := range s.sessions.Range {
		if hasPrefix(path.(string), &prefix) {
			session.(*gortsplib.ServerSession).Close()
		}
	}
}

func (s *cameraServer) findStream(path string) (*base.Response, *gortsplib.ServerStream, error) {
	if hasPrefix(path, s.outagePrefix.Load()) {
		return &base.Response{StatusCode: base.StatusServiceUnavailable}, nil, nil
	}
	if stream, found := s.streams.Load(strings.TrimPrefix(path, "/")); found {
		return &base.Response{StatusCode: base.StatusOK}, stream.(*gortsplib.ServerStream), nil
	}
	return &base.Response{StatusCode: base.StatusNotFound}, nil, nil
}

func (s *cameraServer) OnDescribe(ctx *gortsplib.ServerHandlerOnDescribeCtx) (*base.Response, *gortsplib.ServerStream,
	error) {
	return s.findStream(ctx.Path)
}

func (s *cameraServer) OnSetup(ctx *gortsplib.ServerHandlerOnSetupCtx) (*base.Response, *gortsplib.ServerStream,
	error) {
	return s.findStream(ctx.Path)
}

func (s *cameraServer) OnPlay(ctx *gortsplib.ServerHandlerOnPlayCtx) (*base.Response, error) {
	s.sessions.Store(ctx.Session, ctx.Path)
	return &base.Response{StatusCode: base.StatusOK}, nil
}

// startClips begins every clip, and returns the capture time of their first frames.
func (s *cameraServer) startClips() time.Time {
	s.startTime = time.Now().Add(2*leadInInterval + time.Second)
	close(s.started)
	return s.startTime
}

// addStream returns the URL of a stream that repeats frames from the one at startIndex. The frames since its
// keyframe come before the start, so that the keyframes of two streams can be out of phase.
func (s *cameraServer) addStream(name string, frames []media.Frame, startIndex int) string {
	firstIndex := startIndex
	for !frames[firstIndex].Keyframe {
		firstIndex--
	}
	codec, encodeFrame := createEncoder(s.t, frames[0].Parameters)
	video := &description.Media{Type: description.MediaTypeVideo, Formats: []format.Format{codec}}
	stream := &gortsplib.ServerStream{Server: s.Server, Desc: &description.Session{Medias: []*description.Media{video}}}
	require.NoError(s.t, stream.Initialize())
	s.streams.Store(name, stream)
	origin, ctx := time.Now(), s.t.Context()
	sendFrame := func(frame media.Frame, captureTime time.Time) bool {
		isRunning := concurrency.Sleep(ctx, time.Until(captureTime))
		if hasPrefix(name, s.stalledPrefix.Load()) {
			return isRunning
		}
		packets, _ := encodeFrame(slices.Collect(media.NALUnits(frame.Data)))
		for _, packet := range packets {
			packet.Timestamp = uint32(captureTime.Sub(origin).Microseconds() * 9 / 100)
			_ = stream.WritePacketRTPWithNTP(video, packet, captureTime)
		}
		return isRunning
	}
	s.players.Go(func() {
		defer stream.Close()
		for next, isWaiting := origin,
			true; isWaiting && sendFrame(frames[firstIndex], next); next = next.Add(leadInInterval) {
			select {
			case <-s.started:
				isWaiting = false
			default:
			}
		}
		interval := frames[1].Time.Sub(frames[0].Time)
		for count := 0; ctx.Err() == nil; count++ {
			sendFrame(frames[(firstIndex+count)%len(frames)], s.startTime.Add(time.Duration(firstIndex+count-startIndex)*interval))
		}
	})
	return "rtsp://" + s.RTSPAddress + "/" + name
}

func createEncoder(t *testing.T, parameters *media.Parameters) (format.Format, func([][]byte) ([]*rtp.Packet, error)) {
	if parameters.Codec == media.H265 {
		codec := &format.H265{PayloadTyp: 96, VPS: parameters.VPS, SPS: parameters.SPS, PPS: parameters.PPS}
		encoder, err := codec.CreateEncoder()
		require.NoError(t, err)
		return codec, encoder.Encode
	}
	codec := &format.H264{PayloadTyp: 96, PacketizationMode: 1, SPS: parameters.SPS, PPS: parameters.PPS}
	encoder, err := codec.CreateEncoder()
	require.NoError(t, err)
	return codec, encoder.Encode
}
