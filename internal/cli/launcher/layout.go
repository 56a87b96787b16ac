package launcher

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/pki"
	"github.com/faircam/faircam/internal/simulation/workload"
)

const (
	defaultDiskQuota = 2e9
	// RecordQuotaShare is the share of the disk quota that holds recordings. Spools get
	// spoolQuotaShare, and the rest is left for control state, events and logs.
	RecordQuotaShare = 0.85
	spoolQuotaShare  = 0.10
)

// planNodes gives every node its addresses, credentials and command.
func (c *Cluster) planNodes(stored *state) error {
	for _, directory := range []string{"credentials", "logs"} {
		if err := os.MkdirAll(filepath.Join(c.options.DataDir, directory), 0o700); err != nil {
			return err
		}
	}
	for _, spec := range c.options.Nodes {
		if err := c.addNode(spec); err != nil {
			return err
		}
	}
	hostname, _ := os.Hostname()
	listenHost, _, _ := net.SplitHostPort(c.options.Listen)
	credentialVersion := pki.NewCredentialVersion(time.Now()) // a local node cannot join again after a revocation
	for index, node := range c.Nodes {
		credentials, err := stored.Authority.IssueCredentialsWithVersion(credentialVersion, node.Name, node.Role, "127.0.0.1",
			"localhost", hostname, cmp.Or(c.options.Nodes[index].Host, listenHost, "::1"))
		if err != nil {
			return err
		}
		if err := credentials.Save(c.getCredentialsPath(node)); err != nil {
			return err
		}
		node.Command = slices.Concat(c.options.Nodes[index].CommandPrefix, c.buildCommand(node), c.options.Nodes[index].Args)
	}
	if err := c.planSharedProcesses(); err != nil {
		return err
	}
	return os.WriteFile(c.CAFile, []byte(stored.Authority.Root.Certificate), 0o600)
}

func (c *Cluster) addNode(spec NodeSpec) error {
	var failure error
	allocate := func(purpose string) string {
		address, err := c.allocateAddress(spec.Name + "/" + purpose)
		failure = errors.Join(failure, err)
		_, port, _ := net.SplitHostPort(address)
		return net.JoinHostPort(cmp.Or(spec.Host, "127.0.0.1"), port)
	}
	node := &Node{
		Name: spec.Name, Role: spec.Role, Machine: cmp.Or(spec.Machine, spec.Name), environment: spec.Environment,
		FailureDomain: spec.FailureDomain, DataDir: filepath.Join(c.options.DataDir, spec.Name),
		LogPath: filepath.Join(c.options.DataDir, "logs", spec.Name+".log"),
		Address: allocate("rpc"), MetricsURL: "http://" + allocate("metrics"), process: &processSlot{},
	}
	c.Nodes = append(c.Nodes, node)
	switch {
	case spec.Role == cluster.RoleControl:
		node.roleAddress = allocate("peer")
	case spec.Role == cluster.RoleGateway && c.APIURL == "" && c.options.Listen != "":
		if err := node.setAPIAddress(c.options.Listen, allocate("api")); err != nil {
			return err
		}
	case spec.Role == cluster.RoleGateway:
		node.roleAddress = allocate("api")
		node.APIURL = "http://" + node.roleAddress
		if spec.Host != "" {
			node.APIURL = "https://" + node.roleAddress
		}
	}
	if spec.Role == cluster.RoleGateway && c.CellName != "" {
		node.HubAddress = allocate("hub")
	}
	c.APIURL = cmp.Or(c.APIURL, node.APIURL)
	return failure
}

// setAPIAddress resolves the address that the user chose, in which port 0 stands for the port of
// allocated. Beyond loopback a gateway serves HTTPS.
func (n *Node) setAPIAddress(listen, allocated string) error {
	if host, port, _ := net.SplitHostPort(listen); port == "0" {
		_, port, _ = net.SplitHostPort(allocated)
		listen = net.JoinHostPort(host, port)
	}
	listener, err := net.Listen("tcp", listen)
	if err != nil {
		return fmt.Errorf("--listen %s cannot be used: choose a free HOST:PORT (%w)", listen, err)
	}
	bound := listener.Addr().(*net.TCPAddr)
	host, _, _ := net.SplitHostPort(listen)
	n.roleAddress = net.JoinHostPort(host, strconv.Itoa(bound.Port))
	switch {
	case bound.IP.IsLoopback():
		n.APIURL = "http://" + n.roleAddress
	case bound.IP.IsUnspecified():
		n.APIURL = fmt.Sprintf("https://127.0.0.1:%d", bound.Port)
	default:
		n.APIURL = "https://" + n.roleAddress
	}
	return listener.Close()
}

func (c *Cluster) getCredentialsPath(node *Node) string {
	return filepath.Join(c.options.DataDir, "credentials", node.Name+".json")
}

func (c *Cluster) buildCommand(node *Node) []string {
	var controlAddresses, peers []string
	for _, control := range c.ListNodes(cluster.RoleControl) {
		controlAddresses = append(controlAddresses, control.Address)
		peers = append(peers, control.Name+"="+control.roleAddress)
	}
	command := []string{c.options.Executable, "node"}
	addFlag := func(name string, value any) { command = append(command, fmt.Sprintf("--%s=%v", name, value)) }
	divideQuota := func(share float64) int64 {
		sharing := slices.DeleteFunc(c.ListNodes(node.Role), func(other *Node) bool { return other.Name == WitnessName })
		return int64(float64(c.options.DiskQuota)*share) / int64(len(sharing))
	}
	addFlag("role", node.Role)
	addFlag("name", node.Name)
	addFlag("machine", node.Machine)
	if node.FailureDomain != "" {
		addFlag("failure-domain", node.FailureDomain)
	}
	addFlag("data-dir", node.DataDir)
	addFlag("credentials", c.getCredentialsPath(node))
	addFlag("listen", node.Address)
	addFlag("metrics-listen", strings.TrimPrefix(node.MetricsURL, "http://"))
	addFlag("control", strings.Join(controlAddresses, ","))
	switch node.Role {
	case cluster.RoleControl:
		addFlag("peer-listen", node.roleAddress)
		addFlag("initial-cluster", strings.Join(peers, ","))
		addFlag("retention", c.options.Retention)
	case cluster.RoleCapture:
		addFlag("spool-quota", divideQuota(spoolQuotaShare))
	case cluster.RoleRecord:
		addFlag("disk-quota", divideQuota(RecordQuotaShare))
	case cluster.RoleGateway:
		addFlag("api-listen", node.roleAddress)
		if node.HubAddress != "" {
			addFlag("hub-listen", node.HubAddress)
		}
		addFlag("rtsp-listen", "127.0.0.1:0")
	}
	if c.options.Scheduler != "" {
		addFlag("scheduler", c.options.Scheduler)
	}
	if c.options.CostScale > 0 {
		addFlag("cost-scale", c.options.CostScale)
		addFlag("work-calibration", workload.Calibrate())
	}
	if c.options.EnableFaultInjection {
		addFlag("enable-fault-injection", true)
		addFlag("enable-profiling", true)
	}
	return command
}
