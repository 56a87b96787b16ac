// Package emulation gives the processes of one host the links and CPU limits of separate machines.
// It needs Linux, iproute2, nftables and util-linux, and no privileges.
package emulation

import (
	"errors"
	"fmt"
	"maps"
	"net"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"syscall"
)

const (
	// RouterHost is the address at which every machine reaches the process that created the Network.
	RouterHost = "10.200.0.1"
	// isolationVariable is set in the environment of a process that Isolate has started.
	isolationVariable = "FAIRCAM_ISOLATED_NETWORK"
	// queuePacketCount is the length of the FIFO queue in front of a limited link.
	queuePacketCount = 1000
	lossResolution   = 1_000_000
)

// Isolate executes this program again, with the same arguments, in new network and mount namespaces.
// It returns nil at once in the new program. Nothing that a Network does can then affect the host.
func Isolate() error {
	if os.Getenv(isolationVariable) != "" {
		return nil
	}
	unshare, lookupError := exec.LookPath("unshare")
	executable, err := os.Executable()
	if err = errors.Join(lookupError, err); err != nil {
		return fmt.Errorf("link faults need Linux with util-linux: %w", err)
	}
	arguments := []string{unshare, "--net", "--mount"}
	if os.Geteuid() != 0 {
		arguments = append(arguments, "--map-root-user")
	}
	environment := append(os.Environ(), isolationVariable+"=1", "PATH="+os.Getenv("PATH")+":/usr/sbin")
	return syscall.Exec(unshare, slices.Concat(arguments, []string{executable}, os.Args[1:]), environment)
}

// Network is a router with one link to each machine. It ends with the process.
type Network struct {
	congestionControl string
	machines          map[string]*Machine
}

// NewNetwork makes this process's network namespace the router. Call Isolate first. congestionControl
// names the TCP algorithm of every machine, or is empty for the host's default.
func NewNetwork(congestionControl string) (*Network, error) {
	if os.Getenv(isolationVariable) == "" {
		return nil, errors.New("the process is in the host's network namespace: call Isolate first")
	}
	return &Network{congestionControl: congestionControl, machines: map[string]*Machine{}}, runScript(
		"mount -t tmpfs tmpfs /run",
		"ip link set lo up",
		"ip address add "+RouterHost+" dev lo",
		"echo 1 > /proc/sys/net/ipv4/ip_forward")
}

// Machine is a network namespace with one link.
type Machine struct {
	Host string
	// namespace also names the router's end of the link.
	namespace string

	mutex       sync.Mutex
	impairments map[string]Impairment
}

// GetMachine returns the machine that AddMachine created, or nil.
func (n *Network) GetMachine(name string) *Machine { return n.machines[name] }

// AddMachine returns the named machine, which it creates unless it exists.
func (n *Network) AddMachine(name string) (*Machine, error) {
	if existing := n.machines[name]; existing != nil {
		return existing, nil
	}
	index := len(n.machines)
	m := &Machine{
		Host: fmt.Sprintf("10.200.%d.%d", 1+index/250, 1+index%250), namespace: fmt.Sprintf("machine%d", index),
		impairments: map[string]Impairment{},
	}
	n.machines[name] = m
	routeOptions := ""
	if n.congestionControl != "" {
		routeOptions = " congctl " + n.congestionControl
	}
	inside := "ip -n " + m.namespace
	return m, runScript(
		"ip netns add "+m.namespace,
		"ip link add "+m.namespace+" up type veth peer name eth0 netns "+m.namespace,
		"ip route add "+m.Host+" dev "+m.namespace+" src "+RouterHost+routeOptions,
		inside+" link set lo up",
		inside+" link set eth0 up",
		inside+" address add "+m.Host+" dev eth0",
		inside+" route add default via "+RouterHost+" dev eth0 onlink"+routeOptions)
}

// GetCommandPrefix returns the arguments that make a command run on the machine, with the same process ID.
func (m *Machine) GetCommandPrefix() []string { return []string{"nsenter", "--net=" + m.getPath()} }

func (m *Machine) getPath() string { return "/run/netns/" + m.namespace }

// Impairment degrades a link. The zero value changes nothing.
type Impairment struct {
	Inbound, Outbound Condition
}

// Condition is the state of one direction of a link.
type Condition struct {
	Mbps      int     // zero is unlimited
	LossShare float64 // from 0 to 1
}

func (c Condition) combine(other Condition) Condition {
	if c.Mbps == 0 || other.Mbps != 0 && other.Mbps < c.Mbps {
		c.Mbps = other.Mbps
	}
	c.LossShare = max(c.LossShare, other.LossShare)
	return c
}

// SetImpairment replaces the impairment called name. The link gets the worst of all its impairments.
func (m *Machine) SetImpairment(name string, impairment Impairment) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.impairments[name] = impairment
	var total Impairment
	for active := range maps.Values(m.impairments) {
		total = Impairment{total.Inbound.combine(active.Inbound), total.Outbound.combine(active.Outbound)}
	}
	inside := strings.Join(m.GetCommandPrefix(), " ") + " "
	// Packets are dropped at the receiving end. The sender's kernel would report a local drop to TCP.
	return runScript(
		buildRateCommand("", m.namespace, total.Inbound.Mbps),
		buildRateCommand(inside, "eth0", total.Outbound.Mbps),
		buildLossCommand(inside, "eth0", total.Inbound.LossShare),
		buildLossCommand("", m.namespace, total.Outbound.LossShare))
}

// Disconnect drops every packet of the machine's link, except between RouterHost and the TCP ports of openAddresses.
// The sockets of a process that ends meanwhile are discarded within a second, with the data that they had not sent.
func (m *Machine) Disconnect(openAddresses []string) error {
	var inbound, outbound string
	for _, address := range openAddresses {
		_, port, err := net.SplitHostPort(address)
		if err != nil {
			return err
		}
		inbound += fmt.Sprintf("ip saddr %s tcp dport %s accept; ", RouterHost, port)
		outbound += fmt.Sprintf("ip daddr %s tcp sport %s accept; ", RouterHost, port)
	}
	return m.runInside(1, fmt.Sprintf(`table ip disconnected {
chain inbound { type filter hook prerouting priority -1; %siifname eth0 drop; }
chain outbound { type filter hook postrouting priority -1; %soifname eth0 drop; }
}`, inbound, outbound))
}

// Reconnect undoes Disconnect.
func (m *Machine) Reconnect() error { return m.runInside(0, "delete table ip disconnected") }

// runInside runs nftCommand and sets tcp_orphan_retries, for which zero selects the kernel's default.
func (m *Machine) runInside(orphanRetryCount int, nftCommand string) error {
	inside := strings.Join(m.GetCommandPrefix(), " ")
	return runScript(
		fmt.Sprintf("%s nft '%s'", inside, nftCommand),
		fmt.Sprintf("%s sh -c 'echo %d > /proc/sys/net/ipv4/tcp_orphan_retries'", inside, orphanRetryCount))
}

func buildRateCommand(prefix, device string, mbps int) string {
	if mbps == 0 {
		// Replacing the root with a FIFO succeeds whether or not the link was limited.
		return fmt.Sprintf("%stc qdisc replace dev %s root handle 3: pfifo limit %d", prefix, device, queuePacketCount)
	}
	return fmt.Sprintf(`%[1]stc qdisc replace dev %[2]s root handle 3: pfifo
%[1]stc qdisc replace dev %[2]s root handle 1: htb default 1
%[1]stc class add dev %[2]s parent 1: classid 1:1 htb rate %[3]dmbit burst 64k cburst 64k quantum 65536
%[1]stc qdisc add dev %[2]s parent 1:1 handle 2: pfifo limit %[4]d`, prefix, device, mbps, queuePacketCount)
}

func buildLossCommand(prefix, device string, share float64) string {
	return fmt.Sprintf(`%snft 'add table ip %[2]s; flush table ip %[2]s;
add chain ip %[2]s loss { type filter hook prerouting priority 0; };
add rule ip %[2]s loss iifname %[2]s numgen random mod %[3]d < %[4]d drop'`,
		prefix, device, lossResolution+1, int(share*lossResolution))
}

func runScript(commands ...string) error {
	script := strings.Join(commands, "\n")
	if output, err := exec.Command("sh", "-ec", script).CombinedOutput(); err != nil {
		return fmt.Errorf("configure the emulated network, which needs iproute2 and nftables: %w: %s", err, output)
	}
	return nil
}
