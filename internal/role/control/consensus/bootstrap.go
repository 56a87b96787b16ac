package consensus

import (
	"errors"
	"os"
	"path/filepath"

	"go.etcd.io/etcd/server/v3/storage/wal"

	"github.com/faircam/faircam/internal/base/vfs"
)

// bootstrapFile is in the node's data directory from `faircam init` until the first election. The flags of that machine
// name no other control node, so only this file tells its first start from one with an empty disk.
const bootstrapFile = "etcd-bootstrap"

// PermitBootstrap lets the control node with dataDirectory create a cluster once.
func PermitBootstrap(dataDirectory string) error {
	return errors.Join(os.WriteFile(filepath.Join(dataDirectory, bootstrapFile), nil, 0o600),
		vfs.OS{}.SyncDirectory(dataDirectory))
}

// mayBootstrap reports whether an operator has asked this node to create a cluster.
func (m *Manager) mayBootstrap() bool {
	_, err := os.Stat(filepath.Join(m.env.Config.DataDir, bootstrapFile))
	return m.initialMembers[m.env.Config.Name] != "" &&
		(err == nil || len(m.config.InitialCluster) > 0 || len(m.env.Config.Control) == 0)
}

// HasCompleteLog reports whether the control node with dataDirectory has a log, of any generation, with which it could
// start a new generation.
func HasCompleteLog(dataDirectory string) bool {
	directory := filepath.Join(dataDirectory, etcdDirectoryName)
	_, err := os.Stat(filepath.Join(directory, learnerFile))
	return err != nil && hasWAL(directory) || hasWAL(directory+discardedSuffix)
}

func hasWAL(etcdDirectory string) bool {
	return wal.Exist(filepath.Join(etcdDirectory, "member", "wal"))
}
