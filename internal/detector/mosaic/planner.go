package mosaic

import (
	"image"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/detector"
	"github.com/faircam/faircam/internal/detector/change"
)

const (
	// A change within approachMargin pixels of a zone is examined, so that the tracker sees people approach.
	approachMargin = 16
	// The model can miss a person in any one picture. So it examines a change maxResultCount times unless it finds an
	// object with certainConfidence there, and the zones every refreshInterval.
	maxResultCount    = 2
	certainConfidence = 0.5
	refreshInterval   = 5 * time.Second
	// An object that appears without a change needs a second result, unless it has unambiguousConfidence.
	unambiguousConfidence = 0.7
	// A crop has contextMargin pixels around its change, which is at least minPersonHeight high: it can be only a leg.
	// The model can miss someone who fills their crop, so a second one has a margin of half the height.
	contextMargin   = 12
	minPersonHeight = 56
	// The zones' crop has room above them for a person of initialPersonHeight pixels, or for the tallest one so far. It is
	// not scaled if it has at most maxNativePixels.
	initialPersonHeight = 96
	maxNativePixels     = wholePixels / 2
	// wholePixels is a picture of 16:9 at reducedScale.
	wholePixels = 416 * 256
	// While even the guaranteed samples queue, a large crop gets congestedScale. It then misses people under about
	// 35 pixels.
	congestedScale = 0.5
	// CongestedShare is the part of its usual time that a whole picture then costs.
	CongestedShare = 0.6
	// More than maxPendingCount changes count as one of the whole picture.
	maxPendingCount = 32
	// A known object whose height grows by maxGrowthFactor in one result is examined again.
	maxGrowthFactor = 1.75
	// A change of more than maxLocalShare of the picture, as by a shaking camera, says nothing about one object.
	maxLocalShare = 0.25
)

// pendingChange is a region that the model has not examined often enough.
type pendingChange struct {
	bounds      image.Rectangle
	changedAt   clock.Time
	resultCount int
	isRecheck   bool // of an unconfirmed object; nothing has changed
}

// Planner holds what the model has seen of one camera. A change stays pending until results cover it, so a picture that
// is dropped on its way to the model hides nothing: the next one's mosaic has its changes too.
type Planner struct {
	zones          []cluster.Zone
	pictureSize    image.Point
	personHeight   int
	pending        []pendingChange
	detections     []detector.Detection
	refreshedAt    clock.Time
	isGlobalChange bool // in the last picture
}

// NewPlanner returns a planner for zones. No zones mean the whole picture.
func NewPlanner(zones []cluster.Zone) *Planner {
	return &Planner{zones: zones, personHeight: initialPersonHeight}
}

// GetDetections returns the objects that the model has found, as of its latest result. The caller must not change them.
func (p *Planner) GetDetections() []detector.Detection { return p.detections }

// AddChanges takes the regions of change.Detector for each picture, and reports whether one needs the model.
func (p *Planner) AddChanges(captureTime clock.Time, pictureSize image.Point, regions []image.Rectangle) (isRelevant bool) {
	if pictureSize != p.pictureSize {
		*p = *NewPlanner(p.zones)
		p.pictureSize = pictureSize
	}
	changedArea := 0
	for _, region := range regions {
		changedArea += region.Dx() * region.Dy()
	}
	p.isGlobalChange = float64(changedArea) > maxLocalShare*float64(pictureSize.X*pictureSize.Y)
	for _, region := range regions {
		if change.IsNearZones(region, approachMargin, p.zones, pictureSize) {
			p.addPendingChange(captureTime, region)
			isRelevant = true
			continue
		}
		// An object that moves away from the zones is not followed.
		p.detections = slices.DeleteFunc(slices.Clone(p.detections), func(known detector.Detection) bool {
			bounds := known.Box.ToPixels(pictureSize)
			return bounds.Overlaps(region) && !change.IsNearZones(bounds, 0, p.zones, pictureSize)
		})
		for _, known := range p.detections {
			if known.Box.ToPixels(pictureSize).Overlaps(region) {
				p.addPendingChange(captureTime, region)
				isRelevant = true
			}
		}
	}
	return isRelevant
}

// addPendingChange replaces the examined changes that region continues.
func (p *Planner) addPendingChange(captureTime clock.Time, region image.Rectangle) {
	p.pending = slices.DeleteFunc(p.pending, func(earlier pendingChange) bool {
		return earlier.resultCount > 0 && earlier.bounds.Overlaps(region.Inset(-contextMargin)) || earlier.bounds.In(region)
	})
	if len(p.pending) >= maxPendingCount {
		p.pending, region = nil, image.Rectangle{Max: p.pictureSize}
	}
	p.pending = append(p.pending, pendingChange{bounds: region, changedAt: captureTime})
}

// IsCurrent reports whether GetDetections also describes the picture of the last AddChanges.
func (p *Planner) IsCurrent(captureTime clock.Time) bool {
	return len(p.pending) == 0 && !p.isRefreshDue(captureTime)
}

func (p *Planner) isRefreshDue(captureTime clock.Time) bool {
	return captureTime.Sub(p.refreshedAt).Abs() >= refreshInterval
}

// PlanMosaic returns the model's input for the picture of the last AddChanges: crops of the pending changes, or of the
// zones if that is smaller or a refresh is due. With isCongested it has at most CongestedShare of a whole picture's pixels.
func (p *Planner) PlanMosaic(captureTime clock.Time, background Background, isCongested bool) *Mosaic {
	mosaic := p.planZones(isCongested)
	if len(p.pending) > 0 && !p.isRefreshDue(captureTime) {
		var crops []crop
		for _, bounds := range p.groupChanges() {
			crops = append(crops, makeCrop(bounds, chooseScale(bounds), p.pictureSize))
		}
		if parts := packCrops(crops, p.pictureSize); parts.CountPixels() < mosaic.CountPixels() && parts.size.X <= detector.PictureLength {
			mosaic = parts
		}
	}
	for _, next := range p.pending {
		if !p.isGlobalChange && !next.isRecheck && next.bounds.Size() != p.pictureSize {
			mosaic.changes = append(mosaic.changes, next.bounds)
		}
	}
	mosaic.background = background
	return mosaic
}

func addHeadroom(height int) int { return height * 5 / 4 }

func (p *Planner) planZones(isCongested bool) *Mosaic {
	bounds := image.Rectangle{Max: p.pictureSize}
	if len(p.zones) > 0 {
		low, high := [2]float64{1, 1}, [2]float64{}
		for _, point := range slices.Concat(p.zones...) {
			for axis, position := range point {
				low[axis], high[axis] = min(low[axis], position), max(high[axis], position)
			}
		}
		bounds = detector.Box{low[0], low[1], high[0] - low[0], high[1] - low[1]}.ToPixels(p.pictureSize)
		height := p.personHeight
		for _, next := range p.pending {
			if next.bounds.Dy() > next.bounds.Dx() { // It can be someone taller than anyone so far.
				height = max(height, addHeadroom(next.bounds.Dy()))
			}
		}
		side := approachMargin + height/3
		bounds = image.Rect(bounds.Min.X-side, bounds.Min.Y-height, bounds.Max.X+side, bounds.Max.Y+approachMargin)
	}
	planCrop := func(scale float64) *Mosaic {
		return packCrops([]crop{makeCrop(bounds, scale, p.pictureSize)}, p.pictureSize)
	}
	mosaic := planCrop(1)
	if mosaic.CountPixels() > maxNativePixels {
		mosaic = planCrop(reducedScale)
	}
	if isCongested && float64(mosaic.CountPixels()) > CongestedShare*wholePixels {
		mosaic = planCrop(congestedScale)
	}
	mosaic.coversZones = true
	return mosaic
}

// groupChanges returns disjoint rectangles that contain the pending changes, and the known objects that those touch.
func (p *Planner) groupChanges() (groups []image.Rectangle) {
	for _, next := range p.pending {
		bounds := next.bounds
		bounds.Min.Y = min(bounds.Min.Y, bounds.Max.Y-minPersonHeight)
		margin := contextMargin
		if next.resultCount > 0 && !next.isRecheck { // The same crop would give the same result.
			margin = max(2*contextMargin, bounds.Dy()/2)
		}
		bounds = bounds.Inset(-margin)
		for _, known := range p.detections {
			if box := known.Box.ToPixels(p.pictureSize); box.Overlaps(next.bounds) {
				bounds = bounds.Union(box.Inset(-contextMargin / 2))
			}
		}
		for index := slices.IndexFunc(groups, bounds.Overlaps); index >= 0; index = slices.IndexFunc(groups, bounds.Overlaps) {
			bounds, groups = bounds.Union(groups[index]), slices.Delete(groups, index, index+1)
		}
		groups = append(groups, bounds)
	}
	return groups
}

// ApplyResult takes the model's detections in the mosaic of the picture at captureTime, or in the whole picture if
// examined is nil. It returns the objects of the whole picture.
func (p *Planner) ApplyResult(captureTime clock.Time, examined *Mosaic, detections []detector.Detection) []detector.Detection {
	var cutRegions []image.Rectangle
	var rechecks []pendingChange
	if examined != nil {
		detections, cutRegions = examined.MergeDetections(detections, p.detections)
		rechecks = p.markUnconfirmed(captureTime, detections)
	}
	if p.detections = detections; examined == nil || examined.coversZones {
		p.refreshedAt = captureTime
	}
	for index := range p.pending {
		if next := &p.pending[index]; next.changedAt <= captureTime && (examined == nil || examined.containsRegion(next.bounds)) {
			next.resultCount++
			if slices.ContainsFunc(detections, func(found detector.Detection) bool {
				return found.Confidence >= certainConfidence && found.Box.ToPixels(p.pictureSize).Overlaps(next.bounds)
			}) {
				next.resultCount = maxResultCount
			}
		}
	}
	p.pending = slices.DeleteFunc(p.pending, func(next pendingChange) bool { return next.resultCount >= maxResultCount })
	p.pending = append(p.pending, rechecks...)
	for _, region := range cutRegions {
		height := addHeadroom(region.Dy())
		if change.IsNearZones(region, 0, p.zones, p.pictureSize) && (!examined.coversZones || height > p.personHeight) {
			p.pending = append(p.pending, pendingChange{bounds: region, changedAt: captureTime, resultCount: maxResultCount - 1})
			p.personHeight = max(p.personHeight, height)
		}
	}
	for _, found := range detections {
		p.personHeight = max(p.personHeight, addHeadroom(found.Box.ToPixels(p.pictureSize).Dy()))
	}
	return detections
}

// markUnconfirmed returns the crops that examine the marked objects again. A sign can pass for a person in one crop, but
// rarely in two that differ.
func (p *Planner) markUnconfirmed(captureTime clock.Time, detections []detector.Detection) (rechecks []pendingChange) {
	for index, found := range detections {
		bounds := found.Box.ToPixels(p.pictureSize)
		isKnown := slices.ContainsFunc(p.detections, func(earlier detector.Detection) bool {
			return earlier.Confidence >= certainConfidence && earlier.Box.ComputeOverlap(found.Box) > minReplacedOverlap
		})
		isInChange := slices.ContainsFunc(p.pending, func(next pendingChange) bool { return !next.isRecheck && next.bounds.Overlaps(bounds) })
		// The model can join a person and the post that they pass, whose base then counts as their feet.
		hasGrown := isKnown && !slices.ContainsFunc(p.detections, func(earlier detector.Detection) bool {
			return earlier.Box.ComputeOverlap(found.Box) > minReplacedOverlap && found.Box[3] < maxGrowthFactor*earlier.Box[3]
		})
		if found.Confidence >= certainConfidence && found.Confidence < unambiguousConfidence && (hasGrown || !isKnown && !isInChange) {
			detections[index].IsUnconfirmed = true
			rechecks = append(rechecks, pendingChange{bounds, captureTime, maxResultCount - 1, true})
		}
	}
	return rechecks
}
