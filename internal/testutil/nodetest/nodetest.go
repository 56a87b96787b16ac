// Package nodetest creates in-process node environments for tests.
package nodetest

import (
	"log/slog"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/fairqueue"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/node"
	"github.com/faircam/faircam/internal/cluster/pki"
	"github.com/faircam/faircam/internal/simulation/workload"
)

// GetAuthority returns the authority and admin token that all environments of this process share.
var GetAuthority = sync.OnceValues(func() (*pki.Authority, string) {
	authority, adminToken, err := pki.NewAuthority()
	if err != nil {
		panic(err)
	}
	return authority, adminToken
})

// NewEnv returns a node environment on a loopback port, on a machine of its own, with fault
// injection enabled. It is closed when the test ends; closing it earlier is allowed.
func NewEnv(t testing.TB, name string, role cluster.Role, options ...func(*node.Config)) *node.Env {
	t.Helper()
	config := node.Config{
		Role: role, Name: name, Machine: name, DataDir: t.TempDir(), Listen: "127.0.0.1:0",
		NetworkMbps: 10_000, Scheduler: fairqueue.DRR, EnableFaultInjection: true,
	}
	for _, option := range options {
		option(&config)
	}
	authority, _ := GetAuthority()
	credentials, err := authority.IssueCredentials(name, role, "127.0.0.1", "localhost")
	require.NoError(t, err)
	config.Work = workload.NewRunner(config.CostScale, config.WorkCalibration)
	env, err := node.Open(config, credentials, slog.New(slog.NewTextHandler(t.Output(), nil)))
	require.NoError(t, err)
	t.Cleanup(env.Close)
	return env
}
