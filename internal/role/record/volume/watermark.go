package volume

import (
	"errors"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/base/vfs"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/media/segment"
)

const (
	watermarksName = "horizons"
	// watermarkLifetime outlasts a view that lacks cameras because the control state is being restored.
	watermarkLifetime = 24 * time.Hour
)

var deletionCauses = []cluster.GapCause{cluster.CauseExpired, cluster.CauseDiskFull}

// deletionWatermark is a camera's newest run that retention has deleted.
type deletionWatermark struct {
	segment.Run
	cause cluster.GapCause
}

// GetLastDeletion returns the camera's latest-ending run that retention deleted on this node, with
// cluster.CauseExpired or cluster.CauseDiskFull. It returns a zero run when none was deleted. Held
// segments remain readable before the deletion watermark.
func (s *Store) GetLastDeletion(camera string) (segment.Run, cluster.GapCause) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.deletionWatermarks[camera].Run, s.deletionWatermarks[camera].cause
}

// dropUnusedWatermarks forgets the expired watermarks of the cameras that policy.Weights omits. Control has pruned
// their epochs on this node, so nobody asks for them. The caller holds Store.mutex.
func (s *Store) dropUnusedWatermarks(policy *Policy) {
	maps.DeleteFunc(s.deletionWatermarks, func(camera string, watermark deletionWatermark) bool {
		_, hasEpochs := policy.Weights[camera]
		return policy.Weights != nil && !hasEpochs && watermark.End.Add(watermarkLifetime) <= policy.ExpiryTime
	})
	maps.DeleteFunc(s.keyframeDistances, func(camera string, _ time.Duration) bool {
		return policy.Weights != nil && policy.Weights[camera] == 0
	})
	for _, cause := range deletionCauses {
		maps.DeleteFunc(s.getLastRuns(cause), func(key streamKey, _ segment.Run) bool {
			return !slices.Contains(policy.UnexpiredEpochs[key.camera], key.epoch)
		})
	}
}

// storedWatermark is an entry of the watermarks file.
type storedWatermark struct {
	camera string
	deletionWatermark
}

// mergeWatermark is called under Store.mutex.
func (s *Store) mergeWatermark(next storedWatermark) {
	if next.End > s.deletionWatermarks[next.camera].End {
		s.deletionWatermarks[next.camera] = next.deletionWatermark
	}
	s.raiseLastRun(next.camera, next.Run, next.cause)
}

// writeWatermarks stores each epoch's last deleted runs and then watermarks.
func (d *disk) writeWatermarks(watermarks map[string]deletionWatermark) error {
	var entries []storedWatermark
	d.store.mutex.Lock()
	for _, cause := range deletionCauses {
		for key, run := range d.store.getLastRuns(cause) {
			if run != watermarks[key.camera].Run {
				entries = append(entries, storedWatermark{key.camera, deletionWatermark{run, cause}})
			}
		}
	}
	d.hasUnstoredExpiredRuns = false
	d.store.mutex.Unlock()
	for camera, watermark := range watermarks {
		entries = append(entries, storedWatermark{camera, watermark})
	}
	return vfs.ReplaceFile(d.fs, filepath.Join(d.directory, watermarksName),
		appendFrame(nil, kindWatermarks, func(output []byte) []byte {
			for _, value := range entries {
				output = appendString(appendString(output, value.camera), string(value.cause))
				output = appendVarints(output, int64(value.Epoch), int64(value.First), int64(value.Last), int64(value.Start),
					int64(value.End))
			}
			return output
		}))
}

func (d *disk) readWatermarks() ([]storedWatermark, error) {
	data, err := vfs.ReadFile(d.fs, filepath.Join(d.directory, watermarksName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	watermarks, err := parseWatermarks(data)
	if errors.Is(err, errInvalidMetadata) {
		d.reportCorruption("watermarks file is corrupt; the next deletion replaces it", "directory", d.directory)
		return nil, nil
	}
	return watermarks, err
}

func parseWatermarks(data []byte) (watermarks []storedWatermark, err error) {
	input := parseFrame(data, kindWatermarks)
	for input.hasMore() {
		camera, cause := input.readString(), cluster.GapCause(input.readString())
		watermarks = append(watermarks, storedWatermark{camera, deletionWatermark{segment.Run{
			Epoch: uint32(input.readVarint()), First: uint64(input.readVarint()), Last: uint64(input.readVarint()),
			Start: clock.Time(input.readVarint()), End: clock.Time(input.readVarint()),
		}, cause}})
	}
	return watermarks, input.err
}
