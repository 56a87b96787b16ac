package capture

import (
	"context"
	"sync/atomic"

	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/role/capture/device"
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
	ranks       *sessionRanks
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

// openDeviceStream registers a client with its device, and gives options that device's budget. ranks has the callbacks
// that order the stream's sessions.
func (d *dialer) openDeviceStream(options *rtsp.Options, ranks device.StreamOptions) *device.Stream {
	source := streamSource{url: options.URL, tlsFingerprint: options.TLSFingerprint}
	ranks.Address, ranks.Camera, ranks.Channel = rtsp.GetDeviceAddress(source.url), d.assignment.id, &d.ranks.channel
	ranks.ProbeSession = func(ctx context.Context, budget rtsp.Budget) error {
		probe := d.buildClientOptions(streamSource{source.url, source.tlsFingerprint, *d.credentials.Load()})
		probe.Budget = budget
		return rtsp.ProbeSession(ctx, probe)
	}
	stream := d.devices.OpenStream(ranks)
	options.Budget = stream
	return stream
}

// isNewlyAdmitted is false for a successor, which must not wait for a turn to log in.
func (d *dialer) isNewlyAdmitted() bool {
	camera := d.assignment.getCamera()
	return camera.LastMove.From == "" && !d.assignment.isCandidate() && d.env.Clock.Now().Sub(camera.AdmittedAt) < handoverTimeout
}

// dialCamera connects with the credentials in use, and with the pending ones if the camera rejects those.
func (d *dialer) dialCamera(ctx context.Context, client *rtsp.Client, stream *device.Stream) (*rtsp.Session, error) {
	if err := stream.WaitForSession(ctx); err != nil {
		return nil, err
	}
	for areNew := d.isNewlyAdmitted(); ; areNew = true {
		inUse := d.credentials.Load()
		client.SetCredentials(inUse.username, inUse.password)
		stream.SetCredentials(inUse.username, inUse.password, areNew)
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
	options := d.buildClientOptions(source)
	stream := d.openDeviceStream(&options, device.StreamOptions{GetRank: func() device.Rank { return device.RankRequired }})
	defer stream.Close()
	stream.SetCredentials(options.Username, options.Password, d.hasPendingCredentials() || d.isNewlyAdmitted())
	client := rtsp.NewClient(options)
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
