package analysis

import (
	"context"
	"fmt"
	"hash/crc32"
	"slices"
	"time"

	"github.com/cenkalti/backoff/v5"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/rpc"
	"github.com/faircam/faircam/internal/detector/blindness"
	"github.com/faircam/faircam/internal/detector/motion"
)

// getScene answers with the scene of the camera's open or recently closed lane.
const getScene rpc.Method[string, scene] = "analysis.v1/GetScene"

const (
	// sceneRetention covers a successor's wait for its first keyframe.
	sceneRetention    = 2 * time.Minute
	sceneAttemptCount = 3
)

// scene is what a lane has learned about its camera's view, and a new lane cannot learn from its own pictures.
type scene struct {
	Patches []motion.Patch `cbor:"1,keyasint,omitempty"`
	View    blindness.View `cbor:"2,keyasint"`
	// SpecChecksum identifies the fields that the camera had with View. A change of them accepts another view.
	SpecChecksum uint32 `cbor:"3,keyasint"`
	// Background replaces Patches in a record node's copy. See motion.Analyzer.ExportBackground.
	Background []byte `cbor:"4,keyasint,omitempty"`
	// bb87e2b also sends key 5, which is ignored.

	// CopiedAt orders the copies on the nodesets of successive epochs.
	CopiedAt clock.Time `cbor:"6,keyasint,omitempty"`
}

// retainedScene is the scene of a closed lane.
type retainedScene struct {
	scene
	lastMove  cluster.Move // the camera's, as the lane knew it
	expiresAt time.Time
}

// exportScene returns false before the first picture.
func (s *pictureSink) exportScene() (_ scene, found bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return scene{
		Patches: s.motion.ExportPatches(), View: s.blindness.GetView(), SpecChecksum: s.computeSpecChecksum(),
	}, s.hasPicture
}

func (s *pictureSink) computeSpecChecksum() uint32 {
	return crc32.ChecksumIEEE(fmt.Appendln(nil, s.spec.Name, s.spec.SubURL, s.spec.Zones))
}

// importScene runs under s.mutex.
func (s *pictureSink) importScene(imported scene) {
	if imported.SpecChecksum == s.computeSpecChecksum() {
		s.blindness.SetView(imported.View)
	}
	for _, patch := range imported.Patches {
		s.motion.ImportPatch(patch)
	}
	s.motion.ImportBackground(imported.Background)
}

func (d *Dispatcher) answerSceneRequest(_ context.Context, cameraID string) (scene, error) {
	d.mutex.Lock()
	retained := d.closedScenes[cameraID]
	var lanes []*Lane
	for lane := range d.lanes {
		if lane.camera.ID == cameraID {
			lanes = append(lanes, lane)
		}
	}
	d.mutex.Unlock()
	for _, lane := range lanes {
		if current, found := lane.pictures.exportScene(); found {
			return current, nil
		}
	}
	return retained.scene, nil
}

// inheritScenes imports the scenes of the camera's earlier lanes, those of other nodes in the background. This node's
// closed lane, the record nodes' copy and the saved one stand in for a predecessor that has none. It runs at the first picture, under
// l.pictures.mutex and the dispatcher's.
func (l *Lane) inheritScenes() {
	d, cameraID, predecessor := l.dispatcher, l.camera.ID, l.camera.Owner
	if predecessor == d.config.NodeName {
		predecessor = l.camera.LastMove.From
	}
	retained, isReopened := d.closedScenes[cameraID]
	// If another node has had the camera since, the closed lane lacks whoever has arrived meanwhile.
	isRetainedCurrent := isReopened && predecessor == l.camera.LastMove.From && retained.lastMove == l.camera.LastMove
	importScene := func(fetch func(context.Context) (scene, error)) (found bool) {
		imported, err := backoff.Retry(d.ctx, func() (scene, error) {
			ctx, cancel := context.WithTimeout(d.ctx, pollTimeout)
			defer cancel()
			return fetch(ctx)
		}, backoff.WithMaxTries(sceneAttemptCount))
		l.pictures.mutex.Lock()
		defer l.pictures.mutex.Unlock()
		if err == nil {
			l.pictures.importScene(imported)
		}
		return imported.SpecChecksum != 0
	}
	var askPredecessor func() bool
	names := []string{l.camera.Owner, l.camera.Standby, l.camera.LastMove.From}
	slices.Sort(names)
	for _, name := range slices.Compact(names) {
		peer, found := d.control.GetNode(name)
		if !found || name == d.config.NodeName {
			continue
		}
		askPeer := func() bool {
			return importScene(func(ctx context.Context) (scene, error) {
				return getScene.Call(ctx, d.config.Client, peer.Address, cameraID)
			})
		}
		if name == predecessor && !l.isDead(name) {
			askPredecessor = askPeer
		} else {
			d.group.Go(func() { askPeer() })
		}
	}
	if askPredecessor == nil {
		l.pictures.importScene(retained.scene)
	}
	d.group.Go(func() {
		isMissing := false
		if askPredecessor == nil || !askPredecessor() {
			if askPredecessor != nil && isReopened {
				importScene(func(context.Context) (scene, error) { return retained.scene, nil })
			}
			if !isRetainedCurrent && !importScene(func(ctx context.Context) (scene, error) { return d.readSceneCopy(ctx, cameraID) }) {
				isMissing = !importScene(func(context.Context) (scene, error) {
					return d.savedScenes.getScene(cameraID, d.config.Clock.Now()), nil
				})
			}
		}
		d.mutex.Lock()
		l.sceneCopy.isInherited = true
		d.mutex.Unlock()
		if isMissing {
			l.inheritSavedScene(cameraID, predecessor)
		}
	})
}
