package graylist

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyAPeerSlowerThanItsGroupIsGraylistedUntilItRecovers(t *testing.T) {
	now := time.Minute
	group := NewGroup(Limits{MinSlowAge: 100 * time.Millisecond, MaxSlowAge: time.Minute},
		func() time.Duration { return now })
	var peers []*Peer
	for range 4 {
		peer := group.AddPeer(func() bool { return true })
		peer.BeginRequest(now)
		peers = append(peers, peer)
	}
	queuedAt := now
	now += time.Second
	for _, peer := range peers {
		require.False(t, peer.GraylistIfSlow(), "all peers are equally slow")
	}
	for _, peer := range peers[1:] {
		peer.EndRequest(queuedAt)
		peer.RecordSuccess(queuedAt)
	}
	now += time.Second
	slow := peers[0]
	require.True(t, slow.GraylistIfSlow())
	slow.EndRequest(queuedAt)
	slow.RecordSuccess(queuedAt)
	probeCount := 0
	for ; slow.IsGraylisted(); now += time.Millisecond {
		if slow.IsProbeDue() {
			slow.RecordProbe()
			slow.RecordSuccess(now)
			probeCount++
		}
	}
	require.Equal(t, requiredFastProbes, probeCount)
}
