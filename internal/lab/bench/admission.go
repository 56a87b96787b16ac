package bench

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/api/apiclient"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/lab/checker"
	"github.com/faircam/faircam/internal/lab/scenario"
)

const (
	cameraStartTimeout = 90 * time.Second
	// A camera that is admitted during the run is checked from admissionAllowance plus one GOP later.
	admissionAllowance    = 4 * time.Second
	maxConcurrentRemovals = 32
	// cameraName marks the cameras of a run, so that a later run may replace them.
	cameraName = "faircam bench"
)

func (c *simulatedCamera) buildSpec() api.CameraSpec {
	spec := api.CameraSpec{
		MainURL: c.info.MainURL, SubURL: c.info.SubURL, Name: cameraName, Site: c.Site, BitrateMbps: c.BitrateMbps,
		Username: c.Class.Behavior.Username, Password: &c.Class.Behavior.Password,
		Priority: string(c.Class.Priority), Detector: string(c.Class.Detector),
	}
	if c.Class.RecordOnly {
		spec.SubURL = ""
	}
	if c.Class.Behavior.SDCard {
		spec.ONVIFURL, spec.SDCard = c.info.ONVIFURL, true
	}
	return spec
}

// checkCameraIDs refuses to replace a camera of an attached cluster that no run has created.
func (r *coordinator) checkCameraIDs(ctx context.Context) error {
	cameras, err := r.cluster.fetchCameras(ctx)
	for _, existing := range cameras {
		if existing.Name != cameraName && slices.ContainsFunc(r.plan.Cameras, func(planned scenario.Camera) bool {
			return planned.ID == existing.ID
		}) {
			return fmt.Errorf(
				"the cluster already has a camera %q, which the run would replace: remove it or use another cluster", existing.ID)
		}
	}
	return err
}

// startCameras admits the plan's cameras and returns the time until all were recorded and analyzed.
func (r *coordinator) startCameras(ctx context.Context) (time.Duration, error) {
	cameras, err := r.simulators.addCameras(ctx, r.plan.Cameras)
	if err != nil {
		return 0, err
	}
	admittedAt := time.Now()
	for batch := range slices.Chunk(cameras, api.MaxBatchSize) {
		if err := r.admitCameras(ctx, batch); err != nil {
			return 0, err
		}
	}
	r.logger.Info("cameras admitted", "camera_count", len(cameras), "elapsed",
		time.Since(admittedAt).Round(time.Millisecond))
	err = pollUntil(ctx, cameraStartTimeout, 250*time.Millisecond, func() error {
		return r.checkCamerasStarted(ctx, cameras)
	})
	return time.Since(admittedAt), err
}

func (r *coordinator) admitCameras(ctx context.Context, cameras []*simulatedCamera) error {
	inputs := make([]api.CameraInput, len(cameras))
	for index, camera := range cameras {
		inputs[index] = api.CameraInput{ID: camera.ID, CameraSpec: camera.buildSpec()}
	}
	var results []api.CameraResult
	// A batch is idempotent, and one that spans a change of control leader must be sent again.
	err := pollUntil(ctx, cameraStartTimeout, time.Second, func() error {
		err := r.cluster.gateways.SendRequest(func(client *apiclient.Client) (err error) {
			results, err = client.PutCameras(ctx, inputs)
			return err
		})
		for _, result := range results {
			if err == nil && result.Problem != nil && strings.Contains(result.Problem.Error(), "are measuring") {
				return result.Problem // Admission has no verdict before the disks are measured. Any other refusal is final.
			}
		}
		return err
	})
	for index, result := range slices.Backward(results) {
		cameras[index].isAdmitted = result.Problem == nil
		if result.Problem != nil {
			err = fmt.Errorf("camera %s was not admitted: %w", result.ID, result.Problem)
		}
	}
	return err
}

func (r *coordinator) checkCamerasStarted(ctx context.Context, cameras []*simulatedCamera) error {
	listed, err := r.cluster.fetchCameras(ctx)
	if err != nil {
		return err
	}
	states := make(map[string]*api.Camera, len(listed))
	for index := range listed {
		states[listed[index].ID] = &listed[index]
	}
	var waiting []*api.Camera
	for _, camera := range cameras {
		state := states[camera.ID]
		if state == nil {
			state = &api.Camera{ID: camera.ID, State: "not listed"}
		}
		if state.State != string(cluster.CameraRecording) || state.AcknowledgedUntil == nil || !camera.Class.RecordOnly &&
			state.NewestAnalyzed == nil {
			waiting = append(waiting, state)
		}
	}
	if len(waiting) == 0 {
		return nil
	}
	first := waiting[0]
	return fmt.Errorf(
		"%d of %d cameras are not yet recorded and analyzed; %s on %q is %s (%q) and its analysis is %s (%q)",
		len(waiting), len(cameras), first.ID, first.Owner, first.State, first.Message, first.AnalysisState,
		first.AnalysisMessage)
}

// removeCameras stops an attached cluster from recording after the run. Retention deletes the video.
func (r *coordinator) removeCameras(ctx context.Context) {
	if r.KeepCameras {
		return
	}
	r.logger.Info("removing the cameras of the run")
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	var group errgroup.Group
	group.SetLimit(maxConcurrentRemovals)
	for _, camera := range r.simulators.listAdmitted() {
		group.Go(func() error {
			return r.cluster.gateways.SendRequest(func(client *apiclient.Client) error {
				return client.RemoveCamera(ctx, camera.ID)
			})
		})
	}
	if err := group.Wait(); err != nil {
		r.logger.Warn("not every camera of the run was removed", "error", err)
	}
}

// offerCameras offers new cameras one at a time, evenly over the step. Each must be refused clearly,
// or else be recorded and analyzed like any other camera.
func (t *timeline) offerCameras(ctx context.Context, step scenario.Step) error {
	cameras, err := t.simulators.addCameras(ctx,
		scenario.GenerateCameras(t.plan.Scenario, fmt.Sprintf("offered-%08x", uint32(step.Seed)), step.Count))
	if err != nil {
		return err
	}
	t.addMeasure(step, "refused_cameras", 0)
	t.addMeasure(step, "admitted_cameras", 0)
	var observers errgroup.Group
	for index, camera := range cameras {
		if !t.schedule.sleepUntil(ctx, step.At+step.Duration*time.Duration(index)/time.Duration(len(cameras))) {
			break
		}
		_, err := checker.FetchReply(ctx, t.cluster.gateways, func(ctx context.Context, client *apiclient.Client) (api.Camera,
			error) {
			return client.PutCamera(ctx, camera.ID, camera.buildSpec())
		})
		switch {
		case err == nil:
			camera.isAdmitted, camera.checkedFrom = true, t.schedule.getElapsed()+admissionAllowance+camera.Class.GOP
			t.addMeasure(step, "admitted_cameras", 1)
			observers.Go(func() error { return t.observeOfferedCamera(ctx, camera.Camera) })
		case isClearRefusal(err):
			t.addMeasure(step, "refused_cameras", 1)
		default:
			t.addObservations(&checker.Observations{Violations: []checker.Violation{checker.NewViolation(
				checker.UnclearRefusal, camera.ID, t.schedule.getElapsed(),
				"expected admission, or status 503 with Retry-After and a resource: %v", err)}})
		}
	}
	return observers.Wait()
}

func (t *timeline) observeOfferedCamera(ctx context.Context, camera scenario.Camera) error {
	observations, err := checker.NewObserver(t.shard.buildObserverConfig([]scenario.Camera{camera})).Run(ctx)
	if err == nil {
		t.addObservations(observations)
	}
	return err
}

func isClearRefusal(err error) bool {
	problem, isProblem := errors.AsType[*api.Problem](err)
	return isProblem && problem.Status == http.StatusServiceUnavailable && problem.Resource != "" &&
		problem.RetryAfterSeconds > 0
}
