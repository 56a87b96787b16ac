package consensus

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestPeerConnectionsHaveABoundedRetransmissionInterval(t *testing.T) {
	t.Parallel()
	nodes := startNodes(t, 3)
	nodes[0].stop()
	nodes[0].start(t)
	haveOption := func(descriptors []int, option, expected int) bool {
		return len(descriptors) >= 4 && !slices.ContainsFunc(descriptors, func(descriptor int) bool { // two streams for each peer
			actual, _ := unix.GetsockoptInt(descriptor, unix.IPPROTO_TCP, option)
			return actual != expected
		})
	}
	for _, n := range nodes {
		peerPorts := listPeerPorts(n.waitUntilVoting(t).server)
		require.Eventually(t, func() bool {
			accepted, dialed := listConnections(int(netip.MustParseAddrPort(n.config.PeerListen).Port()), peerPorts)
			return haveOption(accepted, unix.TCP_USER_TIMEOUT, 2000) && haveOption(dialed, unix.TCP_KEEPINTVL, 1) &&
				haveOption(dialed, unix.TCP_KEEPIDLE, 1)
		}, time.Minute, pollInterval, n.name)
	}
}
