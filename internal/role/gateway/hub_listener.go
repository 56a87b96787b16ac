package gateway

import (
	"cmp"
	"crypto/tls"
	"fmt"
	"net"
	"strconv"

	"github.com/faircam/faircam/internal/cluster/node"
)

// hubPortOffset is the distance of the default --hub-listen from --listen, after the metrics and the API.
const hubPortOffset = 4

// openHubListener opens the address at which a cell's hub calls this gateway, and returns the address to advertise. It
// always has the node's certificate, against which the hub verifies the cell. Package cell checks the hub's key.
func openHubListener(env *node.Env, config Config) (_ net.Listener, advertised string, _ error) {
	address := config.HubListen
	if address == "" {
		host, portText, _ := net.SplitHostPort(env.Config.Listen)
		port, _ := strconv.Atoi(portText)
		if port != 0 {
			port += hubPortOffset
		}
		address = net.JoinHostPort(host, strconv.Itoa(port))
	}
	certificate, err := env.Credentials.Node.Parse()
	if err != nil {
		return nil, "", err
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, "", fmt.Errorf("--hub-listen is %q: use a free HOST:PORT of this machine: %w", address, err)
	}
	bound := listener.Addr().(*net.TCPAddr)
	advertised = bound.String()
	if bound.IP.IsUnspecified() {
		host, _, _ := net.SplitHostPort(env.Config.Advertise)
		advertised = net.JoinHostPort(host, strconv.Itoa(bound.Port))
	}
	env.Logger.Info("serving the hub", "address", bound.String())
	tlsConfig := &tls.Config{Certificates: []tls.Certificate{certificate}, ClientAuth: tls.RequestClientCert, MinVersion: tls.VersionTLS13}
	return tls.NewListener(listener, tlsConfig), cmp.Or(config.HubAdvertise, advertised), nil
}

func checkHubAdvertise(address string) error {
	if host, port, _ := net.SplitHostPort(address); address != "" && (host == "" || port == "") {
		return fmt.Errorf("--hub-advertise is %q: use HOST:PORT", address)
	}
	return nil
}
