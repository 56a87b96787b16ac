package bench

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"math"
	"net/http"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/node"
	"github.com/faircam/faircam/internal/lab/checker"
)

const (
	// Sampling slows by one second for each nodesPerSampleSecond nodes, to bound its own CPU cost.
	nodesPerSampleSecond = 50
	maxMetricsSize       = 16 << 20
	mebibyte             = 1 << 20

	// The load generators appear in the report beside the roles, but not in its totals.
	roleSimulator cluster.Role = "simulator"
	roleChecker   cluster.Role = "checker"
	// roleMachine is everything on the coordinator's machine. It shows a run that other work disturbed.
	roleMachine cluster.Role = "whole_machine"
)

// processHistory holds the samples of one node, across its restarts.
type processHistory struct {
	Node    checker.Node
	Samples []processSample
}

type processSample struct {
	At                                                     time.Duration
	StartTime, CPUSeconds, CalibratedSeconds               float64
	RSSBytes, GoroutineCount, DescriptorCount              float64
	RunQueueSeconds, CommitSeconds, CommitCount, SentBytes float64
	// ElectionTime is the Unix time, in seconds of the cluster's clock, at which a control node last became the leader.
	ElectionTime                                                           float64
	HostBusySeconds, HostStolenSeconds, HostIOWaitSeconds, HostIdleSeconds float64
	Parity                                                                 paritySample
}

// RoleUsage is what the processes of one role used.
type RoleUsage struct {
	ProcessCount int `json:"process_count"`
	// Cores is the mean CPU use of all the processes, of which CalibratedCores is calibrated work.
	Cores           float64 `json:"cores"`
	CalibratedCores float64 `json:"calibrated_cores"`
	// PeakRSSMiB is the peak of the largest process, and TotalPeakRSSMiB the sum of all peaks.
	PeakRSSMiB      float64 `json:"peak_rss_mib"`
	TotalPeakRSSMiB float64 `json:"total_peak_rss_mib"`
	// RSSGrowthMiB is the most that one process grew above its first sample in the window.
	RSSGrowthMiB float64 `json:"rss_growth_mib"`
}

// sampleProcesses samples every node, every simulator and this process until the end of the run.
func (r *coordinator) sampleProcesses(ctx context.Context) []processHistory {
	period := time.Duration(1+len(r.cluster.nodes)/nodesPerSampleSecond) * time.Second
	client := &http.Client{Transport: &http.Transport{DisableCompression: true}}
	defer client.CloseIdleConnections()
	histories := make([]processHistory, 0, len(r.cluster.nodes)+len(r.simulators.links)+2) // never reallocated
	var group sync.WaitGroup
	startSampler := func(member checker.Node, fetch func(context.Context) (processSample, error)) {
		histories = append(histories, processHistory{Node: member})
		history := &histories[len(histories)-1]
		group.Go(func() {
			for at := time.Duration(0); at <= r.plan.Scenario.Duration && r.schedule.sleepUntil(ctx, at); at += period {
				ctx, cancel := context.WithDeadline(ctx, r.schedule.start.Add(at+period))
				if sample, err := fetch(ctx); err == nil {
					sample.At = at
					history.Samples = append(history.Samples, sample)
				}
				cancel()
			}
		})
	}
	for _, member := range r.cluster.nodes {
		startSampler(describeNode(member), func(ctx context.Context) (processSample, error) {
			return fetchMetrics(ctx, client, member.MetricsURL+"/metrics")
		})
	}
	for _, link := range r.simulators.links {
		startSampler(checker.Node{Name: link.url, Role: roleSimulator}, func(ctx context.Context) (processSample, error) {
			status, err := link.client.GetStatus(ctx)
			return processSample{CPUSeconds: status.CPUTime.Seconds()}, err
		})
	}
	startSampler(checker.Node{Name: "coordinator", Role: roleChecker}, func(context.Context) (processSample, error) {
		var usage syscall.Rusage
		err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
		return processSample{CPUSeconds: time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds()}, err
	})
	startSampler(checker.Node{Name: "machine", Role: roleMachine}, func(context.Context) (processSample, error) {
		return readMachineCPU()
	})
	group.Wait()
	return histories
}

// readMachineCPU returns the time that the CPUs were busy or stolen. It fails without Linux's /proc.
func readMachineCPU() (processSample, error) {
	const ticksPerSecond = 100
	data, err := os.ReadFile("/proc/stat")
	if err != nil {
		return processSample{}, err
	}
	var user, nice, system, idle, ioWait, interrupt, softInterrupt, steal float64
	_, err = fmt.Sscanf(string(data), "cpu %f %f %f %f %f %f %f %f", &user, &nice, &system, &idle, &ioWait, &interrupt,
		&softInterrupt, &steal)
	return processSample{CPUSeconds: (user + nice + system + interrupt + softInterrupt + steal) / ticksPerSecond}, err
}

func fetchMetrics(ctx context.Context, client *http.Client, url string) (processSample, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return processSample{}, err
	}
	response, err := client.Do(request)
	if err != nil {
		return processSample{}, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return processSample{}, fmt.Errorf("GET %s returned %s", url, response.Status)
	}
	var sample processSample
	fields := map[string]*float64{
		"process_start_time_seconds": &sample.StartTime, "process_cpu_seconds_total": &sample.CPUSeconds,
		"faircam_calibrated_work_seconds_total": &sample.CalibratedSeconds, "process_resident_memory_bytes": &sample.RSSBytes,
		"go_goroutines": &sample.GoroutineCount, "process_open_fds": &sample.DescriptorCount,
		"faircam_run_queue_seconds_total": &sample.RunQueueSeconds, "process_network_transmit_bytes_total": &sample.SentBytes,
		"faircam_disk_commit_seconds_total": &sample.CommitSeconds, "faircam_disk_commits_total": &sample.CommitCount,
		"faircam_control_election_timestamp_seconds":    &sample.ElectionTime,
		`faircam_host_cpu_seconds_total{mode="busy"}`:   &sample.HostBusySeconds,
		`faircam_host_cpu_seconds_total{mode="steal"}`:  &sample.HostStolenSeconds,
		`faircam_host_cpu_seconds_total{mode="iowait"}`: &sample.HostIOWaitSeconds,
		`faircam_host_cpu_seconds_total{mode="idle"}`:   &sample.HostIdleSeconds,
	}
	maps.Copy(fields, sample.Parity.listFields())
	scanner := bufio.NewScanner(io.LimitReader(response.Body, maxMetricsSize))
	for scanner.Scan() {
		line := scanner.Text()
		separator := strings.LastIndexByte(line, ' ')
		series, text := line[:max(separator, 0)], line[separator+1:]
		name, _, _ := strings.Cut(series, "{")
		if field := cmp.Or(fields[series], fields[name]); field != nil {
			value, _ := strconv.ParseFloat(text, 64)
			*field += value
		}
	}
	return sample, scanner.Err()
}

// summarizeUsage returns each role's use of CPU and memory in window. A node in a capture node's process counts for that role.
func summarizeUsage(histories []processHistory, window checker.Interval) map[cluster.Role]RoleUsage {
	usages := map[cluster.Role]RoleUsage{}
	for _, history := range histories {
		samples := selectSamples(history.Samples, window)
		if len(samples) < 2 {
			continue
		}
		role, isHosted := history.Node.Role, samples[0].GoroutineCount == 0 && slices.Contains(node.HostedRoles, history.Node.Role)
		if isHosted { // Its work is in its host's CPU time.
			role = cluster.RoleCapture
		}
		usage, seconds, peakRSS := usages[role], (samples[len(samples)-1].At - samples[0].At).Seconds(), samples[0].RSSBytes
		for index, sample := range samples[1:] {
			previous := samples[index]
			if !isSameProcess(previous, sample) {
				previous = processSample{}
			}
			usage.Cores += (sample.CPUSeconds - previous.CPUSeconds) / seconds
			usage.CalibratedCores += (sample.CalibratedSeconds - previous.CalibratedSeconds) / seconds
			peakRSS = max(peakRSS, sample.RSSBytes)
			if isSameProcess(samples[0], sample) {
				usage.RSSGrowthMiB = max(usage.RSSGrowthMiB, (sample.RSSBytes-samples[0].RSSBytes)/mebibyte)
			}
		}
		if !isHosted {
			usage.ProcessCount++
		}
		usage.PeakRSSMiB = max(usage.PeakRSSMiB, peakRSS/mebibyte)
		usage.TotalPeakRSSMiB += peakRSS / mebibyte
		usages[role] = usage
	}
	return usages
}

// isSameProcess allows for the rounding of the boot time, from which Linux derives a start time.
func isSameProcess(a, b processSample) bool { return math.Abs(a.StartTime-b.StartTime) <= 1.5 }

// selectSamples returns the samples in window, with the last one before it.
func selectSamples(samples []processSample, window checker.Interval) []processSample {
	for len(samples) > 1 && samples[1].At <= window.Start {
		samples = samples[1:]
	}
	if end := slices.IndexFunc(samples, func(sample processSample) bool { return sample.At > window.End }); end >= 0 {
		return samples[:end]
	}
	return samples
}

// measureDrift compares the median cluster-wide total of a gauge in the last quarter of the run with
// that in the second quarter, as a percentage. Medians leave out the faults, and the first quarter is
// the warm-up.
func measureDrift(histories []processHistory, duration time.Duration, getGauge func(processSample) float64) float64 {
	totals := map[time.Duration]float64{}
	for _, history := range histories {
		for _, sample := range history.Samples {
			totals[sample.At] += getGauge(sample)
		}
	}
	var quarters [4][]float64
	for at, total := range totals {
		index := min(4*at/duration, 3)
		quarters[index] = append(quarters[index], total)
	}
	getMedian := func(values []float64) float64 {
		slices.Sort(values)
		return append(values, 0)[len(values)/2]
	}
	if baseline := getMedian(quarters[1]); baseline > 0 {
		return 100 * (getMedian(quarters[3])/baseline - 1)
	}
	return 0
}
