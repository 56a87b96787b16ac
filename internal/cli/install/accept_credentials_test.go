package install

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster/controlclient"
)

func TestAcceptCredentialsReportsAnEndedRestore(t *testing.T) {
	incomplete := controlclient.Status{Warnings: []controlclient.Warning{{Code: "restore_incomplete"}}}
	require.Contains(t, buildAcceptCredentialsResult(incomplete, controlclient.Status{}).String(), "no longer waits")
	require.Contains(t, buildAcceptCredentialsResult(incomplete, incomplete).String(), "nothing has changed",
		"the command does not end the wait after a quorum recovery")
}
