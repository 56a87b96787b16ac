// Package retention makes a record node's store obey the expiry time and the holds that control has committed. It
// keeps that state on the data disks, and gives it back to a control plane that has lost it.
package retention

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"reflect"
	"slices"
	"sync/atomic"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/role/record/coded"
	"github.com/faircam/faircam/internal/role/record/volume"
)

// recordVersion precedes the CBOR of a stored controlclient.ControlSnapshot.
const recordVersion = 1

// Control is the part of *controlclient.Client that a Follower uses.
type Control interface {
	GetControlSnapshot() controlclient.ControlSnapshot
	MergeControlSnapshot(ctx context.Context, snapshot controlclient.ControlSnapshot) error
}

// Follower passes the control state to a store. One goroutine calls Update, HasPendingHold and SumLifetimeRevisions.
type Follower struct {
	name    string // of this node
	store   *volume.Store
	stripes *coded.Index
	// snapshot is what the store obeys, and policy its translation.
	snapshot controlclient.ControlSnapshot
	policy   volume.Policy
	// settings are those of snapshot, for other goroutines.
	settings atomic.Pointer[cluster.Settings]
	// newestVideo is the latest time that was found on the disks.
	newestVideo clock.Time
}

// NewFollower applies the newest snapshot on the store's disks, so that a node without control deletes only what control
// has already allowed.
func NewFollower(name string, store *volume.Store, stripes *coded.Index) (*Follower, error) {
	f, stored := &Follower{name: name, store: store, stripes: stripes, newestVideo: store.GetNewestVideo()}, store.GetRecoveredRecord()
	if stored.Revision == 0 {
		return f, nil
	}
	if len(stored.Data) == 0 || stored.Data[0] != recordVersion {
		return nil, errors.New("the control record on the disks has a later format version: upgrade faircam")
	}
	if err := controlclient.Decoder.Unmarshal(stored.Data[1:], &f.snapshot); err != nil {
		return nil, fmt.Errorf("decode the control record on the disks: %w", err)
	}
	f.newestVideo = max(f.newestVideo, clock.Time(stored.Revision*1000)) // A revision is a time in microseconds.
	f.policy = f.buildPolicy(f.snapshot, stored.Data)
	store.RestorePolicy(f.policy)
	f.settings.Store(new(f.snapshot.Settings))
	return f, nil
}

// Update applies control's view if it is newer than the snapshot. A new leader may have been restored from a backup, so
// it first gets the snapshot's revision and whatever the view lacks. Until that succeeds, the store obeys the snapshot's
// expiry time and the holds of both.
func (f *Follower) Update(ctx context.Context, control Control) error {
	view := control.GetControlSnapshot()
	if view.Revision <= f.snapshot.Revision {
		return nil
	}
	knownLeader := f.snapshot.Settings.LeaderRevision
	for f.snapshot.Revision != 0 && view.Settings.LeaderRevision != knownLeader {
		interim := f.policy
		interim.Holds = listHolds(slices.Concat(f.snapshot.Cameras, view.Cameras))
		f.store.RestorePolicy(interim)
		if err := control.MergeControlSnapshot(ctx, findDifference(f.snapshot, view)); err != nil {
			return fmt.Errorf("merge the control record: %w", err)
		}
		knownLeader, view = view.Settings.LeaderRevision, control.GetControlSnapshot()
	}
	data, err := cbor.Marshal(view)
	if err != nil {
		return fmt.Errorf("encode the control record: %w", err)
	}
	f.snapshot, f.policy = view, f.buildPolicy(view, append([]byte{recordVersion}, data...))
	f.settings.Store(&view.Settings)
	f.store.SetPolicy(f.policy)
	return nil
}

// GetSettings returns the settings that the store obeys. Unlike those of the view, they are never from a restored
// leader that has not seen this node's snapshot. It is safe for concurrent use.
func (f *Follower) GetSettings() cluster.Settings {
	return *cmp.Or(f.settings.Load(), &cluster.Settings{})
}

// HasPendingHold reports whether control waits for a record node to store a hold of this node's cameras.
func (f *Follower) HasPendingHold() bool {
	return slices.ContainsFunc(f.snapshot.Cameras, func(camera *cluster.Camera) bool {
		return slices.ContainsFunc(camera.Holds, func(hold cluster.Hold) bool { return hold.IsPending })
	})
}

// SumLifetimeRevisions returns a value that changes with the retention and the holds of the cameras that have coded epochs.
func (f *Follower) SumLifetimeRevisions() (sum int64) {
	for _, camera := range f.snapshot.Cameras {
		if !camera.HasCodedEpoch() {
			continue
		}
		sum += camera.RetentionChange.Revision + f.snapshot.Settings.RetentionRevision
		for _, hold := range camera.Holds {
			if sum += hold.Revision; hold.IsPending { // Until then, an encoder may drop a copy that a round has counted.
				sum++
			}
		}
	}
	return sum
}

// findDifference returns snapshot with only the cameras and access copies that differ from those of view.
func findDifference(snapshot, view controlclient.ControlSnapshot) controlclient.ControlSnapshot {
	cameras, copies := map[string]*cluster.Camera{}, map[string]string{}
	for _, camera := range view.Cameras {
		cameras[camera.ID] = camera
	}
	for _, document := range view.AccessCopies {
		copies[document.Key] = string(document.Value)
	}
	snapshot.Cameras = slices.DeleteFunc(slices.Clone(snapshot.Cameras), func(camera *cluster.Camera) bool {
		return reflect.DeepEqual(camera, cameras[camera.ID])
	})
	snapshot.AccessCopies = slices.DeleteFunc(slices.Clone(snapshot.AccessCopies), func(document controlclient.Document) bool {
		return copies[document.Key] == string(document.Value)
	})
	return snapshot
}

func (f *Follower) buildPolicy(snapshot controlclient.ControlSnapshot, data []byte) volume.Policy {
	weights, rates, unexpiredEpochs := map[string]int{}, map[string]float64{}, map[string][]uint32{}
	expiries, windows := map[string]volume.CameraExpiry{}, map[string]map[uint32]time.Duration{}
	formerRates, overBudgetCameras := map[string][]volume.FormerRate{}, map[string]bool{}
	for _, camera := range snapshot.Cameras {
		expiryTime := snapshot.Settings.ResolveCamera(camera).ExpiryTime
		if camera.Spec.Retention != 0 || expiryTime != snapshot.Settings.ExpiryTime {
			expiries[camera.ID] = volume.CameraExpiry{OwnRetention: camera.Spec.Retention, Time: expiryTime}
		}
		weights[camera.ID] = int(math.Ceil(camera.Spec.BitrateMbps))
		rates[camera.ID] = camera.Spec.BitrateMbps * 1e6 / 8
		for _, former := range camera.BitrateHistory {
			formerRates[camera.ID] = append(formerRates[camera.ID], volume.FormerRate{BytesPerSecond: former.Mbps * 1e6 / 8, Until: former.Until})
		}
		if camera.IsOverBudget {
			overBudgetCameras[camera.ID] = true
		}
		for _, epoch := range camera.Epochs {
			if epoch.Parity != nil && epoch.Parity.Encoder == f.name && epoch.Seal == nil {
				if windows[camera.ID] == nil {
					windows[camera.ID] = map[uint32]time.Duration{}
				}
				windows[camera.ID][epoch.Number] = epoch.Parity.Window
			}
			if !epoch.HasEndedBy(expiryTime) {
				unexpiredEpochs[camera.ID] = append(unexpiredEpochs[camera.ID], epoch.Number)
			}
		}
	}
	return volume.Policy{
		ExpiryTime: snapshot.Settings.ExpiryTime, Retention: snapshot.Settings.Retention, Holds: listHolds(snapshot.Cameras),
		Weights: weights, BytesPerSecond: rates, FormerRates: formerRates, OverBudgetCameras: overBudgetCameras,
		UnexpiredEpochs: unexpiredEpochs,
		CameraExpiries:  expiries, JournalWindows: windows, Record: volume.Record{Revision: snapshot.Revision, Data: data},
	}
}

// listHolds returns the held intervals by camera, in an order that does not depend on the order of the holds.
func listHolds(cameras []*cluster.Camera) map[string][]clock.Interval {
	holds := map[string][]clock.Interval{}
	for _, camera := range cameras {
		for _, hold := range camera.Holds {
			holds[camera.ID] = append(holds[camera.ID], hold.Interval)
		}
	}
	for id, intervals := range holds {
		slices.SortFunc(intervals, func(a, b clock.Interval) int {
			return cmp.Or(cmp.Compare(a.Start, b.Start), cmp.Compare(a.End, b.End))
		})
		holds[id] = slices.Compact(intervals)
	}
	return holds
}
