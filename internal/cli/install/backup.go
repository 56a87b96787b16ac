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

	"github.com/google/renameio/v2"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/base/vfs"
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
	// WriteFile keeps the mode of a replaced file.
	if err := errors.Join(os.Chmod(c.File, 0o600), vfs.OS{}.SyncDirectory(filepath.Dir(c.File))); err != nil {
		return err
	}
	return printResult(result, c.JSON)
}

// callControlNode connects with a gateway's certificate, since only that role sees the whole state.
func callControlNode(authority *pki.Authority, config nodeConfig, call func(*controlclient.Client) error) error {
	identity := node.Config{Name: controlclient.AdministratorName, Role: cluster.RoleGateway}
	credentials, err := authority.IssueCredentialsWithVersion(math.MaxInt64, identity.Name, identity.Role) // never stored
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
