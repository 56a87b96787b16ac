package capture

import (
	"context"

	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/role/capture/rtsp"
)

// credentials are a camera's username and password. When only they change, the pipeline keeps its sessions and its
// old credentials until the camera accepts the new ones or rejects the old ones.
type credentials struct{ username, password string }

func (p *pipeline) getConfiguredCredentials() credentials {
	spec := &p.camera.Load().Spec
	return credentials{spec.Username, spec.Password}
}

func (p *pipeline) hasPendingCredentials() bool {
	inUse := p.credentials.Load()
	return inUse != nil && *inUse != p.getConfiguredCredentials()
}

func (p *pipeline) useConfiguredCredentials() {
	configured := p.getConfiguredCredentials()
	p.credentials.Store(&configured)
}

// dialCamera connects with the credentials in use, and with the pending ones if the camera rejects those.
func (p *pipeline) dialCamera(ctx context.Context, client *rtsp.Client) (*rtsp.Session, error) {
	if remaining := max(p.substreamYield.getRemainingTime(), p.mainStreamYield.getRemainingTime()); remaining > 0 {
		concurrency.Sleep(ctx, remaining)
	}
	for {
		inUse := p.credentials.Load()
		client.SetCredentials(inUse.username, inUse.password)
		session, err := client.Dial(ctx)
		if err == nil || rtsp.GetCause(err) != cluster.CauseAuthenticationFailed || *inUse == p.getConfiguredCredentials() {
			return session, err
		}
		p.useConfiguredCredentials()
	}
}

// verifyCredentials repeats the handshake with the pending credentials of source until they are in use. It plays no
// video, and the client backs off after a rejection.
func (p *pipeline) verifyCredentials(ctx context.Context, source streamSource) {
	client := rtsp.NewClient(p.buildClientOptions(source))
	defer client.Close()
	for p.hasPendingCredentials() {
		if session, err := client.Dial(ctx); err == nil {
			session.Close()
			p.credentials.Store(&source.credentials)
			return
		}
		if !concurrency.Sleep(ctx, stallThreshold) {
			return
		}
	}
}
