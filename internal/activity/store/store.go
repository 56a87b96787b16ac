// Package store keeps a record node's part of the activity index, in a subdirectory of each video disk.
package store

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/faircam/faircam/internal/activity"
	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/base/vfs"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/node"
	"github.com/faircam/faircam/internal/cluster/rpc"
)

const (
	directoryName = "activity"
	// maxReadCount files of each kind are read at a time, which bounds the CPU and the seeks that searches take from recording.
	maxReadCount = 2
)

// Control is the part of *controlclient.Client that a Store uses.
type Control interface {
	activity.Membership
	GetNode(name string) (cluster.Node, bool)
	GetSettings() cluster.Settings
	FetchCameras(ctx context.Context, ids []string) ([]cluster.Camera, error)
}

// Disk is a video disk that works.
type Disk struct {
	Directory  string
	LimitBytes int64 // of the index
}

// Store answers the calls of package activity.
type Store struct {
	env         *node.Env
	control     Control
	fileSystem  vfs.FS
	listDisks   func() []Disk
	readSlots   map[activity.Kind]*semaphore.Weighted
	needsSpace  chan struct{}
	isEvacuated atomic.Bool
	disks       sync.Map // *disk by Disk.Directory
}

// Open returns a store that answers calls. Only the disks that listDisks returns at the time are used.
func Open(env *node.Env, control Control, fileSystem vfs.FS, listDisks func() []Disk) *Store {
	s := &Store{
		env: env, control: control, fileSystem: fileSystem, listDisks: listDisks, needsSpace: make(chan struct{}, 1),
		readSlots: map[activity.Kind]*semaphore.Weighted{
			activity.KindSeconds: semaphore.NewWeighted(maxReadCount), activity.KindThumbnail: semaphore.NewWeighted(maxReadCount),
		},
	}
	activity.AppendMethod.Handle(env.Server, slices.Concat(rpc.FromCapture, rpc.FromRecord), s.appendChunks)
	activity.SearchMethod.Handle(env.Server, rpc.FromGateway, s.search)
	activity.FindThumbnailMethod.Handle(env.Server, rpc.FromGateway, s.findThumbnail)
	return s
}

// Run deletes and evacuates until ctx ends. A hung disk can keep it from returning.
func (s *Store) Run(ctx context.Context) {
	var tasks sync.WaitGroup
	tasks.Go(func() { s.runDeletion(ctx) })
	s.runEvacuation(ctx)
	tasks.Wait()
}

// getDisks returns the disks that work, in a stable order.
func (s *Store) getDisks() (disks []*disk) {
	for _, listed := range s.listDisks() {
		found, exists := s.disks.Load(listed.Directory)
		if !exists {
			found, _ = s.disks.LoadOrStore(listed.Directory, newDisk(s.fileSystem, filepath.Join(listed.Directory, directoryName)))
		}
		disks = append(disks, found.(*disk))
		disks[len(disks)-1].limitBytes.Store(listed.LimitBytes)
	}
	return disks
}

func (s *Store) appendChunks(ctx context.Context, chunks []activity.Chunk) (rpc.Empty, error) {
	disks := s.getDisks()
	if len(disks) == 0 {
		return rpc.Empty{}, status.Error(codes.Unavailable, "no disk works")
	}
	for _, chunk := range chunks {
		if parsed, isValid := parseFileName(formatFileName(chunk.Key)); !isValid || parsed != chunk.Key {
			return rpc.Empty{}, status.Errorf(codes.InvalidArgument, "key %v names no file", chunk.Key)
		}
		target := disks[crc32.ChecksumIEEE([]byte(chunk.Key.Camera))%uint32(len(disks))]
		err := target.changeFiles(ctx, func() error {
			if s.isDecommissioning() { // Under the disk's lock, so that an evacuation misses nothing.
				return errors.New("the node is decommissioning")
			}
			return target.appendChunk(chunk)
		})
		if target.getExcessBytes(evictionStartShare) > 0 {
			concurrency.SendSignal(s.needsSpace)
		}
		if err != nil {
			return rpc.Empty{}, fmt.Errorf("%s: %w", target.directory, err)
		}
	}
	return rpc.Empty{}, nil
}

// readFiles passes each disk's file with that key to visit.
func (s *Store) readFiles(ctx context.Context, disks []*disk, key activity.Key, visit func(data []byte)) error {
	for _, source := range disks {
		if err := source.loadFiles(ctx); err != nil {
			return err
		}
		if _, exists := source.getState(key); !exists {
			continue
		}
		if err := s.readSlots[key.Kind].Acquire(ctx, 1); err != nil {
			return err
		}
		err := source.readFile(key, visit)
		s.readSlots[key.Kind].Release(1)
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *Store) search(ctx context.Context, query activity.Query) (results []activity.DayResult, _ error) {
	if duration := query.Interval.End.Sub(query.Interval.Start); duration < 0 || duration > activity.MaxSearchDuration {
		return nil, status.Errorf(codes.InvalidArgument, "the interval lasts %s: use at most %s", duration, activity.MaxSearchDuration)
	}
	disks, cipher := s.getDisks(), activity.NewCipher(s.env.Credentials.DataKey, query.Camera)
	for _, key := range activity.ListKeys(query.Camera, activity.KindSeconds, query.Interval) {
		if err := s.readFiles(ctx, disks, key, func(data []byte) {
			results = append(results, activity.NewDayResult(key.Start))
			cipher.SearchFile(data, &query, results[len(results)-1])
		}); err != nil {
			return nil, err
		}
	}
	return results, nil
}

func (s *Store) findThumbnail(ctx context.Context, query activity.ThumbnailQuery) (best activity.Thumbnail, _ error) {
	if duration := query.Interval.End.Sub(query.Interval.Start); duration < 0 || duration > activity.KindThumbnail.GetPeriod() {
		return best, status.Errorf(codes.InvalidArgument, "the interval lasts %s: use at most an hour", duration)
	}
	disks, cipher := s.getDisks(), activity.NewCipher(s.env.Credentials.DataKey, query.Camera)
	for _, key := range activity.ListKeys(query.Camera, activity.KindThumbnail, query.Interval) {
		if err := s.readFiles(ctx, disks, key, func(data []byte) { cipher.FindThumbnail(data, query, &best) }); err != nil {
			return best, err
		}
	}
	return best, nil
}
