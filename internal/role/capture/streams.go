package capture

import (
	"cmp"
	"context"
	"math/rand/v2"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/media"
	"github.com/faircam/faircam/internal/role/capture/rtsp"
)

// redialInterval is the mean time between the starts of two connection attempts.
const redialInterval = 400 * time.Millisecond

// streamSource is the part of a camera's spec whose change needs a new connection. The sources of the main stream
// and the substream have no credentials.
type streamSource struct {
	url, tlsFingerprint string
	credentials         credentials
}

func (s *services) buildClientOptions(source streamSource) rtsp.Options {
	return rtsp.Options{
		URL: source.url, Username: source.credentials.username, Password: source.credentials.password,
		TLSFingerprint: source.tlsFingerprint, Clock: s.env.Clock, DialSocket: s.dialSocket,
	}
}

// streamTask runs one goroutine for its current source.
type streamTask struct {
	run    func(context.Context, streamSource)
	source streamSource
	stop   func()
}

// setSource replaces the goroutine when the source has changed. An empty URL stops it.
func (t *streamTask) setSource(ctx context.Context, source streamSource) {
	if source == t.source {
		return
	}
	if t.source.url != "" {
		t.stop()
	}
	t.source = source
	if source.url == "" {
		return
	}
	ctx, cancel := context.WithCancel(ctx)
	done := make(chan struct{})
	t.stop = func() {
		cancel()
		<-done
	}
	go func() {
		defer close(done)
		t.run(ctx, source)
	}()
}

// superviseStreams keeps the sessions and the analysis lane in line with the camera's spec.
func (p *pipeline) superviseStreams(ctx context.Context) {
	main, sub := streamTask{run: p.runMainStream}, streamTask{run: p.runSubstream}
	verifier := streamTask{run: p.verifyCredentials}
	defer verifier.setSource(ctx, streamSource{})
	defer main.setSource(ctx, streamSource{})
	defer sub.setSource(ctx, streamSource{})
	for {
		select {
		case <-ctx.Done():
			return
		case <-p.specChanged:
		}
		camera := p.camera.Load()
		source := streamSource{url: camera.Spec.MainURL, tlsFingerprint: camera.Spec.TLSFingerprint}
		if source != main.source {
			verifier.setSource(ctx, streamSource{})
			main.setSource(ctx, streamSource{})
			p.useConfiguredCredentials()
		}
		p.sourceStart.store(camera.GetSourceStart())
		main.setSource(ctx, source)
		verifier.setSource(ctx, streamSource{source.url, source.tlsFingerprint, p.getConfiguredCredentials()})
		source.url = camera.Spec.SubURL
		if source.url == "" {
			source = streamSource{}
		}
		if source != sub.source {
			sub.setSource(ctx, streamSource{})
			if source.url != "" {
				p.lane.Store(p.dispatcher.OpenLane(*camera))
			}
			sub.setSource(ctx, source)
		} else if lane := p.lane.Load(); lane != nil {
			lane.Update(*camera)
		}
	}
}

// runSubstream feeds the lane, and closes it at the end.
func (p *pipeline) runSubstream(ctx context.Context, source streamSource) {
	lane := p.lane.Load()
	defer lane.Close()
	defer p.lane.Store(nil)
	options := p.buildClientOptions(source)
	options.SamplingInterval, options.SamplingPhase = 200*time.Millisecond, lane.GetSamplingPhase()
	options.CameraClock, options.IsWatched = &p.cameraClock, p.subFeed.HasViewers
	options.CoreCount = max(int(p.env.Config.Cores), 1)
	options.OnDiscard = lane.CountDiscardedFrame
	client := rtsp.NewClient(options)
	defer client.Close()
	p.subClient.Store(client)
	p.hasHadBothStreams.Store(false)
	p.hasHadThirdSession.Store(false)
	var repeats repeatFilter
	repeatAttempts(ctx, func() {
		if p.shouldPostponeSubstream() {
			return
		}
		session, err := p.dialCamera(ctx, client)
		if err == nil {
			p.substreamStart.store(p.env.Clock.Now())
			var firstArrival clock.Time
			err = session.Run(ctx, func(frame media.Frame, lossBefore cluster.GapCause) error {
				p.gate.waitIfOverdue()
				p.substreamError.Store(nil)
				firstArrival = cmp.Or(firstArrival, p.env.Clock.Now())
				p.observeConcurrentSessions(firstArrival)
				if err := p.checkSubstreamYield(); err != nil {
					return err
				}
				if repeats.acceptFrame(frame, p.env.Clock.Now()) {
					lane.ObserveTimeError(frame.Time, client.GetSessionClock().GetTimeError())
					lane.SetMainParameters(p.mainFeed.GetParameters())
					lane.Offer(frame)
					if lossBefore != "" && frame.Keyframe {
						p.subFeed.MarkGap()
					}
					p.subFeed.Offer(frame)
				} else if !repeats.isRepeated {
					lane.CountDiscardedFrame()
				}
				return nil
			})
		}
		p.substreamError.Store(&err)
	})
}

// repeatAttempts calls attempt until ctx ends, about redialInterval apart at the most frequent.
func repeatAttempts(ctx context.Context, attempt func()) {
	for ctx.Err() == nil {
		next := time.After(redialInterval*3/4 + rand.N(redialInterval/2))
		attempt()
		select {
		case <-next:
		case <-ctx.Done():
		}
	}
}
