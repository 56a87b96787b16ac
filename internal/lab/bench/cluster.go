package bench

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net"
	"os"
	"slices"
	"strconv"
	"time"

	"github.com/dustin/go-humanize"
	"golang.org/x/sys/unix"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/api/apiclient"
	"github.com/faircam/faircam/internal/cli/launcher"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/node"
	"github.com/faircam/faircam/internal/cluster/pki"
	"github.com/faircam/faircam/internal/cluster/rpc"
	"github.com/faircam/faircam/internal/lab/checker"
	"github.com/faircam/faircam/internal/lab/emulation"
	"github.com/faircam/faircam/internal/lab/scenario"
)

const (
	// The default quota is quotaHeadroom times the two copies that retention keeps, which allows for a
	// failed machine and for raised bitrates, plus minQuotaPerNode for each record node.
	quotaHeadroom   = 2.2
	minQuotaPerNode = 100e6

	statusTimeout    = 2 * time.Minute
	clockSampleCount = 9
	maxClockJitter   = 5 * time.Millisecond
)

// testCluster is the cluster under test.
type testCluster struct {
	gateways *checker.Gateways
	// consoles has the gateways as each console machine reaches them. It is never empty.
	consoles []*checker.Gateways
	network  *emulation.Network
	// nodes can be started and signaled only when isLocal is true.
	nodes   []*launcher.Node
	isLocal bool
	// injectFault is nil when the run has no credentials.
	injectFault func(ctx context.Context, target *launcher.Node, fault string, parameters any) error
	closers     []func()
}

func (t *testCluster) close() {
	for _, closer := range t.closers {
		closer()
	}
}

func (c *Command) openCluster(ctx context.Context, plan *scenario.Plan, directory string) (*testCluster, error) {
	t := &testCluster{isLocal: !c.isAttached(), network: c.network}
	var err error
	if t.isLocal {
		err = c.startLocalCluster(ctx, t, plan, directory)
	} else {
		err = c.attachCluster(ctx, t)
	}
	if err != nil {
		t.close()
		return nil, err
	}
	if len(t.consoles) == 0 {
		t.consoles = append(t.consoles, t.gateways)
	}
	return t, nil
}

func (c *Command) startLocalCluster(ctx context.Context, t *testCluster, plan *scenario.Plan, directory string) error {
	settings := plan.Scenario.Cluster
	quota, err := chooseDiskQuota(plan, directory)
	if err != nil {
		return err
	}
	options := launcher.Options{
		Executable: c.Executable, DataDir: directory, DiskQuota: quota, Retention: settings.Retention,
		Scheduler: c.Scheduler, CostScale: settings.CostScale, EnableFaultInjection: true, CellName: plan.CellName,
	}
	for _, member := range plan.Nodes {
		spec := launcher.NodeSpec{
			Name: member.Name, Role: member.Role, Machine: member.Machine, FailureDomain: member.Domain,
			Args: slices.Concat(settings.Arguments[member.Role], member.Arguments),
		}
		for _, other := range plan.Nodes {
			if member.SharesProcess && other.Machine == member.Machine && other.Role == cluster.RoleCapture &&
				slices.Contains(node.HostedRoles, member.Role) {
				spec.HostName = other.Name
			}
		}
		if member.Cores > 0 {
			spec.Environment = []string{fmt.Sprintf("GOMAXPROCS=%d", member.Cores)}
		}
		if t.network != nil {
			machine, err := t.network.AddMachine(member.Machine)
			if err != nil {
				return err
			}
			spec.Host, spec.CommandPrefix = machine.Host, machine.GetCommandPrefix()
		}
		options.Nodes = append(options.Nodes, spec)
	}
	c.logger.Info("starting the cluster", "node_count", len(plan.Nodes), "disk_quota", humanize.Bytes(uint64(quota)),
		"directory", directory)
	started, err := launcher.Start(ctx, options)
	if err != nil {
		return err
	}
	t.nodes = started.Nodes
	t.closers = append(t.closers, func() { killNodes(t.nodes) }, started.Stop)
	t.injectFault = func(ctx context.Context, target *launcher.Node, fault string, parameters any) error {
		return started.InjectFault(ctx, target.Name, fault, parameters)
	}
	clientOptions := apiclient.Options{Token: started.AdminToken, CAFile: started.CAFile}
	if err := t.connectGateways(clientOptions); err != nil || t.network == nil {
		return err
	}
	return t.connectConsoles(clientOptions)
}

// chooseDiskQuota also checks that directory's file system can hold the retained video.
func chooseDiskQuota(plan *scenario.Plan, directory string) (int64, error) {
	settings := plan.Scenario.Cluster
	retainedBytes := 0.0
	for _, camera := range plan.Cameras {
		retainedBytes += 2 * camera.BitrateMbps * 1e6 / 8 * settings.Retention.Seconds()
	}
	quota := uint64(retainedBytes * quotaHeadroom)
	for _, member := range plan.Nodes {
		if member.Role == cluster.RoleRecord {
			quota += minQuotaPerNode
		}
	}
	if settings.DiskQuota != "" {
		quota, _ = humanize.ParseBytes(settings.DiskQuota) // validated with the scenario
	}
	var fileSystem unix.Statfs_t
	if err := unix.Statfs(directory, &fileSystem); err != nil {
		return 0, err
	}
	if free := fileSystem.Bavail * uint64(fileSystem.Bsize); free < quota {
		return 0, fmt.Errorf("the run may write %s, but %s has %s free: lower --cameras or choose another --work-dir",
			humanize.Bytes(quota), directory, humanize.Bytes(free))
	}
	return int64(quota), nil
}

// connectGateways uses the gateways among t.nodes unless options has URLs.
func (t *testCluster) connectGateways(options apiclient.Options) (err error) {
	if len(options.URLs) == 0 {
		for _, member := range t.nodes {
			if member.APIURL != "" {
				options.URLs = append(options.URLs, member.APIURL)
			}
		}
	}
	if t.gateways, err = checker.NewGateways(options); err == nil {
		t.closers = append(t.closers, t.gateways.Close)
	}
	return err
}

func (c *Command) attachCluster(ctx context.Context, t *testCluster) error {
	options := apiclient.Options{URLs: c.Attach, Token: c.Token, CAFile: c.CAFile}
	if c.ClusterFile != "" {
		var description struct {
			AdminToken string           `json:"admin_token"`
			CAFile     string           `json:"ca_file"`
			Nodes      []*launcher.Node `json:"nodes"`
		}
		if err := readJSONFile(c.ClusterFile, &description); err != nil {
			return fmt.Errorf("--cluster-file: %w", err)
		}
		t.nodes, options.Token, options.CAFile = description.Nodes, description.AdminToken, description.CAFile
	}
	if err := t.connectGateways(options); err != nil || c.ShardIndex > 0 {
		return err
	}
	if c.ClusterFile == "" {
		if err := c.discoverNodes(ctx, t); err != nil {
			return err
		}
	}
	if c.Credentials == "" {
		return nil
	}
	credentials, err := pki.LoadCredentials(c.Credentials)
	if err != nil {
		return err
	}
	tlsConfig, err := credentials.NewTLSConfig()
	if err != nil {
		return err
	}
	client := rpc.NewClient(tlsConfig, nil)
	t.closers = append(t.closers, client.Close)
	t.injectFault = func(ctx context.Context, target *launcher.Node, fault string, parameters any) error {
		return node.InjectFault(ctx, client, target.Address, fault, parameters)
	}
	return nil
}

// discoverNodes lists the live nodes of an attached cluster through its API.
func (c *Command) discoverNodes(ctx context.Context, t *testCluster) error {
	status, err := t.waitForStatus(ctx, statusTimeout)
	if err != nil {
		return fmt.Errorf("--attach %v: %w", c.Attach, err)
	}
	gatewayURLs := map[string]string{}
	for index := range c.Attach {
		client, err := t.gateways.NewFailoverClient(index)
		if err != nil {
			return err
		}
		if reply, err := client.GetStatus(ctx); err == nil {
			gatewayURLs[reply.Gateway] = client.GetURL()
		}
		client.Close()
	}
	for _, member := range status.Nodes {
		host, portText, _ := net.SplitHostPort(member.Address)
		port, _ := strconv.Atoi(portText)
		if member.Alive {
			t.nodes = append(t.nodes, &launcher.Node{
				Name: member.Name, Role: cluster.Role(member.Role), Machine: member.Machine, FailureDomain: member.FailureDomain,
				Address:    member.Address,
				MetricsURL: "http://" + net.JoinHostPort(host, strconv.Itoa(port+c.MetricsPortOffset)),
				APIURL:     gatewayURLs[member.Name],
			})
		}
	}
	return nil
}

func (t *testCluster) fetchStatus(ctx context.Context) (api.Status, error) {
	return checker.FetchReply(ctx, t.gateways, func(ctx context.Context, client *apiclient.Client) (api.Status, error) {
		return client.GetStatus(ctx)
	})
}

// waitForStatus retries until timeout, unless a gateway rejects the request.
func (t *testCluster) waitForStatus(ctx context.Context, timeout time.Duration) (status api.Status, err error) {
	pollError := pollUntil(ctx, timeout, 200*time.Millisecond, func() error {
		if status, err = t.fetchStatus(ctx); apiclient.GetStatusCode(err)/100 == 4 {
			return nil
		}
		return err
	})
	return status, cmp.Or(pollError, err)
}

func (t *testCluster) fetchCameras(ctx context.Context) ([]api.Camera, error) {
	return checker.FetchReply(ctx, t.gateways, func(ctx context.Context, client *apiclient.Client) ([]api.Camera, error) {
		return client.ListCameras(ctx)
	})
}

// clockOffset is the clock of Source minus the clock of the machine that measured it.
type clockOffset struct {
	Source             string
	Offset, ErrorBound time.Duration
}

// measureClock repeats sampleClock until its replies agree, because a gateway's estimate of the cluster
// clock changes in steps while the cluster starts.
func (t *testCluster) measureClock(ctx context.Context) (offset clockOffset, err error) {
	if _, err := t.waitForStatus(ctx, statusTimeout); err != nil {
		return clockOffset{}, err
	}
	err = pollUntil(ctx, statusTimeout, 200*time.Millisecond, func() (err error) {
		offset, err = t.sampleClock(ctx)
		return err
	})
	return offset, err
}

// sampleClock intersects the bounds that several status requests put on the cluster clock, and
// returns the offset nearest to zero within them. A slow reply therefore adds no bias.
func (t *testCluster) sampleClock(ctx context.Context) (clockOffset, error) {
	lowest, highest := time.Duration(-1<<62), time.Duration(1<<62)
	for range clockSampleCount {
		sentAt := time.Now()
		status, err := t.fetchStatus(ctx)
		if err != nil {
			return clockOffset{}, fmt.Errorf("measure the cluster clock: %w", err)
		}
		lowest, highest = max(lowest, time.Until(status.Time)), min(highest, status.Time.Sub(sentAt))
	}
	if lowest > highest+maxClockJitter {
		return clockOffset{}, fmt.Errorf("measure the cluster clock: the times of %d status replies disagree by %v",
			clockSampleCount, lowest-highest)
	}
	offset := min(max(0, lowest), highest)
	return clockOffset{Source: "cluster", Offset: offset, ErrorBound: max(highest-offset, offset-lowest)}, nil
}

func (t *testCluster) listExitedNodes() []string {
	var messages []string
	for _, member := range t.nodes {
		if t.isLocal && !member.IsRunning() {
			messages = append(messages, fmt.Sprintf("node %s exited although no fault stopped it", member.Name))
		}
	}
	return messages
}

func readJSONFile(path string, value any) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(data, value); err != nil {
		return fmt.Errorf("parse %s: %w", path, err)
	}
	return nil
}
