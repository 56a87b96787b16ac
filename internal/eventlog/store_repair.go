package eventlog

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/rpc"
)

const (
	controlTimeout = time.Second
	// reconcileMargin covers clock error and the time between the two writes of a pair.
	reconcileMargin    = time.Minute
	reconcileInterval  = time.Minute
	restoreConcurrency = 8
	// maxInventoryCount lets a slow disk finish a page, at two lookups an event, within readTimeout.
	maxInventoryCount = 128
	// restoreStallTimeout is how long a silent peer that is not declared down keeps a disk with history
	// from counting as complete.
	restoreStallTimeout = 3 * readTimeout
	relocationInterval  = 500 * time.Millisecond
	// fetchNodesInterval is how often a store asks control about partners outside its view.
	fetchNodesInterval = time.Minute
)

var processStart = time.Now()

// isFirstStart reports whether this process registered the node's name, which then has no history.
func (s *Store) isFirstStart() bool {
	self, _ := findNode(s.control.ListNodes(cluster.RoleRecord), s.env.Config.Name)
	return self.JoinedAt >= s.env.Clock.Now().Add(-time.Since(processStart))
}

// runRestore fetches what an empty or rolled-back disk lacks. Neither is visible locally, so every
// restart asks all record nodes for the events they share with this one since it was last complete.
func (s *Store) runRestore(ctx context.Context) {
	if s.restoring.Load() && !s.restoreEvents(ctx) {
		return
	}
	for running := true; running; running = concurrency.Sleep(ctx, reconcileInterval) {
		// A failed commit raises the store's alarm.
		_ = s.database.commitBatch(func(batch *pebble.Batch) error {
			return batch.Set(reconciledKey, databaseKey{}.addTime(s.env.Clock.Now().Add(-reconcileMargin)), nil)
		})
	}
}

// loadReconciledTime returns zero, which restores everything, when the time is absent or unreadable.
func (s *Store) loadReconciledTime() (reconciled clock.Time) {
	_ = s.database.runOperation(func() error {
		value, err := s.database.getValue(reconciledKey)
		if len(value) == encodedTimeSize {
			reconciled = decodeTime(value)
		}
		return err
	})
	return reconciled
}

// fetchRecordNodes returns all record nodes, or those of the view and an error.
func (s *Store) fetchRecordNodes(ctx context.Context) ([]cluster.Node, error) {
	ctx, cancel := context.WithTimeout(ctx, controlTimeout)
	defer cancel()
	nodes, err := s.control.FetchNodes(ctx)
	if err != nil {
		return s.control.ListNodes(cluster.RoleRecord), err
	}
	return slices.DeleteFunc(nodes, func(node cluster.Node) bool { return node.Role != cluster.RoleRecord }), nil
}

// peerRestore is the progress of copying from one peer, kept across failed attempts.
type peerRestore struct {
	request    inventoryRequest
	answeredAt time.Time
	isComplete bool
}

// restoreEvents copies from every peer, and returns false if ctx ends first.
func (s *Store) restoreEvents(ctx context.Context) bool {
	since, startedAt, restores := s.loadReconciledTime(), time.Now(), map[string]*peerRestore{}
	logLimit := rate.Sometimes{First: 2, Interval: time.Minute}
	for {
		peers, fetchError := s.fetchRecordNodes(ctx)
		peers = slices.DeleteFunc(slices.Clone(peers), func(peer cluster.Node) bool {
			return peer.Name == s.env.Config.Name || peer.State == cluster.NodeRemoved
		})
		var group errgroup.Group
		group.SetLimit(restoreConcurrency)
		for _, peer := range peers {
			restore := cmp.Or(restores[peer.Name], &peerRestore{
				request: inventoryRequest{Written: clock.Interval{Start: since}}, answeredAt: startedAt,
			})
			restores[peer.Name] = restore
			if !restore.isComplete {
				group.Go(func() error { return s.restoreFromPeer(ctx, peer, restore) })
			}
		}
		err := errors.Join(fetchError, group.Wait())
		if err == nil {
			s.restoring.Store(false)
			return true
		}
		logLimit.Do(func() { s.env.Logger.Warn("events not restored yet", "error", err) })
		isAnswerExpected := fetchError != nil && time.Since(startedAt) < restoreStallTimeout ||
			slices.ContainsFunc(peers, func(peer cluster.Node) bool {
				restore := restores[peer.Name]
				return !restore.isComplete && peer.DownSince == 0 && time.Since(restore.answeredAt) < restoreStallTimeout
			})
		if since != 0 && !isAnswerExpected {
			// Otherwise one dead node would keep a whole restarted cluster from answering queries.
			s.restoring.Store(false)
		}
		if !concurrency.Sleep(ctx, min(50*time.Millisecond+time.Since(startedAt)/10, 5*time.Second)) {
			return false
		}
	}
}

func (s *Store) restoreFromPeer(ctx context.Context, peer cluster.Node, restore *peerRestore) error {
	client := s.env.Client.Clone() // closed afterwards, so that connections do not grow with the cluster
	defer client.Close()
	for !restore.isComplete {
		callContext, cancel := context.WithTimeout(ctx, readTimeout)
		response, err := inventoryMethod.Call(callContext, client, peer.Address, restore.request)
		cancel()
		if err != nil {
			return err
		}
		if err := s.writeRecords(peer.Name, response.Records); err != nil {
			return err
		}
		restore.request.AfterKey, restore.request.Written.End = response.LastKey, response.End
		restore.answeredAt, restore.isComplete = time.Now(), response.LastKey == nil
	}
	return nil
}

func (s *Store) handleInventory(ctx context.Context, request inventoryRequest) (inventoryResponse, error) {
	response, _, err := s.readInventory(rpc.GetPeer(ctx).Name, request)
	return response, err
}

// readInventory returns a page of the events shared with partner, and their keys in partnerTable.
func (s *Store) readInventory(partner string, request inventoryRequest) (response inventoryResponse, keys [][]byte,
	err error) {
	prefix := makePartnerPrefix(partner)
	// Without a fixed end, two nodes that restore from each other would read each other's writes forever.
	response.End = request.Written.End
	if response.End == 0 {
		if response.End, err = s.findInventoryEnd(prefix); err != nil {
			return response, nil, err
		}
	}
	lower := prefix.addTime(request.Written.Start)
	if request.AfterKey != nil {
		lower = prefix.addBytes(request.AfterKey).getSuccessor()
	}
	err = s.database.runOperation(func() error {
		err := s.database.scanRange(lower, prefix.addTime(response.End), false, func(key, _ []byte) error {
			keys = append(keys, slices.Clone(key))
			if len(keys) == maxInventoryCount {
				return errStopScan
			}
			return nil
		})
		if err != nil {
			return err
		}
		return s.database.runLookups(func(getValue valueReader) error {
			size := 0
			for index, key := range keys {
				size += len(key)
				if size > maxBatchSize && index > 0 {
					keys = keys[:index]
					break
				}
				shared, err := loadRecord(getValue, getPartnerTarget(partner, key), true)
				if err != nil {
					return err
				}
				response.LastKey = key[len(prefix):]
				if shared != nil {
					response.Records = append(response.Records, *shared)
					size += shared.estimateSize()
				}
			}
			return nil
		})
	})
	return response, keys, err
}

// findInventoryEnd returns the time after the newest write under a prefix of partnerTable.
func (s *Store) findInventoryEnd(prefix databaseKey) (end clock.Time, err error) {
	err = s.database.runOperation(func() error {
		return s.database.scanRange(prefix, prefix.getPrefixEnd(), true, func(key, _ []byte) error {
			end = decodeTime(key[len(prefix):]) + 1
			return errStopScan
		})
	})
	return end, err
}

// runRelocation gives a new pair of copies to events that have one on a node that is leaving.
func (s *Store) runRelocation(ctx context.Context) {
	var fetchedAt time.Time
	for concurrency.Sleep(ctx, relocationInterval) {
		partners, err := s.listNames(partnerTable)
		if err != nil {
			continue
		}
		nodes := s.control.ListNodes(cluster.RoleRecord)
		isOutsideView := func(name string) bool { _, found := findNode(nodes, name); return !found }
		if time.Since(fetchedAt) > fetchNodesInterval && (slices.ContainsFunc(partners, isOutsideView) ||
			isOutsideView(s.env.Config.Name)) {
			nodes, _ = s.fetchRecordNodes(ctx)
			fetchedAt = time.Now()
		}
		self, found := findNode(nodes, s.env.Config.Name)
		if found {
			s.evacuated.Store(isLeaving(self) && len(partners) == 0 && !s.restoring.Load())
		}
		for _, name := range partners {
			if partner, _ := findNode(nodes, name); isLeaving(partner) || isLeaving(self) {
				if err := s.relocateEvents(ctx, name); err != nil && ctx.Err() == nil {
					s.env.Logger.Warn("events not relocated yet", "partner", name, "error", err)
					break
				}
			}
		}
	}
}

func (s *Store) listNames(table byte) (names []string, err error) {
	err = s.database.runOperation(func() error {
		names, err = s.database.listNames(databaseKey{table})
		return err
	})
	return names, err
}

func (s *Store) relocateEvents(ctx context.Context, partner string) error {
	listCandidates := func() []cluster.Node { return s.control.ListNodes(cluster.RoleRecord) }
	for request := (inventoryRequest{}); ; {
		response, keys, err := s.readInventory(partner, request)
		if err != nil || len(keys) == 0 {
			return err
		}
		storeContext, cancel := context.WithTimeout(ctx, writeTimeout)
		err = s.replicator.storeRecords(storeContext, response.Records, listCandidates)
		cancel()
		if err != nil {
			return err
		}
		if err := s.deleteKeys(keys); err != nil {
			return err
		}
		request.AfterKey, request.Written.End = response.LastKey, response.End
	}
}

func (s *Store) deleteKeys(keys [][]byte) error {
	if len(keys) == 0 {
		return nil
	}
	return s.database.commitBatch(func(batch *pebble.Batch) (err error) {
		for _, key := range keys {
			err = errors.Join(err, batch.Delete(key, nil))
		}
		return err
	})
}
