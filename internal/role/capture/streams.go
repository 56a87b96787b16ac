package capture

import (
	"context"
	"math/rand/v2"
	"time"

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
	main, sub := streamTask{run: p.main.run}, streamTask{run: p.sub.run}
	verifier, card := streamTask{run: p.dialer.verifyCredentials}, streamTask{run: p.card.run}
	defer verifier.setSource(ctx, streamSource{})
	defer main.setSource(ctx, streamSource{})
	defer sub.setSource(ctx, streamSource{})
	defer card.setSource(ctx, streamSource{})
	for {
		select {
		case <-ctx.Done():
			return
		case <-p.assignment.specChanged:
		}
		camera := p.assignment.getCamera()
		source := streamSource{url: camera.Spec.MainURL, tlsFingerprint: camera.Spec.TLSFingerprint}
		if source != main.source {
			verifier.setSource(ctx, streamSource{})
			main.setSource(ctx, streamSource{})
			p.dialer.useConfiguredCredentials()
		}
		p.intake.sourceStart.store(camera.GetSourceStart())
		main.setSource(ctx, source)
		verifier.setSource(ctx, streamSource{source.url, source.tlsFingerprint, p.dialer.getConfiguredCredentials()})
		if camera.Spec.HasSDCard && p.assignment.isOwner() {
			card.setSource(ctx, streamSource{camera.Spec.ONVIFURL, source.tlsFingerprint, p.dialer.getConfiguredCredentials()})
		} else {
			card.setSource(ctx, streamSource{})
		}
		source.url = camera.Spec.SubURL
		if source.url == "" {
			source = streamSource{}
		}
		if source != sub.source {
			sub.setSource(ctx, streamSource{})
			if source.url != "" {
				p.sub.reception.setLane(p.dispatcher.OpenLane(*camera))
			}
			sub.setSource(ctx, source)
		} else if lane := p.sub.reception.getState().lane; lane != nil {
			lane.Update(*camera)
		}
	}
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
