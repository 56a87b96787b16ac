package control_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/cluster/node"
	"github.com/faircam/faircam/internal/testutil/controltest"
	"github.com/faircam/faircam/internal/testutil/loopbacktest"
)

// The node keeps its address and certificate, and its configuration names only a control machine that was replaced.
func TestRegisteredNodeWithAnEmptyDataDirectoryFindsTheCurrentControlNodes(t *testing.T) {
	t.Parallel()
	c, address := controltest.Start(t), loopbacktest.ReserveAddress(t)
	setAddress := func(config *node.Config) { config.Listen = address }
	env, client := c.Connect(t, "capture-0", cluster.RoleCapture, controlclient.Options{}, setAddress)
	client.Close()
	env.Close()

	env = c.NewEnv(t, "capture-0", cluster.RoleCapture, setAddress, func(config *node.Config) {
		config.Control = []string{loopbacktest.ReserveAddress(t)}
	})
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	client, err := controlclient.Connect(ctx, env.GetControlEnvironment(), controlclient.Options{})
	require.NoError(t, err)
	client.Close()
}
