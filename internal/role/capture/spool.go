package capture

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/faircam/faircam/internal/base/bufferpool"
	"github.com/faircam/faircam/internal/base/fairqueue"
	"github.com/faircam/faircam/internal/base/vfs"
	"github.com/faircam/faircam/internal/media/segment"
)

const spoolQuantumBytes = 512 << 10

// spoolWorkerCount covers 200 cameras whose segments each wait 80 ms for the record nodes of a remoteSpool.
const spoolWorkerCount = 16

var errSpoolFull = errors.New("the spool is full: restore two record nodes or raise --spool-quota")

// spoolFile locates a segment in the spool. The zero value is no file.
type spoolFile struct {
	path   string
	header segment.Header // as stored
}

func (f spoolFile) exists() bool { return f.header.Camera != "" }

// spool keeps unacknowledged segments on the local disk. Each file is one segment: its versioned
// header, then its encrypted body. The authentication tag reveals a torn file.
type spool struct {
	fileSystem vfs.FS
	directory  string
	quota      int64
	cipher     *segment.Cipher
	logger     *slog.Logger
	queue      *fairqueue.Queue[func()]
	remote     remoteSpool // set before run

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
		group.Go(func() {
			for job, err := s.queue.Pop(ctx); err == nil; job, err = s.queue.Pop(ctx) {
				job.Item()
				s.queue.Done(job, job.Cost)
			}
		})
	}
	group.Wait()
}

// listFiles returns what an earlier process left outside pages.
func (s *spool) listFiles() ([]spoolFile, error) {
	if err := s.fileSystem.MakeDirectory(s.directory); err != nil {
		return nil, fmt.Errorf("create spool: %w", err)
	}
	files, err := s.readHeaders(s.directory)
	s.usedBytes.Add(sumUsedBytes(files))
	return files, err
}

// readHeaders returns the files in directory, and removes those that have no valid header.
func (s *spool) readHeaders(directory string) (files []spoolFile, _ error) {
	names, err := s.fileSystem.ListDirectory(directory)
	if err != nil {
		return nil, fmt.Errorf("list spool: %w", err)
	}
	for _, name := range names {
		if strings.HasPrefix(name, pageGroupPrefix) {
			continue
		}
		path := filepath.Join(directory, name)
		header, err := s.readHeader(path)
		if errors.Is(err, segment.ErrCorrupt) {
			s.reportError(errors.Join(err, s.fileSystem.Remove(path)))
		} else if err != nil {
			s.reportError(err)
		} else {
			files = append(files, spoolFile{path: path, header: header})
		}
	}
	return files, nil
}

// writeSegment encrypts and stores plaintext, and releases its body.
func (s *spool) writeSegment(plaintext segment.Segment) (_ spoolFile, err error) {
	defer func() { plaintext.Body.Release() }()
	path := filepath.Join(s.directory, rand.Text())
	if s.usedBytes.Add(getSpoolFileSize(plaintext.Header)) > s.quota {
		s.usedBytes.Add(-getSpoolFileSize(plaintext.Header))
		return spoolFile{path: path, header: plaintext.Header}, s.writeRemoteSegment(path, plaintext)
	}
	s.cipher.Encrypt(&plaintext)
	err = vfs.ReplaceFile(s.fileSystem, path, segment.AppendHeader(nil, plaintext.Header), plaintext.Body.Bytes)
	if err != nil {
		s.usedBytes.Add(-getSpoolFileSize(plaintext.Header))
	}
	return spoolFile{path: path, header: plaintext.Header}, err
}

// readSegment returns the plaintext of stored. The caller releases its body.
func (s *spool) readSegment(stored spoolFile) (segment.Segment, error) {
	if stored.isRemote() {
		return s.readRemoteSegment(stored)
	}
	file, err := s.fileSystem.Open(stored.path, 0)
	if err != nil {
		return segment.Segment{}, err
	}
	defer file.Close()
	result := segment.Segment{
		Header: stored.header, Body: bufferpool.Get(int(stored.header.Size) + segment.CipherOverhead),
	}
	if _, err = file.ReadAt(result.Body.Bytes, int64(len(segment.AppendHeader(nil, stored.header)))); err == nil {
		err = s.cipher.Decrypt(&result)
	}
	if err != nil {
		result.Body.Release()
		return segment.Segment{}, fmt.Errorf("read spool file %s: %w", stored.path, err)
	}
	return result, nil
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
	if err == nil && header.Size > segment.MaxBodySize {
		err = fmt.Errorf("%w: spool file %s declares %d bytes", segment.ErrCorrupt, path, header.Size)
	}
	return header, err
}

func (s *spool) removeSegment(stored spoolFile) {
	if !stored.isRemote() {
		s.usedBytes.Add(-getSpoolFileSize(stored.header))
	}
	if err := s.fileSystem.Remove(stored.path); err != nil {
		s.reportError(err)
	}
	s.removeEmptyDirectories(filepath.Dir(stored.path))
}

// scheduleRemoval does not block. A file that outlives the process is offered to the log again, which has it.
func (s *spool) scheduleRemoval(camera string, stored spoolFile) {
	s.scheduleJob(camera, func() { s.removeSegment(stored) })
}

func (s *spool) scheduleJob(camera string, job func()) {
	if !s.queue.TryPush(camera, job, 1) {
		go job()
	}
}

func (s *spool) reportError(err error) {
	errorCount := s.errorCount.Add(1)
	s.logLimiter.Do(func() { s.logger.Error("spool operation failed", "error", err, "error_count", errorCount) })
}

func getSpoolFileSize(header segment.Header) int64 {
	return vfs.RoundUp(int64(header.Size) + segment.MaxHeaderSize + segment.CipherOverhead)
}
