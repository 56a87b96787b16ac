//go:build linux

package audit

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	processTimeout = 100 * time.Second
	commandTimeout = 40 * time.Second
	// firstGroupID plus a node's index is the group ID by which nftables recognizes its connections.
	firstGroupID = 50000
)

type layout struct{ control, capture, record, detect, gateway int }

type node struct {
	Name, Role, Address string
	PID                 int
	DataDir             string `json:"data_dir"`
	LogFile             string `json:"log_file"`
	MetricsURL          string `json:"metrics_url"`
	APIURL              string `json:"api_url"`
	Command             []string
	groupID             int
}

// cluster is one `faircam up`. Its exported fields are those of cluster.json.
type cluster struct {
	APIURL string `json:"api_url"`
	Token  string `json:"admin_token"`
	Nodes  []*node

	t          *testing.T
	executable string
	directory  string
	arguments  []string
	upPID      int
}

// startCluster runs `faircam up`. A failed test keeps the logs and nothing else.
func startCluster(t *testing.T, executable string, counts layout, arguments ...string) *cluster {
	directory, err := os.MkdirTemp("", "faircam-audit-")
	require.NoError(t, err)
	c := &cluster{t: t, executable: executable, directory: directory}
	c.arguments = append(strings.Fields(fmt.Sprintf("up --control %d --capture %d --record %d --detect %d --gateway %d",
		counts.control, counts.capture, counts.record, counts.detect, counts.gateway)), "--data-dir", directory, "--listen",
		"127.0.0.1:0")
	c.arguments = append(c.arguments, arguments...)
	require.NoError(t, os.Mkdir(filepath.Join(directory, "logs"), 0o700))
	t.Cleanup(c.removeCluster)
	c.startUp()
	return c
}

func (c *cluster) startUp() {
	path := filepath.Join(c.directory, "cluster.json")
	require.NoError(c.t, os.RemoveAll(path))
	c.upPID = startProcess(c.t, filepath.Join(c.directory, "logs", "up.log"), 0,
		append([]string{c.executable}, c.arguments...))
	require.NoError(c.t, waitUntil(processTimeout, func() error { return readJSONFile(path, c) }))
	for index, member := range c.Nodes {
		if *namespaceFlag {
			member.groupID = firstGroupID + index
		}
	}
}

func (c *cluster) removeCluster() {
	c.stopNodes(syscall.SIGKILL, c.Nodes...)
	sendSignal(c.upPID, syscall.SIGKILL)
	waitForExit(c.t, c.upPID)
	if !c.t.Failed() {
		require.NoError(c.t, os.RemoveAll(c.directory))
		return
	}
	entries, _ := os.ReadDir(c.directory)
	for _, entry := range entries {
		if entry.Name() != "logs" {
			os.RemoveAll(filepath.Join(c.directory, entry.Name()))
		}
	}
	c.t.Logf("node logs are in %s/logs", c.directory)
}

// getFlag returns the last value of a flag in the node's command, or "".
func (n *node) getFlag(name string) string {
	for _, argument := range slices.Backward(n.Command) {
		if value, ok := strings.CutPrefix(argument, "--"+name+"="); ok {
			return value
		}
	}
	return ""
}

// setFlag replaces every occurrence of a flag in the node's command with one for each of values.
func (n *node) setFlag(name string, values ...string) {
	n.Command = slices.DeleteFunc(slices.Clone(n.Command), func(argument string) bool {
		return strings.HasPrefix(argument, "--"+name+"=")
	})
	for _, value := range values {
		n.Command = append(n.Command, "--"+name+"="+value)
	}
}

// restartNodesInTurn stops each node, calls change, and waits until the node is ready again.
func (c *cluster) restartNodesInTurn(nodes []*node, change func(*node)) {
	for _, member := range nodes {
		c.stopNodes(syscall.SIGTERM, member)
		change(member)
		c.startNodes(member)
		require.NoError(c.t, waitUntil(processTimeout, c.checkReadiness))
	}
}

func (c *cluster) getNodes(role string) []*node {
	return slices.DeleteFunc(slices.Clone(c.Nodes), func(member *node) bool { return member.Role != role })
}

func (c *cluster) getClients() (clients []client) {
	for _, gateway := range c.getNodes("gateway") {
		clients = append(clients, client{gateway.Name, gateway.APIURL, c.Token})
	}
	return clients
}

func (c *cluster) stopNodes(signal syscall.Signal, nodes ...*node) {
	for _, member := range nodes {
		sendSignal(member.PID, signal)
	}
	for _, member := range nodes {
		waitForExit(c.t, member.PID)
		member.PID = 0
	}
}

func (c *cluster) startNodes(nodes ...*node) {
	for _, member := range nodes {
		member.PID = startProcess(c.t, member.LogFile, member.groupID, member.Command)
	}
}

func (c *cluster) checkReadiness() error {
	for _, member := range c.Nodes {
		response, err := httpClient.Get(member.MetricsURL + "/readyz")
		if err != nil {
			return fmt.Errorf("%s: %w", member.Name, err)
		}
		response.Body.Close()
		if response.StatusCode != http.StatusOK {
			return fmt.Errorf("%s: /readyz returned %d", member.Name, response.StatusCode)
		}
	}
	return nil
}

// runCLI returns the command's standard output and standard error.
func (c *cluster) runCLI(arguments ...string) (string, error) {
	ctx, cancel := context.WithTimeout(c.t.Context(), commandTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, getExecutable(), arguments...)
	command.Env = append(os.Environ(), "FAIRCAM_URL="+c.APIURL, "FAIRCAM_TOKEN="+c.Token)
	output, err := command.CombinedOutput()
	return string(output), err
}

func startProcess(t *testing.T, logPath string, groupID int, arguments []string) int {
	logFile, err := os.OpenFile(logPath, os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	require.NoError(t, err)
	command := exec.Command(arguments[0], arguments[1:]...)
	command.Dir, command.Stdout, command.Stderr = "/", logFile, logFile
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if groupID != 0 {
		command.SysProcAttr.Credential = &syscall.Credential{Gid: uint32(groupID)}
	}
	require.NoError(t, command.Start())
	go func() {
		defer logFile.Close()
		_ = command.Wait() // ProcessState has the result.
		fmt.Fprintf(logFile, "audit: process %d ended at %s: %s\n", command.Process.Pid, formatTime(time.Now()),
			command.ProcessState)
	}()
	return command.Process.Pid
}

// sendSignal ignores a pid that is no longer a process of an audited executable.
func sendSignal(pid int, signal syscall.Signal) {
	running, runningErr := os.Stat("/proc/" + strconv.Itoa(pid) + "/exe")
	for _, executable := range []string{getExecutable(), *releaseFlag} {
		if expected, err := os.Stat(executable); runningErr == nil && err == nil && os.SameFile(running, expected) {
			_ = syscall.Kill(pid, signal)
		}
	}
}

func waitForExit(t *testing.T, pid int) {
	require.NoError(t, waitUntil(processTimeout, func() error {
		status, err := os.ReadFile("/proc/" + strconv.Itoa(pid) + "/status")
		if err != nil || strings.Contains(string(status), "(zombie)") && strings.Contains(string(status), "Threads:\t1\n") {
			return nil
		}
		return fmt.Errorf("process %d is still running after %s", pid, processTimeout)
	}))
}

func readJSONFile(path string, value any) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	return json.Unmarshal(data, value)
}
