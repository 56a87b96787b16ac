package capture

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/faircam/faircam/internal/base/bufferpool"
	"github.com/faircam/faircam/internal/base/fairqueue"
	"github.com/faircam/faircam/internal/base/vfs"
	"github.com/faircam/faircam/internal/videolog/segment"
)

const spoolQuantumBytes = 512 << 10

const spoolWorkerCount = 4

var errSpoolFull = errors.New("the spool is full: restore two record nodes or raise --spool-quota")

// spool keeps unacknowledged segments on the local disk. Each file is one segment: its versioned
// header, then its encrypted body. The authentication tag reveals a torn file.
type spool struct {
	fileSystem vfs.FS
	directory  string
	quota      int64
	cipher     *segment.Cipher
	logger     *slog.Logger
	queue      *fairqueue.Queue[func()]

	usedBytes  atomic.Int64
	errorCount atomic.Uint64
	logLimiter rate.Sometimes
}

func newSpool(fileSystem vfs.FS, directory string, quota int64, cipher *segment.Cipher, logger *slog.Logger) *spool {
	return &spool{
		fileSystem: fileSystem, directory: directory, quota: quota, cipher: cipher, logger: logger,
		queue:      fairqueue.NewQueue[func()](fairqueue.Config{Quantum: spoolQuantumBytes}),
		logLimiter: rate.Sometimes{Interval: time.Second},
	}
}

func (s *spool) run(ctx context.Context) {
	var group sync.WaitGroup
	for range spoolWorkerCount {
		group.Go(func() { serveJobs(ctx, s.queue, func(job func()) { job() }) })
	}
	group.Wait()
}

// recoverBacklogs returns what an earlier process left, one backlog per camera.
func (s *spool) recoverBacklogs() (map[string]*backlog, error) {
	if err := s.fileSystem.MakeDirectory(s.directory); err != nil {
		return nil, fmt.Errorf("create spool: %w", err)
	}
	names, err := s.fileSystem.ListDirectory(s.directory)
	if err != nil {
		return nil, fmt.Errorf("list spool: %w", err)
	}
	backlogs := map[string]*backlog{}
	for _, name := range names {
		path := filepath.Join(s.directory, name)
		header, err := s.readHeader(path)
		if err != nil {
			s.reportError(errors.Join(err, s.fileSystem.Remove(path)))
			continue
		}
		if backlogs[header.Camera] == nil {
			backlogs[header.Camera] = newBacklog(header.Camera, s)
		}
		recovered := backlogs[header.Camera]
		recovered.entries = append(recovered.entries, &backlogEntry{
			Segment: segment.Segment{Header: header}, path: path, isEncoded: true,
		})
		s.usedBytes.Add(getSpoolFileSize(header))
	}
	for _, recovered := range backlogs {
		slices.SortFunc(recovered.entries, func(a, b *backlogEntry) int { return cmp.Compare(a.Start, b.Start) })
	}
	return backlogs, nil
}

// writeSegment encrypts and stores plaintext, and releases its body.
func (s *spool) writeSegment(plaintext segment.Segment) (path string, err error) {
	defer func() { plaintext.Body.Release() }()
	path = filepath.Join(s.directory, rand.Text())
	if s.usedBytes.Add(getSpoolFileSize(plaintext.Header)) > s.quota {
		err = errSpoolFull
	} else {
		s.cipher.Seal(&plaintext)
		err = vfs.ReplaceFile(s.fileSystem, path, segment.AppendHeader(nil, plaintext.Header), plaintext.Body.Bytes)
	}
	if err != nil {
		s.usedBytes.Add(-getSpoolFileSize(plaintext.Header))
	}
	return path, err
}

func (s *spool) readSegment(path string) (segment.Segment, error) {
	content, err := vfs.ReadFile(s.fileSystem, path)
	if err != nil {
		return segment.Segment{}, err
	}
	header, body, err := segment.ParseHeader(content)
	if err != nil {
		return segment.Segment{}, err
	}
	result := segment.Segment{Header: header, Body: bufferpool.Copy(body)}
	err = s.cipher.Open(&result)
	return result, err
}

func (s *spool) readHeader(path string) (segment.Header, error) {
	file, err := s.fileSystem.Open(path, 0)
	if err != nil {
		return segment.Header{}, err
	}
	defer file.Close()
	prefix, err := io.ReadAll(io.NewSectionReader(file, 0, segment.MaxHeaderSize))
	if err != nil {
		return segment.Header{}, err
	}
	header, _, err := segment.ParseHeader(prefix)
	return header, err
}

func (s *spool) removeSegment(path string, header segment.Header) {
	s.usedBytes.Add(-getSpoolFileSize(header))
	if err := s.fileSystem.Remove(path); err != nil {
		s.reportError(err)
	}
}

func (s *spool) reportError(err error) {
	errorCount := s.errorCount.Add(1)
	s.logLimiter.Do(func() { s.logger.Error("spool operation failed", "error", err, "error_count", errorCount) })
}

func getSpoolFileSize(header segment.Header) int64 {
	return vfs.RoundUp(int64(header.Size) + segment.MaxHeaderSize + segment.CipherOverhead)
}
