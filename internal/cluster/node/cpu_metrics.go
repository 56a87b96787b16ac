package node

import (
	"fmt"
	"os"
	"path/filepath"
	"sync"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/procfs"
)

var (
	hostCPUDescription = prometheus.NewDesc("faircam_host_cpu_seconds_total",
		"Time of all the host's CPUs: busy, idle, iowait, or steal by its hypervisor.", []string{"mode"}, nil)
	runQueueDescription = prometheus.NewDesc("faircam_run_queue_seconds_total",
		"Time in which the process's threads were ready to run and had no CPU.", nil, nil)
)

// cpuCollector tells a busy machine from a waiting one and from one whose CPUs are stolen. It needs Linux's /proc.
type cpuCollector struct {
	mutex sync.Mutex
	// runQueueTimes has the nanoseconds of each thread at the last collection, so that a thread's end lowers no total.
	runQueueTimes map[string]uint64
	totalTime     uint64
}

// Describe implements prometheus.Collector.
func (*cpuCollector) Describe(output chan<- *prometheus.Desc) {
	output <- hostCPUDescription
	output <- runQueueDescription
}

// Collect implements prometheus.Collector.
func (c *cpuCollector) Collect(output chan<- prometheus.Metric) {
	fileSystem, err := procfs.NewDefaultFS()
	if err != nil {
		return
	}
	if stat, err := fileSystem.Stat(); err == nil {
		cpu := stat.CPUTotal
		for mode, seconds := range map[string]float64{
			"busy": cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ, "idle": cpu.Idle, "iowait": cpu.Iowait,
			"steal": cpu.Steal,
		} {
			output <- prometheus.MustNewConstMetric(hostCPUDescription, prometheus.CounterValue, seconds, mode)
		}
	}
	output <- prometheus.MustNewConstMetric(runQueueDescription, prometheus.CounterValue, c.updateRunQueueSeconds())
}

func (c *cpuCollector) updateRunQueueSeconds() float64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	paths, _ := filepath.Glob("/proc/self/task/*/schedstat") // The pattern is valid.
	times := map[string]uint64{}
	for _, path := range paths {
		var runTime, queueTime uint64
		data, _ := os.ReadFile(path) // The thread may have ended.
		if _, err := fmt.Sscan(string(data), &runTime, &queueTime); err == nil {
			c.totalTime, times[path] = c.totalTime+queueTime-min(queueTime, c.runQueueTimes[path]), queueTime
		}
	}
	c.runQueueTimes = times
	return float64(c.totalTime) / 1e9
}
