package volume

import (
	"errors"
	"io/fs"
	"path/filepath"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/base/vfs"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/videolog/segment"
)

const horizonsName = "horizons"

// horizon is a camera's newest run that retention has deleted.
type horizon struct {
	segment.Run
	cause cluster.GapCause
}

// GetHorizon returns the camera's latest-ending run that retention deleted on this node, with
// cluster.CauseExpired or cluster.CauseDiskFull. It returns a zero run when none was deleted. Held
// segments remain readable before the horizon.
func (s *Store) GetHorizon(camera string) (segment.Run, cluster.GapCause) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.horizons[camera].Run, s.horizons[camera].cause
}

func mergeHorizons(destination, source map[string]horizon) {
	for camera, candidate := range source {
		if candidate.End > destination[camera].End {
			destination[camera] = candidate
		}
	}
}

func (d *disk) writeHorizons(horizons map[string]horizon) error {
	return vfs.ReplaceFile(d.fs, filepath.Join(d.directory, horizonsName),
		appendFrame(nil, kindHorizons, func(output []byte) []byte {
			for camera, value := range horizons {
				output = appendString(appendString(output, camera), string(value.cause))
				output = appendVarints(output, int64(value.Epoch), int64(value.First), int64(value.Last), int64(value.Start),
					int64(value.End))
			}
			return output
		}))
}

func (d *disk) readHorizons() (map[string]horizon, error) {
	data, err := vfs.ReadFile(d.fs, filepath.Join(d.directory, horizonsName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	horizons, err := parseHorizons(data)
	if errors.Is(err, errInvalidMetadata) {
		d.reportCorruption("horizons file is corrupt; the next deletion replaces it", "directory", d.directory)
		return nil, nil
	}
	return horizons, err
}

func parseHorizons(data []byte) (map[string]horizon, error) {
	input, horizons := parseFrame(data, kindHorizons), map[string]horizon{}
	for input.hasMore() {
		camera, cause := input.readString(), cluster.GapCause(input.readString())
		horizons[camera] = horizon{segment.Run{
			Epoch: uint32(input.readVarint()), First: uint64(input.readVarint()), Last: uint64(input.readVarint()),
			Start: clock.Time(input.readVarint()), End: clock.Time(input.readVarint()),
		}, cause}
	}
	return horizons, input.err
}
