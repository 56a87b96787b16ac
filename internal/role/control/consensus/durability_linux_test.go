package consensus

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/testutil/fsynctest"
	"github.com/faircam/faircam/internal/testutil/nodetest"
)

func TestRecoveryFilesSurviveAPowerFailure(t *testing.T) {
	manager := &Manager{env: nodetest.NewMemoryNetwork(t).NewEnv(t, "control", cluster.RoleControl)}
	directory, generation := t.TempDir(), cluster.ControlGeneration{Number: 1}
	manager.env.Config.DataDir = directory
	manager.generation.Store(&cluster.ControlGeneration{})
	require.NoError(t, manager.labelLog(generation))
	for _, action := range []func() error{
		func() error { return PermitBootstrap(directory) },
		func() error { return controlclient.WriteGeneration(filepath.Join(directory, recoveryFile), generation) },
		func() error { return manager.raiseCredentialVersion(generation) },
		func() error { return manager.finishStart(&Member{generation: generation.Number}) },
	} {
		fsynctest.RequireDirectorySync(t, directory, func() { require.NoError(t, action()) })
	}
	require.False(t, manager.isRecoveryPending())
}
