package output

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/testutil/clocktest"
)

func TestGatewayStopsForADeliveringPeerThatIgnoresIt(t *testing.T) {
	require.True(t, peerReport{IgnoredNames: []string{"a"}}.hasPrecedence("b", "a"))
	require.False(t, peerReport{IgnoredNames: []string{"c"}}.hasPrecedence("b", "a"))
	require.False(t, peerReport{}.hasPrecedence("b", "a"), "an earlier release reports no IgnoredNames")
	require.True(t, peerReport{}.hasPrecedence("a", "b"))
}

func TestTimeoutsOfGatewaysThatFailTogetherOverlap(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		peers := []cluster.Node{{Name: "failed-0"}, {Name: "failed-1"}, {Name: "delivering"}}
		poll := func(peer cluster.Node) peerReport {
			if peer.Name != "delivering" {
				time.Sleep(pollTimeout)
			}
			return peerReport{IsDelivering: peer.Name == "delivering"}
		}
		for followedName, expectedDuration := range map[string]time.Duration{
			"failed-0": pollInterval + pollTimeout, "": pollTimeout, "delivering": 0,
		} {
			start := time.Now()
			require.Equal(t, []peerReport{{}, {}, {IsDelivering: true}}, pollPeers(peers, followedName, poll))
			require.Equal(t, expectedDuration, time.Since(start), followedName)
		}
	})
}
