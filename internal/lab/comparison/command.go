// Package comparison implements `faircam compare`: it records the same simulated cameras on the same
// CPUs with faircam and with MediaMTX in turn, measures their CPU and memory, and verifies every
// frame of the measured interval. With --machines, faircam also analyzes each camera's substream, and every
// intrusion must raise an alert.
package comparison

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"time"

	"github.com/faircam/faircam/internal/cli/launcher"
)

const (
	maxCameraCount = 5000
	// The default CPU count leaves room for default MediaMTX, the most expensive recorder.
	camerasPerCPU = 75
	minCPUCount   = 4
	minWarmUp     = 3 * time.Second
)

// Command is the `faircam compare` subcommand.
type Command struct {
	MediaMTX  string              `arg:"" name:"mediamtx" optional:"" default:"mediamtx" help:"Path of a MediaMTX executable. Default: mediamtx on PATH."`
	Recorders []string            `default:"faircam,mediamtx,mediamtx-tuned" enum:"faircam,mediamtx,mediamtx-tuned" help:"Recorders to measure: ${enum}."`
	Faircam   []string            `placeholder:"PATH" help:"faircam executables to measure, such as an older version. Default: this one."`
	NodeFlags []string            `name:"node-flag" sep:"none" placeholder:"FLAG" help:"More flags for every faircam node, such as --node-flag=--segment-duration=2s."`
	Cameras   []int               `default:"50,300,1000" help:"Camera counts. The mean bitrate is 4 Mbit/s."`
	Writes    []string            `default:"frame,packet" enum:"frame,packet" help:"What a camera sends with each write: ${enum}."`
	Even      bool                `help:"Give every camera a constant 4 Mbit/s. By default one in 20 has six times the rate of the others, and rates vary by 20% each second."`
	Rounds    int                 `default:"3" help:"Runs of each recorder in each case. Recorders alternate."`
	WarmUp    time.Duration       `default:"10s" help:"Time from the last camera's connection to the measurement."`
	Duration  time.Duration       `default:"15s" help:"Length of the measurement."`
	CPUs      int                 `name:"cpus" help:"Number of CPUs that the recorder is pinned to. Default: one per 75 cameras, at least 4, and at most half of the machine."`
	Counts    launcher.NodeCounts `embed:""`
	DataDir   string              `default:"." type:"existingdir" help:"Directory for each run's recordings, which are deleted afterwards."`
}

// Run measures every recorder in every case. It fails if any run does.
func (c *Command) Run(ctx context.Context) error {
	if err := c.validateFlags(); err != nil {
		return err
	}
	variants, err := c.listVariants()
	if err != nil {
		return err
	}
	cpus, err := listAllowedCPUs()
	if err != nil {
		return err
	}
	if len(cpus) < 2 || c.CPUs < 0 || c.CPUs >= len(cpus) {
		return fmt.Errorf(
			"--cpus is %d and this process may use %d CPUs: the recorder and the cameras need at least one each", c.CPUs,
			len(cpus))
	}
	var results []result
	printHeader(os.Stdout)
	for _, load := range c.listWorkloads() {
		cpuCount := cmp.Or(c.CPUs, min(max(load.cameraCount/camerasPerCPU, minCPUCount), len(cpus)/2))
		for range c.Rounds {
			measured, err := c.runRound(ctx, load, variants, cpuSplit{
				recorder: cpus[len(cpus)-cpuCount:], source: cpus[:len(cpus)-cpuCount],
			})
			if err != nil {
				return err
			}
			results = append(results, measured...)
		}
	}
	return printSummary(os.Stdout, results)
}

func (c *Command) validateFlags() error {
	for _, count := range c.Cameras {
		if count < 1 || count > maxCameraCount {
			return fmt.Errorf("--cameras has %d: use 1 to %d", count, maxCameraCount)
		}
		if err := c.checkFreeSpace(count); err != nil {
			return err
		}
	}
	switch {
	case c.Rounds < 1:
		return fmt.Errorf("--rounds is %d: use at least 1", c.Rounds)
	case c.WarmUp < minWarmUp:
		return fmt.Errorf("--warm-up is %s: use at least %s", c.WarmUp, minWarmUp)
	case c.Duration < time.Second:
		return fmt.Errorf("--duration is %s: use at least 1s", c.Duration)
	}
	return c.Counts.Validate()
}

func (c *Command) listWorkloads() (loads []workload) {
	for _, count := range c.Cameras {
		for _, writes := range c.Writes {
			loads = append(loads, workload{cameraCount: count, writes: writes, isEven: c.Even, isAnalyzed: c.Counts.Machines > 0})
		}
	}
	return loads
}

func (c *Command) listVariants() (variants []variant, err error) {
	for _, name := range c.Recorders {
		switch {
		case strings.HasPrefix(name, "mediamtx") && c.Counts.Machines > 0:
			return nil, fmt.Errorf("--machines analyzes substreams, which %s cannot: add --recorders faircam", name)
		case strings.HasPrefix(name, "mediamtx"):
			executable, err := exec.LookPath(c.MediaMTX)
			if err != nil {
				return nil, fmt.Errorf("pass the path of a MediaMTX executable, or use --recorders faircam: %w", err)
			}
			variants = append(variants, variant{name, mediaMTXOptions{executable, name == "mediamtx-tuned"}.startRecorder})
		case len(c.Faircam) == 0:
			variants = append(variants, variant{name, faircamOptions{"", c.Counts, c.NodeFlags}.startRecorder})
		default:
			for _, path := range c.Faircam {
				executable, err := exec.LookPath(path)
				if err != nil {
					return nil, fmt.Errorf("--faircam: %w", err)
				}
				variants = append(variants, variant{path, faircamOptions{executable, c.Counts, c.NodeFlags}.startRecorder})
			}
		}
	}
	return variants, nil
}
