package store

import (
	"context"
	"time"

	"golang.org/x/time/rate"

	"github.com/faircam/faircam/internal/activity"
	"github.com/faircam/faircam/internal/base/tick"
	"github.com/faircam/faircam/internal/cluster"
)

const (
	evacuationCheckInterval = time.Second
	// maxChunkBytes lets a slow link carry a chunk within a call's timeout.
	maxChunkBytes = 1 << 20
)

// IsEvacuated reports whether a decommissioning node has copied its files to two others.
func (s *Store) IsEvacuated() bool { return s.isEvacuated.Load() }

func (s *Store) isDecommissioning() bool {
	self, _ := s.control.GetNode(s.env.Config.Name)
	return self.State == cluster.NodeDecommissioning
}

func (s *Store) runEvacuation(ctx context.Context) {
	sender, warningLog := activity.NewSender(s.env.Client, s.control), rate.Sometimes{Interval: time.Minute}
	isCopied := map[string]bool{} // by path
	for tick.Sleep(ctx, evacuationCheckInterval) {
		if !s.isDecommissioning() {
			clear(isCopied)
			s.isEvacuated.Store(false)
		} else if !s.isEvacuated.Load() {
			err := s.copyFiles(ctx, sender, isCopied)
			if s.isEvacuated.Store(err == nil); err != nil {
				warningLog.Do(func() { s.env.Logger.Warn("the search index is not evacuated yet", "error", err) })
			}
		}
	}
}

// copyFiles omits a file that cannot be read, which has its other copy.
func (s *Store) copyFiles(ctx context.Context, sender *activity.Sender, isCopied map[string]bool) error {
	for _, source := range s.getDisks() {
		if err := source.changeFiles(ctx, func() error { return nil }); err != nil { // An append in progress ends first.
			return err
		}
		for key := range source.listFiles() {
			var chunks []activity.Chunk
			if !isCopied[source.getPath(key)] {
				_ = source.readFile(key, func(data []byte) { chunks = splitFile(key, data) })
			}
			for _, chunk := range chunks {
				if err := sender.SendChunks(ctx, []activity.Chunk{chunk}); err != nil {
					return err
				}
			}
			isCopied[source.getPath(key)] = true
		}
	}
	return nil
}

func splitFile(key activity.Key, data []byte) (chunks []activity.Chunk) {
	for block := range activity.SplitBlocks(data) {
		if len(chunks) == 0 || len(chunks[len(chunks)-1].Data) >= maxChunkBytes {
			chunks = append(chunks, activity.Chunk{Key: key})
		}
		chunks[len(chunks)-1].Data = append(chunks[len(chunks)-1].Data, block...)
	}
	return chunks
}
