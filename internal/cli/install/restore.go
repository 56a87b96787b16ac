package install

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/alecthomas/kong"
	"github.com/cenkalti/backoff/v5"
	"github.com/google/renameio/v2"
	"golang.org/x/sync/errgroup"

	"github.com/faircam/faircam/internal/base/vfs"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/cluster/enrollment"
	"github.com/faircam/faircam/internal/cluster/pki"
	"github.com/faircam/faircam/internal/cluster/rpc"
	"github.com/faircam/faircam/internal/role/control/consensus"
)

// unfinishedRestoreFileName is in the configuration directory from the start of a restore until its state is complete.
const unfinishedRestoreFileName = "restore-unfinished"

// RestoreCommand is `faircam restore`.
type RestoreCommand struct {
	File           *os.File       `arg:"" help:"File from 'faircam backup', or - for standard input."`
	Roles          []cluster.Role `default:"control,gateway" enum:"control,capture,record,detect,gateway" help:"Roles of this machine, from ${enum}. It always has control."`
	Merge          bool           `help:"Add what the cluster of this control machine lacks. This brings back outputs that were deleted after the backup."`
	MachineOptions `embed:""`
	JSON           bool `help:"Print the result as JSON."`
}

// Run installs a new first control node with the keys and the state of a backup. The other roles start
// only afterwards, so that no gateway serves without the token revocations.
func (c *RestoreCommand) Run(ctx context.Context, parsed *kong.Context) error {
	defer c.File.Close()
	content, err := decodeBackup(c.File)
	if err != nil {
		return fmt.Errorf("%s: %w", c.File.Name(), err)
	} else if c.NoStart {
		return errors.New("--no-start cannot be used: the state is restored through the running control node")
	}
	if err := c.prepare(append(c.Roles, cluster.RoleControl), "", parsed.Model); err != nil {
		return err
	}
	if err := c.checkCluster(content.Authority.Root.Certificate); err != nil {
		return err
	}
	installed, _ := loadNodeConfig(c.getConfigPath(cluster.RoleControl)) // prepare has read it, if it exists
	isInstalled := installed != nil && !fileExists(c.getPath(unfinishedRestoreFileName))
	switch {
	case isInstalled && c.Merge:
		err = c.mergeState(ctx, content)
	case isInstalled && consensus.HasCompleteLog(installed.getValue("data-dir")):
		err = fmt.Errorf("%s exists: add --merge to merge the backup into that control node",
			c.getConfigPath(cluster.RoleControl))
	default:
		err = c.replaceControlNodes(ctx, content, installed)
	}
	if err != nil {
		return err
	}
	roles := slices.DeleteFunc(c.listRoles(), func(role cluster.Role) bool { return !slices.Contains(c.roles, role) })
	if err := c.startNodes(ctx, roles, c.Timeout); err != nil {
		return err
	}
	result, err := c.buildSummary()
	if err != nil {
		return err
	}
	return printResult(result, c.JSON)
}

// replaceControlNodes starts a new control history. It can be repeated after a failure. installed may be nil.
func (c *RestoreCommand) replaceControlNodes(ctx context.Context, content backupFile, installed nodeConfig) error {
	if err := c.checkControlNodesAreLost(ctx, content, installed); err != nil {
		return err
	}
	if installed != nil { // It reads its credentials and the restore's credential version only at its start.
		if err := c.stopNode(ctx, cluster.RoleControl); err != nil && installed.findProcess() != 0 {
			return err
		}
	}
	if err := c.createDirectories(); err != nil {
		return err
	}
	if err := writeDurably(c.getPath(unfinishedRestoreFileName), nil); err != nil {
		return err
	}
	if err := c.restoreState(ctx, content); err != nil {
		return fmt.Errorf("the state is not restored, so repeat the command: %w", err)
	}
	fmt.Fprintln(os.Stderr, "Users and tokens are refused, and cameras get no new writer, until most record machines have "+
		"reconnected. If they are lost, run `faircam accept-credentials` here.")
	return c.endRestore()
}

// checkControlNodesAreLost refuses a restore that would supersede a running control node, whose state is newer.
func (c *RestoreCommand) checkControlNodesAreLost(ctx context.Context, content backupFile, installed nodeConfig) error {
	nodes, err := controlclient.ListBackupNodes(content.State)
	if err != nil {
		return err
	}
	ownAddress := c.buildAddress(c.Address, cluster.RoleControl, 0)
	var addresses []string
	if installed != nil {
		ownAddress = installed.getValue("advertise")
		peers, _ := installed["control"].([]any)
		for _, address := range peers {
			addresses = append(addresses, fmt.Sprint(address))
		}
	}
	for _, node := range nodes {
		addresses = append(addresses, node.Address)
	}
	credentials, err := content.Authority.IssueCredentialsWithVersion(math.MaxInt64, controlclient.AdministratorName,
		cluster.RoleControl) // never stored
	if err != nil {
		return err
	}
	tlsConfig, err := credentials.NewTLSConfig()
	if err != nil {
		return err
	}
	client := rpc.NewClient(tlsConfig, nil)
	defer client.Close()
	if survivor := consensus.FindSurvivor(ctx, client, addresses, ownAddress); survivor != "" {
		return fmt.Errorf("the control node at %s is running, and a restore would discard its state: if it has no quorum, "+
			"run `faircam recover-quorum` on its machine; to test a backup, use a separate network", survivor)
	}
	return ctx.Err()
}

func (c *RestoreCommand) restoreState(ctx context.Context, content backupFile) error {
	credentialVersion := pki.NewCredentialVersion(time.Now()) // the machine's name may have been revoked before
	if err := c.installFirstMachine(ctx, content.Authority, credentialVersion, content.Retention); err != nil {
		return err
	}
	config, _, err := c.loadControlNode()
	if err != nil {
		return err
	}
	// This makes the control node suspend earlier credentials when it creates the new state.
	if err := writeDurably(filepath.Join(config.getValue("data-dir"), controlclient.RestoreFileName),
		[]byte(credentialVersion.String())); err != nil {
		return err
	}
	// The new generation stops any former control node that returns. Without a log, the node is not ready before it.
	group, startContext := errgroup.WithContext(ctx)
	group.Go(func() error { return c.startNodes(startContext, []cluster.Role{cluster.RoleControl}, c.Timeout) })
	group.Go(func() error {
		_, err := backoff.Retry(startContext, func() (string, error) { return c.startControlGeneration(startContext) },
			backoff.WithMaxElapsedTime(c.Timeout))
		return err
	})
	if err := group.Wait(); err != nil {
		return err
	}
	if err := c.mergeState(ctx, content); err != nil {
		return err
	}
	return callControlNode(content.Authority, config, func(client *controlclient.Client) error {
		for _, role := range c.roles { // The machine's name may have been decommissioned before.
			err := client.Undrain(ctx, enrollment.GetNodeName(c.Machine, role))
			if err != nil && !errors.Is(err, controlclient.ErrNotFound) {
				return err
			}
		}
		return nil
	})
}

// mergeState changes no file of the installed control node.
func (c *RestoreCommand) mergeState(ctx context.Context, content backupFile) error {
	if err := c.startNodes(ctx, []cluster.Role{cluster.RoleControl}, c.Timeout); err != nil {
		return fmt.Errorf("--merge needs a control leader, so omit it if all control state is lost: %w", err)
	}
	config, _, err := c.loadControlNode()
	if err != nil {
		return err
	}
	return callControlNode(content.Authority, config, func(client *controlclient.Client) error {
		return client.RestoreBackup(ctx, bytes.NewReader(content.State))
	})
}

// endRestore makes a later `faircam restore` treat the installed control node as that of a cluster.
func (l Layout) endRestore() error {
	return errors.Join(os.RemoveAll(l.getPath(unfinishedRestoreFileName)), vfs.OS{}.SyncDirectory(l.getPath("")))
}

func writeDurably(path string, content []byte) error {
	return errors.Join(renameio.WriteFile(path, content, 0o644, renameio.IgnoreUmask()),
		vfs.OS{}.SyncDirectory(filepath.Dir(path)))
}
