package gateway

import (
	"net/http"
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyTrustedProxiesNameTheClient(t *testing.T) {
	for _, test := range []struct{ peer, header, expected string }{
		{"192.0.2.1:1", "198.51.100.1", "192.0.2.1"},
		{"203.0.113.1:1", "", "203.0.113.1"},
		{"203.0.113.1:1", "198.51.100.9, 198.51.100.1, 203.0.113.2", "198.51.100.1"},
	} {
		httpRequest := &http.Request{RemoteAddr: test.peer, Header: http.Header{"X-Forwarded-For": {test.header}}}
		applyForwardedAddress(httpRequest, []netip.Prefix{netip.MustParsePrefix("203.0.113.0/24")})
		require.Equal(t, test.expected, (&request{httpRequest: httpRequest}).getClientAddress())
	}
}
