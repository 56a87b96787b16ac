package footage

import (
	"fmt"
	"math"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/detector"
)

const (
	clipWidth, clipHeight = 640, 360
	// An entry is a first one if the zone has been empty for minVacancy seconds.
	minVacancy = 2.0
	// An entry is missed without an alert from maxEarliness before it until maxDelay after it, in seconds of capture time.
	maxEarliness, maxDelay = 1.0, 2.7
)

// position is a person's box at a time of the clip, in seconds.
type position struct {
	time float64
	box  detector.Box
}

// track is one person's positions, in order.
type track []position

// readTracks returns the model-labelled people of a clip: YOLOX-Nano's boxes on enlarged pictures. Each line of the file
// is a track, and each of its fields has a time in tenths of a second and a box in pixels.
func readTracks(t *testing.T, clip string) (tracks []track) {
	text, err := os.ReadFile("testdata/" + clip + ".txt")
	require.NoError(t, err)
	for line := range strings.Lines(string(text)) {
		var person track
		for field := range strings.FieldsSeq(line) {
			var step, x, y, width, height float64
			_, err := fmt.Sscanf(field, "%g,%g,%g,%g,%g", &step, &x, &y, &width, &height)
			require.NoError(t, err)
			person = append(person,
				position{step / 10, detector.Box{x / clipWidth, y / clipHeight, width / clipWidth, height / clipHeight}})
		}
		tracks = append(tracks, person)
	}
	return tracks
}

// listFirstEntries returns the times at which someone enters the empty zone.
func listFirstEntries(tracks []track, zone api.Zone, duration float64) (entries []float64) {
	occupiedTimes := []float64{0}
	for _, next := range slices.Concat(tracks...) {
		if next.time >= 0 && len(detector.FindStandingZones([]cluster.Zone{cluster.Zone(zone)}, next.box, 0)) > 0 {
			occupiedTimes = append(occupiedTimes, next.time)
		}
	}
	slices.Sort(occupiedTimes)
	for index, time := range occupiedTimes[1:] {
		if time-occupiedTimes[index] > minVacancy && time < duration-1 {
			entries = append(entries, time)
		}
	}
	return entries
}

// recall sums the results of cameras.
type recall struct {
	entryCount, alertCount  int
	delays                  []float64 // of the entries with an alert
	missedTimes, falseTimes []float64
}

// scoreAlerts counts an alert as false if its box overlaps no person.
func scoreAlerts(tracks []track, zone api.Zone, duration float64, alerts []position) (result recall) {
	const maxTimeError = 0.5
	people := slices.Concat(tracks...)
	var trueTimes []float64
	for _, alert := range alerts {
		if alert.time <= 0 || alert.time >= duration {
			continue
		}
		result.alertCount++
		if slices.ContainsFunc(people, func(person position) bool {
			return math.Abs(person.time-alert.time) <= maxTimeError && person.box.ComputeIntersection(alert.box) > 0
		}) {
			trueTimes = append(trueTimes, alert.time)
		} else {
			result.falseTimes = append(result.falseTimes, alert.time)
		}
	}
	slices.Sort(trueTimes)
	for _, entry := range listFirstEntries(tracks, zone, duration) {
		result.entryCount++
		if index, _ := slices.BinarySearch(trueTimes, entry-maxEarliness); index < len(trueTimes) && trueTimes[index] <= entry+maxDelay {
			result.delays = append(result.delays, trueTimes[index]-entry)
		} else {
			result.missedTimes = append(result.missedTimes, entry)
		}
	}
	return result
}

func (r *recall) add(other recall) {
	r.entryCount, r.alertCount = r.entryCount+other.entryCount, r.alertCount+other.alertCount
	r.delays = append(r.delays, other.delays...)
	r.missedTimes, r.falseTimes = append(r.missedTimes, other.missedTimes...), append(r.falseTimes, other.falseTimes...)
}

func (r recall) String() string {
	delays := append(slices.Sorted(slices.Values(r.delays)), 0)
	return fmt.Sprintf("%d of %d entries missed, delay p95 %.1f s, %d alerts, %d false", len(r.missedTimes), r.entryCount,
		delays[len(r.delays)*95/100], r.alertCount, len(r.falseTimes))
}
