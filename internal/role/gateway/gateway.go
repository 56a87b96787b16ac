// Package gateway is the role that serves the HTTP API, the event feed, playback and the console.
//
// A gateway owns no data. It reads video and events from record nodes, live state from capture
// nodes, and everything else from its cached view of the control state, so every read works with
// all control nodes down and any gateway can continue what another began.
package gateway

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"net/netip"
	"sync"
	"time"

	"github.com/faircam/faircam/internal/cluster/node"
	"github.com/faircam/faircam/internal/role/gateway/sso"
)

// Config holds the gateway's settings.
type Config struct {
	APIListen         string         `name:"api-listen" group:"Gateway" default:"127.0.0.1:8080" help:"Address of the HTTP API and the console. Beyond loopback it is served over HTTPS only."`
	APITLSCertificate string         `name:"api-tls-certificate" group:"Gateway" type:"path" help:"PEM certificate chain for HTTPS, reloaded when it changes. Default: the node's own certificate."`
	APITLSKey         string         `name:"api-tls-key" group:"Gateway" type:"path" help:"PEM private key of --api-tls-certificate."`
	RTSPListen        string         `name:"rtsp-listen" group:"Gateway" placeholder:"HOST:PORT" help:"Serve live video over RTSP here, for video walls. Beyond loopback it is RTSPS only, with the API's certificate."`
	PublicURL         string         `name:"public-url" group:"Gateway" placeholder:"URL" help:"Where clients reach the API through a proxy, such as https://soc.example/faircam. Playback links start with it. Default: the request's Host, X-Forwarded-Host, X-Forwarded-Proto and X-Forwarded-Prefix."`
	APITrustedProxies []netip.Prefix `name:"api-trusted-proxies" group:"Gateway" placeholder:"CIDR" help:"Load balancers, such as 10.0.0.5/32, whose X-Forwarded-For names the client for the audit log and for per-address limits."`
	APIWriteTimeout   time.Duration  `name:"api-write-timeout" group:"Gateway" default:"60s" help:"Disconnect a client that accepts no data for this long."`
	APIMaxConnections int            `name:"api-max-connections" group:"Gateway" default:"16384" help:"Most open HTTP connections, and most concurrent requests. One address gets three quarters."`
	PlaybackCache     node.ByteSize  `group:"Gateway" default:"32MiB" help:"Memory for recently played segments, which viewers of one camera share."`
	VideoStreamMbps   float64        `group:"Gateway" default:"1000" help:"Highest rate of one video download, in Mbit/s. 0 is unlimited."`
	MaxVideoStreams   int            `group:"Gateway" default:"1024" help:"Most concurrent video responses."`
	MaxEventStreams   int            `group:"Gateway" default:"4096" help:"Most concurrent event feed consumers."`
	MaxMaskedExports  int            `group:"Gateway" default:"2" help:"Most concurrent masked exports. Each uses one core, at low priority."`
	HubListen         string         `group:"Cells" placeholder:"HOST:PORT" help:"Address at which the hub calls this gateway of a cell. Default: the host of --listen, and its port plus 4."`
	HubAdvertise      string         `group:"Cells" placeholder:"HOST:PORT" help:"Address at which the hub reaches --hub-listen. Default: --hub-listen."`
	CellBacklogRate   float64        `group:"Cells" default:"200" help:"Most events a second that a hub copies from the backlogs of all cells. New alerts do not wait for it."`
	SingleSignOn      sso.Config     `embed:"" group:"Single sign-on"`
	// ReadPlaintext is off because a forged unencrypted segment would be served and signed. Turn it on while the
	// cluster keeps video that the first release recorded with --store-plaintext. See journal/plaintext-segments.md.
	ReadPlaintext bool `group:"Gateway" help:"Trust unencrypted segments that the first release recorded with --store-plaintext."`
}

func (c Config) checkLimits() error {
	return cmp.Or(
		checkPublicURL(c.PublicURL), checkHubAdvertise(c.HubAdvertise),
		checkPositive("--cell-backlog-rate", c.CellBacklogRate),
		checkPositive("--api-write-timeout", c.APIWriteTimeout),
		checkPositive("--api-max-connections", c.APIMaxConnections),
		checkPositive("--max-video-streams", c.MaxVideoStreams),
		checkPositive("--max-event-streams", c.MaxEventStreams),
		checkPositive("--max-masked-exports", c.MaxMaskedExports),
	)
}

func checkPositive[T int | float64 | time.Duration](flag string, value T) error {
	if isPositive := value > 0; !isPositive {
		return fmt.Errorf("%s is %v: use a value above 0", flag, value)
	}
	return nil
}

// Run serves until ctx ends.
func Run(ctx context.Context, env *node.Env, config Config) error {
	if err := config.checkLimits(); err != nil {
		return err
	}
	listener, err := openListener(env, config)
	if err != nil {
		return err
	}
	defer listener.Close()
	services, err := connectDependencies(ctx, env)
	if err != nil {
		return err
	}
	defer services.close()
	services.reader.AcceptsUndeclaredPlaintext = config.ReadPlaintext
	services.reader.GetSettings = services.control.GetSettings
	s, err := newServer(env, config, services)
	if err != nil {
		return err
	}
	return s.run(ctx, listener)
}

// run serves HTTP and runs the background tasks until ctx ends.
func (s *server) run(ctx context.Context, listener net.Listener) error {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { close(s.streams.stopping) })
	s.monitor.Refresh(ctx)
	for _, task := range s.backgroundTasks {
		tasks.Go(func() { task(ctx) })
	}
	s.env.SetReady(true)
	context.AfterFunc(ctx, func() { s.env.SetReady(false) })
	return serveHTTP(ctx, s.env, listener, s.router, newSlotLimit(s.env.Metrics, "connection", s.config.APIMaxConnections))
}
