package install

import (
	"context"
	"fmt"
	"slices"

	"github.com/faircam/faircam/internal/cluster/controlclient"
)

// AcceptCredentialsCommand is `faircam accept-credentials`. It is not an API call, because gateways refuse every token
// while it is needed.
type AcceptCredentialsCommand struct {
	Layout `embed:""`
	JSON   bool `help:"Print the result as JSON."`
}

type acceptCredentialsResult struct {
	WereSuspended bool `json:"were_suspended"`
	// HasEndedRestore means that the cluster has stopped waiting for record nodes.
	HasEndedRestore bool `json:"has_ended_restore"`
}

func buildAcceptCredentialsResult(before, after controlclient.Status) acceptCredentialsResult {
	isIncomplete := func(warning controlclient.Warning) bool { return warning.Code == "restore_incomplete" }
	return acceptCredentialsResult{
		WereSuspended:   before.Settings.AreCredentialsSuspended,
		HasEndedRestore: slices.ContainsFunc(before.Warnings, isIncomplete) && !slices.ContainsFunc(after.Warnings, isIncomplete),
	}
}

func (r acceptCredentialsResult) String() string {
	if !r.WereSuspended && r.HasEndedRestore {
		return "No credentials were suspended. The cluster no longer waits for the missing record nodes.\n"
	} else if !r.WereSuspended {
		return "No credentials were suspended, so nothing has changed.\n"
	}
	return "The backup's users, tokens and certificates are valid, including any that were revoked after it.\n" +
		"Check `faircam user list`, `faircam token list` and `faircam status`, and revoke those again.\n"
}

// Run ends the suspension of a restored cluster's credentials without waiting for more record nodes.
func (c *AcceptCredentialsCommand) Run(ctx context.Context) error {
	config, credentials, err := c.loadControlNode()
	if err != nil {
		return err
	}
	var result acceptCredentialsResult
	if err := callControlNode(credentials.Authority, config, func(client *controlclient.Client) error {
		before, err := client.GetStatus(ctx)
		if err != nil {
			return err
		}
		if err := client.AcceptCredentials(ctx); err != nil {
			return err
		}
		after, err := client.GetStatus(ctx)
		result = buildAcceptCredentialsResult(before, after)
		return err
	}); err != nil {
		return fmt.Errorf("accept the credentials: %w", err)
	}
	return printResult(result, c.JSON)
}
