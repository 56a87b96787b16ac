package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"os"
	"sync"
	"time"

	"github.com/faircam/faircam/internal/cluster/pki"
)

// runningNode is a node with an open environment and a monitoring server.
type runningNode struct {
	env     *Env
	runRole func(context.Context, *Env) error
	close   func() // idempotent
}

func (p *process) openNode(spec Spec) (*runningNode, error) {
	config := spec.Config
	var level slog.Level
	if err := level.UnmarshalText([]byte(config.LogLevel)); err != nil {
		return nil, fmt.Errorf("--log-level: %w", err)
	}
	credentials, err := pki.LoadCredentials(config.Credentials)
	if err != nil {
		return nil, fmt.Errorf("--credentials: %w", err)
	}
	env, err := p.openEnv(config, credentials, slog.New(slog.NewJSONHandler(os.Stderr, &slog.HandlerOptions{Level: level})))
	if err != nil {
		return nil, err
	}
	listener, err := net.Listen("tcp", config.MetricsListen)
	if err != nil {
		env.Close()
		return nil, fmt.Errorf("--metrics-listen %s: %w", config.MetricsListen, err)
	}
	mux := http.NewServeMux()
	env.RegisterMonitoringRoutes(mux)
	if config.EnableProfiling {
		mux.HandleFunc("/debug/pprof/", pprof.Index)
		mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
		mux.HandleFunc("/debug/pprof/trace", pprof.Trace)
	}
	server := &http.Server{Handler: mux, ReadHeaderTimeout: 10 * time.Second, IdleTimeout: 2 * time.Minute}
	go func() { _ = server.Serve(listener) }()
	env.Logger.Info("node started", "role", config.Role, "machine", env.Config.Machine,
		"address", env.Config.Advertise, "metrics_address", listener.Addr().String())
	return &runningNode{env, spec.RunRole, sync.OnceFunc(func() {
		_ = server.Close()
		env.Close()
	})}, nil
}

func (n *runningNode) run(ctx context.Context) error {
	ctx, interrupt := context.WithCancelCause(ctx)
	defer interrupt(nil)
	context.AfterFunc(n.env.aborted, func() { interrupt(ErrInterrupted) })
	err := n.runRole(ctx, n.env)
	if cause := context.Cause(n.env.aborted); cause != nil {
		return cause
	} else if err != nil && (ctx.Err() == nil || !errors.Is(err, context.Canceled)) {
		return err
	}
	n.env.Logger.Info("node stopped")
	return nil
}
