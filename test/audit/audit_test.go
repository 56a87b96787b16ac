//go:build linux

package audit

import (
	"context"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	faultyCameraCount = 2
	readersPerGateway = 4
)

// audit is one cluster with its cameras, its clients and their history.
type audit struct {
	*cluster
	history
	simulator       *simulator
	gateways        []client
	random          *rand.Rand
	registers       map[string]*register
	subscribedCount atomic.Int32
	// window is the capture time that is checked.
	window interval
	// hasReleaseNode is true while any node runs the previous release, which it does until upgradeEnd.
	hasReleaseNode atomic.Bool
	upgradeEnd     time.Time
	// restoredAt is when the control state was restored from a backup.
	restoredAt time.Time
}

// TestFixedFaults is the short audit.
func TestFixedFaults(t *testing.T) {
	t.Parallel()
	a := startAudit(startCluster(t, getExecutable(), layout{3, 2, 3, 2, 2}), 6)
	names := []string{
		"terminate/capture", "kill/gateway", "pause/record", "kill/capture", "wipe/record",
		"disconnect/camera", "outage/control", "kill/cluster",
	}
	a.runFaults(func(yield func(string, time.Duration) bool) { yieldFaults(yield, names...) })
	a.reportFindings(t, false)
}

// yieldFaults passes each of names to yield with a duration of 4 s, and returns false once yield does.
func yieldFaults(yield func(string, time.Duration) bool, names ...string) bool {
	return !slices.ContainsFunc(names, func(name string) bool { return !yield(name, 4*time.Second) })
}

// TestRandomFaults is the long audit. It repeats all faults in seeded order for -duration.
func TestRandomFaults(t *testing.T) {
	if *durationFlag == 0 {
		t.Skip("needs -duration; see docs/design/testing.md")
	}
	var counts layout
	_, err := fmt.Sscanf(*layoutFlag, "%d,%d,%d,%d,%d", &counts.control, &counts.capture, &counts.record, &counts.detect,
		&counts.gateway)
	require.NoError(t, err, "-layout %q must be five counts, such as 3,3,4,2,2", *layoutFlag)
	pattern, err := regexp.Compile(*faultsFlag)
	require.NoError(t, err, "-faults")
	require.Greater(t, *maxFaultFlag, time.Second, "-max-fault-duration")
	a := startAudit(startCluster(t, getExecutable(), counts, fmt.Sprint("--racks=", *rackCountFlag)), *cameraCountFlag)
	names := slices.DeleteFunc(a.listFaultNames(), func(name string) bool { return !pattern.MatchString(name) })
	require.NotEmpty(t, names, "-faults %q matches none of %v", *faultsFlag, a.listFaultNames())
	a.runFaults(func(yield func(string, time.Duration) bool) {
		for deadline := time.Now().Add(*durationFlag); ; {
			for _, index := range a.random.Perm(len(names)) {
				if time.Now().After(deadline) ||
					!yield(names[index], time.Second+time.Duration(a.random.Int64N(int64(*maxFaultFlag-time.Second)))) {
					return
				}
			}
		}
	})
	a.finishLongAudit()
}

// finishLongAudit adds the checks that the short audit omits, and also fails for late answers on a stalled host.
func (a *audit) finishLongAudit() {
	a.checkAcknowledgedAlertLists()
	a.checkOpenAlertLists()
	a.checkCameraFilters()
	if *namespaceFlag {
		a.checkFrameAges()
		a.checkWebhookDeliveries()
	}
	a.checkEachCopy()
	a.reportFindings(a.t, true)
}

func startAudit(c *cluster, cameraCount int) *audit {
	t := c.t
	require.Greater(t, cameraCount, faultyCameraCount, "-cameras")
	a := &audit{
		cluster: c, simulator: startSimulator(t, cameraCount, 0.25),
		random: rand.New(rand.NewPCG(*seedFlag, 0)), registers: map[string]*register{},
	}
	a.gateways = a.getClients()
	a.hasReleaseNode.Store(c.executable != getExecutable())
	a.counts, a.cameraFrames = map[string]int{}, map[string]map[uint64]uint32{}
	a.analyzedTimes = map[string][]observation[time.Time]{}
	a.alertEvents = make([][]observation[alert], len(a.gateways)+1)
	if *namespaceFlag {
		// Each node needs its own group ID before it can be partitioned.
		a.blockLinks()
		a.stopNodesFor(0, syscall.SIGKILL, a.Nodes...)
		require.NoError(t, waitUntil(processTimeout, a.checkReadiness))
	}
	for _, id := range a.simulator.cameraIDs[faultyCameraCount:] {
		checksums := map[uint64]uint32{}
		a.cameraFrames[id] = checksums
		a.simulator.pullCamera(t, id, func(received frame) {
			a.mutex.Lock()
			defer a.mutex.Unlock()
			checksums[received.sequence] = received.checksum
		})
	}
	if *namespaceFlag {
		a.startWebhookReceiver()
	}
	a.simulator.admitCameras(t, a.gateways[0])
	admittedAt := time.Now()
	require.NoError(t, waitUntil(processTimeout, func() error { return a.checkRecovery(admittedAt) }))
	return a
}

// runFaults runs the clients during faults, and then checks their history.
func (a *audit) runFaults(faults func(yield func(name string, duration time.Duration) bool)) {
	var clients, consumers sync.WaitGroup
	consumersCtx, stopConsumers := context.WithCancel(a.t.Context())
	defer stopConsumers()
	faultsCtx, stopClients := context.WithCancel(consumersCtx)
	defer stopClients()
	for index := range a.gateways {
		consumers.Go(func() { a.consumeEvents(consumersCtx, index) })
	}
	consumers.Go(func() { a.consumeEventsIntermittently(consumersCtx, faultsCtx, len(a.gateways)) })
	require.Eventually(a.t, func() bool {
		return int(a.subscribedCount.Load()) == len(a.alertEvents)
	}, processTimeout, 50*time.Millisecond)
	a.recordSegmentLocations()
	a.window.Start = time.Now()
	for index := range readersPerGateway * len(a.gateways) {
		clients.Go(func() {
			a.readRandomly(faultsCtx, a.gateways[index%len(a.gateways)], rand.New(rand.NewPCG(*seedFlag, uint64(2+index))))
		})
	}
	for index, gateway := range a.gateways {
		clients.Go(func() { a.watchLiveView(faultsCtx, gateway, rand.New(rand.NewPCG(*seedFlag, uint64(2000+index)))) })
		clients.Go(func() { a.trackOwners(faultsCtx, gateway) })
		clients.Go(func() { a.followLiveVideo(faultsCtx, gateway) })
		clients.Go(func() { a.exportLongVideos(faultsCtx, gateway, rand.New(rand.NewPCG(*seedFlag, uint64(1000+index)))) })
	}
	if *namespaceFlag {
		for _, gateway := range a.gateways {
			consumers.Go(func() { a.consumeAnalysisEvents(consumersCtx, gateway) })
		}
	}
	clients.Go(func() { a.writeRandomly(faultsCtx, rand.New(rand.NewPCG(*seedFlag, 1))) })
	clients.Go(func() { a.measureStalls(faultsCtx) })
	clients.Go(func() { a.measureDiskStalls(faultsCtx) })

	for name, duration := range faults {
		if err := a.runFault(name, duration); err != nil {
			a.addFinding("no-recovery", time.Now(), "after %s: %v", processTimeout, err)
			break
		}
	}
	a.window.End = time.Now()
	stopClients()
	clients.Wait()
	time.Sleep(6 * time.Second) // The lag limit, so that all events of the window arrive.
	stopConsumers()
	consumers.Wait()
	a.checkHistory()
}

// checkRecovery returns nil once all nodes are ready, and every camera has recorded 2 s past since
// and has two copies of every segment. The next fault is then a single failure again.
func (a *audit) checkRecovery(since time.Time) error {
	if err := a.checkReadiness(); err != nil {
		return err
	}
	for _, gateway := range a.gateways {
		if err := gateway.getJSON("alerts?limit=1", &object{}); err != nil {
			return err
		}
	}
	for _, id := range a.simulator.cameraIDs {
		segments, err := listItems[segment](a.gateways[0], "cameras/"+id+"/segments?")
		if err != nil {
			return err
		}
		if len(segments) == 0 || segments[len(segments)-1].End.Before(since.Add(2*time.Second)) {
			return fmt.Errorf("%s has no recent segment", id)
		}
		for _, listed := range segments {
			if !listed.hasTwoMachines() {
				return fmt.Errorf("%s segment %s %s is on machines %v", id, listed.ID, listed.interval, listed.Machines)
			}
		}
	}
	return nil
}

func (s segment) hasTwoMachines() bool {
	return len(slices.Compact(slices.Sorted(slices.Values(s.Machines)))) >= 2
}

func (a *audit) checkHistory() {
	intrusions := a.simulator.listIntrusions(a.t)
	for index, id := range a.simulator.cameraIDs {
		gateway := a.gateways[index%len(a.gateways)]
		if err := a.checkRecording(gateway, id); err != nil {
			a.addFinding("recording-unreadable", time.Now(), "%s: %v", id, err)
		}
		if err := a.checkAlerts(gateway, id, intrusions[id]); err != nil {
			a.addFinding("alerts-unreadable", time.Now(), "%s: %v", id, err)
		}
	}
	a.checkWrites()
	a.checkUnknownAlerts()
	a.checkNoLoss()
	a.checkAvailability()
	a.checkSecrets()
	for _, name := range []string{
		"compared_frames", "segment_events", "segment_lists", "gap_lists", "videos", "intrusions", "writes",
		"live_view_frames", "export_ranges",
	} {
		if a.counts[name] == 0 {
			a.addFinding("nothing-checked", time.Now(), "the count of %s is 0", name)
		}
	}
}

// checkAvailability requires a read to succeed unless its gateway, the camera's owner or both of its copies failed.
func (a *audit) checkAvailability() {
	for _, read := range a.failedReads {
		if !a.hasFault(read.call, func(fault faultRecord) bool {
			isEventRead := strings.Contains(read.value.Error(), "GET alerts")
			return fault.stopsService || strings.Contains(fault.target, read.gateway) ||
				!isEventRead && (slices.Contains(fault.unavailableCameras, read.cameraID) || a.hasFailedOwner(fault, read.cameraID))
		}) {
			a.addFinding("late/read-failed", read.call.End, "%s, called %s: %v", read.gateway, read.call, read.value)
		}
	}
}
