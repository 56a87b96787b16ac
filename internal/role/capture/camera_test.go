package capture

import (
	"context"
	"encoding/binary"
	"io"
	"math/rand/v2"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/media"
	"github.com/faircam/faircam/internal/role/capture/mediaclock"
)

// testFrameSize gives 200 kbit/s.
const testFrameSize = 1000

var testParameters = &media.Parameters{Codec: media.H264, SPS: []byte{0x67}, PPS: []byte{0x68}}

type cameraKind string

const (
	ordinaryCamera      cameraKind = "ordinary"
	perSessionEncoder   cameraKind = "per_session_encoder"
	stillScene          cameraKind = "still"
	loopedVideo         cameraKind = "loop"
	singleSessionCamera cameraKind = "single_session"
	// intraRefreshCamera sends an SPS at each cycle. Its first session takes only the first cycle for a keyframe.
	intraRefreshCamera cameraKind = "intra_refresh"
)

// cameraModel describes a camera of 25 fps.
type cameraModel struct {
	kind                                cameraKind
	gopLength, loopLength               int
	omitsReports, cachesGOP, hasBFrames bool
	driftPPM                            int64
}

// frameIdentity is the ground truth of a frame. It travels in a delimiter, which no join compares.
type frameIdentity struct {
	Index, Session uint32
	// CaptureIndex differs from Index, which is in decode order, only with B-frames.
	CaptureIndex int32
}

func (m cameraModel) buildFrame(identity frameIdentity, gopIndex int) media.Frame {
	content := uint64(identity.Index)
	switch m.kind {
	case perSessionEncoder:
		content |= uint64(identity.Session) << 32
	case stillScene:
		content = uint64(gopIndex)
	case loopedVideo:
		content %= uint64(m.loopLength)
	}
	delimiter, _ := binary.Append([]byte{9}, binary.BigEndian, identity)
	slice := binary.BigEndian.AppendUint64(append(make([]byte, 0, testFrameSize), 1), content)
	frame := media.Frame{Keyframe: gopIndex == 0, Parameters: testParameters, Data: media.AppendNALUnit(nil, delimiter)}
	if m.kind == intraRefreshCamera && frame.Keyframe {
		frame.Data = media.AppendNALUnit(frame.Data, testParameters.SPS)
		frame.Keyframe = identity.Session > 1 || int(identity.Index) <= m.gopLength
	}
	frame.Data = media.AppendNALUnit(frame.Data, slice[:testFrameSize])
	return frame
}

func parseIdentity(frame media.Frame) (identity frameIdentity) {
	_, _ = binary.Decode(frame.Data[5:], binary.BigEndian, &identity)
	return identity
}

// getPresentationIndex returns the index of the frame that is shown when the frame at index is decoded. With B-frames
// the order is I P B B P B B, and a GOP has 3n+1 frames.
func (m cameraModel) getPresentationIndex(index, gopIndex int) int {
	switch {
	case !m.hasBFrames:
		return index
	case gopIndex == 0:
		return index - 2
	case gopIndex%3 == 1:
		return index
	}
	return index - 3
}

// testSession is one RTSP session of a node, with the product's clock.
type testSession struct {
	*testNode
	receiver  *pipeline
	timing    *mediaclock.Session
	converter mediaclock.Converter
	id        uint32
	identity  *rtspSession
	buffered  []bufferedFrame
}

type bufferedFrame struct {
	media.Frame
	position   mediaclock.Position
	lossBefore cluster.GapCause
}

// receiveCamera connects to the camera again whenever a session ends.
func (n *testNode) receiveCamera(ctx context.Context, receiver *pipeline) {
	defer receiver.backlog.isReceiving.Store(false)
	defer receiver.reception.segmenter.finishOpenSegment()
	var mapper mediaclock.Mapper
	for c := n.cluster; concurrency.Sleep(ctx, c.latencies.Load().connect+time.Millisecond); {
		isAccepted := c.sessionCount.Add(1) == 1 || c.model.kind != singleSessionCamera
		if isAccepted {
			session := &testSession{
				testNode: n, receiver: receiver, timing: mapper.StartSession(c.clock.Now()), id: c.lastSession.Add(1),
				identity: &rtspSession{},
			}
			session.receiveFrames(ctx)
		}
		c.sessionCount.Add(-1)
		if ctx.Err() == nil {
			if isAccepted {
				receiver.reception.state.update(func(state *receptionState) { state.isRefused = false })
				receiver.main.recordLoss(cluster.Gap{Cause: cluster.CauseCameraUnreachable})
			} else {
				receiver.main.recordFailure(io.EOF, true)
			}
			concurrency.Sleep(ctx, tickInterval)
		}
	}
}

// receiveFrames models a camera that discards the frames which wait for cameraBufferDuration, up to a keyframe.
func (s *testSession) receiveFrames(ctx context.Context) {
	c, model := s.cluster, s.cluster.model
	random := rand.New(rand.NewPCG(c.seed, uint64(s.id)))
	transit, playTime := time.Duration(random.Int64N(int64(60*time.Millisecond))), c.clock.Now()
	first, gopPhase := c.getFrameIndex()+1, 0
	if model.kind == perSessionEncoder {
		gopPhase = first
	} else if model.cachesGOP {
		first = (first - 1) / model.gopLength * model.gopLength
	}
	getTimestamp := func(t clock.Time) uint32 {
		return uint32(t.Sub(c.origin).Microseconds() * (1e6 + model.driftPPM) * 9 / 100 / 1e6)
	}
	var lossBefore cluster.GapCause
	needsKeyframe, nextReport := true, playTime
	for index := first; !s.mustReconnect.CompareAndSwap(true, false); index++ {
		sentAt, gopIndex := max(c.getFrameTime(index), playTime), (index-gopPhase)%model.gopLength
		isLate := c.clock.Now().Sub(sentAt) > cameraBufferDuration+transit+s.getReceiveDelay()
		if !concurrency.Sleep(ctx, sentAt.Add(transit+s.getReceiveDelay()).Sub(c.clock.Now())) || ctx.Err() != nil {
			return
		}
		if isLate || s.isStalled.Load() {
			if s.isStalled.Load() && s.receiver.reception.getStreamingSince() != 0 || s.receiver.reception.getState().lastArrival == 0 {
				s.receiver.main.recordLoss(cluster.Gap{Cause: cluster.CauseCameraStalled})
			}
			lossBefore, needsKeyframe = cluster.CauseCameraStalled, true
			continue
		}
		if !model.omitsReports && sentAt >= nextReport {
			s.timing.ObserveSenderReport(mediaclock.SenderReport{
				Timestamp: getTimestamp(sentAt), CameraTime: sentAt.Add(time.Hour), Arrival: c.clock.Now(),
			})
			nextReport = sentAt.Add(5 * time.Second)
		}
		frame := model.buildFrame(frameIdentity{uint32(index), s.id, int32(model.getPresentationIndex(index, gopIndex))},
			gopIndex)
		sample := mediaclock.Sample{
			Timestamp: getTimestamp(c.getFrameTime(model.getPresentationIndex(index, gopIndex))), Arrival: c.clock.Now(),
			Fingerprint: uint32(index), Keyframe: frame.Keyframe, FramesMissing: lossBefore != "",
		}
		if model.hasBFrames {
			sample.ReorderDepth = 1
		}
		if needsKeyframe = needsKeyframe && !frame.Keyframe; needsKeyframe && lossBefore != "" {
			continue
		}
		position, _ := s.timing.ObserveFrame(sample)
		if !needsKeyframe {
			s.buffered, lossBefore = append(s.buffered, bufferedFrame{frame, position, lossBefore}), ""
		}
		if c.getFrameTime(index+1).Add(transit+s.getReceiveDelay()) > c.clock.Now() {
			s.timing.ObserveIdle(c.clock.Now())
		}
		s.deliverFrames(ctx)
	}
}

func (s *testSession) getReceiveDelay() time.Duration { return time.Duration(s.receiveDelay.Load()) }

func (s *testSession) deliverFrames(ctx context.Context) {
	for ; s.timing.IsAnchored() && len(s.buffered) > 0; s.buffered = s.buffered[1:] {
		next := s.buffered[0]
		monotonic, _ := s.timing.AssignTime(next.position)
		var hasStepped bool
		if next.Time, hasStepped = s.converter.ConvertTime(monotonic, s.env.Clock.GetReading(), next.Keyframe); hasStepped {
			next.lossBefore = cluster.CauseDiscontinuity
		}
		next.PresentationOffset = s.timing.GetPresentationOffset()
		s.noteReceived(parseIdentity(next.Frame))
		received := newReceivedFrame(next.Frame, s.timing, s.identity)
		received.clockStepCount = s.converter.GetStepCount()
		_ = s.receiver.main.receiveFrame(ctx, received, next.lossBefore)
	}
}

func (c *testCluster) getFrameIndex() int {
	return int(c.clock.Now().Sub(c.origin) / defaultFrameInterval)
}

func (c *testCluster) getFrameTime(index int) clock.Time {
	return c.origin.Add(time.Duration(index) * defaultFrameInterval)
}
