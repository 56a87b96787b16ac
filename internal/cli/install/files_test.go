package install

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/enrollment"
	"github.com/faircam/faircam/internal/cluster/node"
)

func TestDisksOfAKeptConfigurationGetTheNewUserID(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("chown needs root")
	}
	const newID = 903
	for _, format := range []string{"disk: [%s, %s, %s]", "disk: %s,%s,%s"} {
		missing, unmounted, used := filepath.Join(t.TempDir(), "missing"), t.TempDir(), t.TempDir()
		lock, err := node.LockDirectory(used)
		require.NoError(t, err)
		require.NoError(t, lock.Close())
		configPath := filepath.Join(t.TempDir(), "record.yaml")
		require.NoError(t, os.WriteFile(configPath, fmt.Appendf(nil, format, missing, unmounted, used), 0o600))
		installed, err := loadNodeConfig(configPath)
		require.NoError(t, err)

		transferInstalledDisks(installed, account{newID, newID})
		require.NoDirExists(t, missing)
		for path, expected := range map[string]int{unmounted: 0, used: newID, lock.Name(): newID} {
			info, err := os.Stat(path)
			require.NoError(t, err)
			require.Equal(t, expected, node.GetOwnerID(info), path)
		}
	}
}

func TestReplacementMovesARoleAfterAnotherRoleHasMoved(t *testing.T) {
	options := MachineOptions{Layout: Layout{Directory: t.TempDir()}, Address: "10.0.0.2", findsAddress: true}
	for role, address := range map[cluster.Role]string{cluster.RoleRecord: "203.0.113.201:7320", cluster.RoleGateway: "10.0.0.2:7340"} {
		content := fmt.Appendf(nil, "{machine: m, advertise: %q, listen: %[1]q}", address)
		require.NoError(t, os.WriteFile(options.getConfigPath(role), content, 0o600))
	}
	require.NoError(t, options.adoptInstalledIdentity())
	values := options.selectUpdatedValues(cluster.RoleRecord, enrollment.Membership{})
	require.Equal(t, "10.0.0.2:7320", values["advertise"])
	require.Contains(t, values, "listen")
}

func TestReplacementKeepsARolesOwnAddress(t *testing.T) {
	for _, own := range []string{"advertise: 127.0.0.1:7320, listen: 127.0.0.1:7320", "advertise: 203.0.113.201:7320, listen: 0.0.0.0:7320"} {
		options := MachineOptions{Layout: Layout{Directory: t.TempDir()}, Address: "10.0.0.2", findsAddress: true}
		for role, content := range map[cluster.Role]string{cluster.RoleRecord: own, cluster.RoleGateway: "advertise: 10.0.0.1:7340"} {
			require.NoError(t, os.WriteFile(options.getConfigPath(role), fmt.Appendf(nil, "{machine: m, metrics-listen: 10.0.0.1:7321, %s}", content), 0o600))
		}
		require.NoError(t, options.adoptInstalledIdentity())
		values := options.selectUpdatedValues(cluster.RoleRecord, enrollment.Membership{})
		require.NotContains(t, values, "advertise", own)
		require.NotContains(t, values, "listen", own)
		require.Contains(t, values, "metrics-listen", own)
	}
}
