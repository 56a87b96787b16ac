package install

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/alecthomas/kong"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/cluster/enrollment"
	"github.com/faircam/faircam/internal/cluster/pki"
)

// JoinCommand is `faircam join`.
type JoinCommand struct {
	Token          string         `arg:"" env:"FAIRCAM_JOIN_TOKEN" help:"Token from 'faircam init' or 'faircam join-token'."`
	Roles          []cluster.Role `required:"" enum:"control,capture,record,detect,gateway" help:"Roles of this machine, from ${enum}."`
	Server         []string       `placeholder:"HOST:PORT" help:"Join address of a control node. Default: the one in the token."`
	Replace        bool           `help:"Take over the node names of a failed machine that had this name and another address, and revoke its certificates for them."`
	Witness        bool           `help:"Make this machine the third vote of a cluster in two rooms. It needs --roles control,record and a --failure-domain of its own, and stores events and no video."`
	MachineOptions `embed:""`
	JSON           bool `help:"Print the result as JSON."`
}

// Run obtains credentials from a control node and installs this machine's nodes. It can be repeated,
// also with more roles.
func (c *JoinCommand) Run(ctx context.Context, parsed *kong.Context) error {
	servers, err := enrollment.ListServers(c.Token)
	if err != nil {
		return err
	}
	if len(c.Server) > 0 {
		servers = c.Server
	}
	c.findsAddress = c.Replace
	if c.Witness {
		c.Set = append(c.Set, "record.witness=true")
	}
	if err := c.prepare(c.Roles, servers[0], parsed.Model); err != nil {
		return err
	}
	if c.Witness && (c.FailureDomain == "" || !slices.Contains(c.roles, cluster.RoleControl) ||
		!slices.Contains(c.roles, cluster.RoleRecord)) {
		return fmt.Errorf("--witness has --roles %v and --failure-domain %q: give --roles control,record and a third failure domain",
			c.roles, c.FailureDomain)
	}
	machine := c.describeMachine()
	machine.Replace = c.Replace
	membership, err := enrollment.Join(ctx, c.Token, servers, machine, c.Timeout)
	if err != nil {
		return err
	}
	if err := c.installNodes(ctx, membership); err != nil {
		return err
	}
	if err := c.stopRevokedNodes(ctx, membership); err != nil {
		return err
	}
	if err := c.endRestore(); err != nil {
		return err
	}
	if err := c.startInstalledNodes(ctx); err != nil {
		return err
	}
	result, err := c.buildSummary()
	if err != nil {
		return err
	}
	return printResult(result, c.JSON)
}

// stopRevokedNodes stops the nodes whose certificates this join has revoked, such as those of an earlier attempt that
// have not registered. A running node never reads its credentials again.
func (c *JoinCommand) stopRevokedNodes(ctx context.Context, membership enrollment.Membership) error {
	for _, role := range c.listRoles() {
		if slices.Contains(membership.ReplacedNodes, enrollment.GetNodeName(c.Machine, role)) {
			if err := c.stopNode(ctx, role); err != nil {
				return fmt.Errorf("stop the %s node: %w", role, err)
			}
		}
	}
	return nil
}

// TokenOptions are the flags of the commands that issue a join token.
type TokenOptions struct {
	TokenLifetime tokenLifetime `default:"2h" help:"How long the join token is valid, at most 168h."`
}

type tokenLifetime time.Duration

// UnmarshalText implements encoding.TextUnmarshaler.
func (l *tokenLifetime) UnmarshalText(text []byte) error {
	lifetime, err := time.ParseDuration(string(text))
	if err != nil || lifetime < time.Second || lifetime > enrollment.MaxTokenLifetime {
		return fmt.Errorf("%q is invalid: use a duration from 1s to %.0fh", text, enrollment.MaxTokenLifetime.Hours())
	}
	*l = tokenLifetime(lifetime)
	return nil
}

// TokenCommand is `faircam join-token`.
type TokenCommand struct {
	Roles        []cluster.Role `default:"control,capture,record,detect,gateway" enum:"control,capture,record,detect,gateway" help:"Roles that the token may obtain. Control gives every key of the cluster, and gateway the evidence key."`
	TokenOptions `embed:""`
	Layout       `embed:""`
	JSON         bool `help:"Print the result as JSON."`
}

// Run prints a new join token.
func (c *TokenCommand) Run(ctx context.Context) error {
	config, credentials, err := c.loadControlNode()
	if err != nil {
		return err
	}
	var credentialVersion pki.CredentialVersion
	if err := callControlNode(credentials.Authority, config, func(client *controlclient.Client) error {
		credentialVersion, err = client.FetchCredentialVersion(ctx, controlclient.JoinRevocationKind, controlclient.JoinRevocationKey)
		return err
	}); err != nil {
		return fmt.Errorf("read the current generation of join tokens: %w; run `faircam start` here and on a majority of "+
			"the control machines", err)
	}
	issued, err := c.issueToken(c.TokenLifetime, c.Roles, credentialVersion)
	if err != nil {
		return err
	}
	return printResult(issued, c.JSON)
}

type issuedToken struct {
	JoinToken string    `json:"join_token,omitempty"`
	ExpiresAt time.Time `json:"join_token_expires_at,omitzero"`
}

func (t issuedToken) String() string { return t.JoinToken + "\n" }

func (l Layout) issueToken(lifetime tokenLifetime, roles []cluster.Role, credentialVersion pki.CredentialVersion) (issuedToken,
	error) {
	config, credentials, err := l.loadControlNode()
	if err != nil {
		return issuedToken{}, err
	}
	grant := enrollment.Grant{
		Servers: []string{config.getReachableAddress("join-listen")}, Roles: roles, CredentialVersion: credentialVersion,
		ExpiresAt: time.Now().Add(time.Duration(lifetime)).Round(time.Second),
	}
	token, err := enrollment.IssueToken(credentials.Authority, grant)
	return issuedToken{JoinToken: token, ExpiresAt: grant.ExpiresAt}, err
}
