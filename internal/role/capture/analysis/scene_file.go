package analysis

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"sync"
	"time"

	"github.com/cenkalti/backoff/v5"
	"github.com/fxamacker/cbor/v2"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/base/vfs"
	"github.com/faircam/faircam/internal/cluster/rpc"
)

// getSavedScene answers with the camera's copy in the node's sceneFile.
const getSavedScene rpc.Method[string, scene] = "analysis.v1/GetSavedScene"

const (
	// savedSceneTimeout is how long a lane waits for its predecessor to start. Any object becomes background after that time at rest.
	savedSceneTimeout       = 5 * time.Minute
	savedSceneRetryInterval = 2 * time.Second
)

// savedScene is a scene copy with the time at which it was made.
type savedScene struct {
	Scene scene      `cbor:"1,keyasint"`
	Time  clock.Time `cbor:"2,keyasint"`
}

func (s savedScene) hasExpired(now clock.Time) bool {
	return now.Sub(s.Time).Abs() > sceneCopyRetention
}

// sceneFile has the latest scene copies that this node has made. A restart of all record nodes loses theirs.
type sceneFile struct {
	path string // or "", which keeps nothing on disk

	mutex      sync.Mutex
	scenes     map[string]savedScene // by camera
	hasChanged bool
}

// load runs once. After an error the file counts as empty, and the next save replaces it.
func (f *sceneFile) load(path string) error {
	f.path, f.scenes = path, map[string]savedScene{}
	data, err := vfs.ReadFile(vfs.OS{}, path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	var scenes map[string]savedScene
	if err == nil {
		err = cbor.Unmarshal(data, &scenes)
	}
	if err != nil {
		return fmt.Errorf("read %s: %w", path, err)
	}
	maps.Copy(f.scenes, scenes)
	return nil
}

// getScene returns the zero value if the camera has no unexpired copy.
func (f *sceneFile) getScene(cameraID string, now clock.Time) scene {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if saved := f.scenes[cameraID]; !saved.hasExpired(now) {
		return saved.Scene
	}
	return scene{}
}

func (f *sceneFile) setScene(cameraID string, saved savedScene) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.scenes[cameraID], f.hasChanged = saved, true
}

// save removes the expired copies, and writes the others if anything has changed.
func (f *sceneFile) save(now clock.Time) error {
	f.mutex.Lock()
	count := len(f.scenes)
	maps.DeleteFunc(f.scenes, func(_ string, saved savedScene) bool { return saved.hasExpired(now) })
	scenes, isDue := maps.Clone(f.scenes), f.hasChanged || len(f.scenes) < count
	f.hasChanged = false
	f.mutex.Unlock()
	if !isDue || f.path == "" {
		return nil
	}
	data, err := cbor.Marshal(scenes)
	if err != nil {
		return err
	}
	return vfs.ReplaceFile(vfs.OS{}, f.path, data)
}

func (d *Dispatcher) saveScenes() {
	if err := d.savedScenes.save(d.config.Clock.Now()); err != nil {
		d.config.Logger.Warn("cannot save the cameras' backgrounds; check the disk", "error", err)
	}
}

func (d *Dispatcher) answerSavedSceneRequest(_ context.Context, cameraID string) (scene, error) {
	return d.savedScenes.getScene(cameraID, d.config.Clock.Now()), nil
}

// inheritSavedScene imports the copy that predecessor has saved. After a restart of all nodes no other copy exists, and a
// camera has moved because predecessor starts later than the others.
func (l *Lane) inheritSavedScene(cameraID, predecessor string) {
	d := l.dispatcher
	saved, err := backoff.Retry(d.ctx, func() (scene, error) {
		d.mutex.Lock()
		isClosed := l.closed
		d.mutex.Unlock()
		peer, found := d.control.GetNode(predecessor)
		if isClosed || !found {
			return scene{}, nil
		}
		ctx, cancel := context.WithTimeout(d.ctx, pollTimeout)
		defer cancel()
		return getSavedScene.Call(ctx, d.config.Client, peer.Address, cameraID)
	}, backoff.WithBackOff(backoff.NewConstantBackOff(savedSceneRetryInterval)), backoff.WithMaxElapsedTime(savedSceneTimeout))
	if err == nil && saved.SpecChecksum != 0 {
		l.pictures.mutex.Lock()
		defer l.pictures.mutex.Unlock()
		l.pictures.importScene(saved)
	}
}
