package install

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/alecthomas/kong"
	"github.com/google/renameio/v2"

	"github.com/faircam/faircam/internal/api/apiclient"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/enrollment"
	"github.com/faircam/faircam/internal/cluster/pki"
	"github.com/faircam/faircam/internal/role/control/consensus"
)

const adminTokenFileName = "admin-token"

// InitCommand is `faircam init`.
type InitCommand struct {
	Roles          []cluster.Role    `default:"control,gateway" enum:"control,capture,record,detect,gateway" help:"Roles of this machine, from ${enum}. It always has control."`
	Retention      cluster.Retention `placeholder:"DURATION" help:"How long video is kept, such as 14d. Admission reserves the space. Default: whatever the disks hold."`
	Cell           string            `placeholder:"NAME" help:"Create a cell, which a hub can enroll. Its cameras' IDs start with NAME and a dot. The name cannot be changed or added later."`
	MachineOptions `embed:""`
	TokenOptions   `embed:""`
	JSON           bool `help:"Print the result as JSON."`
}

// Run creates the cluster's keys and installs its first nodes.
func (c *InitCommand) Run(ctx context.Context, parsed *kong.Context) error {
	if err := c.prepare(append(c.Roles, cluster.RoleControl), "", parsed.Model); err != nil {
		return err
	}
	if err := c.checkUnused(); err != nil {
		return err
	}
	authority, adminToken, err := pki.NewCellAuthority(c.Cell)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(c.getPath(""), 0o755); err != nil {
		return err
	}
	if err := renameio.WriteFile(c.getPath(adminTokenFileName), []byte(adminToken+"\n"), 0o600); err != nil {
		return err
	}
	if err := c.installFirstMachine(ctx, authority, 0, time.Duration(c.Retention)); err != nil {
		return err
	}
	config, _, err := c.loadControlNode()
	if err != nil {
		return err
	}
	if err := consensus.PermitBootstrap(config.getValue("data-dir")); err != nil {
		return err
	}
	if err := c.startInstalledNodes(ctx); err != nil {
		return err
	}
	result, err := c.buildSummary()
	if err != nil {
		return err
	}
	result.AdminToken, result.adminTokenPath = adminToken, c.getPath(adminTokenFileName)
	if result.issuedToken, err = c.issueToken(c.TokenLifetime, nil, 0); err != nil {
		return err
	}
	if c.Cell != "" && result.APIURL != "" && !c.NoStart {
		if result.CellToken, err = createCellToken(ctx, result); err != nil { // The cluster exists, so its tokens must be printed.
			fmt.Fprintf(os.Stderr, "No cell token was created: %v. Run `faircam cell token`.\n", err)
		}
	}
	return printResult(result, c.JSON)
}

func createCellToken(ctx context.Context, installed summary) (string, error) {
	client, err := apiclient.New(apiclient.Options{
		URLs: []string{installed.APIURL}, Token: installed.AdminToken, CAFile: installed.CAFile,
	})
	if err != nil {
		return "", err
	}
	defer client.Close()
	token, err := client.CreateCellToken(ctx)
	return token.Token, err
}

// checkUnused refuses to replace the keys of an installed cluster, without which its video is unreadable.
func (l Layout) checkUnused() error {
	for _, role := range enrollment.AllRoles {
		dataDirectory := filepath.Join(l.getDataRoot(), string(role))
		if entries, _ := os.ReadDir(dataDirectory); len(entries) > 0 || fileExists(l.getConfigPath(role)) {
			return fmt.Errorf("%s or %s already belongs to a cluster: use `faircam start` to run it and `faircam "+
				"join-token` to add machines, or give another --directory",
				l.getConfigPath(role), dataDirectory)
		}
	}
	return nil
}

// installFirstMachine installs a control node that is a cluster of its own, and the machine's other roles.
func (o *MachineOptions) installFirstMachine(ctx context.Context, authority *pki.Authority, credentialVersion pki.CredentialVersion,
	retention time.Duration) error {
	credentialVersions := map[cluster.Role]pki.CredentialVersion{}
	for _, role := range o.roles {
		credentialVersions[role] = credentialVersion
	}
	credentials, err := o.describeMachine().IssueCredentials(authority, credentialVersions)
	if err != nil {
		return err
	}
	membership := enrollment.Membership{Credentials: credentials, Retention: retention}
	membership.ControlAddresses = []string{o.buildConfig(cluster.RoleControl, membership).getValue("advertise")}
	return o.installNodes(ctx, membership)
}
