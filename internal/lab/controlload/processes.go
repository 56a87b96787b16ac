package main

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"

	"github.com/faircam/faircam/internal/base/loopback"
	"github.com/faircam/faircam/internal/base/subprocess"
	"github.com/faircam/faircam/internal/cluster"
)

const controlNodeCount = 3

// process is a child that ends with this program.
type process struct{ command *exec.Cmd }

func newProcess(cpuList string, arguments ...string) process {
	if cpuList != "" {
		arguments = append([]string{"taskset", "--cpu-list", cpuList}, arguments...)
	}
	command := exec.Command(arguments[0], arguments[1:]...)
	subprocess.BindToParent(command)
	return process{command}
}

func (p process) kill() {
	if p.command != nil && p.command.Process != nil {
		_ = p.command.Process.Kill()
		_ = p.command.Wait()
	}
}

type controlNode struct {
	process
	name, metricsAddress, logPath, cpuList string
	arguments                              []string
}

// planControlNodes also sets access.ControlAddresses.
func planControlNodes(parsed options, access *clusterAccess, reservations *loopback.Reservations) ([]*controlNode, error) {
	var nodes []*controlNode
	var peers []string
	for index := range controlNodeCount {
		name := getNodeName(cluster.RoleControl, index)
		var addresses [3]string
		credentials, err := access.Authority.IssueCredentials(name, cluster.RoleControl, "127.0.0.1")
		for purpose := 0; purpose < len(addresses) && err == nil; purpose++ {
			addresses[purpose], err = reservations.Reserve("")
		}
		path := filepath.Join(access.Directory, name)
		if err != nil {
			return nil, err
		} else if err := credentials.Save(path + ".json"); err != nil {
			return nil, err
		}
		access.ControlAddresses, peers = append(access.ControlAddresses, addresses[0]), append(peers, name+"="+addresses[1])
		nodes = append(nodes, &controlNode{
			name: name, metricsAddress: addresses[2], logPath: path + ".log", cpuList: parsed.ControlCPUs,
			arguments: []string{
				parsed.Executable, "node", "--role=control", "--name=" + name, "--machine=" + name, "--data-dir=" + path,
				"--credentials=" + path + ".json", "--listen=" + addresses[0], "--peer-listen=" + addresses[1],
				"--metrics-listen=" + addresses[2], "--retention=14d", "--enable-profiling",
			},
		})
	}
	for _, node := range nodes {
		node.arguments = append(node.arguments, "--control="+strings.Join(access.ControlAddresses, ","),
			"--initial-cluster="+strings.Join(peers, ","))
	}
	return nodes, nil
}

func (n *controlNode) start() error {
	log, err := os.OpenFile(n.logPath, os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	n.process = newProcess(n.cpuList, n.arguments...)
	n.command.Stderr = log
	return n.command.Start()
}

func (n *controlNode) fetchPage(ctx context.Context, path string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+n.metricsAddress+path, nil)
	if err != nil {
		return nil, err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s of %s: %s", path, n.name, response.Status)
	}
	return io.ReadAll(response.Body)
}

// fetchMetrics returns nothing for a node that is down.
func (n *controlNode) fetchMetrics(ctx context.Context) map[string]float64 {
	page, _ := n.fetchPage(ctx, "/metrics")
	values := map[string]float64{}
	for line := range strings.Lines(string(page)) {
		name, value, _ := strings.Cut(strings.TrimSpace(line), " ")
		values[name], _ = strconv.ParseFloat(value, 64)
	}
	return values
}

// readWrittenBytes counts sockets and files. It is zero for a node that is down.
func (n *controlNode) readWrittenBytes() (writtenBytes float64) {
	counters, _ := os.ReadFile(fmt.Sprintf("/proc/%d/io", n.command.Process.Pid))
	_, _ = fmt.Sscanf(string(counters), "rchar: %f\nwchar: %f", new(float64), &writtenBytes)
	return writtenBytes
}

func (n *controlNode) countLogLines(text string) int {
	log, _ := os.ReadFile(n.logPath) // start has created it.
	return strings.Count(string(log), text)
}

type emulator struct {
	process
	shard
	input io.Writer
}

// emulatorProgress sums the reports of all emulators.
type emulatorProgress struct{ maxLateness, connectedCount atomic.Int64 }

// startEmulator returns once the process is ready to connect.
func startEmulator(cpuList string, machines shard, progress *emulatorProgress) (*emulator, error) {
	executable, err := os.Executable()
	if err != nil {
		return nil, err
	}
	e := &emulator{process: newProcess(cpuList, executable, "--emulate", "--executable="+executable), shard: machines}
	// Each of these machines would have CPUs of its own, so the collector's work must not delay them all.
	e.command.Env, e.command.Stderr = append(os.Environ(), "GOGC=400", "GOMAXPROCS=2"), os.Stderr
	input, inputErr := e.command.StdinPipe()
	output, outputErr := e.command.StdoutPipe()
	if err := errors.Join(inputErr, outputErr); err != nil {
		return nil, err
	} else if err := e.command.Start(); err != nil {
		return nil, err
	}
	e.input = input
	lines := bufio.NewScanner(output)
	if err := json.NewEncoder(input).Encode(machines); err != nil || !lines.Scan() {
		e.kill()
		return nil, errors.Join(errors.New("an emulator did not start"), err)
	}
	go func() {
		for lines.Scan() {
			if lateness, _ := strconv.ParseInt(lines.Text(), 10, 64); lines.Text() == connectedLine {
				progress.connectedCount.Add(1)
			} else if lateness > progress.maxLateness.Load() {
				progress.maxLateness.Store(lateness)
			}
		}
	}()
	return e, nil
}

// advance makes the emulator connect, or lose copies once it has.
func (e *emulator) advance() error { return json.NewEncoder(e.input).Encode(true) }
