package consensus

import (
	"cmp"
	"fmt"
	"net"
	"strings"
	"time"
)

const maxMemberCount = 7

// Config holds the flags of the embedded etcd member.
type Config struct {
	PeerListen       string        `default:"127.0.0.1:7380" help:"Address for traffic between control nodes."`
	PeerAdvertise    string        `help:"Address at which other control nodes reach --peer-listen. Default: this node's entry in --initial-cluster, or --peer-listen."`
	InitialCluster   []string      `placeholder:"NAME=HOST:PORT" help:"Peer addresses of the control nodes that create the cluster. A node that is not listed joins through --control. Default: this node alone, without --control or at its first start after 'faircam init'."`
	DiscoveryTimeout time.Duration `default:"1s" hidden:"" help:"How long a starting control node that knows no peers waits for one to contact it."`
}

// resolve applies the defaults and returns the initial members' peer addresses by name.
func (c *Config) resolve(name string, hasOtherControlNodes bool) (map[string]string, error) {
	members := map[string]string{}
	for _, entry := range c.InitialCluster {
		memberName, address, _ := strings.Cut(strings.TrimSpace(entry), "=")
		if _, _, err := net.SplitHostPort(address); err != nil || memberName == "" || members[memberName] != "" {
			return nil, fmt.Errorf("--initial-cluster entry %q is invalid: use NAME=HOST:PORT, with each name once", entry)
		}
		members[memberName] = address
	}
	if len(members) > maxMemberCount {
		return nil, fmt.Errorf("--initial-cluster has %d members: the limit is %d", len(members), maxMemberCount)
	}
	c.PeerAdvertise = cmp.Or(c.PeerAdvertise, members[name], c.PeerListen)
	if host, port, err := net.SplitHostPort(c.PeerAdvertise); err != nil || host == "" || port == "0" ||
		net.ParseIP(host).IsUnspecified() {
		return nil, fmt.Errorf("--peer-advertise %q is invalid: use a HOST:PORT that the other control nodes can reach",
			c.PeerAdvertise)
	}
	if len(members) == 0 && !hasOtherControlNodes {
		members[name] = c.PeerAdvertise
	}
	return members, nil
}
