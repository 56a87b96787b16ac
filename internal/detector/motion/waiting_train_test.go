package motion

import (
	"fmt"
	"image"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/detector"
	"github.com/faircam/faircam/internal/detector/tracking"
	"github.com/faircam/faircam/internal/testutil/knownbug"
	"github.com/faircam/faircam/internal/testutil/mediatest"
)

// platform shows an analyzer and its tracker a train with windows, in small pictures.
type platform struct {
	analyzer    Analyzer
	tracker     *tracking.Tracker
	captureTime clock.Time
	isMirrored  bool
	entryCount  int
	// personEntryCount counts the entries whose feet are those of the person that observeTrain shows.
	personEntryCount int
	// hasCoverStripes gives stripes to a second train, which observeTrain takes as a wide person.
	hasCoverStripes       bool
	hasFloorColoredPerson bool
	passengers            []image.Rectangle
	zone                  cluster.Zone
}

var platformSpec = &cluster.CameraSpec{
	Detector: cluster.DetectorMotion, Zones: []cluster.Zone{lowerHalf}, Detection: cluster.DetectionOptions{MaxObjectArea: 0.1},
}

func newPlatform(isMirrored bool) *platform {
	return &platform{
		tracker: tracking.NewTracker(tracking.MakeConfig(platformSpec)), captureTime: clock.Time(time.Hour), isMirrored: isMirrored,
		zone: lowerHalf,
	}
}

// observeTrain shows the train with its front at x. It is 1,400 pixels long.
func (p *platform) observeTrain(pictureCount, x int, person image.Rectangle) {
	picture := detector.NewPicture(image.Pt(256, 144))
	mediatest.Scene{Light: func(point image.Point, luma float64) float64 {
		switch point = mirrorPoint(point, p.isMirrored); {
		case point.In(person) && p.hasCoverStripes && person.Dx() > 100 && (point.X-person.Min.X)%60 >= 30:
			return 190
		case point.In(person) && p.hasFloorColoredPerson:
			return luma
		case point.In(person) || slices.ContainsFunc(p.passengers, point.In):
			return 235
		case !point.In(image.Rect(x, 200, x+1400, 300)):
			return luma
		case point.In(image.Rect(x, 215, x+1400, 270)) && (point.X-x)%100 >= 50:
			return 70
		}
		return 20
	}}.Render(nil).ScaleInto(picture)
	spec := *platformSpec
	spec.Zones = []cluster.Zone{p.zone}
	for range pictureCount {
		p.captureTime = p.captureTime.Add(detector.SlotDuration)
		detections := p.analyzer.Analyze(picture, &spec, isArmed)
		for _, track := range p.tracker.ObserveFrame(p.captureTime, tracking.LocateObjects(&spec, detections, isArmed)) {
			const tolerance = 8 // pixels
			position := cluster.GetFootPosition(track.Detection.Box)
			feet := mirrorPoint(image.Pt(int(position[0]*640), int(position[1]*360)), p.isMirrored)
			p.entryCount++
			if !person.Empty() && feet.In(image.Rect(person.Min.X, person.Max.Y, person.Max.X, person.Max.Y).Inset(-tolerance)) {
				p.personEntryCount++
			}
		}
	}
}

// requireOnlyPersonEntry asserts one entry since resetEntries, which is the person's.
func (p *platform) requireOnlyPersonEntry(t require.TestingT) {
	require.Equal(t, 1, p.entryCount)
	require.Equal(t, 1, p.personEntryCount)
}

func (p *platform) resetEntries() { p.entryCount, p.personEntryCount = 0, 0 }

// observeDeparture lets a train leave that has waited with its front at 0, and shows a person who appears meanwhile.
func (p *platform) observeDeparture() {
	p.resetEntries()
	for index := range 30 {
		p.observeTrain(1, -60*(index+1), image.Rect(300, 310, 300+24*min(index/10, 1), 355))
	}
}

func TestOnlyThePersonAlertsAtTheDepartureOfAWaitingTrain(t *testing.T) {
	for index, test := range []struct {
		waitCount int
		isMoved   bool
	}{{20, false}, {20, true}, {maxStillCount + 20, false}, {maxStillCount + 20, true}} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			t.Parallel()
			p := newPlatform(index%3 == 0)
			p.observeTrain(2, 640, image.Rectangle{})
			p.observeTrain(test.waitCount, 0, image.Rectangle{})
			if test.isMoved {
				patches := p.analyzer.ExportPatches()
				p = newPlatform(p.isMirrored)
				p.observeTrain(1, 0, image.Rectangle{})
				for _, patch := range patches {
					p.analyzer.ImportPatch(patch)
				}
				p.observeTrain(20, 0, image.Rectangle{})
			}
			require.Zero(t, p.entryCount)
			p.observeDeparture()
			require.Positive(t, p.personEntryCount)
			if test.waitCount < maxStillCount && !test.isMoved {
				p.requireOnlyPersonEntry(t)
				return
			}
			knownbug.ExpectFailure(t, "train-raises-alerts", func(t knownbug.T) { p.requireOnlyPersonEntry(t) })
		})
	}
}

func TestOnlyThePersonAlertsAtTheDepartureOfATrainInTheFirstPicture(t *testing.T) {
	t.Parallel()
	p := newPlatform(false)
	p.observeTrain(20, 0, image.Rectangle{})
	p.observeDeparture()
	require.Positive(t, p.personEntryCount)
	knownbug.ExpectFailure(t, "train-raises-alerts", func(t knownbug.T) { p.requireOnlyPersonEntry(t) })
}

func TestSuccessorFindsAStillPersonInFrontOfAnAbsorbedTrain(t *testing.T) {
	t.Parallel()
	predecessor, successor, person := newPlatform(false), newPlatform(false), image.Rect(300, 220, 324, 290)
	predecessor.observeTrain(2, 640, image.Rectangle{})
	predecessor.observeTrain(maxStillCount+20, 0, image.Rectangle{})
	predecessor.observeTrain(20, 0, person)
	successor.observeTrain(1, 0, person)
	for _, patch := range predecessor.analyzer.ExportPatches() {
		successor.analyzer.ImportPatch(patch)
	}
	successor.observeTrain(20, 0, person)
	successor.requireOnlyPersonEntry(t)
}

func TestLateBackgroundWithoutTheTrainHidesNoWalker(t *testing.T) {
	t.Parallel()
	predecessor, successor := newPlatform(false), newPlatform(false)
	predecessor.observeTrain(2, 640, image.Rectangle{})
	successor.observeTrain(20, 0, image.Rectangle{})
	successor.analyzer.ImportBackground(predecessor.analyzer.ExportBackground())
	for index := range 6 {
		successor.observeTrain(1, 0, personBeforeTrain.Add(image.Pt(12*index, 0)))
	}
	knownbug.ExpectFailure(t, "train-hides-person", func(t knownbug.T) { successor.requireOnlyPersonEntry(t) })
}

func TestAbsorbedTrainThatStartsSlowlyRaisesNoAlert(t *testing.T) {
	t.Parallel()
	p := newPlatform(false)
	p.observeTrain(2, 640, image.Rectangle{})
	p.observeTrain(maxStillCount+20, 0, image.Rectangle{})
	for index := range 25 {
		p.observeTrain(1, -2*index*index/5, image.Rectangle{})
	}
	knownbug.ExpectFailure(t, "train-raises-alerts", func(t knownbug.T) { require.Zero(t, p.entryCount) })
}

func TestTrainThatStartsSlowlyAfterAShortStopRaisesNoAlert(t *testing.T) {
	t.Parallel()
	p := newPlatform(false)
	p.observeTrain(2, 640, image.Rectangle{})
	p.observeTrain(30, 0, image.Rectangle{})
	require.Zero(t, p.entryCount)
	for index := range 25 {
		p.observeTrain(1, -2*index, image.Rectangle{}) // 10 pixels/s
	}
	knownbug.ExpectFailure(t, "train-raises-alerts", func(t knownbug.T) { require.Zero(t, p.entryCount) })
}

var personBeforeTrain = image.Rect(300, 220, 324, 290)

// observePassingTrain shows a second train that covers the waiting one, and no floor below it.
func (p *platform) observePassingTrain() {
	for index := range 10 {
		p.observeTrain(1, 0, image.Rect(40*index-400, 205, 40*index+300, 295))
	}
}

func TestPersonAlertsBeforeAnAbsorbedTrainThatWasCovered(t *testing.T) {
	for _, hasCoverStripes := range []bool{true, false} {
		t.Run(fmt.Sprint(hasCoverStripes), func(t *testing.T) {
			t.Parallel()
			p := newPlatform(false)
			p.hasCoverStripes = hasCoverStripes
			p.observeTrain(2, 640, image.Rectangle{})
			p.observeTrain(maxStillCount+20, 0, image.Rectangle{})
			p.observePassingTrain()
			p.resetEntries()
			p.observeTrain(10, 0, personBeforeTrain)
			if hasCoverStripes {
				p.requireOnlyPersonEntry(t)
				return
			}
			knownbug.ExpectFailure(t, "train-hides-person", func(t knownbug.T) { p.requireOnlyPersonEntry(t) })
		})
	}
}

func TestPersonAlertsBeforeAWaitingTrainJustAfterAMove(t *testing.T) {
	t.Parallel()
	predecessor, successor := newPlatform(false), newPlatform(false)
	predecessor.observeTrain(2, 640, image.Rectangle{})
	predecessor.observeTrain(20, 0, image.Rectangle{})
	successor.observeTrain(1, 0, image.Rectangle{})
	for _, patch := range predecessor.analyzer.ExportPatches() {
		successor.analyzer.ImportPatch(patch)
	}
	successor.observeTrain(2, 0, image.Rectangle{})
	successor.observeTrain(5, 0, personBeforeTrain)
	successor.requireOnlyPersonEntry(t)
}

func TestPersonAlertsBeforeATrainThatHasJustStopped(t *testing.T) {
	t.Parallel()
	p := newPlatform(false)
	p.observeTrain(2, 640, image.Rectangle{})
	p.observeTrain(staticStillCount/2, 0, image.Rectangle{})
	p.observeTrain(30, 0, personBeforeTrain)
	knownbug.ExpectFailure(t, "train-hides-person", func(t knownbug.T) { p.requireOnlyPersonEntry(t) })
}

func TestBrakingTrainRaisesNoAlert(t *testing.T) {
	for _, deceleration := range []int{1, 2, 4} {
		t.Run(fmt.Sprint(deceleration), func(t *testing.T) {
			t.Parallel()
			p := newPlatform(deceleration == 2)
			p.observeTrain(2, 640, image.Rectangle{})
			for index := 20; index > 0; index-- {
				p.observeTrain(1, deceleration*index*index/4-400, image.Rectangle{})
			}
			p.observeTrain(20, -400, image.Rectangle{})
			require.Zero(t, p.entryCount)
		})
	}
}

func TestOnlyThePersonAlertsBeforeATrainThatHasCrept(t *testing.T) {
	for _, distance := range []int{-16, -10, 10, 14} {
		t.Run(fmt.Sprint(distance), func(t *testing.T) {
			t.Parallel()
			p := newPlatform(distance%4 == 0)
			p.observeTrain(2, 640, image.Rectangle{})
			p.observeTrain(20, -25, image.Rectangle{})
			for index := range 20 {
				p.observeTrain(1, distance*min(index, 8)/8-25, image.Rectangle{})
			}
			require.Zero(t, p.entryCount)
			p.observeTrain(5, distance-25, personBeforeTrain)
			p.requireOnlyPersonEntry(t)
		})
	}
}

func TestPersonAlertsBeforeATrainThatStartsSlowly(t *testing.T) {
	t.Parallel()
	p := newPlatform(false)
	p.observeTrain(2, 640, image.Rectangle{})
	p.observeTrain(staticStillCount, -25, image.Rectangle{})
	for index := 1; index <= 4; index++ {
		p.observeTrain(1, -25-4*index, image.Rectangle{}) // 20 pixels/s
	}
	for index := 5; index < 40; index++ {
		p.observeTrain(1, -25-4*index, personBeforeTrain)
	}
	knownbug.ExpectFailure(t, "train-hides-person", func(t knownbug.T) { require.Equal(t, 1, p.personEntryCount) })
}

func TestPersonWithTheFloorsColorAlertsBeforeAWaitingTrain(t *testing.T) {
	t.Parallel()
	p := newPlatform(false)
	p.observeTrain(2, 640, image.Rectangle{})
	p.observeTrain(20, 0, image.Rectangle{})
	p.hasFloorColoredPerson = true
	p.observeTrain(5, 0, personBeforeTrain)
	knownbug.ExpectFailure(t, "train-hides-person", func(t knownbug.T) { p.requireOnlyPersonEntry(t) })
}

// The result must not depend on whether the windows pass through their old positions.
func TestDepartingTrainIsNotStaticAgain(t *testing.T) {
	for _, step := range []int{4, 10, 20, 25, 50} {
		t.Run(fmt.Sprint(step), func(t *testing.T) {
			t.Parallel()
			p := newPlatform(false)
			p.observeTrain(2, 640, image.Rectangle{})
			p.observeTrain(20, 0, image.Rectangle{})
			for x := -50; x > -400; x -= step {
				p.observeTrain(1, x, image.Rectangle{})
			}
			require.Zero(t, p.entryCount)
		})
	}
}

func TestDoorOfAWaitingTrainRaisesNoAlert(t *testing.T) {
	t.Parallel()
	p := newPlatform(false)
	p.observeTrain(2, 640, image.Rectangle{})
	p.observeTrain(20, 0, image.Rectangle{})
	require.Zero(t, p.entryCount)
	for index := range 15 {
		halfWidth := 6 * min(index+1, 4)
		p.observeTrain(1, 0, image.Rect(325-halfWidth, 210, 325+halfWidth, 300))
	}
	knownbug.ExpectFailure(t, "train-raises-alerts", func(t knownbug.T) { require.Zero(t, p.entryCount) })
}

func TestPersonWithTheSizeOfADoorAlertsBeforeAWaitingTrain(t *testing.T) {
	t.Parallel()
	p := newPlatform(false)
	p.observeTrain(2, 640, image.Rectangle{})
	p.observeTrain(20, 0, image.Rectangle{})
	p.observeTrain(5, 0, image.Rect(310, 210, 340, 300))
	p.requireOnlyPersonEntry(t)
}

func TestPersonAlertsBesideAPassengerInFrontOfAWaitingTrain(t *testing.T) {
	t.Parallel()
	observePassenger := func(distance int) *platform {
		p := newPlatform(false)
		p.zone = cluster.Zone{{0, 0.5}, {1, 0.5}, {1, 0.82}, {0, 0.82}} // The passenger's feet are below it.
		p.observeTrain(2, 640, image.Rectangle{})
		p.observeTrain(20, 0, image.Rectangle{})
		p.passengers = []image.Rectangle{image.Rect(0, 250, 26, 345).Add(image.Pt(personBeforeTrain.Max.X+distance, 0))}
		p.observeTrain(5, 0, image.Rectangle{})
		p.observeTrain(30, 0, personBeforeTrain)
		return p
	}
	observePassenger(21).requireOnlyPersonEntry(t)
	p := observePassenger(6)
	knownbug.ExpectFailure(t, "train-hides-person", func(t knownbug.T) { p.requireOnlyPersonEntry(t) })
}
