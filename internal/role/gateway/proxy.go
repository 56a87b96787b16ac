package gateway

import (
	"net/http"
	"net/netip"
	"slices"
	"strings"
)

// applyForwardedAddress replaces RemoteAddr by the nearest address in X-Forwarded-For that is not in trustedProxies.
// The entries before that one come from the client, which can forge them.
func applyForwardedAddress(httpRequest *http.Request, trustedProxies []netip.Prefix) {
	peer, _ := netip.ParseAddrPort(httpRequest.RemoteAddr)
	hops := strings.Split(strings.Join(httpRequest.Header.Values("X-Forwarded-For"), ","), ",")
	for _, hop := range slices.Backward(hops) {
		isTrusted := slices.ContainsFunc(trustedProxies, func(prefix netip.Prefix) bool {
			return prefix.Contains(peer.Addr().Unmap())
		})
		address, err := netip.ParseAddr(strings.TrimSpace(hop))
		if !isTrusted || err != nil {
			return
		}
		peer = netip.AddrPortFrom(address, 0)
		httpRequest.RemoteAddr = peer.String()
	}
}
