package hub

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster/pki"
)

func TestOnlyTheCellsRootKeyRevokesAndNothingUndoesIt(t *testing.T) {
	t.Parallel()
	type versions = map[string]pki.CredentialVersion
	own, _, err := pki.NewCellAuthority("north")
	require.NoError(t, err)
	other, _, err := pki.NewCellAuthority("north")
	require.NoError(t, err)
	sign := func(authority *pki.Authority, revoked versions) pki.RevocationList {
		list, err := authority.SignRevocations(revoked)
		require.NoError(t, err)
		return list
	}
	valid, foreign := sign(own, versions{"first": 3, "second": 7}), sign(other, versions{"honest": 9})
	lists := []pki.RevocationList{foreign, {Versions: foreign.Versions, Signature: valid.Signature}, {}, valid}
	stored := definition{RootCertificate: own.Root.Certificate, Revocations: versions{"first": 5}}
	require.Equal(t, versions{"first": 5, "second": 7}, mergeRevocations(stored, lists))
	require.Equal(t, versions{"first": 5}, stored.Revocations)
}
