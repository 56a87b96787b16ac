package eventlog

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/fxamacker/cbor/v2"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/node"
	"github.com/faircam/faircam/internal/cluster/rpc"
)

const (
	// maxConcurrentWrites bounds the requests that a slow disk keeps in memory.
	maxConcurrentWrites     = 128
	defaultMaxSnapshotBytes = 1 << 30
)

// StoreOptions configures a Store.
type StoreOptions struct {
	Directory string
	// MaxSnapshotBytes bounds alert snapshots; the oldest are deleted first. Zero means 1 GiB.
	MaxSnapshotBytes int64
	// BeforeSync, if set, runs before each write is acknowledged. Injected disk faults delay or fail it.
	BeforeSync func() error

	fileSystem vfs.FS // nil is the operating system's
}

// Store holds one record node's events. It runs its own expiry and repair.
type Store struct {
	env          *node.Env
	control      Control
	options      StoreOptions
	database     *database
	replicator   *replicator
	writeSlots   chan struct{}
	gapAnnouncer gapAnnouncer
	restoring    atomic.Bool
	evacuated    atomic.Bool
	cancel       context.CancelFunc
	group        sync.WaitGroup
}

// OpenStore opens the database and registers its RPC handlers.
func OpenStore(env *node.Env, control Control, options StoreOptions) (*Store, error) {
	database, err := openDatabase(options.Directory, options.fileSystem, env.Logger)
	if err != nil {
		return nil, fmt.Errorf("open event database %s: %w", options.Directory, err)
	}
	options.MaxSnapshotBytes = cmp.Or(options.MaxSnapshotBytes, defaultMaxSnapshotBytes)
	s := &Store{
		env: env, control: control, options: options, database: database,
		replicator: newReplicator(env.Client), writeSlots: make(chan struct{}, maxConcurrentWrites),
		gapAnnouncer: gapAnnouncer{unsent: map[chan struct{}]gapRanges{}},
	}
	s.restoring.Store(!s.isFirstStart())
	ctx, cancel := context.WithCancel(context.Background())
	s.cancel = cancel
	s.group.Go(func() { s.runRestore(ctx) })
	s.group.Go(func() { s.runRelocation(ctx) })
	s.group.Go(func() { s.runExpiry(ctx) })

	writeMethod.Handle(env.Server, rpc.FromCapture.Or(rpc.FromRecord).Or(rpc.FromGateway), s.handleWrite)
	inventoryMethod.Handle(env.Server, rpc.FromRecord, s.handleInventory)
	removeFromIndexesMethod.Handle(env.Server, rpc.FromGateway, s.handleRemovals)
	gapRangeStream.Handle(env.Server, rpc.FromGateway, s.serveGapRanges)
	serveTransientRelay(ctx, env, control)
	handleRead(s, listMethod, s.listRecords)
	handleRead(s, getMethod, s.findRecord)
	handleRead(s, replayMethod, s.replayRecords)
	return s, nil
}

// IsEvacuated reports whether a decommissioning node's events all have two copies elsewhere.
func (s *Store) IsEvacuated() bool { return s.evacuated.Load() }

// GetAlarm returns a message for operators, or "" when the store works.
func (s *Store) GetAlarm() string {
	if err := s.database.getFailure(); err != nil {
		return err.Error()
	}
	return ""
}

// Close stops the store.
func (s *Store) Close() error {
	s.cancel()
	s.group.Wait()
	s.replicator.close()
	return s.database.close()
}

func (s *Store) handleWrite(ctx context.Context, request writeRequest) (rpc.Empty, error) {
	if s.evacuated.Load() {
		return rpc.Empty{}, errors.New("node is decommissioning")
	}
	select {
	case s.writeSlots <- struct{}{}:
		defer func() { <-s.writeSlots }()
	case <-ctx.Done():
		return rpc.Empty{}, ctx.Err()
	}
	err := s.writeRecords(request.Partner, request.Records)
	if err == nil && s.options.BeforeSync != nil && slices.ContainsFunc(request.Records, isDurable) {
		err = s.options.BeforeSync()
	}
	return rpc.Empty{}, err
}

// isDurable is false for intrusion state, which is obsolete within seconds and is therefore neither
// synced nor repaired.
func isDurable(written record) bool { return written.Event.Type != cluster.EventIntrusion }

func (s *Store) writeRecords(partner string, records []record) error {
	if len(records) == 0 {
		return nil
	}
	defer s.gapAnnouncer.announceRecords(records) // also after a failed sync, which can leave them readable
	partnerPrefix := makePartnerPrefix(partner).addTime(s.env.Clock.Now())
	commit := s.database.commitUnsynced
	if slices.ContainsFunc(records, isDurable) {
		commit = s.database.commitBatch
	}
	return commit(func(batch *pebble.Batch) error {
		return s.database.runLookups(func(getValue valueReader) error {
			for _, written := range records {
				if err := addRecord(batch, getValue, partnerPrefix, written); err != nil {
					return err
				}
			}
			return nil
		})
	})
}

// addRecord keeps the first version of an event, except that a later one can mark it as superseded.
func addRecord(batch *pebble.Batch, getValue valueReader, partnerPrefix databaseKey, written record) error {
	snapshot, keys := written.Event.Snapshot, makeEventKeys(&written.Event)
	written.Event.Snapshot = nil
	value, err := cbor.Marshal(&written)
	if err != nil {
		return err
	}
	existingKey, err := getValue(keys.id)
	if err != nil {
		return err
	}
	set := func(key databaseKey, value []byte) { err = errors.Join(err, batch.Set(key, value, nil)) }
	if existingKey != nil && (written.SupersededBy == "" || !bytes.Equal(existingKey, keys.time)) {
		keys.time = existingKey
	} else {
		set(keys.time, value)
		set(keys.camera, value)
	}
	set(keys.id, keys.time)
	if existingKey == nil && written.Event.Type == cluster.EventAlert {
		err = errors.Join(err, addToStateIndexes(batch, getKey(&written.Event)))
	}
	if len(snapshot) > 0 {
		set(makeSnapshotKey(keys.time), snapshot)
	}
	if written.Event.Type.IsResumable() {
		set(makeSourcePrefix(written.Source).addTime(written.Position), value)
	}
	if isDurable(written) {
		set(partnerPrefix.addBytes(keys.time), nil)
	}
	return err
}
