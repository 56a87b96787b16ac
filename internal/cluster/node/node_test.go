package node_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/node"
	"github.com/faircam/faircam/internal/testutil/nodetest"
)

func TestFaultsAreUnreachableWithoutTheFlag(t *testing.T) {
	for _, isEnabled := range []bool{true, false} {
		env := nodetest.NewEnv(t, "control-0", cluster.RoleControl, func(config *node.Config) {
			config.EnableFaultInjection = isEnabled
		})
		err := node.InjectFault(t.Context(), env.Client, env.Config.Advertise, node.PartitionFault,
			map[string]any{"BlockTo": []string{"capture-1"}})
		require.Equal(t, isEnabled, err == nil)
		require.Equal(t, isEnabled, len(env.Partition.Rules().BlockTo) == 1)
	}
}

func TestRolesGetOnlyTheirSecrets(t *testing.T) {
	detect := nodetest.NewEnv(t, "detect-0", cluster.RoleDetect).Credentials
	require.Empty(t, detect.DataKey)
	record := nodetest.NewEnv(t, "record-0", cluster.RoleRecord).Credentials
	require.Empty(t, record.SigningKey)
	require.Nil(t, record.Authority)
}

func TestReadinessFollowsTheRole(t *testing.T) {
	env := nodetest.NewEnv(t, "gateway-0", cluster.RoleGateway)
	mux := http.NewServeMux()
	env.RegisterMonitoringRoutes(mux)
	require.HTTPSuccess(t, mux.ServeHTTP, http.MethodGet, "/healthz", nil)
	require.HTTPError(t, mux.ServeHTTP, http.MethodGet, "/readyz", nil)
	env.SetReady(true)
	require.HTTPSuccess(t, mux.ServeHTTP, http.MethodGet, "/readyz", nil)
	require.HTTPBodyContains(t, mux.ServeHTTP, http.MethodGet, "/metrics", nil, "faircam_calibrated_work_seconds_total")
}
