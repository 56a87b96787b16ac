package analysis

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/node"
	"github.com/faircam/faircam/internal/detector"
	"github.com/faircam/faircam/internal/media"
	"github.com/faircam/faircam/internal/role/detect"
	"github.com/faircam/faircam/internal/simulation/marker"
	"github.com/faircam/faircam/internal/simulation/synthetic"
	"github.com/faircam/faircam/internal/testutil/eventlogtest"
)

// These benchmarks run dispatchers and detect servers at the reference cost in one process, without
// RTSP or recording. Run them with -benchtime 1x.

const (
	substreamFPS    = 15
	measureDuration = 8 * time.Second
)

type loadedCluster struct {
	*testCluster
	detectEnvs  []*node.Env
	servers     []*detect.Server
	dispatchers []*Dispatcher
	lanes       []*Lane
}

// startLoad streams 1 Mbit/s to each lane. Every eighth camera has high priority.
func startLoad(b *testing.B, detectorCount int, cameraCounts ...int) *loadedCluster {
	c := &loadedCluster{testCluster: newTestCluster(b, 0)}
	for index := range detectorCount {
		env := c.AddNode(b, fmt.Sprint("detect-", index), cluster.RoleDetect,
			func(config *node.Config) { config.CostScale = 1 })
		server := detect.NewServer(env,
			map[cluster.Detector]detector.Detector{cluster.DetectorSynthetic: synthetic.NewDetector(env.Work)}, 1, 400)
		b.Cleanup(server.Close)
		c.detectEnvs, c.servers = append(c.detectEnvs, env), append(c.servers, server)
	}
	for index, cameraCount := range cameraCounts {
		c.dispatchers = append(c.dispatchers, c.startDispatcher(fmt.Sprint("capture-", index)))
		for range cameraCount {
			spec := cluster.CameraSpec{Detector: cluster.DetectorSynthetic, Priority: cluster.PriorityNormal}
			if len(c.lanes)%8 == 0 {
				spec.Priority = cluster.PriorityHigh
			}
			c.lanes = append(c.lanes,
				c.dispatchers[index].OpenLane(cluster.Camera{
					ID: fmt.Sprint("camera-", len(c.lanes)), Owner: fmt.Sprint("capture-", index), Spec: spec,
				}))
		}
	}
	data := media.AppendNALUnit(media.AppendNALUnit(nil, (&marker.Marker{}).AppendNALUnit(nil)),
		make([]byte, 1_000_000/8/substreamFPS))
	spacing, frameCount, clock := time.Second/substreamFPS/time.Duration(len(c.lanes)), 0, c.captureEnvs[0].Clock
	next := clock.Now()
	runUntilEnd(b, time.Millisecond, func() {
		for ; next < clock.Now(); next, frameCount = next.Add(spacing), frameCount+1 {
			c.lanes[frameCount*7919%len(c.lanes)].Offer(media.Frame{Time: next, Data: data})
		}
	})
	return c
}

func runUntilEnd(b *testing.B, interval time.Duration, task func()) {
	var group sync.WaitGroup
	b.Cleanup(group.Wait)
	ctx := b.Context()
	group.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(interval) {
			task()
		}
	})
}

// updateShare does what the control leader does with heartbeats.
func (c *loadedCluster) updateShare() {
	laneCounts, capacityFPS := map[cluster.Priority]int{}, 0.0
	for _, dispatcher := range c.dispatchers {
		for priority, count := range dispatcher.GetReport().LaneCounts {
			laneCounts[priority] += count
		}
	}
	for _, server := range c.servers {
		capacityFPS += server.GetReport().CapacityFramesPerSecond
	}
	c.Update(func(state *eventlogtest.State) {
		state.SamplingShare = cluster.ComputeSamplingShare(laneCounts, capacityFPS)
	})
}

// measureLanes injects faults[i] into detect node i after a warm-up, and reports what follows.
func (c *loadedCluster) measureLanes(b *testing.B, faults ...detector.Fault) {
	time.Sleep(2 * time.Second)
	var analyzedBefore []uint64
	for _, lane := range c.lanes {
		analyzedBefore = append(analyzedBefore, lane.GetStatus().FramesAnalyzed)
	}
	start := time.Now()
	for index, fault := range faults {
		require.NoError(b, node.InjectFault(b.Context(), c.captureEnvs[0].Client, c.detectEnvs[index].Server.Address(),
			detector.FaultName, fault))
	}
	var ages []time.Duration
	for ; time.Since(start) < measureDuration; time.Sleep(20 * time.Millisecond) {
		for _, lane := range c.lanes {
			ages = append(ages, time.Since(lane.GetStatus().NewestAnalyzed.Std()))
		}
	}
	slices.Sort(ages)
	b.ReportMetric(ages[len(ages)*99/100].Seconds()*1000, "age-p99-ms")
	b.ReportMetric(ages[len(ages)-1].Seconds()*1000, "age-max-ms")
	rates := map[cluster.Priority][]float64{}
	for index, lane := range c.lanes {
		priority := lane.camera.Spec.Priority
		rates[priority] = append(rates[priority],
			float64(lane.GetStatus().FramesAnalyzed-analyzedBefore[index])/time.Since(start).Seconds())
	}
	reportRates(b, rates, len(c.servers))
}

func reportRates(b *testing.B, rates map[cluster.Priority][]float64, workerCount int) {
	total := 0.0
	for priority, values := range rates {
		sum, sumOfSquares := 0.0, 0.0
		for _, value := range values {
			sum, sumOfSquares = sum+value, sumOfSquares+value*value
		}
		total += sum
		b.ReportMetric(sum/float64(len(values)), string(priority)+"-fps")
		b.ReportMetric(sum*sum/sumOfSquares/float64(len(values)), string(priority)+"-jain")
	}
	b.ReportMetric(slices.Min(rates[cluster.PriorityNormal]), "min-fps")
	b.ReportMetric(total/float64(workerCount), "fps/worker")
}

func BenchmarkOverload(b *testing.B) {
	for _, test := range []struct {
		name          string
		detectorCount int
		hasControl    bool
	}{{"twice_capacity", 2, true}, {"four_times_capacity", 1, true}, {"without_control", 2, false}} {
		b.Run(test.name, func(b *testing.B) {
			c := startLoad(b, test.detectorCount, 240, 64, 16)
			if test.hasControl {
				runUntilEnd(b, 250*time.Millisecond, c.updateShare)
			}
			c.measureLanes(b)
		})
	}
}

func BenchmarkDetectorFaults(b *testing.B) {
	for _, test := range []struct {
		name  string
		fault detector.Fault
	}{{"none", detector.Fault{}}, {"slow", detector.Fault{Slowdown: 20}}, {"hung", detector.Fault{Hang: true}}} {
		b.Run(test.name, func(b *testing.B) {
			c := startLoad(b, 4, 40, 40, 40)
			runUntilEnd(b, 250*time.Millisecond, c.updateShare)
			c.measureLanes(b, test.fault)
		})
	}
}
