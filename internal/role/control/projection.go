package control

import (
	"cmp"
	"slices"

	"github.com/faircam/faircam/internal/cluster"
)

// projectCamera returns what the view of a node holds of a camera, or nil. A record node gets only its
// own epochs: over a retention period it is in some nodeset of almost every camera, so whole cameras
// would make its view as large as a gateway's.
func projectCamera(camera *cluster.Camera, name string, role cluster.Role) *cluster.Camera {
	if camera == nil || role == cluster.RoleGateway || role == cluster.RoleCapture &&
		slices.Contains(camera.ListCaptureNodes(), name) {
		return camera
	}
	if role != cluster.RoleRecord {
		return nil
	}
	var epochs []cluster.Epoch
	for index := range camera.Epochs {
		if epoch := &camera.Epochs[index]; slices.Contains(epoch.Nodeset, name) {
			epochs = append(epochs, *epoch)
		}
	}
	if epochs == nil {
		return nil
	}
	return &cluster.Camera{
		ID: camera.ID, Revision: camera.Revision, AdmittedAt: camera.AdmittedAt, RemovedAt: camera.RemovedAt,
		ExpiredBefore: camera.ExpiredBefore, Holds: camera.Holds, ReleasedHolds: camera.ReleasedHolds,
		Losses: camera.Losses, Epochs: epochs, Removals: camera.Removals, MainURLChanges: camera.MainURLChanges,
		Spec:        cluster.CameraSpec{BitrateMbps: camera.Spec.BitrateMbps, Site: camera.Spec.Site, Retention: camera.Spec.Retention},
		SiteHistory: camera.SiteHistory, RetentionChange: camera.RetentionChange, BitrateHistory: camera.BitrateHistory,
		IsOverBudget: camera.IsOverBudget,
	}
}

// redactCamera removes the address and credentials of a camera for roles that do not connect to it.
func redactCamera(camera *cluster.Camera, role cluster.Role) *cluster.Camera {
	if role != cluster.RoleRecord && role != cluster.RoleDetect {
		return camera
	}
	redacted := *camera
	redacted.Spec = cluster.CameraSpec{
		Site: camera.Spec.Site, BitrateMbps: camera.Spec.BitrateMbps, Priority: camera.Spec.Priority,
		Retention: camera.Spec.Retention,
	}
	return &redacted
}

// listAffectedNodes returns, with repeats, the capture and record nodes that must learn of a change of a
// camera. previous or next may be nil.
func listAffectedNodes(previous, next *cluster.Camera) []string {
	previous, next = cmp.Or(previous, &cluster.Camera{}), cmp.Or(next, &cluster.Camera{})
	names := append(previous.ListCaptureNodes(), next.ListCaptureNodes()...)
	affectsAllEpochs := previous.RemovedAt != next.RemovedAt || !slices.Equal(previous.Holds, next.Holds) ||
		!slices.Equal(previous.ReleasedHolds, next.ReleasedHolds) || !slices.Equal(previous.Losses, next.Losses) ||
		previous.Spec.BitrateMbps != next.Spec.BitrateMbps || !slices.Equal(previous.MainURLChanges, next.MainURLChanges) ||
		previous.Spec.Site != next.Spec.Site || previous.RetentionChange != next.RetentionChange ||
		previous.IsOverBudget != next.IsOverBudget || !slices.Equal(previous.BitrateHistory, next.BitrateHistory)
	for before, after := previous.Epochs, next.Epochs; len(before)+len(after) > 0; {
		switch {
		case len(before) > 0 && len(after) > 0 && !affectsAllEpochs && areEpochsEqual(&before[0], &after[0]):
			before, after = before[1:], after[1:]
		case len(after) == 0 || len(before) > 0 && before[0].Number <= after[0].Number:
			names, before = append(names, before[0].Nodeset...), before[1:]
		default:
			names, after = append(names, after[0].Nodeset...), after[1:]
		}
	}
	return names
}

// areEpochsEqual compares the fields that can change and that record nodes use.
func areEpochsEqual(a, b *cluster.Epoch) bool {
	return a.Number == b.Number && slices.Equal(a.Nodeset, b.Nodeset) && (a.Seal == nil) == (b.Seal == nil) &&
		(a.Seal == nil || *a.Seal == *b.Seal)
}

// projectSettings leaves out the fields that change often for the roles that do not use them.
func projectSettings(settings cluster.Settings, role cluster.Role) cluster.Settings {
	if role == cluster.RoleRecord || role == cluster.RoleGateway {
		return settings
	}
	return cluster.Settings{
		Retention: settings.Retention, LeaderRevision: settings.LeaderRevision, Generation: settings.Generation,
		MayBeTrialRestore: settings.MayBeTrialRestore, ClusterVersion: settings.ClusterVersion,
	}
}
