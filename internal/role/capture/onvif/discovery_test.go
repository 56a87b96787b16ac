package onvif

import (
	"fmt"
	"net"
	"net/netip"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster/captureapi"
)

func buildProbeMatch(messageID, scopes, addresses string) []byte {
	return fmt.Appendf(nil, "<e:Envelope><e:Header><a:RelatesTo>%s</a:RelatesTo></e:Header><e:Body><d:ProbeMatches><d:ProbeMatch>"+
		"<d:Scopes>%s</d:Scopes><d:XAddrs>%s</d:XAddrs></d:ProbeMatch></d:ProbeMatches></e:Body></e:Envelope>", messageID, scopes, addresses)
}

// The group is a unicast socket on loopback, so that no probe leaves the machine.
func TestDeviceThatAnswersEveryProbeIsFoundOnce(t *testing.T) {
	loopback := net.IPv4(127, 0, 0, 1)
	conn, err := net.ListenUDP("udp4", &net.UDPAddr{IP: loopback})
	require.NoError(t, err)
	defer conn.Close()
	go func() {
		buffer := make([]byte, maxDatagramSize)
		for size, sender, err := conn.ReadFromUDP(buffer); err == nil; size, sender, err = conn.ReadFromUDP(buffer) {
			var probe struct {
				MessageID string `xml:"Header>MessageID"`
			}
			_ = decodeXML(buffer[:size], &probe)
			_, _ = conn.WriteToUDP(buildProbeMatch(probe.MessageID, "onvif://www.onvif.org/name/Platform%201%0a",
				"http://[fe80::1]/other http://127.0.0.1:8000/onvif/device_service"), sender)
		}
	}()
	devices, err := probeNetworks(t.Context(), []net.IP{loopback}, conn.LocalAddr().(*net.UDPAddr).AddrPort())
	require.NoError(t, err)
	assert.Equal(t, []captureapi.Device{{URL: "http://127.0.0.1:8000/onvif/device_service", Name: "Platform 1", IsFound: true}}, devices)
}

func TestProbeMatchNamesOnlyItsSender(t *testing.T) {
	sender, ids := netip.MustParseAddr("192.0.2.7"), []string{"ours"}
	device, _ := parseProbeMatch(buildProbeMatch("ours", "onvif://www.onvif.org/type/x", "http://user@other.test/service?a"), sender, ids)
	assert.Equal(t, "http://192.0.2.7/service", device.URL)
	for _, ignored := range [][]byte{
		buildProbeMatch("another", "onvif://www.onvif.org/type/x", "http://192.0.2.7/"), buildProbeMatch("ours", "", "http://192.0.2.7/"),
		buildProbeMatch("ours", "onvif://www.onvif.org/type/x", "file:///a"), []byte("<"),
	} {
		_, isMatch := parseProbeMatch(ignored, sender, ids)
		assert.False(t, isMatch, string(ignored))
	}
}
