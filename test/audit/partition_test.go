//go:build linux

package audit

import (
	"fmt"
	"os/exec"
	"strings"

	"github.com/stretchr/testify/require"
)

// link is one direction of the traffic between two nodes.
type link struct{ from, to *node }

// blockLinks replaces the set of links whose packets are dropped. A connection is marked with the
// group ID of the node that opened it; its other end is recognized by the listening port.
func (c *cluster) blockLinks(links ...link) {
	require.True(c.t, *namespaceFlag, "partitions need -namespace")
	var rules strings.Builder
	rules.WriteString(`add table inet audit
flush table inet audit
add chain inet audit marks { type filter hook output priority 0; }
add chain inet audit drops { type filter hook input priority 0; }
`)
	for _, member := range c.Nodes {
		fmt.Fprintf(&rules, "add rule inet audit marks ct state new meta skgid %d ct mark set %[1]d\n", member.groupID)
	}
	for _, blocked := range links {
		fmt.Fprintf(&rules, "add rule inet audit drops ct mark %d tcp dport { %s } drop\n", blocked.from.groupID,
			blocked.to.getPorts())
		fmt.Fprintf(&rules, "add rule inet audit drops ct mark %d tcp sport { %s } drop\n", blocked.to.groupID,
			blocked.from.getPorts())
	}
	command := exec.Command("nft", "-f", "-")
	command.Stdin = strings.NewReader(rules.String())
	output, err := command.CombinedOutput()
	require.NoError(c.t, err, "nft: %s", output)
}

// getPorts returns the ports on which the node listens for other nodes, separated by commas.
func (n *node) getPorts() string {
	var ports []string
	for _, argument := range n.Command {
		if strings.HasPrefix(argument, "--listen=") || strings.HasPrefix(argument, "--peer-listen=") {
			ports = append(ports, argument[strings.LastIndex(argument, ":")+1:])
		}
	}
	return strings.Join(ports, ",")
}
