package record

import (
	"context"

	activitystore "github.com/faircam/faircam/internal/activity/store"
	"github.com/faircam/faircam/internal/base/vfs"
)

// The search index takes up to one part in activityDivisor of each disk's quota, beside that quota. It needs about a fifth
// of that for cameras of 4 Mbit/s.
const activityDivisor = 100

// startActivityStore does not wait for the store when ctx ends, since a disk can hang and the index is never synced.
func (r *role) startActivityStore(ctx context.Context, control activitystore.Control) {
	var fileSystem vfs.FS = vfs.OS{}
	if r.faulty != nil {
		fileSystem = r.faulty
	}
	store := activitystore.Open(r.env, control, fileSystem, func() (disks []activitystore.Disk) {
		for _, disk := range r.store.GetStatus() {
			if disk.Failure == nil {
				disks = append(disks, activitystore.Disk{Directory: disk.Directory, LimitBytes: disk.LimitBytes / activityDivisor})
			}
		}
		return disks
	})
	r.activity.Store(store)
	go store.Run(ctx)
}

func (r *role) isActivityEvacuated() bool {
	store := r.activity.Load()
	return store != nil && store.IsEvacuated()
}
