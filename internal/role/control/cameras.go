package control

import (
	"cmp"
	"fmt"
	"math"
	"reflect"
	"slices"

	"github.com/dustin/go-humanize"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/role/control/placement"
	"github.com/faircam/faircam/internal/role/control/planner"
)

const maxBitrateMbps = 100_000

// admissionTotal is the running total of one PutCameras request, which a dry run does not store.
type admissionTotal struct {
	demand                         placement.Demand
	cameraCount                    int
	isStorageSaturated, isCPUShort bool
}

// cameraService admits, changes and removes cameras.
type cameraService struct {
	store     *stateStore
	monitor   *monitor
	clock     *clock.Clock
	metrics   *metrics
	planner   *planner.State
	space     *spaceEstimator
	holds     *holdService
	retention *retentionPolicy
}

func (c *cameraService) putCameras(request *controlclient.PutCamerasRequest) []controlclient.PutResult {
	if request.IsAtomic && !request.DryRun {
		results := c.putCameras(&controlclient.PutCamerasRequest{Puts: request.Puts, DryRun: true})
		if controlclient.HasFailure(results) {
			return controlclient.MarkNotApplied(results)
		}
	}
	total := admissionTotal{
		demand: c.store.load.Total, cameraCount: len(c.store.cameras), isStorageSaturated: c.space.isStorageSaturated(),
		isCPUShort: c.planner.HasLastingCPUShortage(),
	}
	results := make([]controlclient.PutResult, len(request.Puts))
	for index, put := range request.Puts {
		result := c.admitCamera(put, &total)
		if result.Changed && request.DryRun {
			defer c.reserveCamera(*result.Camera, result.Created)()
		} else if result.Changed {
			applyAssignment(result.Camera, planner.PlaceCamera(c.planner, result.Camera))
			c.retention.recordRetentionChange(result.Camera)
			result.Camera.DeclaredRevision = c.store.markChanged(headerKey)
			result.Camera.Revision = c.store.storeCamera(*result.Camera).Revision
		}
		if result.Camera != nil {
			result.Camera.Epochs = nil
		} else if result.Err.Resource != "" && !request.DryRun {
			c.metrics.refusals.WithLabelValues(result.Err.Resource).Inc()
		}
		results[index] = result
	}
	return results
}

// reserveCamera counts a camera of a dry run toward its capture node, until release is called. The planner learns only
// of a new camera, because it would end the trial of a stored one.
func (c *cameraService) reserveCamera(camera cluster.Camera, isNew bool) (release func()) {
	if isNew {
		applyAssignment(&camera, planner.PlaceCamera(c.planner, &camera))
	}
	c.store.load.ReplaceCamera(c.store.cameras[camera.ID], &camera)
	return func() {
		c.store.load.ReplaceCamera(&camera, c.store.cameras[camera.ID])
		if isNew {
			c.planner.SetCamera(&cluster.Camera{ID: camera.ID, RemovedAt: c.clock.Now()})
		}
	}
}

// admitCamera returns the camera that put results in, and adds its demand to total.
func (c *cameraService) admitCamera(put controlclient.CameraPut, total *admissionTotal) controlclient.PutResult {
	if err := cmp.Or(validateKey("camera id", put.ID), c.store.checkCameraPrefix(put.ID)); err != nil {
		return controlclient.PutResult{Err: err}
	}
	if isValid := put.Spec.BitrateMbps >= 0 && put.Spec.BitrateMbps <= maxBitrateMbps; !isValid {
		return controlclient.PutResult{
			Err: controlclient.ErrInvalid.WithMessage("bitrate_mbps %v is invalid: use 0 to %d", put.Spec.BitrateMbps,
				maxBitrateMbps),
		}
	}
	if stored := c.store.cameras[put.ID]; stored != nil && put.KeepRetention {
		put.Spec.Retention = stored.Spec.Retention
	}
	proposed := *total
	proposed.demand = proposed.demand.Add(placement.GetTotalDemand(&put.Spec), 1)
	camera, notFound := c.store.copyCamera(put.ID)
	if err := checkCameraPrecondition(put, &camera); err != nil {
		return controlclient.PutResult{Err: err}
	}
	if err := controlclient.CheckFieldVersions(c.store.header.Settings, &put.Spec); err != nil {
		return controlclient.PutResult{Err: err}
	}
	if err := c.retention.checkCameraRetention(&camera, &put); err != nil {
		return controlclient.PutResult{Err: err}
	}
	result := controlclient.PutResult{Camera: &camera, Created: true}
	switch {
	case notFound != nil:
		camera.ID, camera.AdmittedAt, camera.LastEpoch = put.ID, c.clock.Now(), c.store.header.LastDeletedEpoch
		if settings := c.store.header.Settings; settings.HasClusterVersion(cluster.FormatVersion3) {
			camera.AdmissionVersion = settings.GetClusterVersion()
		}
		proposed.cameraCount++
	case camera.RemovedAt != 0:
		camera.Removals = append(slices.Clone(camera.Removals), clock.Interval{Start: camera.RemovedAt, End: c.clock.Now()})
		camera.RemovedAt = 0
	default:
		result.Created = false
		proposed.demand = proposed.demand.Add(placement.GetTotalDemand(&camera.Spec), -1)
	}
	if resource, reason := c.findShortage(&put.Spec, *total, proposed); resource != "" {
		err := controlclient.ErrRefused.WithMessage("camera %q is refused: %s", put.ID, reason)
		err.Resource = resource
		return controlclient.PutResult{Err: err}
	}
	if err := c.holds.admitHoldsOfCamera(put.ID, &put.Spec, proposed.demand); err != nil {
		return controlclient.PutResult{Err: err}
	}
	if put.KeepPassword {
		put.Spec.Password = camera.Spec.Password
	}
	result.Changed = result.Created || !reflect.DeepEqual(normalizeSpec(camera.Spec), normalizeSpec(put.Spec))
	// DisarmedUntil is keyed by zone index, which could now select another zone.
	if !reflect.DeepEqual(normalizeSpec(camera.Spec).Zones, normalizeSpec(put.Spec).Zones) {
		camera.DisarmedUntil = nil
	}
	now := c.clock.Now() // The source ends no later than the site, as FindFormerSourceEnd requires.
	if notFound == nil {
		camera.SiteHistory = camera.ExtendSiteHistory(put.Spec.Site, now)
	}
	if notFound == nil && camera.Spec.MainURL != put.Spec.MainURL {
		camera.MainURLChanges = camera.ExtendMainURLChanges(now)
	}
	if notFound == nil && camera.Spec.BitrateMbps != put.Spec.BitrateMbps && c.store.header.Settings.HasClusterVersion(cluster.FormatVersion3) {
		camera.BitrateHistory = camera.ExtendBitrateHistory(now)
		camera.IsOverBudget = camera.IsOverBudget && put.Spec.BitrateMbps < camera.Spec.BitrateMbps
	}
	camera.Spec, *total = put.Spec, proposed
	return result
}

// normalizeSpec makes empty lists nil, so that equal specs compare as equal.
func normalizeSpec(spec cluster.CameraSpec) cluster.CameraSpec {
	spec.Zones = append([]cluster.Zone(nil), spec.Zones...)
	spec.Detection.Classes = append([]int(nil), spec.Detection.Classes...)
	return spec
}

// findShortage returns the resource for which admission refuses a camera, or "".
func (c *cameraService) findShortage(spec *cluster.CameraSpec, current, proposed admissionTotal) (resource, reason string) {
	if limit, isExhausted := c.space.getLimits().FindExhausted(current.demand, proposed.demand); isExhausted {
		if !current.isStorageSaturated && c.space.canDiskMeasurementAdmit(current.demand, proposed.demand) {
			if timeLeft := c.monitor.requestDiskMeasurement(); timeLeft > 0 {
				return limit.Name,
					fmt.Sprintf("%s; the record nodes are measuring whether their disks sustain more: try again in %.0f s",
						describeLimit(limit, proposed.demand), math.Ceil(timeLeft.Seconds()))
			}
		}
		return limit.Name, describeShortage(limit, proposed.demand)
	}
	if current.isStorageSaturated && proposed.demand.MainBytesPerSecond > current.demand.MainBytesPerSecond {
		return placement.DiskBandwidth, "disk_bandwidth is exhausted: at least half of the record nodes have a saturated " +
			"disk; add record machines or remove cameras"
	}
	if current.isCPUShort && proposed.demand.MainBytesPerSecond > current.demand.MainBytesPerSecond {
		return "capture_cpu", "capture_cpu is exhausted: most capture nodes have lowered sampling for a minute to keep recording; " +
			"add capture machines, give them more CPU or remove cameras"
	}
	if proposed.cameraCount > max(current.cameraCount, controlclient.MaxCameraCount) {
		return "camera_count", fmt.Sprintf("the cluster has the limit of %d cameras", controlclient.MaxCameraCount)
	}
	for _, node := range c.store.getLayout().ListNodes(cluster.RoleCapture) {
		if node.IsAvailable() && proposed.demand.CameraCount > current.demand.CameraCount {
			resource = c.store.load.FindExhaustedResource(node, spec)
			if resource == "" {
				break
			}
		}
	}
	return resource, "no single capture node has enough " + resource + " left: lower bitrate_mbps or add a capture machine"
}

func describeShortage(limit placement.Limit, demand placement.Demand) string {
	if limit.Name == placement.DecodeCPU {
		return describeLimit(limit, demand) + "; add capture machines or remove cameras. A capture node assumes the full " +
			"decoding of each substream until one has run on it for 5 s, so add a camera for each node first"
	}
	return fmt.Sprintf("%s; add %s machines or remove cameras", describeLimit(limit, demand), limit.Role)
}

func describeLimit(limit placement.Limit, demand placement.Demand) string {
	format := func(amount float64) string {
		if amount < 1000 {
			return humanize.FtoaWithDigits(amount, 3) + " " + limit.Unit
		}
		return humanize.SIWithDigits(amount, 3, limit.Unit)
	}
	slack := ""
	if limit.HasSlack {
		slack = " with one machine or failure domain in reserve"
	}
	return fmt.Sprintf("%s is exhausted: the cameras need %s and the limit is %s%s",
		limit.Name, format(limit.GetUsage(demand)), format(limit.Amount), slack)
}

func (c *cameraService) removeCamera(id string) *controlclient.Error {
	camera, err := c.store.copyCamera(id)
	if err != nil {
		return err
	}
	if camera.RemovedAt == 0 {
		camera.RemovedAt, camera.Owner, camera.Standby, camera.Candidate, camera.DisarmedUntil = c.clock.Now(), "", "", "",
			nil
	}
	camera.DeclaredRevision = c.store.markChanged(headerKey) // It outranks an admission that is recovered from a view later.
	c.store.storeCamera(camera)
	return nil
}

func (c *cameraService) disarmZone(request *controlclient.DisarmRequest) *controlclient.Error {
	camera, err := c.store.copyCamera(request.Camera)
	if err != nil {
		return err
	}
	if lastZone := max(len(camera.Spec.Zones), 1) - 1; request.Zone < 0 || request.Zone > lastZone {
		return controlclient.ErrInvalid.WithMessage("camera %q has no zone %d: use 0 to %d", camera.ID, request.Zone,
			lastZone)
	}
	camera.DisarmZone(request.Zone, c.clock.Now(), request.Until)
	camera.DeclaredRevision = c.store.markChanged(headerKey)
	c.store.storeCamera(camera)
	return nil
}
