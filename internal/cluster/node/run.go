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
	"time"

	"github.com/faircam/faircam/internal/base/tick"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/pki"
)

// ErrInterrupted is the cause of a role's context after SIGINT: the role saves its data and exits
// without waiting for another node to take over, as it does after SIGTERM.
var ErrInterrupted = fmt.Errorf("interrupted: %w", context.Canceled)

// Run opens the environment, serves monitoring and runs a role. The role stops when ctx ends, and
// RPC keeps working until it returns, so that it can hand over its work.
func Run(ctx context.Context, config Config, runRole func(context.Context, *Env) error) error {
	var level slog.Level
	if err := level.UnmarshalText([]byte(config.LogLevel)); err != nil {
		return fmt.Errorf("--log-level: %w", err)
	}
	credentials, err := pki.LoadCredentials(config.Credentials)
	if err != nil {
		return fmt.Errorf("--credentials: %w", err)
	}
	tick.RandomizePhase()
	env, err := Open(config, credentials, slog.New(slog.NewJSONHandler(os.Stderr, &slog.HandlerOptions{Level: level})))
	if err != nil {
		return err
	}
	defer env.Close()
	processContext, stopProcessTasks := context.WithCancel(context.WithoutCancel(ctx))
	defer stopProcessTasks()
	go manageMemory(processContext)
	// The clients of control nodes and gateways send bursts of requests, which must not start on one thread.
	if config.Role != cluster.RoleControl && config.Role != cluster.RoleGateway {
		go env.Governor.Run(processContext)
	}

	listener, err := net.Listen("tcp", config.MetricsListen)
	if err != nil {
		return fmt.Errorf("--metrics-listen %s: %w", config.MetricsListen, err)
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
	defer server.Close()

	env.Logger.Info("node started", "role", config.Role, "machine", env.Config.Machine,
		"address", env.Config.Advertise, "metrics_address", listener.Addr().String())
	ctx, interrupt := context.WithCancelCause(ctx)
	defer interrupt(nil)
	context.AfterFunc(env.aborted, func() { interrupt(ErrInterrupted) })
	err = runRole(ctx, env)
	if cause := context.Cause(env.aborted); cause != nil {
		return cause
	} else if err != nil && (ctx.Err() == nil || !errors.Is(err, context.Canceled)) {
		return err
	}
	env.Logger.Info("node stopped")
	return nil
}
