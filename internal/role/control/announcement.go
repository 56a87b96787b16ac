package control

import (
	"context"
	"sync"
	"time"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
)

// announcementInterval is the period and the timeout of controlclient.AnnounceLeaderMethod.
const announcementInterval = 2 * time.Second

// announceLeader sends the leader's address to the nodes that are down.
func (s *server) announceLeader(ctx context.Context, replica *replica) {
	if s.leader.Load() == nil {
		return
	}
	replica.mutex.RLock()
	recipients := replica.state.listAnnouncementRecipients()
	replica.mutex.RUnlock()
	if len(recipients) == 0 {
		return
	}
	// New connections have no reconnection backoff, and do not pass theirs on to other calls.
	client := s.env.Client.Clone()
	defer client.Close()
	ctx, cancel := context.WithTimeout(ctx, announcementInterval)
	defer cancel()
	var group sync.WaitGroup
	for _, node := range recipients {
		announcement := controlclient.LeaderAnnouncement{Recipient: node.Name, LeaderAddress: s.env.Config.Advertise}
		// An error means that the node is still down.
		group.Go(func() { _, _ = controlclient.AnnounceLeaderMethod.Call(ctx, client, node.Address, announcement) })
	}
	group.Wait()
}

// listAnnouncementRecipients omits the nodes that may be those of production, whose addresses a trial restore has. A copy
// of a record node clears MayBeTrialRestore, so each node must also have registered since the restore.
func (s *state) listAnnouncementRecipients() (recipients []cluster.Node) {
	if s.header.Settings.MayBeTrialRestore {
		return nil
	}
	for _, node := range s.nodes {
		if node.DownSince != 0 && node.Role != cluster.RoleControl && !node.IsDeclaredDead() && !node.IsAbsentSinceRestore {
			recipients = append(recipients, node)
		}
	}
	return recipients
}
