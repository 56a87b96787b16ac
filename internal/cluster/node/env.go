// Package node is the runtime that every role shares: configuration, credentials, logging, metrics
// and the RPC endpoints.
package node

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"log/slog"
	"net"
	"os"
	"runtime"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/base/parallelism"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient/controlenv"
	"github.com/faircam/faircam/internal/cluster/pki"
	"github.com/faircam/faircam/internal/cluster/rpc"
	"github.com/faircam/faircam/internal/media/segment"
)

// Env is a running node's environment. Its fields do not change after Open.
type Env struct {
	// Config has the defaults of Machine, Advertise and Cores filled in.
	Config Config
	// Incarnation is random for each start of the process.
	Incarnation string
	Logger      *slog.Logger
	Clock       *clock.Clock
	Metrics     *prometheus.Registry
	Credentials *pki.Credentials
	Cipher      *segment.Cipher // nil on detect nodes
	Server      *rpc.Server
	Client      *rpc.Client
	Partition   *rpc.Partition // nil without fault injection
	Work        Work
	Governor    *parallelism.Governor

	ready            atomic.Bool
	lockFile         *os.File
	hostedHeartbeats chan controlenv.HostedHeartbeat
	// aborted ends with the cause that is passed to abort. Run then interrupts the role.
	aborted context.Context
	abort   context.CancelCauseFunc
}

// Open locks the data directory and starts the RPC server.
func Open(config Config, credentials *pki.Credentials, logger *slog.Logger) (*Env, error) {
	return newProcess().openEnv(config, credentials, logger)
}

func (p *process) openEnv(config Config, credentials *pki.Credentials, logger *slog.Logger) (*Env, error) {
	if err := config.checkCapacityFlags(); err != nil {
		return nil, err
	}
	tlsConfig, err := credentials.NewTLSConfig()
	if err != nil {
		return nil, err
	}
	if name := tlsConfig.Certificates[0].Leaf.Subject.CommonName; name != config.Name {
		return nil, fmt.Errorf("--name is %q but --credentials belong to %q: use this node's own credentials", config.Name,
			name)
	}
	env := &Env{
		Incarnation: rand.Text(), Logger: logger.With("node", config.Name), Clock: clock.New(),
		Credentials: credentials, Work: cmp.Or[Work](config.Work, noWork{}), Governor: p.governor, hostedHeartbeats: p.hostedHeartbeats,
	}
	env.aborted, env.abort = context.WithCancelCause(context.Background())
	env.Metrics = newRegistry(env, config.IsHosted)
	if config.Role != cluster.RoleDetect {
		if env.Cipher, err = segment.NewCipher(credentials.DataKey); err != nil {
			return nil, fmt.Errorf("--credentials are not those of a %s node: %w", config.Role, err)
		}
	}
	if env.lockFile, err = LockDirectory(config.DataDir); err != nil {
		return nil, err
	}
	listener, err := net.Listen("tcp", config.Listen)
	if err != nil {
		_ = env.lockFile.Close()
		return nil, fmt.Errorf("--listen %s: %w", config.Listen, err)
	}
	env.Config = applyDefaults(config, listener.Addr().(*net.TCPAddr))
	if config.EnableFaultInjection {
		env.Partition = &rpc.Partition{}
	}
	env.Server = rpc.NewServer(listener, tlsConfig, env.Partition)
	env.Client = rpc.NewClient(tlsConfig, env.Partition)
	env.Client.Revocations, env.Client.LocalServers = &env.Server.Revocations, &p.servers
	p.servers.Add(env.Config.Advertise, env.Server)
	registerRevocationSigner(env)
	registerClockFault(env)
	RegisterFault(env, PartitionFault, func(rules rpc.PartitionRules) error {
		env.Partition.SetRules(rules)
		return nil
	})
	RegisterFault(env, UplinkFault, func(limit struct {
		Mbps float64 `cbor:"Mbps"`
	}) error {
		env.Partition.LimitUplink(limit.Mbps * 1e6 / 8)
		return nil
	})
	return env, nil
}

// SetReady sets the result of /readyz.
func (e *Env) SetReady(ready bool) { e.ready.Store(ready) }

// IsReady returns the last value passed to SetReady.
func (e *Env) IsReady() bool { return e.ready.Load() }

// GetBaseCapacity returns the capacity fields that all roles have.
func (e *Env) GetBaseCapacity() cluster.Capacity {
	return cluster.Capacity{Cores: e.Config.Cores, NetworkBytesPerSecond: e.Config.NetworkMbps * 1e6 / 8}
}

// Close ends all connections, waits for the RPC handlers and unlocks the data directory.
func (e *Env) Close() {
	e.Client.Close()
	e.Server.Close()
	_ = e.lockFile.Close()
}

func applyDefaults(config Config, bound *net.TCPAddr) Config {
	hostname, _ := os.Hostname()
	config.Machine = cmp.Or(config.Machine, hostname)
	config.Cores = cmp.Or(config.Cores, float64(runtime.GOMAXPROCS(0)))
	if bound.IP.IsUnspecified() {
		config.Advertise = cmp.Or(config.Advertise, fmt.Sprintf("%s:%d", hostname, bound.Port))
	}
	config.Advertise = cmp.Or(config.Advertise, bound.String())
	return config
}
