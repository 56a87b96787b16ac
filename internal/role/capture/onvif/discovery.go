package onvif

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/netip"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"
	"unicode"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/cluster/captureapi"
)

const (
	// A probe is sent in each of roundCount rounds, since UDP may lose it. A device delays its answer by up to 500 ms.
	roundCount, roundDuration = 3, time.Second
	maxDatagramSize           = 64 << 10
	// receiveBufferSize holds the answers of a full network, which arrive together.
	receiveBufferSize = 4 << 20
	maxNameLength     = 200

	probeTemplate = `<s:Envelope xmlns:s="` + soapNamespace + `" xmlns:a="http://schemas.xmlsoap.org/ws/2004/08/addressing">` +
		`<s:Header><a:Action>http://schemas.xmlsoap.org/ws/2005/04/discovery/Probe</a:Action><a:MessageID>%s</a:MessageID>` +
		`<a:To>urn:schemas-xmlsoap-org:ws:2005:04:discovery</a:To></s:Header>` +
		`<s:Body><d:Probe xmlns:d="http://schemas.xmlsoap.org/ws/2005/04/discovery">%s</d:Probe></s:Body></s:Envelope>`
)

var (
	discoveryGroup = netip.MustParseAddrPort("239.255.255.250:3702")
	// probeTypes are the type that ONVIF Core requires, and that of its first version, which Profile S has kept.
	probeTypes = []string{
		`<d:Types xmlns:tds="` + deviceNamespace + `">tds:Device</d:Types>`,
		`<d:Types xmlns:dn="http://www.onvif.org/ver10/network/wsdl">dn:NetworkVideoTransmitter</d:Types>`,
	}
)

// DiscoverDevices sends WS-Discovery probes from each IPv4 address of this machine's multicast interfaces.
func DiscoverDevices(ctx context.Context) ([]captureapi.Device, error) {
	interfaces, err := net.Interfaces()
	if err != nil {
		return nil, err
	}
	var sources []net.IP
	for _, link := range interfaces {
		addresses, _ := link.Addrs()
		for _, address := range addresses {
			if network, isIP := address.(*net.IPNet); isIP && network.IP.To4() != nil &&
				link.Flags&(net.FlagUp|net.FlagMulticast) == net.FlagUp|net.FlagMulticast {
				sources = append(sources, network.IP)
			}
		}
	}
	return probeNetworks(ctx, sources, discoveryGroup)
}

// probeNetworks fails only if no source could be probed from.
func probeNetworks(ctx context.Context, sources []net.IP, group netip.AddrPort) ([]captureapi.Device, error) {
	found, failures := make([]map[string]captureapi.Device, len(sources)), make([]error, len(sources))
	var searches sync.WaitGroup
	for index, source := range sources {
		searches.Go(func() { found[index], failures[index] = probeNetwork(ctx, source, group) })
	}
	searches.Wait()
	if !slices.Contains(failures, nil) {
		return nil, cmp.Or(errors.Join(failures...), errors.New("no interface has IPv4 multicast"))
	}
	devices := map[string]captureapi.Device{}
	for _, part := range found {
		maps.Copy(devices, part)
	}
	return slices.Collect(maps.Values(devices)), nil
}

// probeNetwork relies on Linux, which sends a multicast datagram from the interface that has its source address.
func probeNetwork(ctx context.Context, source net.IP, group netip.AddrPort) (map[string]captureapi.Device, error) {
	conn, err := net.ListenUDP("udp4", &net.UDPAddr{IP: source})
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	_ = conn.SetReadBuffer(receiveBufferSize)
	devices, buffer := map[string]captureapi.Device{}, make([]byte, maxDatagramSize)
	var messageIDs []string
	for round := 0; round < roundCount && ctx.Err() == nil; round++ {
		for _, types := range probeTypes {
			id := createMessageID()
			messageIDs = append(messageIDs, id)
			if _, err := conn.WriteToUDPAddrPort(fmt.Appendf(nil, probeTemplate, id, types), group); err != nil {
				return nil, err
			}
		}
		_ = conn.SetReadDeadline(time.Now().Add(roundDuration))
		for {
			size, sender, err := conn.ReadFromUDPAddrPort(buffer)
			if err != nil {
				break
			}
			if device, isMatch := parseProbeMatch(buffer[:size], sender.Addr().Unmap(), messageIDs); isMatch {
				if devices[device.URL] = device; len(devices) > api.MaxDeviceCount {
					return nil, fmt.Errorf("more than %d devices answer on the network of %s", api.MaxDeviceCount, source)
				}
			}
		}
	}
	return devices, nil
}

func createMessageID() string {
	var id [16]byte
	_, _ = rand.Read(id[:])
	id[6], id[8] = id[6]&0x0f|0x40, id[8]&0x3f|0x80 // a UUID of version 4
	return fmt.Sprintf("urn:uuid:%x-%x-%x-%x-%x", id[:4], id[4:6], id[6:8], id[8:10], id[10:])
}

// parseProbeMatch gives the device the sender's address, so that an answer cannot direct a later login to another host.
func parseProbeMatch(data []byte, sender netip.Addr, messageIDs []string) (device captureapi.Device, isMatch bool) {
	var reply struct {
		RelatesTo string `xml:"Header>RelatesTo"`
		Addresses string `xml:"Body>ProbeMatches>ProbeMatch>XAddrs"`
		Scopes    string `xml:"Body>ProbeMatches>ProbeMatch>Scopes"`
	}
	if decodeXML(data, &reply) != nil || !slices.Contains(messageIDs, strings.TrimSpace(reply.RelatesTo)) ||
		!strings.Contains(reply.Scopes, "onvif://") { // Printers answer any probe.
		return device, false
	}
	var chosen *url.URL
	for address := range strings.FieldsSeq(reply.Addresses) {
		if parsed, err := url.Parse(address); err == nil && (parsed.Scheme == "http" || parsed.Scheme == "https") &&
			len(address) <= maxURILength && (chosen == nil || chosen.Hostname() != sender.String() && parsed.Hostname() == sender.String()) {
			chosen = parsed
		}
	}
	if chosen == nil {
		return device, false
	}
	host := strings.TrimSuffix(net.JoinHostPort(sender.String(), chosen.Port()), ":")
	device = captureapi.Device{URL: (&url.URL{Scheme: chosen.Scheme, Host: host, Path: chosen.Path}).String(), IsFound: true}
	for scope := range strings.FieldsSeq(reply.Scopes) {
		if encoded, isName := strings.CutPrefix(scope, "onvif://www.onvif.org/name/"); isName && len(encoded) <= maxNameLength {
			name, _ := url.PathUnescape(encoded)
			device.Name = strings.Map(func(character rune) rune {
				if unicode.IsGraphic(character) && character != unicode.ReplacementChar {
					return character
				}
				return -1
			}, name)
		}
	}
	return device, true
}
