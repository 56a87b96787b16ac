package bench

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/faircam/faircam/internal/lab/checker"
)

// MachineUsage splits a machine's time during the run.
type MachineUsage struct {
	Machine string `json:"machine"`
	// The machine's nodes ran CalibratedCores of calibrated work and WorkCores of other work. On average, WaitingCores
	// more of their threads were ready to run and had no CPU.
	CalibratedCores float64 `json:"calibrated_cores"`
	WorkCores       float64 `json:"work_cores"`
	WaitingCores    float64 `json:"waiting_cores"`
	// CommitPercent is the time in which a disk was in a commit, summed over the disks.
	CommitPercent float64 `json:"commit_percent"`
	// The following describe the host, which all machines of a local run share. The percentages add up to 100.
	BusyPercent   float64 `json:"busy_percent"`
	StolenPercent float64 `json:"stolen_percent"`
	IOWaitPercent float64 `json:"io_wait_percent"`
	IdlePercent   float64 `json:"idle_percent"`
	SentMbps      float64 `json:"sent_mbps"`
}

// sumIncreases returns how much a counter grew between consecutive samples of the same process.
func sumIncreases(samples []processSample, getCounter func(processSample) float64) (total float64) {
	for index := 1; index < len(samples); index++ {
		if isSameProcess(samples[index-1], samples[index]) {
			total += max(0, getCounter(samples[index])-getCounter(samples[index-1]))
		}
	}
	return total
}

// summarizeMachines leaves out the time in which a node was being restarted.
func summarizeMachines(histories []processHistory) []MachineUsage {
	usages := map[string]MachineUsage{}
	for _, history := range histories {
		seconds := sumIncreases(history.Samples, func(s processSample) float64 { return s.At.Seconds() })
		if history.Node.Machine == "" || seconds == 0 {
			continue
		}
		getRate := func(getCounter func(processSample) float64) float64 {
			return sumIncreases(history.Samples, getCounter) / seconds
		}
		usage, calibrated := usages[history.Node.Machine], getRate(func(s processSample) float64 { return s.CalibratedSeconds })
		usage.Machine = history.Node.Machine
		usage.CalibratedCores += calibrated
		usage.WorkCores += getRate(func(s processSample) float64 { return s.CPUSeconds }) - calibrated
		usage.WaitingCores += getRate(func(s processSample) float64 { return s.RunQueueSeconds })
		usage.CommitPercent += 100 * getRate(func(s processSample) float64 { return s.CommitSeconds })
		usage.SentMbps = max(usage.SentMbps, getRate(func(s processSample) float64 { return s.SentBytes })*8/1e6)
		busy := getRate(func(s processSample) float64 { return s.HostBusySeconds })
		stolen := getRate(func(s processSample) float64 { return s.HostStolenSeconds })
		ioWait := getRate(func(s processSample) float64 { return s.HostIOWaitSeconds })
		idle := getRate(func(s processSample) float64 { return s.HostIdleSeconds })
		if percent := (busy + stolen + ioWait + idle) / 100; percent > 0 {
			usage.BusyPercent, usage.StolenPercent = busy/percent, stolen/percent
			usage.IOWaitPercent, usage.IdlePercent = ioWait/percent, idle/percent
		}
		usages[usage.Machine] = usage
	}
	return slices.SortedFunc(maps.Values(usages), func(a, b MachineUsage) int { return cmp.Compare(a.Machine, b.Machine) })
}

func writeMachines(table io.Writer, machines []MachineUsage) {
	if len(machines) == 0 {
		return
	}
	fmt.Fprintln(table, "\nmachines' time\thalf\t90%\tmost\t")
	for _, row := range []struct {
		title    string
		getValue func(MachineUsage) float64
	}{
		{"calibrated work, cores", func(m MachineUsage) float64 { return m.CalibratedCores }},
		{"other work, cores", func(m MachineUsage) float64 { return m.WorkCores }},
		{"waiting for a CPU, cores", func(m MachineUsage) float64 { return m.WaitingCores }},
		{"disk in a commit, %", func(m MachineUsage) float64 { return m.CommitPercent }},
		{"host busy, %", func(m MachineUsage) float64 { return m.BusyPercent }},
		{"host stolen, %", func(m MachineUsage) float64 { return m.StolenPercent }},
		{"host waiting for disk, %", func(m MachineUsage) float64 { return m.IOWaitPercent }},
		{"host idle, %", func(m MachineUsage) float64 { return m.IdlePercent }},
		{"host sending, Mbit/s", func(m MachineUsage) float64 { return m.SentMbps }},
	} {
		ranked := slices.SortedStableFunc(slices.Values(machines), func(a, b MachineUsage) int {
			return cmp.Compare(row.getValue(a), row.getValue(b))
		})
		last := ranked[len(ranked)-1]
		fmt.Fprintf(table, "%s\t%.2f\t%.2f\t%.2f\t%s\n", row.title, row.getValue(checker.GetQuantile(ranked, 0.5)),
			row.getValue(checker.GetQuantile(ranked, 0.9)), row.getValue(last), last.Machine)
	}
}
