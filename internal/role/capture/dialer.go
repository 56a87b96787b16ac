package capture

import (
	"context"
	"sync/atomic"

	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/role/capture/mediaclock"
	"github.com/faircam/faircam/internal/role/capture/rtsp"
)

// credentials are a camera's username and password. When only they change, the pipeline keeps its sessions and its
// old credentials until the camera accepts the new ones or rejects the old ones.
type credentials struct{ username, password string }

// dialer connects a pipeline's clients to its camera.
type dialer struct {
	*services
	assignment  *assignment
	arbiter     *sessionArbiter
	credentials atomic.Pointer[credentials] // for new sessions
	cameraClock mediaclock.CameraClock      // shared by the sessions of both streams
}

func (d *dialer) getConfiguredCredentials() credentials {
	spec := &d.assignment.getCamera().Spec
	return credentials{spec.Username, spec.Password}
}

func (d *dialer) hasPendingCredentials() bool {
	inUse := d.credentials.Load()
	return inUse != nil && *inUse != d.getConfiguredCredentials()
}

func (d *dialer) useConfiguredCredentials() {
	configured := d.getConfiguredCredentials()
	d.credentials.Store(&configured)
}

// dialCamera connects with the credentials in use, and with the pending ones if the camera rejects those.
func (d *dialer) dialCamera(ctx context.Context, client *rtsp.Client) (*rtsp.Session, error) {
	d.arbiter.waitForYieldEnd(ctx)
	for {
		inUse := d.credentials.Load()
		client.SetCredentials(inUse.username, inUse.password)
		session, err := client.Dial(ctx)
		if err == nil || rtsp.GetCause(err) != cluster.CauseAuthenticationFailed || *inUse == d.getConfiguredCredentials() {
			return session, err
		}
		d.useConfiguredCredentials()
	}
}

// verifyCredentials repeats the handshake with the pending credentials of source until they are in use. It plays no
// video, and the client backs off after a rejection.
func (d *dialer) verifyCredentials(ctx context.Context, source streamSource) {
	client := rtsp.NewClient(d.buildClientOptions(source))
	defer client.Close()
	for d.hasPendingCredentials() {
		if session, err := client.Dial(ctx); err == nil {
			session.Close()
			d.credentials.Store(&source.credentials)
			return
		}
		if !concurrency.Sleep(ctx, stallThreshold) {
			return
		}
	}
}
