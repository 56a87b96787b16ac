package control_test

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/cluster/node"
	"github.com/faircam/faircam/internal/role/control"
	"github.com/faircam/faircam/internal/testutil/controltest"
	"github.com/faircam/faircam/internal/testutil/loopbacktest"
	"github.com/faircam/faircam/internal/testutil/nodetest"
)

// processVariable holds a controlProcess as JSON, and makes the test binary run that control node.
const processVariable = "FAIRCAM_TEST_CONTROL_PROCESS"

func TestMain(m *testing.M) {
	if encoded := os.Getenv(processVariable); encoded != "" {
		fmt.Fprintln(os.Stderr, runControlProcess(encoded))
		os.Exit(1)
	}
	_ = flag.Set("test.parallel", "8") // The tests mostly wait for timeouts, so they need not have a core each.
	m.Run()
}

func runControlProcess(encoded string) error {
	var process controlProcess
	if err := json.Unmarshal([]byte(encoded), &process); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(context.Background())
	go func() { // Standard input closes when the parent exits.
		_, _ = io.Copy(io.Discard, os.Stdin)
		cancel()
	}()
	return node.Run(ctx, node.Spec{Config: process.Node, RunRole: func(ctx context.Context, env *node.Env) error {
		return control.Run(ctx, env, process.Control)
	}})
}

// controlProcess is a control node in a child process.
type controlProcess struct {
	Node    node.Config
	Control control.Config
	command *exec.Cmd
}

func startControlProcesses(t testing.TB, c *controltest.Cluster) (processes []*controlProcess) {
	var initialCluster []string
	for range 3 {
		added := c.AddNode(t)
		initialCluster = append(initialCluster, added.Name+"="+added.Config.PeerListen)
	}
	authority, _ := nodetest.GetAuthority()
	for _, added := range c.Nodes {
		process := &controlProcess{Control: added.Config, Node: node.Config{
			Role: cluster.RoleControl, Name: added.Name, Machine: added.Name, DataDir: added.DataDir, Listen: added.Address,
			Control:     c.Addresses,
			Credentials: filepath.Join(t.TempDir(), "credentials"), MetricsListen: loopbacktest.ReserveAddress(t),
			LogLevel: "warn", EnableProfiling: true,
		}}
		process.Control.InitialCluster = initialCluster
		credentials, err := authority.IssueCredentials(added.Name, cluster.RoleControl)
		require.NoError(t, err)
		require.NoError(t, credentials.Save(process.Node.Credentials))
		process.start(t)
		t.Cleanup(process.kill)
		processes = append(processes, process)
	}
	for _, process := range processes {
		waitUntil(t, "the control process is ready", process.isReady)
	}
	return processes
}

func (p *controlProcess) start(t testing.TB) {
	encoded, err := json.Marshal(p)
	require.NoError(t, err)
	p.command = exec.Command(os.Args[0])
	p.command.Env, p.command.Stderr = append(os.Environ(), processVariable+"="+string(encoded), "GOMAXPROCS=4"), t.Output()
	_, err = p.command.StdinPipe()
	require.NoError(t, err)
	require.NoError(t, p.command.Start())
}

func (p *controlProcess) kill() {
	_ = p.command.Process.Kill()
	_ = p.command.Wait()
}

func (p *controlProcess) fetchPage(path string) (string, bool) {
	response, err := http.Get("http://" + p.Node.MetricsListen + path)
	if err != nil {
		return "", false
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	return string(body), err == nil && response.StatusCode == http.StatusOK
}

func (p *controlProcess) isReady() bool {
	_, ok := p.fetchPage("/readyz")
	return ok
}

func TestPausedAndKilledLeaderProcessesMoveNoCamera(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, &controltest.Cluster{})
	processes := startControlProcesses(t, c.Cluster)
	c.Admin = c.addNode("admin", cluster.RoleGateway, controlclient.Options{})
	c.addDataNodes(0, 2)
	stopMoveChecker := c.startMoveChecker(3, 6)
	getLeader := func() *controlProcess {
		leader, _ := c.splitControlNodes()
		return processes[slices.Index(c.Nodes, leader)]
	}
	for _, pause := range []time.Duration{900 * time.Millisecond, 3 * time.Second} {
		leader := getLeader()
		require.NoError(t, leader.command.Process.Signal(syscall.SIGSTOP))
		time.Sleep(pause)
		require.NoError(t, leader.command.Process.Signal(syscall.SIGCONT))
		time.Sleep(time.Second)
	}
	leader := getLeader()
	leader.kill()
	require.NoError(t, os.RemoveAll(leader.Node.DataDir))
	leader.start(t)
	waitUntil(t, "the killed leader has rejoined", leader.isReady)
	time.Sleep(2 * time.Second)
	stopMoveChecker()
}
