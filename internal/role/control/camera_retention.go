package control

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
)

// checkCameraRetention refuses the retention of put if it is invalid, is one distinct value too many, or needs a
// confirmation that put lacks. stored has no ID for a new camera.
func (r *retentionPolicy) checkCameraRetention(stored *cluster.Camera, put *controlclient.CameraPut) *controlclient.Error {
	own, settings := put.Spec.Retention, r.store.header.Settings
	if own == stored.Spec.Retention {
		return nil
	}
	if own != 0 && own < time.Second || own > time.Duration(cluster.MaxRetention) {
		return controlclient.ErrInvalid.WithMessage("retention %s is invalid: use 1s to %s", own, cluster.MaxRetention)
	}
	values := r.store.load.ListOwnRetentions()
	if r.store.load.GetOwnRetentionCount(stored.Spec.Retention) == 1 {
		values = slices.DeleteFunc(values, func(value time.Duration) bool { return value == stored.Spec.Retention })
	}
	if own != 0 && !slices.Contains(values, own) && len(values) >= cluster.MaxOwnRetentionCount {
		return controlclient.ErrInvalid.WithMessage("retention %s of camera %q exceeds the limit of %d distinct values, "+
			"which includes removed cameras that still have video: use one of %s", formatRetention(own), put.ID,
			cluster.MaxOwnRetentionCount, formatRetentions(values))
	}
	current, next := cmp.Or(stored.Spec.Retention, settings.Retention), cmp.Or(own, settings.Retention)
	if put.IsConfirmed || len(stored.Epochs) == 0 || !cluster.MayExpireSooner(current, next) {
		return nil
	}
	consequence := "expires no stored video now, but can delete it sooner"
	if expiryTime := r.computeExpiry(next, r.clock.Now(), r.store.header.Retention.ClockSteps); expiryTime > stored.AdmittedAt {
		consequence = "expires its unheld video before " + expiryTime.Std().Format(time.RFC3339) + " now"
	}
	return controlclient.ErrConflict.WithMessage("for camera %q, a retention of %s, instead of %s, %s. Nothing has changed: "+
		"to go ahead, repeat the request with confirm (--confirm)", put.ID, formatRetention(next), formatRetention(current),
		consequence)
}

func formatRetentions(retentions []time.Duration) string {
	var texts []string
	for _, retention := range retentions {
		texts = append(texts, fmt.Sprint(cluster.Retention(retention)))
	}
	return strings.Join(texts, ", ")
}

// recordRetentionChange sets camera.RetentionChange if its retention differs from the stored one. It must be part of
// the transaction that stores camera.
func (r *retentionPolicy) recordRetentionChange(camera *cluster.Camera) {
	stored := cmp.Or(r.store.cameras[camera.ID], &cluster.Camera{})
	if camera.Spec.Retention == stored.Spec.Retention {
		return
	}
	camera.RetentionChange.Revision = r.store.markChanged(headerKey)
	r.store.header.Retention.CommittedAt = 0 // What the confirmation has stated expires with the next maintenance.
	if len(stored.Epochs) == 0 {
		return
	}
	if camera.RetentionChange.IsPending = stored.HasCodedEpoch(); camera.RetentionChange.IsPending {
		r.pendingChangeCount++
	}
	camera.RetentionChange.ClusterExpiryTime = r.store.header.Settings.ExpiryTime
	former := r.store.header.Settings.ResolveCamera(stored)
	// Record nodes still keep what the byte budget has expired, and would delete it under any retention.
	if former.Retention != 0 {
		camera.RetentionChange.ExpiryTime = former.ExpiryTime
	}
	camera.RetentionChange.LostExpiryTime = former.GetLatestExpiryTime()
}

// computeOwnExpiries returns Settings.OwnExpiries at now, and the shortest of their retentions, or zero. A
// merge of lost states can exceed the limit on distinct values. The shortest ones then expire nothing.
func (r *retentionPolicy) computeOwnExpiries(now clock.Time) (expiries [cluster.MaxOwnRetentionCount]cluster.OwnExpiry,
	shortest time.Duration) {
	retentions := r.store.load.ListOwnRetentions()
	for index, retention := range retentions[max(len(retentions)-len(expiries), 0):] {
		expiries[index] = cluster.OwnExpiry{Retention: retention, Time: max(r.store.header.Settings.GetOwnExpiryTime(retention),
			subtractMeasuredTime(now, retention, r.store.header.Retention.ClockSteps))}
	}
	return expiries, expiries[0].Retention
}

// mergeCameraRetention gives merged the later retention of two versions of a camera. A record node has it without a
// DeclaredRevision.
func mergeCameraRetention(merged, stored, recovered *cluster.Camera) (isChanged bool) {
	newer := stored
	if recovered.RetentionChange.Revision > stored.RetentionChange.Revision {
		newer = recovered
	}
	merged.Spec.Retention, merged.RetentionChange = newer.Spec.Retention, newer.RetentionChange
	merged.RetentionChange.LostExpiryTime = max(stored.RetentionChange.LostExpiryTime, stored.RetentionChange.ExpiryTime,
		recovered.RetentionChange.LostExpiryTime)
	return merged.RetentionChange != stored.RetentionChange
}
