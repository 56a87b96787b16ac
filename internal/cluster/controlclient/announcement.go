package controlclient

import (
	"context"

	"github.com/faircam/faircam/internal/cluster/rpc"
)

// LeaderAnnouncement names its recipient, because another node may have taken over the address.
type LeaderAnnouncement struct {
	Recipient     string `cbor:"Recipient"`
	LeaderAddress string `cbor:"LeaderAddress"`
}

// AnnounceLeaderMethod gives the leader's address to a registered node that is down. The node uses it only while it has
// no view and its heartbeats fail, as after the loss of its data directory and of every former control machine.
const AnnounceLeaderMethod rpc.Method[LeaderAnnouncement, rpc.Empty] = "control.v1/AnnounceLeader"

func (c *Client) noteAnnouncedLeader(_ context.Context, announcement LeaderAnnouncement) (rpc.Empty, error) {
	if announcement.Recipient == c.env.Name {
		c.announcedAddress.Store(&announcement.LeaderAddress)
	}
	return rpc.Empty{}, nil
}
