package up

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/faircam/faircam/internal/cli/launcher"
)

const (
	maxCellCount = 300
	// maxConcurrentStarts cells start at once, so that each stays within the launcher's timeout.
	maxConcurrentStarts = 4
)

// startCells starts cellCount clusters like the hub, enrolls them and adds them to hub.Cells, also after an error.
func startCells(ctx context.Context, hub *launcher.Cluster, hubOptions launcher.Options, cellCount int) error {
	cells := make([]*launcher.Cluster, cellCount)
	starts, ctx := errgroup.WithContext(ctx)
	starts.SetLimit(maxConcurrentStarts)
	for index := range cells {
		starts.Go(func() (err error) {
			options := hubOptions
			options.CellName, options.Listen = fmt.Sprint("cell-", index), ""
			options.DataDir = filepath.Join(hub.DataDir, "cells", options.CellName)
			if err := cmp.Or(ctx.Err(), os.MkdirAll(options.DataDir, 0o700)); err != nil {
				return err
			}
			if cells[index], err = launcher.Start(ctx, options); err != nil {
				return fmt.Errorf("start %s: %w", options.CellName, err)
			}
			return cmp.Or(cells[index].WriteDescription(), hub.EnrollCell(ctx, cells[index]))
		})
	}
	err := starts.Wait()
	hub.Cells = slices.DeleteFunc(cells, func(cell *launcher.Cluster) bool { return cell == nil })
	return err
}

// stopClusters stops the cluster before its cells, so that it reports none of them as unreachable.
func stopClusters(cluster *launcher.Cluster) {
	cluster.Stop()
	var stops sync.WaitGroup
	for _, cell := range cluster.Cells {
		stops.Go(cell.Stop)
	}
	stops.Wait()
}

// listRecordingClusters returns the clusters that get simulated cameras.
func listRecordingClusters(cluster *launcher.Cluster) []*launcher.Cluster {
	if len(cluster.Cells) > 0 {
		return cluster.Cells
	}
	return []*launcher.Cluster{cluster}
}

// qualifyCameraID returns the ID that a simulated camera has in cluster.
func qualifyCameraID(cluster *launcher.Cluster, id string) string {
	if cluster.CellName == "" {
		return id
	}
	return cluster.CellName + "." + id
}
