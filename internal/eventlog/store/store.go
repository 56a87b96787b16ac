// Package store is one record node's event database. Every record node has one for alert snapshots, and the members
// of the event group also keep all events in it.
package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/rpc"
	"github.com/faircam/faircam/internal/eventlog"
)

const (
	// maxConcurrentWrites bounds the requests that a slow disk keeps in memory. Each publisher has at most a few.
	maxConcurrentWrites = 1024
	// maxConcurrentReads bounds the pages that are being built. A read that waits is dropped when its caller has a quorum
	// or times out, so a member that is short of CPU builds no backlog.
	maxConcurrentReads      = 16
	defaultMaxSnapshotBytes = 1 << 30
	// openTimeout is how long Open waits for the database before the node starts without it.
	openTimeout = time.Second
)

// Control is what a Store needs from the control plane. *controlclient.Client implements it.
type Control interface {
	eventlog.Membership
	GetSettings() cluster.Settings
	FetchCameras(ctx context.Context, ids []string) ([]cluster.Camera, error)
}

// Options configures a Store.
type Options struct {
	Directory string
	// MaxSnapshotBytes bounds alert snapshots; the oldest unheld ones are deleted first. Zero means 1 GiB.
	MaxSnapshotBytes int64
	// BeforeSync, if set, runs before each write is acknowledged. Injected disk faults delay or fail it.
	BeforeSync func() error
	FileSystem vfs.FS // nil is the operating system's
}

// Store holds one record node's events. It runs its own expiry, and copies what it lacks from the other members.
type Store struct {
	env         eventlog.Environment
	control     Control
	options     Options
	database    *database
	client      *eventlog.Client
	writeSlots  *semaphore.Weighted
	readSlots   *semaphore.Weighted
	isOpen      atomic.Bool
	isEvacuated atomic.Bool
	cancel      context.CancelFunc
	group       sync.WaitGroup
	// lastSequence is protected by the database's write mutex.
	lastSequence clock.Time
	replication  replication
	expiry       expiry
}

// Open registers the store's RPC handlers and opens its database. A disk that is full or slow, or a migration, delays
// only the store: it then opens in the background, and GetAlarm reports the cause.
func Open(env eventlog.Environment, control Control, options Options) *Store {
	options.MaxSnapshotBytes = cmp.Or(options.MaxSnapshotBytes, defaultMaxSnapshotBytes)
	s := &Store{
		env: env, control: control, options: options, client: eventlog.NewClient(env.Client, control),
		database: &database{
			directory: options.Directory, logger: env.Logger, errorLog: rate.Sometimes{Interval: time.Minute},
		},
		writeSlots: semaphore.NewWeighted(maxConcurrentWrites), readSlots: semaphore.NewWeighted(maxConcurrentReads),
	}
	s.replication.recentDigests, _ = lru.New[uint64, struct{}](recentDigestCount) // fails only for a size below 1
	ctx, cancel := context.WithCancel(context.Background())
	s.cancel = cancel
	opened := make(chan struct{})
	go func() { // Close does not wait for this goroutine, which Pebble can block for as long as the disk is full.
		if s.openDatabase(ctx) {
			close(opened)
		}
	}()
	for _, task := range []func(context.Context){s.runReplication, s.runExpiry, s.runEvacuation} {
		s.group.Go(func() {
			select {
			case <-opened:
				task(ctx)
			case <-ctx.Done():
			}
		})
	}
	select {
	case <-opened:
	case <-time.After(openTimeout):
	}
	s.registerHandlers()
	eventlog.ServeTransientRelay(ctx, env, control)
	return s
}

func (s *Store) openDatabase(ctx context.Context) bool {
	for err := s.database.open(s.options.FileSystem); err != nil; err = s.database.open(s.options.FileSystem) {
		if s.database.recordDiskError(err); !concurrency.Sleep(ctx, diskRetryInterval) {
			return false
		}
	}
	err := s.database.read(func(r *reader) error {
		key, err := r.seekKey(databaseKey{sequenceTable}, databaseKey{sequenceTable + 1}, true)
		if key != nil {
			s.lastSequence = decodeTime(key[1:])
		}
		return cmp.Or(err, r.loadNewestPositions())
	})
	if err == nil {
		err = s.migrateDatabase(ctx)
	}
	if err == nil {
		err = s.loadMembership()
	}
	if err != nil && ctx.Err() == nil {
		s.database.markFailed(err)
	}
	s.isOpen.Store(err == nil)
	return err == nil
}

func (s *Store) registerHandlers() {
	server, writers := s.env.Server, rpc.FromCapture.Or(rpc.FromRecord).Or(rpc.FromGateway)
	eventlog.WriteMethod.Handle(server, writers, s.handleWrite)
	eventlog.ExchangeStaysMethod.HandleAtTicks(server, rpc.FromCapture, new(eventlog.StayCache).ExchangeStays)
	eventlog.ListMethod.Handle(server, rpc.FromGateway,
		func(ctx context.Context, request eventlog.ListRequest) (eventlog.ReadResponse, error) {
			return readEvents(ctx, s, request.GroupVersion, request, (*reader).listRecords)
		})
	eventlog.ReplayMethod.Handle(server, rpc.FromGateway,
		func(ctx context.Context, request eventlog.ReplayRequest) (eventlog.ReadResponse, error) {
			return readEvents(ctx, s, request.GroupVersion, request, (*reader).replayRecords)
		})
	eventlog.GetMethod.Handle(server, rpc.FromGateway, s.handleGet)
	eventlog.GetGroupMethod.Handle(server, writers, func(context.Context, rpc.Empty) (cluster.EventGroup, error) {
		return s.replication.getMembership().Group, nil
	})
	listWritesMethod.Handle(server, rpc.FromRecord, s.handleListWrites)
	fetchWritesMethod.Handle(server, rpc.FromRecord, s.handleFetchWrites)
}

// checkOpen returns why the store cannot serve requests, or nil.
func (s *Store) checkOpen() error {
	if err := s.database.getFailure(); err != nil || s.isOpen.Load() {
		return err
	}
	if cause := s.database.lastDiskError.Load(); cause != nil {
		for errors.Unwrap(*cause) != nil { // The outer errors name a file, which differs with every attempt.
			cause = new(errors.Unwrap(*cause))
		}
		return fmt.Errorf("event database %s cannot be opened (%w): free space on that disk, or check it",
			s.options.Directory, *cause)
	}
	return errOpening
}

var errOpening = errors.New("the event database is being opened or migrated")

// GetAlarm returns a message for operators, or "" when the store works.
func (s *Store) GetAlarm() string {
	if err := s.checkOpen(); err != nil && !errors.Is(err, errOpening) {
		return err.Error()
	}
	return ""
}

// IsEvacuated reports whether a decommissioning node has left the event group and copied its snapshots to others.
func (s *Store) IsEvacuated() bool { return s.isEvacuated.Load() }

// Close stops the store.
func (s *Store) Close() error {
	s.cancel()
	s.group.Wait()
	s.client.Close()
	return s.database.close()
}

func (s *Store) handleWrite(ctx context.Context, request eventlog.WriteRequest) (rpc.Empty, error) {
	if err := cmp.Or(s.checkOpen(), checkWriter(rpc.GetPeer(ctx).Role, request)); err != nil {
		return rpc.Empty{}, err
	}
	if err := s.writeSlots.Acquire(ctx, 1); err != nil {
		return rpc.Empty{}, err
	}
	defer s.writeSlots.Release(1)
	var err error
	if request.SnapshotsOnly {
		err = s.writeSnapshots(request.Records)
	} else {
		err = s.WriteRecords(request.GroupVersion, request.Records)
	}
	if err == nil && s.options.BeforeSync != nil {
		err = s.options.BeforeSync()
	}
	return rpc.Empty{}, err
}

// checkWriter lets only gateways write what users did. Record nodes write only snapshots.
func checkWriter(role cluster.Role, request eventlog.WriteRequest) error {
	for index := range request.Records {
		eventType := request.Records[index].Event.Type
		isCameraEvent := eventType == cluster.EventAlert || eventType == cluster.EventGap
		if !eventType.IsStored() || role == cluster.RoleCapture && !isCameraEvent ||
			role == cluster.RoleRecord && !request.SnapshotsOnly {
			return status.Errorf(codes.PermissionDenied, "a %s node may not write an event of type %q", role, eventType)
		}
	}
	return nil
}

// WriteRecords stores records durably on this node, or returns eventlog.ErrOldGroup.
func (s *Store) WriteRecords(groupVersion int64, records []eventlog.Record) error {
	return s.commitRecords(records, func(t *transaction) error { return s.adoptVersion(t, groupVersion) })
}

// readEvents runs read unless the store has seen a version above groupVersion.
func readEvents[Request any](ctx context.Context, s *Store, groupVersion int64, request Request,
	read func(*reader, Request) (eventlog.ReadResponse, error)) (response eventlog.ReadResponse, err error) {
	if err := s.checkOpen(); err != nil {
		return response, err
	}
	if err := s.readSlots.Acquire(ctx, 1); err != nil {
		return response, err
	}
	defer s.readSlots.Release(1)
	if groupVersion < s.replication.getMembership().MinVersion {
		return response, eventlog.ErrOldGroup
	}
	isComplete := s.replication.isComplete.Load()
	err = s.database.read(func(r *reader) (err error) {
		response, err = read(r, request)
		return err
	})
	response.Restoring = !isComplete
	return response, err
}

func (s *Store) handleGet(ctx context.Context, request eventlog.GetRequest) (eventlog.ReadResponse, error) {
	if request.SnapshotKey != nil {
		return readEvents(ctx, s, math.MaxInt64, *request.SnapshotKey, (*reader).findSnapshot)
	}
	return readEvents(ctx, s, request.GroupVersion, request, (*reader).findAlert)
}
