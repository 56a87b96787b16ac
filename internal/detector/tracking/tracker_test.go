package tracking

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/detector"
)

// sightingsByCharacter has two persons in the zone, and the first one at its edge, outside it and uncertain.
var sightingsByCharacter = map[byte]Sighting{
	'a': {Detection: detector.Detection{Box: detector.Box{0.1, 0.5, 0.05, 0.2}}},
	'b': {Detection: detector.Detection{Box: detector.Box{0.7, 0.5, 0.05, 0.2}}},
	'e': {Detection: detector.Detection{Zone: NoZone, Box: detector.Box{0.1, 0.48, 0.05, 0.2}}, IsUncertain: true},
	'o': {Detection: detector.Detection{Zone: NoZone, Box: detector.Box{0.1, 0.46, 0.05, 0.2}}},
	'w': {Detection: detector.Detection{Box: detector.Box{0.1, 0.5, 0.05, 0.2}}, IsUncertain: true},
}

func getSlotTime(slot int) clock.Time {
	return clock.Time(time.Hour + time.Duration(slot)*detector.SlotDuration)
}

func TestEachObjectEntersOnce(t *testing.T) {
	// Each row is one object and each character one slot. '.' is absent, and ' ' in the first row is not analyzed.
	repeat := strings.Repeat
	for name, test := range map[string]struct {
		dwell    time.Duration
		rows     []string
		expected []int
	}{
		"flicker":                 {0, []string{".aa.a....aa"}, []int{1}},
		"absent for 2 s":          {0, []string{"a..........a"}, []int{0, 11}},
		"second person":           {0, []string{"aaaaaaaa", "....bbbb"}, []int{0, 4}},
		"second in first's gap":   {0, []string{"aaaa..aa", "....bbbb"}, []int{0, 4}},
		"second at same position": {0, []string{"aaaaaaaa", "....aaaa"}, []int{0, 6}},
		"leaves and returns":      {0, []string{"a" + repeat("o", 10) + "a"}, []int{0, 11}},
		"stands at the edge":      {0, []string{"ea" + repeat("e", 20) + "a"}, []int{1}},
		"low confidence":          {0, []string{"wwa" + repeat("w", 20) + "a"}, []int{2}},
		"short outage":            {0, []string{"a" + repeat(" ", 20) + "a"}, []int{0}},
		"long outage":             {0, []string{"a" + repeat(" ", 29) + "a"}, []int{0, 30}},
		"below dwell time":        {300 * time.Millisecond, []string{"aa..aa..a"}, nil},
		"dwell time":              {300 * time.Millisecond, []string{"oaaaa"}, []int{3}},
		"dwell at 1 fps":          {300 * time.Millisecond, []string{"a    a"}, []int{5}},
	} {
		tracker := NewTracker(Config{Dwell: test.dwell})
		var actual []int
		for slot := range test.rows[0] {
			if test.rows[0][slot] == ' ' {
				continue
			}
			var sightings []Sighting
			for _, row := range test.rows {
				if sighting, isPresent := sightingsByCharacter[row[slot]]; isPresent {
					sightings = append(sightings, sighting)
				}
			}
			for range tracker.ObserveFrame(getSlotTime(slot), sightings) {
				actual = append(actual, slot)
			}
		}
		require.Equal(t, test.expected, actual, name)
	}
}

func TestMovingObjectEntersOnceAtAnySpeed(t *testing.T) {
	for _, size := range []float64{0.015, 0.05, 0.2} {
		for _, step := range []float64{0, 0.01, 0.05, 0.12} {
			tracker, entryCount := NewTracker(Config{Dwell: 300 * time.Millisecond}), 0
			for slot := range 7 {
				box := detector.Box{float64(slot) * step, 0.5, size, 2 * size}
				entryCount += len(tracker.ObserveFrame(getSlotTime(slot), []Sighting{{Detection: detector.Detection{Box: box}}}))
			}
			require.Equal(t, 1, entryCount, "size %g, step %g", size, step)
		}
	}
}

func TestObjectIsInTheFirstArmedZoneOfItsFeet(t *testing.T) {
	upper, lower := cluster.Zone{{0, 0}, {1, 0}, {1, 0.5}, {0, 0.5}}, cluster.Zone{{0, 0.5}, {1, 0.5}, {1, 1}, {0, 1}}
	spec := &cluster.CameraSpec{Zones: []cluster.Zone{upper, lower, lower}}
	detections := []detector.Detection{{Box: detector.Box{0.1, 0.2, 0.1, 0.4}}, {Box: detector.Box{0.5, 0.7, 0.1, 0.3}}}
	for armedZone, expected := range []int{NoZone, 1, 2} {
		for _, sighting := range LocateObjects(spec, detections, func(zone int) bool { return zone == armedZone }) {
			require.Equal(t, expected, sighting.Zone)
		}
	}
	merged := MergeZones([]detector.Detection{{Zone: 0}, {Zone: 1}, {Zone: 2}}, func(zone int) bool { return zone > 0 })
	require.Equal(t, []Sighting{{Detection: detector.Detection{Zone: 1}}}, merged)
}

func TestPersonsWhoMergeAndPartEnterOnceEach(t *testing.T) {
	for _, finalCount := range []int{2, 3} {
		tracker, entryCount := NewTracker(Config{}), 0
		for slot := range 26 {
			left, width, count := 0.1+0.015*float64(slot), 0.04, 2
			if slot >= 20 {
				count = finalCount
			} else if slot >= 4 {
				width, count = 0.09, 1
			}
			sightings := make([]Sighting, count)
			for index := range sightings {
				sightings[index].Box = detector.Box{left + 0.05*float64(index), 0.5, width, 0.2}
			}
			entryCount += len(tracker.ObserveFrame(getSlotTime(slot), sightings))
		}
		require.Equal(t, finalCount, entryCount)
	}
}

func TestNewcomerTakesNoReportOfDepartedObject(t *testing.T) {
	for _, zone := range []int{0, NoZone} {
		for absentCount := 2; absentCount < 9; absentCount++ {
			tracker, slot, entryCount := NewTracker(Config{}), 0, 0
			observeFrames := func(frameCount int, sightings ...Sighting) {
				for range frameCount {
					entryCount += len(tracker.ObserveFrame(getSlotTime(slot), sightings))
					slot++
				}
			}
			for step := range 5 {
				observeFrames(1, Sighting{Detection: detector.Detection{Box: detector.Box{0.72 + 0.05*float64(step), 0.25, 0.08, 0.55}}})
			}
			observeFrames(absentCount)
			observeFrames(1, Sighting{Detection: detector.Detection{Zone: zone, Box: detector.Box{0.7, 0.15, 0.08, 0.55}}})
			observeFrames(2, Sighting{Detection: detector.Detection{Box: detector.Box{0.7, 0.25, 0.08, 0.55}}})
			require.Equal(t, 2, entryCount, "zone %d, %d empty frames", zone, absentCount)
		}
	}
}

func TestWalkerBehindPillarEntersOnce(t *testing.T) {
	for hiddenCount := range 9 {
		tracker, entryCount := NewTracker(Config{}), 0
		for slot := range 20 {
			sightings := []Sighting{{Detection: detector.Detection{Box: detector.Box{0.1 + 0.03*float64(slot), 0.5, 0.04, 0.2}}}}
			if slot >= 5 && slot < 5+hiddenCount {
				sightings = nil
			}
			entryCount += len(tracker.ObserveFrame(getSlotTime(slot), sightings))
		}
		require.Equal(t, 1, entryCount, "%d hidden frames", hiddenCount)
	}
}

func TestStaysOfDifferentSizesDoNotMatch(t *testing.T) {
	makeStay := func(box detector.Box) Stay {
		return Stay{First: Position{getSlotTime(0), box}, Last: Position{getSlotTime(0), box}, IsOngoing: true}
	}
	for _, box := range []detector.Box{{0.2, 0.3, 0.6, 0.6}, {0.31, 0.68, 0.02, 0.02}} {
		_, isSameObject := CompareStays(makeStay(box), makeStay(detector.Box{0.3, 0.5, 0.04, 0.2}))
		require.False(t, isSameObject, "box %v", box)
	}
}

func TestRunnerEntersAtTheLowestSamplingRate(t *testing.T) {
	tracker, entryCount := NewTracker(MakeConfig(&cluster.CameraSpec{Detector: cluster.DetectorMotion})), 0
	for second := range 4 {
		box := detector.Box{0.05 + 0.28*float64(second), 0.5, 0.04, 0.2}
		entryCount += len(tracker.ObserveFrame(getSlotTime(5*second), []Sighting{{Detection: detector.Detection{Box: box}}}))
	}
	require.Equal(t, 1, entryCount)
}
