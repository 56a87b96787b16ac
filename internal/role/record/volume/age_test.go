package volume

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/testutil/agetest"
)

const (
	// An aged store has one volume for each agePeriod, and one segment in it for each feed that is not lossy.
	agePeriod          = 4 * time.Hour
	periodsPerDay      = int(agetest.Day / agePeriod)
	agedFeedCount      = 150
	lossyRunsPerPeriod = 100
	holdDays           = 15
)

// agedStore is one record node of a site. A weekly restart gives every camera a new epoch and the node other cameras,
// and every day a camera is held for holdDays.
type agedStore struct {
	*fixture
	site   agetest.Site
	policy Policy
	now    clock.Time
	week   int
	// lastDays has the last day of recording of each camera that is in the node's view.
	lastDays map[string]int
}

func (a *agedStore) getCamera(feed int) string {
	return fmt.Sprint("camera-", (a.week*agedFeedCount+feed)%a.site.CameraCount)
}

func (a *agedStore) appendPeriod(periodOfWeek int) {
	var results []<-chan error
	for feed := range min(a.site.CameraCount, agedFeedCount) {
		runCount := 1
		if feed < min(a.site.LossyCount, 1) {
			runCount = lossyRunsPerPeriod
		}
		for run := range runCount {
			item := makeSegment(a.getCamera(feed), uint64(periodOfWeek*runCount+run+1), 64)
			duration := agePeriod / time.Duration(runCount)
			item.Epoch, item.Start = uint32(a.week+1), a.now.Add(time.Duration(run)*duration)
			item.FirstKeyframe, item.End = item.Start, item.Start.Add(duration-time.Duration(runCount-1))
			results = append(results, startAppend(a.Store, item))
		}
	}
	for _, result := range results {
		require.NoError(a.t, <-result)
	}
	a.now = a.now.Add(agePeriod)
}

func (a *agedStore) simulateDay(day int) {
	a.week = day / 7
	holds := map[string][]clock.Interval{a.getCamera(1): {{Start: a.now, End: a.now.Add(time.Hour)}}}
	for camera, intervals := range a.policy.Holds {
		for _, held := range intervals {
			if a.now.Sub(held.Start) < holdDays*agetest.Day {
				holds[camera] = append(holds[camera], held)
			}
		}
	}
	a.policy.Holds, a.policy.Weights = holds, map[string]int{}
	for feed := range agedFeedCount {
		a.lastDays[a.getCamera(feed)] = day
	}
	for camera, lastDay := range a.lastDays {
		if time.Duration(day-lastDay-1)*agetest.Day <= agetest.Retention || holds[camera] != nil {
			a.policy.Weights[camera] = 1
		} else {
			delete(a.lastDays, camera)
		}
	}
	for period := range periodsPerDay {
		a.appendPeriod(day%7*periodsPerDay + period)
		time.Sleep(3 * maintenanceInterval)
		a.policy.ExpiryTime = a.now.Add(-agetest.Retention)
		a.SetPolicy(a.policy)
	}
	time.Sleep(3 * maintenanceInterval)
}

func (a *agedStore) measureCosts() agetest.Costs {
	lastDay, camera, epoch := clock.Interval{Start: a.now.Add(-agetest.Day), End: a.now}, a.getCamera(0), uint32(a.week+1)
	costs, d := agetest.Costs{"heap, KiB": agetest.MeasureHeapKiB()}, a.disks[0]
	for name, operation := range map[string]func(){
		"maintenance pass":    func() { time.Sleep(maintenanceInterval) },
		"policy update":       func() { a.SetPolicy(a.policy) },
		"deletion watermarks": func() { require.NoError(a.t, d.writeWatermarks(d.computeWatermarks(nil))) },
		"status and usage":    func() { _, _ = a.GetStatus(), a.ListUsage(32) },
		"a day's runs": func() {
			runs, err := a.ListRuns(a.t.Context(), camera, epoch, lastDay, 10_000)
			require.True(a.t, err == nil && len(runs) > 0)
		},
		"restart": func() { a.reopenStore() },
	} {
		costs[name+", µs"] = agetest.MeasureMicroseconds(operation)
	}
	return costs
}

func TestAge(t *testing.T) {
	agetest.ForEachSite(t, func(t *testing.T, site agetest.Site) {
		runWithStore(t, Options{}, func(t *testing.T, f *fixture) {
			// Policy.Retention only closes each volume after a second of the fake clock.
			aged := &agedStore{
				fixture: f, lastDays: map[string]int{}, site: site, now: origin,
				policy: Policy{Retention: volumesPerRetention * time.Second},
			}
			f.SetPolicy(aged.policy)
			agetest.CompareCosts(t, aged.simulateDay, aged.measureCosts)
		})
	})
}

// reopenStore is reopenAfterCrash without a cleanup function, which would keep the store in the heap.
func (a *agedStore) reopenStore() {
	reopened, err := Open(Options{Directories: a.options.Directories, FS: a.memory.Crash(nil)})
	require.NoError(a.t, err)
	require.NoError(a.t, reopened.Close())
}
