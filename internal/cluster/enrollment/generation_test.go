package enrollment

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster/pki"
)

func TestTokenGenerationIsAuthenticated(t *testing.T) {
	authority, first := issueRecordToken(t)
	require.True(t, strings.HasPrefix(first, "fcjoin1_"))
	second, err := IssueToken(authority, Grant{
		Servers: []string{"control:7303"}, ExpiresAt: time.Now().Add(time.Hour), CredentialVersion: 7,
	})
	require.NoError(t, err)
	require.NoError(t, verifyToken(authority, second, recordRole, time.Now()))
	parsed, err := parseToken(second)
	require.NoError(t, err)
	require.Equal(t, pki.CredentialVersion(7), parsed.Grant.CredentialVersion)
	for _, edited := range []string{
		strings.Replace(first, "fcjoin1_", "fcjoin2_7_", 1), strings.Replace(second, "fcjoin2_7_", "fcjoin2_8_", 1),
	} {
		require.ErrorIs(t, verifyToken(authority, edited, recordRole, time.Now()), errMalformedToken)
	}
}
