package eventlog

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/faircam/faircam/internal/cluster"
)

// spareMemberDelay is how long a list or replay waits for the members that it has asked before it asks the others.
const spareMemberDelay = 50 * time.Millisecond

// spareMembers are those that a read asks only after a failure or spareMemberDelay. Lists and replays are most of a
// member's load, and a quorum answers them.
type spareMembers struct {
	addresses []string
	needed    chan struct{}
	release   func()
}

// chooseSpareMembers returns none unless isScan and the group is full and not changing. Members that are down are spare first.
func (c *Client) chooseSpareMembers(group *cluster.EventGroup, isScan bool) spareMembers {
	spares := spareMembers{needed: make(chan struct{})}
	spares.release = sync.OnceFunc(func() { close(spares.needed) })
	members := group.Current.Members
	if !isScan || group.Version == 0 || group.Previous != nil || len(members) != cluster.MaxEventGroupSize {
		return spares
	}
	for _, index := range rand.Perm(len(members)) {
		if member := members[index]; c.isNodeUp(member.Name) {
			spares.addresses = append(spares.addresses, member.Address)
		} else {
			spares.addresses = slices.Insert(spares.addresses, 0, member.Address)
		}
	}
	spares.addresses = spares.addresses[:len(members)-group.Current.ReadCount]
	return spares
}

func (s spareMembers) waitUntilNeeded(ctx context.Context, address string) error {
	if slices.Contains(s.addresses, address) {
		select {
		case <-s.needed:
		case <-time.After(spareMemberDelay):
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}
