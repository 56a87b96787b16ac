package install

import (
	"fmt"
	"net"
	"strings"
)

// allInterfaces also covers IPv6 in Go. An empty host would too, but etcd refuses it.
const allInterfaces = "0.0.0.0"

// findLocalAddress returns this machine's address on the route to server, or without a server its only
// address, IPv4 first.
func findLocalAddress(server string) (string, error) {
	if server != "" {
		connection, err := net.Dial("udp", server) // selects a route and sends nothing
		if err != nil {
			return "", fmt.Errorf("control node %s has no route: name another with --server: %w", server, err)
		}
		defer connection.Close()
		return connection.LocalAddr().(*net.UDPAddr).IP.String(), nil
	}
	candidates := map[bool][]string{} // by whether they are IPv4
	for _, address := range listInterfaceAddresses() {
		if isIPv4 := address.To4() != nil; address.IsGlobalUnicast() {
			candidates[isIPv4] = append(candidates[isIPv4], address.String())
		}
	}
	addresses := candidates[len(candidates[true]) > 0]
	if len(addresses) != 1 {
		return "", fmt.Errorf("this machine has the addresses %v: give the one that the other machines reach as --address",
			addresses)
	}
	return addresses[0], nil
}

func listInterfaceAddresses() (addresses []net.IP) {
	networks, _ := net.InterfaceAddrs() // after an error the callers ask for --address or listen everywhere
	for _, network := range networks {
		if network, ok := network.(*net.IPNet); ok {
			addresses = append(addresses, network.IP)
		}
	}
	return addresses
}

// chooseListenHost returns host if it is an address of this machine, which keeps the nodes off a camera
// network. For a DNS name or a translated address it returns allInterfaces.
func chooseListenHost(host string) string {
	if strings.EqualFold(host, "localhost") {
		return "127.0.0.1"
	}
	parsed := net.ParseIP(host)
	for _, address := range listInterfaceAddresses() {
		if address.Equal(parsed) || parsed.IsLoopback() {
			return host
		}
	}
	return allInterfaces
}

// getReachableAddress returns the address at which the listener of flag is reached.
func (c nodeConfig) getReachableAddress(flag string) string {
	host, port, _ := net.SplitHostPort(c.getValue(flag))
	if host == "" || net.ParseIP(host).IsUnspecified() {
		host, _, _ = net.SplitHostPort(c.getValue("advertise"))
	}
	return net.JoinHostPort(host, port)
}

// getAPIURL returns the URL of a gateway.
func (c nodeConfig) getAPIURL() string {
	scheme := "https://"
	if host, _, _ := net.SplitHostPort(c.getValue("api-listen")); net.ParseIP(chooseListenHost(host)).IsLoopback() &&
		c["api-tls-certificate"] == nil {
		scheme = "http://"
	}
	return scheme + c.getReachableAddress("api-listen")
}
