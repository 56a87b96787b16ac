package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/cluster"
)

// retainedKeyWarnings has the roles whose credentials give access to the cluster without their certificate.
var retainedKeyWarnings = map[cluster.Role]string{
	cluster.RoleControl: "the cluster's root key, which can issue new certificates",
	cluster.RoleGateway: "the key that signs sessions and evidence",
}

// RevokeCommand is `faircam revoke`.
type RevokeCommand struct {
	JoinTokens revokeJoinTokensCommand `cmd:"" help:"Invalidate every join token issued so far. Machines that have joined keep working."`
	Machine    revokeMachineCommand    `cmd:"" aliases:"node" help:"Invalidate the certificates of a machine or a node, and every join token."`
	Options    `embed:""`
}

// revocationResult is the JSON result of `faircam revoke`.
type revocationResult struct {
	RevokedNodes []string `json:"revoked_nodes"`
}

type revokeJoinTokensCommand struct{}

func (revokeJoinTokensCommand) Run(ctx context.Context, s *Session) error {
	if err := s.RevokeJoinTokens(ctx); err != nil {
		return err
	}
	return s.printResult(revocationResult{[]string{}},
		"Revoked every join token. `faircam join-token` on a control machine prints a new one.")
}

type revokeMachineCommand struct {
	Target       string `arg:"" help:"A node, or a machine for all its nodes."`
	Unregistered bool   `help:"The target is a node, named MACHINE-ROLE, that obtained a certificate and never started."`
}

// Run continues after a refusal, so that as few certificates as possible stay valid.
func (c *revokeMachineCommand) Run(ctx context.Context, s *Session) (err error) {
	nodes := []api.Node{{Name: c.Target}}
	if !c.Unregistered {
		if nodes, err = findNodes(ctx, s, c.Target); err != nil {
			return err
		}
	}
	var revoked []string
	for _, node := range nodes {
		if revokeError := s.RevokeNode(ctx, node.Name, c.Unregistered); revokeError != nil {
			err = errors.Join(err, revokeError)
			continue
		}
		revoked = append(revoked, node.Name)
		if key, found := retainedKeyWarnings[cluster.Role(node.Role)]; found {
			printNote("%s still holds %s: erase its disk, or see docs/security.md if it was stolen.", node.Name, key)
		}
	}
	if err != nil {
		return fmt.Errorf("%d of %d nodes are revoked %v: %w", len(revoked), len(nodes), revoked, err)
	}
	return s.printResult(revocationResult{revoked}, "Revoked the certificates of %s, and every join token.",
		strings.Join(revoked, ", "))
}
