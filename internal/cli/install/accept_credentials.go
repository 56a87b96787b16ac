package install

import (
	"context"
	"fmt"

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
}

func (r acceptCredentialsResult) String() string {
	if !r.WereSuspended {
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
		status, err := client.GetStatus(ctx)
		if err != nil {
			return err
		}
		result.WereSuspended = status.Settings.AreCredentialsSuspended
		return client.AcceptCredentials(ctx)
	}); err != nil {
		return fmt.Errorf("accept the credentials: %w", err)
	}
	return printResult(result, c.JSON)
}
