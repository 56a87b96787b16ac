package record

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster/node"
)

func TestNewDiskOfRootGoesToTheServiceUser(t *testing.T) {
	serviceID, _, err := node.LookupAccount("nobody")
	if os.Geteuid() != 0 || err != nil {
		t.Skip("the test needs root and the user nobody")
	}
	for _, test := range []struct {
		userName            string
		ownerID, expectedID int
	}{{"nobody", 0, serviceID}, {"nobody", 901, 901}, {"faircam-absent", 0, 0}} {
		directory := t.TempDir()
		require.NoError(t, os.Chown(directory, test.ownerID, test.ownerID))
		require.NoError(t, transferNewDisk(directory, test.userName))
		info, err := os.Stat(directory)
		require.NoError(t, err)
		require.Equal(t, test.expectedID, node.GetOwnerID(info))
	}
}
