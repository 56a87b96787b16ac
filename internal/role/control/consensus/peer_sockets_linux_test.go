package consensus

import (
	"errors"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/faircam/faircam/internal/cluster/rpc"
)

func TestPeerConnectionsHaveABoundedRetransmissionInterval(t *testing.T) {
	t.Parallel()
	probe, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	require.NoError(t, err)
	_, err = unix.GetsockoptInt(probe, unix.IPPROTO_TCP, unix.TCP_RTO_MAX_MS)
	require.NoError(t, unix.Close(probe))
	if errors.Is(err, unix.ENOPROTOOPT) {
		t.Skip("TCP_RTO_MAX_MS needs Linux 6.15")
	}
	nodes := startNodes(t, 3)
	nodes[0].stop()
	nodes[0].start(t)
	isUnbounded := func(descriptor int) bool {
		milliseconds, _ := unix.GetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_RTO_MAX_MS)
		return time.Duration(milliseconds)*time.Millisecond != rpc.MaxRetransmissionInterval
	}
	for _, n := range nodes {
		require.Eventually(t, func() bool {
			descriptors := listConnections(int(netip.MustParseAddrPort(n.config.PeerListen).Port()))
			return len(descriptors) >= 4 && !slices.ContainsFunc(descriptors, isUnbounded) // two streams to each peer
		}, time.Minute, pollInterval, n.name)
	}
}
