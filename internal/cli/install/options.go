package install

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

	"github.com/alecthomas/kong"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/enrollment"
	"github.com/faircam/faircam/internal/cluster/node"
	"github.com/faircam/faircam/internal/cluster/pki"
)

// A node's ports are its RPC port plus these offsets.
const (
	metricsPortOffset = 1
	peerPortOffset    = 2 // control
	joinPortOffset    = 3 // control
	apiPortOffset     = 3 // gateway

	minBasePort, maxBasePort = 1024, 65000
)

// rpcPortOffsets are the distances of each role's RPC port from --base-port.
var rpcPortOffsets = map[cluster.Role]int{
	cluster.RoleControl: 0, cluster.RoleCapture: 10, cluster.RoleRecord: 20, cluster.RoleDetect: 30,
	cluster.RoleGateway: 40,
}

// MachineOptions are the flags that describe the machine being installed.
type MachineOptions struct {
	Layout            `embed:""`
	Machine           string             `placeholder:"NAME" help:"Name of this machine, unique in the cluster. Its nodes are named NAME-ROLE. Default: the host name."`
	FailureDomain     node.FailureDomain `placeholder:"NAME" help:"Rack or room of this machine. The two copies of a segment go to different ones while two work. Default: the installed value, or else the machine is its own."`
	Address           string             `placeholder:"HOST" help:"IP address or DNS name at which the other machines reach this one. Default: the address on the route to the control node, or this machine's only one."`
	APIHost           []string           `name:"api-host" placeholder:"HOST" help:"Further DNS name or IP address for the gateway's HTTPS certificate. Default: those of the installed certificate."`
	Disk              []string           `type:"path" placeholder:"DIR" help:"Directory for a record node's video. Repeat it for each disk. Default: in the data directory."`
	Set               []string           `sep:"none" placeholder:"[ROLE.]FLAG=VALUE" help:"Flag of 'faircam node' for the configuration of one role or of all, such as record.disk-quota=40TB. Repeatable."`
	BasePort          int                `default:"7300" help:"RPC port of control. Capture, record, detect and gateway use 10, 20, 30 and 40 more. Metrics are at RPC + 1, control's peers and joins at + 2 and + 3, and the API at the gateway's + 3."`
	SeparateProcesses bool               `help:"Give new record and detect nodes their own processes. By default, a capture node that is installed together with a record node runs both, which saves CPU."`
	NoStart           bool               `help:"Only write the files. 'faircam start' starts the nodes later."`
	Timeout           time.Duration      `default:"2m" help:"How long to wait for the control nodes, and for this machine's nodes to be ready."`

	roles    []cluster.Role
	settings []setting
	// installedAddress is the host in the installed configurations. With findsAddress it is not the default of Address.
	installedAddress string
	findsAddress     bool
}

// prepare validates the options and applies their defaults. server is a control node's address, if any.
func (o *MachineOptions) prepare(roles []cluster.Role, server string, application *kong.Application) (err error) {
	o.roles = slices.DeleteFunc(slices.Clone(enrollment.AllRoles), func(role cluster.Role) bool {
		return !slices.Contains(roles, role)
	})
	switch {
	case o.isSystem() && os.Geteuid() != 0:
		return fmt.Errorf("writing to %s needs root: use sudo, or give --directory", systemConfigDirectory)
	case o.BasePort < minBasePort || o.BasePort > maxBasePort:
		return fmt.Errorf("--base-port is %d: use %d to %d", o.BasePort, minBasePort, maxBasePort)
	case len(o.Disk) > 0 && !slices.Contains(roles, cluster.RoleRecord):
		return errors.New("--disk is for a record node: add record to --roles, or remove --disk")
	case o.Timeout <= 0:
		return fmt.Errorf("--timeout is %s: use a duration such as 2m", o.Timeout)
	}
	if o.settings, err = parseSettings(o.Set, application); err != nil {
		return err
	}
	if err := o.adoptInstalledIdentity(); err != nil {
		return err
	}
	if o.Address == "" {
		if o.Address, err = findLocalAddress(server); err != nil {
			return err
		}
	}
	return o.describeMachine().Validate()
}

// adoptInstalledIdentity takes the machine's name and address from nodes that are already installed.
func (o *MachineOptions) adoptInstalledIdentity() error {
	for _, role := range o.listRoles() {
		config, err := loadNodeConfig(o.getConfigPath(role))
		if err != nil {
			return err
		}
		host, _, _ := net.SplitHostPort(config.getValue("advertise"))
		o.installedAddress = host
		if !o.findsAddress {
			o.Address = cmp.Or(o.Address, host)
		}
		if role == cluster.RoleGateway && len(o.APIHost) == 0 {
			o.APIHost = slices.DeleteFunc(listCertificateHosts(config.getValue("credentials")),
				func(name string) bool { return name == host })
		}
		o.FailureDomain = cmp.Or(o.FailureDomain, node.FailureDomain(config.getValue("failure-domain")))
		installed := config.getValue("machine")
		o.Machine = cmp.Or(o.Machine, installed)
		if o.Machine != installed {
			return fmt.Errorf("--machine is %q but %s belongs to machine %q: omit --machine", o.Machine, o.getConfigPath(role),
				installed)
		}
	}
	hostname, _ := os.Hostname()
	o.Machine = cmp.Or(o.Machine, hostname)
	return nil
}

// listCertificateHosts returns nothing for missing or damaged credentials, which a join replaces.
func listCertificateHosts(credentialsPath string) []string {
	credentials, err := pki.LoadCredentials(credentialsPath)
	if err != nil {
		return nil
	}
	certificate, err := credentials.Node.Parse()
	if err != nil {
		return nil
	}
	hosts := certificate.Leaf.DNSNames
	for _, address := range certificate.Leaf.IPAddresses {
		hosts = append(hosts, address.String())
	}
	return hosts
}

// selectUpdatedValues returns what changes in an installed configuration: the control nodes, and the host of each
// address if the machine has a new one.
func (o *MachineOptions) selectUpdatedValues(role cluster.Role, membership enrollment.Membership) nodeConfig {
	values := nodeConfig{"control": membership.ControlAddresses}
	installed, _ := loadNodeConfig(o.getConfigPath(role)) // prepare has read it
	formerHosts := []string{o.installedAddress}
	// An earlier replacement may have moved only the other roles. This one then listens on an address that the machine lacks.
	listenHost, _, _ := net.SplitHostPort(installed.getValue("listen"))
	if parsed := net.ParseIP(listenHost); o.findsAddress && parsed != nil && !parsed.IsUnspecified() && chooseListenHost(listenHost) != listenHost {
		formerHosts = append(formerHosts, listenHost)
	}
	for flag := range installed {
		host, port, _ := net.SplitHostPort(installed.getValue(flag))
		switch {
		case !slices.Contains(formerHosts, host) || host == o.Address:
		case strings.HasSuffix(flag, "advertise"):
			values[flag] = net.JoinHostPort(o.Address, port)
		case strings.HasSuffix(flag, "listen"):
			values[flag] = net.JoinHostPort(chooseListenHost(o.Address), port)
		}
	}
	return values
}

func (o *MachineOptions) describeMachine() enrollment.Machine {
	names := slices.Sorted(slices.Values(append([]string{o.Machine, "localhost", "127.0.0.1"}, o.APIHost...)))
	names = slices.DeleteFunc(slices.Compact(names), func(name string) bool { return name == o.Address })
	// The join server takes the first host as the machine's address.
	return enrollment.Machine{Name: o.Machine, Roles: o.roles, Hosts: append([]string{o.Address}, names...)}
}

func (o *MachineOptions) buildAddress(host string, role cluster.Role, offset int) string {
	return net.JoinHostPort(host, strconv.Itoa(o.BasePort+rpcPortOffsets[role]+offset))
}

func (o *MachineOptions) buildConfig(role cluster.Role, membership enrollment.Membership) nodeConfig {
	listenHost := chooseListenHost(o.Address)
	config := nodeConfig{
		"role": string(role), "name": enrollment.GetNodeName(o.Machine, role), "machine": o.Machine,
		"data-dir": filepath.Join(o.getDataRoot(), string(role)), "credentials": o.getCredentialsPath(role),
		"listen": o.buildAddress(listenHost, role, 0), "advertise": o.buildAddress(o.Address, role, 0),
		"metrics-listen": o.buildAddress(listenHost, role, metricsPortOffset), "control": membership.ControlAddresses,
	}
	if o.FailureDomain != "" {
		config["failure-domain"] = string(o.FailureDomain)
	}
	switch {
	case role == cluster.RoleControl:
		config["peer-listen"], config["peer-advertise"] = o.buildAddress(listenHost, role, peerPortOffset),
			o.buildAddress(o.Address, role, peerPortOffset)
		config["join-listen"], config["retention"] = o.buildAddress(listenHost, role, joinPortOffset),
			cluster.Retention(membership.Retention).String()
	case role == cluster.RoleRecord && len(o.Disk) > 0:
		config["disk"] = o.Disk
	case role == cluster.RoleGateway && net.ParseIP(listenHost).IsLoopback():
		config["api-listen"] = o.buildAddress(listenHost, role, apiPortOffset)
	case role == cluster.RoleGateway: // Operators are often on another network than the nodes.
		config["api-listen"] = o.buildAddress(allInterfaces, role, apiPortOffset)
	}
	for _, setting := range o.settings {
		if setting.role == "" || setting.role == role {
			config[setting.flag] = setting.value
		}
	}
	return config
}
