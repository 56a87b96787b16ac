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

	"github.com/fxamacker/cbor/v2"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/role/record/volume"
)

// recordVersion precedes the CBOR of a stored controlclient.Record.
const recordVersion = 1

// Control is the part of *controlclient.Client that a Follower uses.
type Control interface {
	GetRecord() controlclient.Record
	MergeRecord(ctx context.Context, record controlclient.Record) error
}

// Follower passes the control state to a store. One goroutine calls Update and HasPendingHold.
type Follower struct {
	store *volume.Store
	// record is what the store obeys, and policy its translation.
	record controlclient.Record
	policy volume.Policy
	// settings are those of record, for other goroutines.
	settings atomic.Pointer[cluster.Settings]
	// newestVideo is the latest time that was found on the disks.
	newestVideo clock.Time
}

// NewFollower applies the newest record on the store's disks, so that a node without control deletes only what control
// has already allowed.
func NewFollower(store *volume.Store) (*Follower, error) {
	f, stored := &Follower{store: store, newestVideo: store.GetNewestVideo()}, store.GetRecoveredRecord()
	if stored.Revision == 0 {
		return f, nil
	}
	if len(stored.Data) == 0 || stored.Data[0] != recordVersion {
		return nil, errors.New("the control record on the disks has a later format version: upgrade faircam")
	}
	if err := controlclient.Decoder.Unmarshal(stored.Data[1:], &f.record); err != nil {
		return nil, fmt.Errorf("decode the control record on the disks: %w", err)
	}
	f.newestVideo = max(f.newestVideo, clock.Time(stored.Revision*1000)) // A revision is a time in microseconds.
	f.policy = buildPolicy(f.record, stored.Data)
	store.RestorePolicy(f.policy)
	f.settings.Store(new(f.record.Settings))
	return f, nil
}

// Update applies control's view if it is newer than the record. A new leader may have been restored from a backup, so
// it first gets the record's revision and whatever the view lacks. Until that succeeds, the store obeys the record's
// expiry time and the holds of both.
func (f *Follower) Update(ctx context.Context, control Control) error {
	view := control.GetRecord()
	if view.Revision <= f.record.Revision {
		return nil
	}
	knownLeader := f.record.Settings.LeaderRevision
	for f.record.Revision != 0 && view.Settings.LeaderRevision != knownLeader {
		interim := f.policy
		interim.Holds = listHolds(slices.Concat(f.record.Cameras, view.Cameras))
		f.store.RestorePolicy(interim)
		if err := control.MergeRecord(ctx, findDifference(f.record, view)); err != nil {
			return fmt.Errorf("merge the control record: %w", err)
		}
		knownLeader, view = view.Settings.LeaderRevision, control.GetRecord()
	}
	data, err := cbor.Marshal(view)
	if err != nil {
		return fmt.Errorf("encode the control record: %w", err)
	}
	f.record, f.policy = view, buildPolicy(view, append([]byte{recordVersion}, data...))
	f.settings.Store(&view.Settings)
	f.store.SetPolicy(f.policy)
	return nil
}

// GetSettings returns the settings that the store obeys. Unlike those of the view, they are never from a restored
// leader that has not seen this node's record. It is safe for concurrent use.
func (f *Follower) GetSettings() cluster.Settings {
	return *cmp.Or(f.settings.Load(), &cluster.Settings{})
}

// HasPendingHold reports whether control waits for a record node to store a hold of this node's cameras.
func (f *Follower) HasPendingHold() bool {
	return slices.ContainsFunc(f.record.Cameras, func(camera *cluster.Camera) bool {
		return slices.ContainsFunc(camera.Holds, func(hold cluster.Hold) bool { return hold.IsPending })
	})
}

// findDifference returns record with only the cameras and access copies that differ from those of view.
func findDifference(record, view controlclient.Record) controlclient.Record {
	cameras, copies := map[string]*cluster.Camera{}, map[string]string{}
	for _, camera := range view.Cameras {
		cameras[camera.ID] = camera
	}
	for _, document := range view.AccessCopies {
		copies[document.Key] = string(document.Value)
	}
	record.Cameras = slices.DeleteFunc(slices.Clone(record.Cameras), func(camera *cluster.Camera) bool {
		return reflect.DeepEqual(camera, cameras[camera.ID])
	})
	record.AccessCopies = slices.DeleteFunc(slices.Clone(record.AccessCopies), func(document controlclient.Document) bool {
		return copies[document.Key] == string(document.Value)
	})
	return record
}

func buildPolicy(record controlclient.Record, data []byte) volume.Policy {
	weights, rates, unexpiredEpochs := map[string]int{}, map[string]float64{}, map[string][]uint32{}
	expiries := map[string]volume.CameraExpiry{}
	for _, camera := range record.Cameras {
		expiryTime := record.Settings.ResolveCamera(camera).ExpiryTime
		if camera.Spec.Retention != 0 || expiryTime != record.Settings.ExpiryTime {
			expiries[camera.ID] = volume.CameraExpiry{OwnRetention: camera.Spec.Retention, Time: expiryTime}
		}
		weights[camera.ID] = int(math.Ceil(camera.Spec.BitrateMbps))
		rates[camera.ID] = camera.Spec.BitrateMbps * 1e6 / 8
		for _, epoch := range camera.Epochs {
			if !epoch.HasEndedBy(expiryTime) {
				unexpiredEpochs[camera.ID] = append(unexpiredEpochs[camera.ID], epoch.Number)
			}
		}
	}
	return volume.Policy{
		ExpiryTime: record.Settings.ExpiryTime, Retention: record.Settings.Retention, Holds: listHolds(record.Cameras),
		Weights: weights, BytesPerSecond: rates, UnexpiredEpochs: unexpiredEpochs,
		CameraExpiries: expiries, Record: volume.Record{Revision: record.Revision, Data: data},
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
