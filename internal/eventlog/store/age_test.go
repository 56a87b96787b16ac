package store_test

import (
	"crypto/rand"
	"flag"
	"fmt"
	mathrand "math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/base/measure"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/rpc"
	"github.com/faircam/faircam/internal/eventlog"
	"github.com/faircam/faircam/internal/eventlog/store"
	"github.com/faircam/faircam/internal/testutil/agetest"
	"github.com/faircam/faircam/internal/testutil/eventlogtest"
	"github.com/faircam/faircam/internal/testutil/nodetest"
)

var maxDailyEvents = flag.Float64("age.daily-events", 3000, "events of one day, above which every rate is scaled down")

const (
	passInterval = 5 * time.Minute
	passesPerDay = int(day / passInterval)
	// The daily rates: for each camera, each flapping camera and each lossy camera.
	alertsPerCamera, auditEntriesPerCamera = 50, 67
	gapsPerFlapping, gapsPerLossy          = 100, 60_000
)

// agedStore is a member that receives a site's events.
type agedStore struct {
	*store.Store
	t       *testing.T
	site    agetest.Site
	control *countingControl
	clock   *clock.Clock
	scale   float64
	client  *rpc.Client
	address string
	// passCosts has the CPU time of each expiry pass of the latest day.
	passCosts []float64
}

// addEvents appends the events of one pass for a daily rate.
func (a *agedStore) addEvents(events []cluster.Event, dailyCount int,
	build func(clock.Time) []cluster.Event) []cluster.Event {
	for range int(float64(dailyCount)*a.scale/float64(passesPerDay) + mathrand.Float64()) {
		events = append(events, build(a.clock.Now().Add(-mathrand.N(passInterval)))...)
	}
	return events
}

func (a *agedStore) makePassEvents() []cluster.Event {
	site := a.site
	chooseCamera := func() int { return mathrand.IntN(1 + mathrand.IntN(site.CameraCount)) }
	events := a.addEvents(nil, site.CameraCount*alertsPerCamera, func(now clock.Time) []cluster.Event {
		alert := makeCameraAlert(chooseCamera(), now)
		if mathrand.IntN(20) == 0 {
			return []cluster.Event{alert}
		}
		return []cluster.Event{alert, makeUpdate(a.t, rand.Text(), alert, api.AlertResolved, 0)}
	})
	events = a.addEvents(events, site.CameraCount*auditEntriesPerCamera, func(now clock.Time) []cluster.Event {
		entry := makeCameraAlert(chooseCamera(), now)
		entry.Type, entry.Alert = cluster.EventAudit, nil
		entry.Data = fmt.Appendf(nil, `{"user":"user-%d","action":"action-%d"}`, mathrand.IntN(10), mathrand.IntN(5))
		return []cluster.Event{entry}
	})
	for firstCamera, cameras := range map[int][2]int{
		0: {site.LossyCount, gapsPerLossy}, site.LossyCount + 1: {site.FlappingCount, gapsPerFlapping},
	} {
		events = a.addEvents(events, cameras[0]*cameras[1], func(now clock.Time) []cluster.Event {
			camera := firstCamera + mathrand.IntN(cameras[0])
			return []cluster.Event{makeGap(camera, now, 0), makeGap(camera, now, now+1)}
		})
	}
	return events
}

func (a *agedStore) simulateDay(dayNumber int) {
	a.passCosts, a.control.fetchedCount = nil, 0
	for range passesPerDay {
		a.clock.Adjust(passInterval, 0)
		records := makeRecords(a.makePassEvents())
		for index := range records { // A publisher is replaced every week.
			records[index].Source = fmt.Sprint("capture-", dayNumber/7+mathrand.IntN(1+a.site.CameraCount/50))
		}
		require.NoError(a.t, a.WriteRecords(0, records))
		a.control.Update(func(state *eventlogtest.State) { state.Settings.ConfirmedTime = a.clock.Now() })
		start := measure.GetOwnCPUTime()
		require.NoError(a.t, a.ExpireEvents(a.t.Context()))
		a.passCosts = append(a.passCosts, (measure.GetOwnCPUTime()-start).Seconds()*1e6)
	}
}

func (a *agedStore) measureCosts() agetest.Costs {
	costs := agetest.Costs{
		"heap, KiB":                    agetest.MeasureHeapKiB(),
		"median expiry pass, µs":       slices.Sorted(slices.Values(a.passCosts))[passesPerDay/2],
		"cameras fetched during a day": float64(a.control.fetchedCount),
	}
	lastDay := clock.Interval{Start: a.clock.Now().Add(-day)}
	for name, options := range map[string]eventlog.ListOptions{
		"newest alerts":             {Type: cluster.EventAlert, Descending: true},
		"oldest alerts":             {Type: cluster.EventAlert},
		"oldest open alerts":        makeLabelOptions(cluster.EventAlert, eventlog.StateField, api.AlertOpen),
		"a site's oldest alerts":    makeLabelOptions(cluster.EventAlert, eventlog.SiteField, "station-0"),
		"a user's audit entries":    makeLabelOptions(cluster.EventAudit, eventlog.UserField, "user-0"),
		"an unused audit action":    makeLabelOptions(cluster.EventAudit, eventlog.ActionField, "unused"),
		"a camera's gaps for a day": {Type: cluster.EventGap, Cameras: []string{"camera-00001"}, Interval: lastDay},
	} {
		options.Limit = 100
		costs[name+", µs"] = agetest.MeasureMicroseconds(func() {
			_, err := eventlog.ListMethod.Call(a.t.Context(), a.client, a.address, eventlog.ListRequest{ListOptions: options})
			require.NoError(a.t, err)
		})
	}
	return costs
}

func TestAge(t *testing.T) {
	agetest.ForEachSite(t, func(t *testing.T, site agetest.Site) {
		env := nodetest.NewEnv(t, "record-0", cluster.RoleRecord)
		dailyCount := site.CameraCount*(2*alertsPerCamera+auditEntriesPerCamera) +
			2*(site.FlappingCount*gapsPerFlapping+site.LossyCount*gapsPerLossy)
		aged := &agedStore{
			t: t, site: site, clock: env.Clock, control: &countingControl{Control: &eventlogtest.Control{}},
			client: nodetest.NewEnv(t, "gateway-0", cluster.RoleGateway).Client, address: env.Server.Address(),
			scale: min(*maxDailyEvents/float64(dailyCount), 1),
		}
		t.Logf("%.2g of the site's %d daily events", aged.scale, dailyCount)
		aged.control.Update(func(state *eventlogtest.State) {
			state.Settings.Retention = agetest.Retention
			for camera := range min(site.CameraCount, 1+site.LossyCount+site.FlappingCount) {
				state.Cameras = append(state.Cameras, cluster.Camera{ID: makeGap(camera, 0, 0).Camera})
			}
		})
		aged.Store = store.Open(env.GetEventEnvironment(), aged.control, store.Options{Directory: t.TempDir()})
		defer aged.Close()
		agetest.CompareCosts(t, aged.simulateDay, aged.measureCosts)
	})
}
