package analysis

import (
	"context"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/faircam/faircam/internal/eventlog"
)

// An owner keeps a copy of its scene in the memory of record nodes, for a successor that cannot ask it. The copy is a stay
// report under a key of its own and without a node, so each of them has one for the camera.

const (
	sceneCopyInterval  = 30 * time.Second
	sceneCopyRetention = time.Hour
	// maxSceneCopyCount bounds the copies that a node sends in one second.
	maxSceneCopyCount = 16
)

type sceneCopyState struct {
	isInherited bool // the lane has finished asking for its predecessor's scene, and can replace the copy
	copiedAt    time.Time
	isOutdated  bool // see motion.Analyzer.IsCopyOutdated
}

func getSceneKey(cameraID string) string { return "scene/" + cameraID }

// readSceneCopy returns the newest copy, or the zero value if no record node has one.
func (d *Dispatcher) readSceneCopy(ctx context.Context, cameraID string) (newest scene, _ error) {
	key := getSceneKey(cameraID)
	reports, err := d.publisher.ExchangeStays(ctx, eventlog.StayExchange{Cameras: []string{key}, Retention: sceneCopyRetention, PrefersReports: true})
	for _, data := range reports[key] {
		var copied scene
		if cbor.Unmarshal(data, &copied) == nil && copied.CopiedAt >= newest.CopiedAt {
			newest = copied
		}
	}
	return newest, err
}

// copyScenes replaces the oldest copies that are due.
func (d *Dispatcher) copyScenes() {
	var lanes []*Lane
	d.mutex.Lock()
	for lane := range d.lanes {
		state := &lane.sceneCopy
		if lane.alerts.isOwner && state.isInherited && (state.isOutdated || time.Since(state.copiedAt) >= sceneCopyInterval) {
			lanes = append(lanes, lane)
		}
	}
	slices.SortFunc(lanes, func(a, b *Lane) int { return a.sceneCopy.copiedAt.Compare(b.sceneCopy.copiedAt) })
	lanes = lanes[:min(len(lanes), maxSceneCopyCount)]
	for _, lane := range lanes {
		lane.sceneCopy.copiedAt, lane.sceneCopy.isOutdated = time.Now(), false
	}
	d.mutex.Unlock()
	if len(lanes) == 0 {
		return
	}
	exchange := eventlog.StayExchange{Reports: map[string][]byte{}, Retention: sceneCopyRetention}
	for _, lane := range lanes {
		s := &lane.pictures
		s.mutex.Lock()
		key, copied := getSceneKey(lane.camera.ID), scene{
			View: s.blindness.GetView(), SpecChecksum: s.computeSpecChecksum(), Background: s.motion.ExportBackground(),
			CopiedAt: d.config.Clock.Now(),
		}
		s.mutex.Unlock()
		d.savedScenes.setScene(lane.camera.ID, savedScene{copied, copied.CopiedAt})
		if data, err := cbor.Marshal(copied); err == nil {
			exchange.Reports[key] = data
		}
	}
	if _, err := d.publisher.ExchangeStays(d.ctx, exchange); err != nil {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		for _, lane := range lanes {
			lane.sceneCopy.copiedAt = time.Time{}
		}
	}
}
