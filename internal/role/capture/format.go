package capture

import (
	"context"
	"slices"

	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/cluster"
)

// waitForFormatSupport sets canStoreTimeError once every node reads segment headers that have a time error.
func (s *services) waitForFormatSupport(ctx context.Context) {
	isOutdated := func(node cluster.Node) bool { return node.State != cluster.NodeRemoved && node.FormatVersion == 0 }
	for {
		nodes, err := s.control.FetchNodes(ctx)
		if err == nil && !slices.ContainsFunc(nodes, isOutdated) {
			s.canStoreTimeError.Store(true)
			return
		}
		if !concurrency.Sleep(ctx, handoverTimeout) {
			return
		}
	}
}
