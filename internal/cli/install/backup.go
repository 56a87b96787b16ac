package install

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"time"

	"github.com/alecthomas/kong"
	"github.com/cenkalti/backoff/v5"
	"github.com/google/renameio/v2"
	"golang.org/x/sync/errgroup"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/cluster/node"
	"github.com/faircam/faircam/internal/cluster/pki"
	"github.com/faircam/faircam/internal/cluster/rpc"
)

// BackupCommand is `faircam backup`. It is not an API call, because no API token may read the keys.
type BackupCommand struct {
	File   string `arg:"" help:"File to write with mode 0600, or - for standard output. It holds every key and camera password."`
	Layout `embed:""`
	JSON   bool `help:"Print the result as JSON."`
}

type backupResult struct {
	File        string `json:"file"`
	CameraCount int    `json:"camera_count"`
}

func (r backupResult) String() string {
	return fmt.Sprintf(
		"Wrote %s with %d cameras. It holds every key and camera password: keep it secret and off this machine.\n", r.File,
		r.CameraCount)
}

// Run writes the cluster's keys and a consistent copy of the control state.
func (c *BackupCommand) Run(ctx context.Context) error {
	config, credentials, err := c.loadControlNode()
	if err != nil {
		return err
	}
	content, result := backupFile{CreatedAt: time.Now().UTC(), Authority: credentials.Authority},
		backupResult{File: c.File}
	if err := callControlNode(content.Authority, config, func(client *controlclient.Client) error {
		var state bytes.Buffer
		err := client.WriteBackup(ctx, &state)
		content.State, content.Retention, result.CameraCount = state.Bytes(), client.GetSettings().Retention,
			len(client.ListCameras())
		return err
	}); err != nil {
		return fmt.Errorf("read the control state: %w", err)
	}
	data, err := content.encode()
	if err != nil {
		return err
	} else if c.File == "-" {
		_, err = os.Stdout.Write(data)
		return err
	}
	if err := renameio.WriteFile(c.File, data, 0o600); err != nil {
		return err
	}
	return errors.Join(os.Chmod(c.File, 0o600), printResult(result, c.JSON)) // WriteFile keeps the mode of a replaced file
}

// RestoreCommand is `faircam restore`.
type RestoreCommand struct {
	File           *os.File       `arg:"" help:"File from 'faircam backup', or - for standard input."`
	Roles          []cluster.Role `default:"control,gateway" enum:"control,capture,record,detect,gateway" help:"Roles of this machine, from ${enum}. It always has control."`
	Merge          bool           `help:"Merge into the control node that is installed here. This brings back outputs that were deleted after the backup."`
	MachineOptions `embed:""`
	JSON           bool `help:"Print the result as JSON."`
}

// Run installs a new first control node with the keys and the state of a backup. The other roles start
// only afterwards, so that no gateway serves without the token revocations.
func (c *RestoreCommand) Run(ctx context.Context, parsed *kong.Context) error {
	defer c.File.Close()
	content, err := decodeBackup(c.File)
	switch {
	case err != nil:
		return fmt.Errorf("%s: %w", c.File.Name(), err)
	case c.NoStart:
		return errors.New("--no-start cannot be used: the state is restored through the running control node")
	case fileExists(c.getConfigPath(cluster.RoleControl)) && !c.Merge:
		return fmt.Errorf("%s exists: add --merge to merge the backup into that control node",
			c.getConfigPath(cluster.RoleControl))
	}
	if err := c.prepare(append(c.Roles, cluster.RoleControl), "", parsed.Model); err != nil {
		return err
	}
	generation := pki.NewGeneration(time.Now()) // the machine's name may have been revoked before
	if err := c.installFirstMachine(ctx, content.Authority, generation, content.Retention); err != nil {
		return err
	}
	if err := c.writeRestoreGeneration(generation); err != nil {
		return err
	}
	if err := c.restoreState(ctx, content); err != nil {
		return fmt.Errorf("the state is not restored, so repeat the command with --merge: %w", err)
	}
	if err := c.startNodes(ctx, c.roles, c.Timeout); err != nil {
		return err
	}
	result, err := c.buildSummary()
	if err != nil {
		return err
	}
	if !c.Merge {
		fmt.Fprintln(os.Stderr, "Users and tokens are refused until most record machines have reconnected and returned "+
			"later revocations. If they are lost, run `faircam accept-credentials` here.")
	}
	return printResult(result, c.JSON)
}

// writeRestoreGeneration makes the control node suspend earlier credentials, if it creates a new state.
func (c *RestoreCommand) writeRestoreGeneration(generation pki.Generation) error {
	config, _, err := c.loadControlNode()
	if err != nil {
		return err
	}
	return renameio.WriteFile(filepath.Join(config.getValue("data-dir"), controlclient.RestoreFileName),
		[]byte(generation.String()), 0o644, renameio.IgnoreUmask())
}

func (c *RestoreCommand) restoreState(ctx context.Context, content backupFile) error {
	group, startContext := errgroup.WithContext(ctx)
	group.Go(func() error { return c.startNodes(startContext, []cluster.Role{cluster.RoleControl}, c.Timeout) })
	// The new generation stops any former control node that returns. It cannot wait until this one is ready, because a
	// node that has seen an earlier recovery prevents that.
	if !c.Merge {
		group.Go(func() error {
			_, err := backoff.Retry(startContext, func() (string, error) { return c.startControlGeneration(startContext) },
				backoff.WithMaxElapsedTime(c.Timeout))
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	config, _, err := c.loadControlNode()
	if err != nil {
		return err
	}
	return callControlNode(content.Authority, config, func(client *controlclient.Client) error {
		return client.RestoreBackup(ctx, bytes.NewReader(content.State))
	})
}

// callControlNode connects with a gateway's certificate, since only that role sees the whole state.
func callControlNode(authority *pki.Authority, config nodeConfig, call func(*controlclient.Client) error) error {
	identity := node.Config{Name: controlclient.AdministratorName, Role: cluster.RoleGateway}
	credentials, err := authority.IssueCredentialsInGeneration(math.MaxInt64, identity.Name, identity.Role) // never stored
	if err != nil {
		return err
	}
	tlsConfig, err := credentials.NewTLSConfig()
	if err != nil {
		return err
	}
	env := &node.Env{
		Config: identity, Logger: slog.New(slog.DiscardHandler), Clock: clock.New(), Client: rpc.NewClient(tlsConfig, nil),
	}
	defer env.Client.Close()
	env.Clock.Adjust(0, 0)
	client := controlclient.ConnectAdministrator(env.GetControlEnvironment(), config.getReachableAddress("listen"))
	defer client.Close()
	return call(client)
}
