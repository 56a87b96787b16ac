package output

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGatewayStopsForADeliveringPeerThatIgnoresIt(t *testing.T) {
	require.True(t, peerReport{IgnoredNames: []string{"a"}}.hasPrecedence("b", "a"))
	require.False(t, peerReport{IgnoredNames: []string{"c"}}.hasPrecedence("b", "a"))
	require.False(t, peerReport{}.hasPrecedence("b", "a"), "an earlier release reports no IgnoredNames")
	require.True(t, peerReport{}.hasPrecedence("a", "b"))
}
