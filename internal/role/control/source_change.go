package control

import (
	"slices"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
)

// requestSourceSeal makes the writer continue in a new epoch if camera has changed its site since stored, which may be
// nil, and an open epoch predates a change of its source. The new site reads nothing before that epoch's seal.
func requestSourceSeal(camera, stored *cluster.Camera) {
	movedAt := getSiteChangeTime(camera)
	if stored == nil || movedAt == getSiteChangeTime(stored) ||
		camera.FindFormerSourceEnd(movedAt, func(string) bool { return true }) != clock.MaxTime {
		return
	}
	camera.Epochs = slices.Clone(camera.Epochs)
	for index := range camera.Epochs {
		if epoch := &camera.Epochs[index]; epoch.Seal == nil && !epoch.Import {
			epoch.Outdated = true
		}
	}
}
