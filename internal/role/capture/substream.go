package capture

import (
	"context"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/media"
	"github.com/faircam/faircam/internal/media/livefeed"
	"github.com/faircam/faircam/internal/role/capture/analysis"
	"github.com/faircam/faircam/internal/role/capture/device"
	"github.com/faircam/faircam/internal/role/capture/ptz"
	"github.com/faircam/faircam/internal/role/capture/rtsp"
)

// substreamReception is the state of the substream's session and lane. Only substream changes it.
type substreamReception struct {
	clock *clock.Clock
	state guarded[substreamState]
}

type substreamState struct {
	lane         *analysis.Lane // nil without a substream
	client       *rtsp.Client
	sessionStart clock.Time
	err          error // of the last attempt, until the next frame
}

func (r *substreamReception) getState() substreamState { return r.state.load() }

func (r *substreamReception) setLane(lane *analysis.Lane) {
	r.state.update(func(state *substreamState) { state.lane = lane })
}

func (r *substreamReception) setError(err error) {
	r.state.update(func(state *substreamState) { state.err = err })
}

// getFailure returns the error of the last attempt, or nil if a later session has outlasted an immediate close.
func (r *substreamReception) getFailure() error {
	state := r.getState()
	if state.err == nil || state.client != nil && state.client.GetProgress().IsConnected &&
		r.clock.Now().Sub(state.sessionStart) > redialInterval/2 {
		return nil
	}
	return state.err
}

// substream receives a camera's substream, for its lane and its live view.
type substream struct {
	*services
	reception *substreamReception
	dialer    *dialer
	ranks     *sessionRanks
	steering  *ptz.Controller
	// isSteered is true from a frame that is away from the camera's preset to the first keyframe back at it.
	isSteered bool
	mainFeed  *livefeed.Feed
	feed      livefeed.Feed
}

// run feeds the lane, and closes it at the end.
func (s *substream) run(ctx context.Context, source streamSource) {
	lane := s.reception.getState().lane
	defer lane.Close()
	defer s.reception.setLane(nil)
	options := s.buildClientOptions(source)
	options.SamplingInterval, options.GetSamplingPhase = 200*time.Millisecond, lane.GetSamplingPhase
	options.CameraClock, options.IsWatched = &s.dialer.cameraClock, s.feed.HasViewers
	options.OnDiscard, options.GetRefreshMode = lane.CountDiscardedFrame, s.dialer.assignment.getRefreshMode
	stream := s.dialer.openDeviceStream(&options, device.StreamOptions{
		GetRank: s.ranks.getSubstreamRank, GetDeclaredLimit: s.ranks.getSubstreamLimit, GetConflict: s.ranks.getSubstreamConflict,
	})
	defer stream.Close()
	client := rtsp.NewClient(options)
	defer client.Close()
	s.reception.state.update(func(state *substreamState) { state.client = client })
	var repeats repeatFilter
	repeatAttempts(ctx, func() {
		if !s.ranks.shouldPostponeSubstream() {
			err := s.runSession(ctx, client, stream, lane, &repeats)
			stream.EndAttempt(err)
			s.reception.setError(err)
		}
	})
}

func (s *substream) runSession(ctx context.Context, client *rtsp.Client, stream *device.Stream, lane *analysis.Lane,
	repeats *repeatFilter) error {
	session, err := s.dialer.dialCamera(ctx, client, stream)
	if err != nil {
		return err
	}
	sessionStart := s.env.Clock.Now()
	s.reception.state.update(func(state *substreamState) { state.sessionStart = sessionStart })
	return session.Run(ctx, func(frame media.Frame, lossBefore cluster.GapCause) error {
		s.gate.waitIfOverdue()
		s.reception.setError(nil)
		if err := stream.ObserveFrame(); err != nil {
			return err
		}
		if repeats.acceptFrame(frame, s.env.Clock.Now()) {
			frame = frame.RetainData() // The lane and the feed share one copy.
			defer frame.Buffer.Release()
			lane.ObserveTimeError(frame.Time, client.GetSessionClock().GetTimeError())
			lane.SetMainParameters(s.mainFeed.GetParameters())
			s.offerFrame(lane, frame)
			if lossBefore != "" && frame.Keyframe {
				s.feed.MarkGap()
			}
			s.feed.Offer(frame)
		} else if !repeats.isRepeated {
			lane.CountDiscardedFrame()
		}
		return nil
	})
}

// offerFrame withholds other views from the lane, which keeps the background of the camera's preset.
func (s *substream) offerFrame(lane *analysis.Lane, frame media.Frame) {
	if isAway, _ := s.steering.GetStatus(); isAway || s.isSteered {
		s.isSteered = isAway || !frame.Keyframe
		lane.SetSteered(s.isSteered)
	}
	if !s.isSteered {
		lane.Offer(frame)
	}
}
