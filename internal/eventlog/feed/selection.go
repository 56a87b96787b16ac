package feed

import (
	"context"
	"maps"
	"slices"

	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/eventlog"
)

// maxSelectedCameras bounds the sum of the subscriptions' camera counts. Above it, a gateway receives all events.
const maxSelectedCameras = 2048

// cameraSelection is the cameras whose transient events a gateway's consumers need. It is immutable.
type cameraSelection struct {
	cameras  map[string]bool // empty selects all
	version  uint64
	replaced chan struct{}
}

// updateSelection requires the mutex.
func (f *Feed) updateSelection() {
	cameras, totalCount := map[string]bool{}, 0
	for subscription := range f.subscriptions {
		if !slices.ContainsFunc(transientTypes, subscription.hasType) {
			continue
		}
		totalCount += len(subscription.cameras)
		if len(subscription.cameras) == 0 || totalCount > maxSelectedCameras {
			clear(cameras)
			break
		}
		maps.Copy(cameras, subscription.cameras)
	}
	if !maps.Equal(cameras, f.selection.cameras) {
		close(f.selection.replaced)
		f.selection = cameraSelection{cameras, f.selection.version + 1, make(chan struct{})}
	}
}

func (f *Feed) getSelection() cameraSelection {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.selection
}

// sendSelections keeps the selection of one transient stream, which started with initial, current until ctx ends.
// Without a selection, the cluster's work would grow with cameras times gateways.
func (f *Feed) sendSelections(ctx context.Context, address string, initial eventlog.SelectRequest) {
	for ctx.Err() == nil {
		selection := f.getSelection()
		if selection.version > initial.Version &&
			f.sendSelection(ctx, address, eventlog.SelectRequest{
				StreamID: initial.StreamID, Version: selection.version, Cameras: selection.cameras,
			}) != nil {
			concurrency.Sleep(ctx, pollInterval)
			continue
		}
		select {
		case <-selection.replaced:
		case <-ctx.Done():
		}
	}
}

func (f *Feed) sendSelection(ctx context.Context, address string, request eventlog.SelectRequest) error {
	ctx, cancel := context.WithTimeout(ctx, eventlog.StreamTimeout)
	defer cancel()
	_, err := eventlog.SelectCamerasMethod.Call(ctx, f.env.Client, address, request)
	return err
}
