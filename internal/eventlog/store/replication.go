package store

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cenkalti/backoff/v5"
	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/rpc"
	"github.com/faircam/faircam/internal/eventlog"
)

const (
	// viewPollInterval is how often the store reads the group from its view.
	viewPollInterval = 2 * eventlog.RetryInterval
	// copyInterval is how often a member asks each other member for the events that it may have missed.
	copyInterval = time.Second
)

// membership is the durable part of a store's role in the event group.
type membership struct {
	DatabaseID string             `cbor:"1,keyasint"`
	Group      cluster.EventGroup `cbor:"2,keyasint"`
	// MinVersion is the highest group version that the store has seen.
	MinVersion int64 `cbor:"3,keyasint"`
	// HasHistory is false for a database that may replace a lost one, until it has copied the other members.
	HasHistory bool `cbor:"4,keyasint"`
}

// peerProgress is the result of the latest attempt to copy one member under the current version.
type peerProgress struct {
	isCopied, isComplete, hasFailed bool
}

// replication is a store's state as a member of the event group.
type replication struct {
	// membership is replaced only inside a transaction.
	membership atomic.Pointer[membership]
	// isComplete is true once the store has every event that this node ever acknowledged, so that it counts in reads.
	isComplete    atomic.Bool
	copiedVersion atomic.Int64
	// fencedVersion is a version whose adoption is known to be durable.
	fencedVersion atomic.Int64
	// recentDigests has the versions of events that were stored last, which a copy need not fetch.
	recentDigests *lru.Cache[uint64, struct{}]
	// pageMutex lets one page be fetched and stored at a time, so that each event comes from one member.
	pageMutex sync.Mutex

	mutex sync.Mutex
	peers map[string]peerProgress
}

func (r *replication) getMembership() membership {
	return *cmp.Or(r.membership.Load(), &membership{})
}

var processStart = time.Now()

func (s *Store) loadMembership() error {
	var loaded membership
	err := s.database.read(func(r *reader) error {
		_, err := r.decodeValue(membershipKey, &loaded)
		return err
	})
	if err != nil {
		return err
	}
	s.replication.membership.Store(&loaded)
	group, err := s.adoptGroup()
	self, _ := s.control.GetNode(s.env.Name)
	isNewNode := self.JoinedAt >= s.env.Clock.Now().Add(-time.Since(processStart))
	if err == nil && (isNewNode || group.Version == 0 && loaded.HasHistory || group.Version > 0 &&
		!group.HasMember(s.env.Name)) {
		err = s.markComplete()
	}
	return err
}

func (s *Store) updateMembership(t *transaction, change func(*membership)) {
	changed := s.replication.getMembership()
	change(&changed)
	t.encodeValue(membershipKey, changed)
	s.replication.membership.Store(&changed)
}

// adoptVersion returns eventlog.ErrOldGroup if the store has seen a version above groupVersion.
func (s *Store) adoptVersion(t *transaction, groupVersion int64) error {
	switch minVersion := s.replication.getMembership().MinVersion; {
	case groupVersion < minVersion:
		return eventlog.ErrOldGroup
	case groupVersion > minVersion:
		s.updateMembership(t, func(changed *membership) { changed.MinVersion = groupVersion })
	}
	return nil
}

// adoptGroup stores the view's group if it is newer, and returns the newest group.
func (s *Store) adoptGroup() (cluster.EventGroup, error) {
	group, stored := s.control.GetEventGroup(), s.replication.getMembership().Group
	if group.Version <= stored.Version {
		return stored, nil
	}
	return group, s.database.commit(func(t *transaction) error {
		s.updateMembership(t, func(changed *membership) {
			changed.Group, changed.MinVersion = group, max(changed.MinVersion, group.Version)
		})
		return nil
	})
}

func (s *Store) markComplete() error {
	if s.replication.isComplete.Swap(true) || s.replication.getMembership().HasHistory {
		return nil
	}
	return s.database.commit(func(t *transaction) error {
		s.updateMembership(t, func(changed *membership) { changed.HasHistory = true })
		return nil
	})
}

// GetReport returns what control needs to change the event group.
func (s *Store) GetReport() *cluster.EventStoreReport {
	report := &cluster.EventStoreReport{
		CopiedVersion: s.replication.copiedVersion.Load(), IsUsable: s.checkOpen() == nil,
		HasFailed: s.GetAlarm() != "",
	}
	if stored := s.replication.getMembership().Group; stored.Version > s.control.GetEventGroup().Version {
		report.NewerGroup = &stored
	}
	return report
}

// runReplication copies the other members, and starts again under each new version of the group.
func (s *Store) runReplication(ctx context.Context) {
	for startedAt := time.Now(); ctx.Err() == nil; {
		group, err := s.adoptGroup()
		if err != nil {
			return // The store has failed or is closed.
		}
		s.replication.peers = map[string]peerProgress{}
		versionContext, cancel := context.WithCancel(ctx)
		client := s.env.Client.Clone()
		var copiers sync.WaitGroup
		for _, member := range group.ListMembers() {
			if member.Name != s.env.Name && s.needsPeer(group, member.Name) {
				copiers.Go(func() { s.runCopier(versionContext, client, group, member) })
			}
		}
		for isCurrent := true; isCurrent; {
			isCurrent = s.evaluateProgress(group, time.Since(startedAt)) == nil && concurrency.Sleep(ctx, viewPollInterval) &&
				s.control.GetEventGroup().Version <= group.Version
		}
		cancel()
		copiers.Wait()
		client.Close()
		if s.checkOpen() != nil {
			return
		}
	}
}

// needsPeer reports whether this node copies the member with the given name. A member of only the previous quorum
// copies the current ones after a restart, and not the up to 640 nodes of a quorum of version zero.
func (s *Store) needsPeer(group cluster.EventGroup, name string) bool {
	return group.Current.HasMember(s.env.Name) || group.Previous.HasMember(s.env.Name) &&
		!s.replication.isComplete.Load() && len(group.Previous.Members) <= cluster.MaxEventGroupSize &&
		group.Previous.HasMember(name)
}

// evaluateProgress decides whether the store is complete, and whether it has copied the read quorum of group.
func (s *Store) evaluateProgress(group cluster.EventGroup, uptime time.Duration) error {
	quorum, hasHistory := group.GetSource(), s.replication.getMembership().HasHistory
	sources, isAllCopied, isAnswerExpected := map[string]bool{}, true, false
	s.replication.mutex.Lock()
	for _, member := range quorum.Members {
		if progress := s.replication.peers[member.Name]; member.Name != s.env.Name {
			sources[member.Name] = progress.isCopied && progress.isComplete
			isAllCopied = isAllCopied && progress.isCopied
			isAnswerExpected = isAnswerExpected || !progress.isCopied && s.needsPeer(group, member.Name) &&
				(!progress.hasFailed || uptime < eventlog.ReadTimeout)
		}
	}
	s.replication.mutex.Unlock()
	if group.Version == 0 {
		return nil
	}
	// A database with history lacks an event only if its disk was rolled back, which it cannot detect. It therefore
	// copies the members that answer, but does not wait for those that are down.
	hasCopied := isAllCopied || quorum.HasReadQuorum(sources)
	if hasCopied || !group.HasMember(s.env.Name) || hasHistory && !isAnswerExpected {
		if err := s.markComplete(); err != nil {
			return err
		}
	}
	sources[s.env.Name] = s.replication.isComplete.Load()
	if hasCopied || quorum.HasReadQuorum(sources) {
		s.replication.copiedVersion.Store(group.Version)
	}
	return nil
}

func (s *Store) runCopier(ctx context.Context, client *rpc.Client, group cluster.EventGroup, peer cluster.EventMember) {
	policy := backoff.NewExponentialBackOff()
	policy.InitialInterval, policy.MaxInterval = eventlog.RetryInterval, copyInterval
	for delay := time.Duration(0); concurrency.Sleep(ctx, delay); {
		response, err := s.copyPage(ctx, client, group.Version, peer)
		s.replication.mutex.Lock()
		progress := s.replication.peers[peer.Name]
		progress.hasFailed = err != nil
		if err == nil && !response.More {
			progress.isCopied, progress.isComplete = true, !response.Restoring
		}
		s.replication.peers[peer.Name] = progress
		s.replication.mutex.Unlock()
		switch {
		case err == nil && response.More:
			delay = 0
		case err != nil || !progress.isComplete:
			delay = policy.NextBackOff()
		case !group.Current.HasMember(peer.Name):
			return // Later events are also written to the current members.
		default:
			delay = copyInterval
		}
	}
}
