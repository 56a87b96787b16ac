package controlclient

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/cluster"
)

// watchDelayLimit is how long a gateway waits for a committed revision before it restarts its watch.
const watchDelayLimit = 100 * time.Millisecond

var errViewRecovered = errors.New("the view was merged into the control state")

// SyncView returns once the view includes every change committed before the call.
func (c *Client) SyncView(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	response, err := c.call(ctx, Request{FetchRevision: true})
	if err != nil {
		return err
	}
	isCurrent := func() bool { return c.GetRevision() >= response.Revision }
	if c.role == cluster.RoleGateway { // Its watch omits few revisions, and a new one lists every camera.
		attempt, cancelAttempt := context.WithTimeout(ctx, watchDelayLimit)
		_ = c.waitForView(attempt, isCurrent)
		cancelAttempt()
	}
	if watch := c.watch.Load(); !isCurrent() && watch != nil {
		// A watch omits revisions that do not affect the view.
		if _, err := c.syncWatch(ctx, watch, response.Revision, syncWatchTimeout); err == nil {
			attempt, cancelAttempt := context.WithTimeout(ctx, viewUpdateTimeout/2)
			_ = c.waitForView(attempt, isCurrent)
			cancelAttempt()
		}
	}
	for timeout := viewUpdateTimeout / 2; !isCurrent(); timeout *= 2 {
		if ctx.Err() != nil {
			return fmt.Errorf("%w: %w", ErrUnavailable, ctx.Err())
		}
		if watch := c.watch.Load(); watch != nil { // A new one starts with the latest revision.
			watch.cancel()
		}
		attempt, cancelAttempt := context.WithTimeout(ctx, timeout)
		_ = c.waitForView(attempt, isCurrent)
		cancelAttempt()
	}
	return nil
}

// receiveUpdates runs one watch and keeps knownRevision at the revision from which the next resumes.
func (c *Client) receiveUpdates(ctx context.Context, address string, knownRevision *int64, referenced referencedNodes) error {
	var cameras []*cluster.Camera
	var documents []Document
	generation := c.getGeneration()
	return WatchStream.Receive(ctx, c.env.Client, address, WatchRequest{
		Revision: *knownRevision, Generation: generation,
		LeaderRevision: c.GetSettings().LeaderRevision, ViewGeneration: c.GetSettings().Generation,
		ReferencedNodes: slices.Collect(maps.Keys(referenced)), ViewNodes: c.listNodeNames(),
	},
		func(update ViewUpdate) error {
			if c.getGeneration().Number != generation.Number { // A follower of the former one may still serve.
				return errGenerationChanged
			} else if update.NeedsRecovery {
				if err := c.uploadView(ctx, update.LostAfter); err != nil {
					return err
				}
				*knownRevision = 0
				return errViewRecovered
			}
			internNames(update.Cameras)
			c.packCameras(update.Cameras)
			cameras, documents = append(cameras, update.Cameras...), append(documents, update.Documents...)
			if !update.More {
				update.Cameras, update.Documents, cameras, documents = cameras, documents, nil, nil
				if err := c.completeCameras(&update); err != nil {
					*knownRevision = 0
					return err
				}
				c.applyUpdate(&update, true)
				referenced.addCameras(update.Cameras)
				*knownRevision = update.Revision
			}
			return nil
		})
}

func internNames(decoded []*cluster.Camera) {
	for _, camera := range decoded {
		cluster.CompactEpochs(camera.Epochs)
	}
}

// referencedNodes is the set of WatchRequest.ReferencedNodes, or nil for a role that sends none. It follows the updates,
// because a scan of a long history at each attempt to watch would delay the heartbeats during an election.
type referencedNodes map[string]struct{}

func (c *Client) findReferencedNodes() referencedNodes {
	if c.role != cluster.RoleRecord {
		return nil
	}
	referenced := referencedNodes{}
	referenced.addCameras(c.view.buildSnapshot().Cameras)
	return referenced
}

func (r referencedNodes) addCameras(cameras []*cluster.Camera) {
	if r == nil {
		return
	}
	for _, camera := range cameras {
		for name := range camera.ListReferencedNodes() {
			r[name] = struct{}{}
		}
	}
}

// completeCameras adds the retained epochs and holds of the view to the cameras of update.
func (c *Client) completeCameras(update *ViewUpdate) (err error) {
	for _, id := range update.UnchangedCameras {
		if _, exists := c.GetCameraHead(id); !exists {
			return fmt.Errorf("an update lists camera %q as unchanged, and the view lacks it", id)
		}
	}
	for index, camera := range update.Cameras {
		epochCount, holdCount := update.RetainedEpochCounts[camera.ID], update.RetainedHoldCounts[camera.ID]
		if epochCount <= 0 && holdCount <= 0 {
			continue
		}
		camera = camera.Expand()
		update.Cameras[index] = camera
		previous, _ := c.GetCamera(camera.ID)
		if camera.Epochs, err = prependRetained(camera.ID, "epochs", previous.Epochs, epochCount, camera.Epochs); err != nil {
			return err
		}
		if camera.Holds, err = prependRetained(camera.ID, "holds", previous.Holds, holdCount, camera.Holds); err != nil {
			return err
		}
	}
	return nil
}

// prependRetained returns the first count items of previous, followed by added.
func prependRetained[Item any](cameraID, itemName string, previous []Item, count int, added []Item) ([]Item, error) {
	switch {
	case count <= 0:
		return added, nil
	case count > len(previous):
		return nil, fmt.Errorf("an update retains %d %s of camera %q, and the view has %d", count, itemName, cameraID,
			len(previous))
	}
	return slices.Concat(previous[:count], added), nil
}

// uploadView sends the objects that the control state lost. Only gateways and capture nodes have
// complete cameras.
func (c *Client) uploadView(ctx context.Context, lostAfter int64) error {
	if c.role != cluster.RoleGateway && c.role != cluster.RoleCapture {
		return nil
	}
	c.env.Logger.Warn("the control state is older than this node's view; uploading the view")
	snapshot := c.buildSnapshot()
	request := RecoverRequest{
		LostAfter: lostAfter, Revision: snapshot.Revision, Generation: snapshot.Settings.Generation,
		ParentGeneration: snapshot.Settings.ParentGeneration, ParentRevision: snapshot.Settings.ParentRevision,
		HasAllDocuments: c.role == cluster.RoleGateway, Nodes: snapshot.Nodes, Documents: snapshot.Documents,
		ClusterVersion: snapshot.Settings.ClusterVersion,
	}
	for _, camera := range snapshot.Cameras {
		request.CameraIDs = append(request.CameraIDs, camera.ID)
	}
	cameras := slices.DeleteFunc(snapshot.Cameras, func(camera *cluster.Camera) bool {
		return camera.Revision <= lostAfter
	})
	for index, camera := range cameras {
		cameras[index] = camera.Expand()
	}
	return c.uploadObjects(ctx, request, cameras)
}

// uploadObjects sends first, and then cameras in bounded requests.
func (c *Client) uploadObjects(ctx context.Context, first RecoverRequest, cameras []*cluster.Camera) error {
	if err := c.stageDocuments(ctx, &first); err != nil {
		return err
	} else if _, err := c.call(ctx, Request{Recover: &first}); err != nil {
		return err
	}
	for chunk := range splitIntoPages(cameras, camerasPerCall, EstimateCameraBytes) {
		request := RecoverRequest{
			FromBackup: first.FromBackup, LostAfter: first.LostAfter, Revision: first.Revision, Generation: first.Generation,
			LeaderRevision: first.LeaderRevision, Cameras: chunk,
		}
		if _, err := c.call(ctx, Request{Recover: &request}); err != nil {
			return err
		}
	}
	return nil
}
