package hub

import (
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
)

// Each of the 64 states of three gateways is followed until it is stable.
func TestExactlyOneGatewayThatReachesACellSynchronizesIt(t *testing.T) {
	t.Parallel()
	names := []string{"a", "b", "c"}
	for state := range 1 << (2 * len(names)) {
		links, isReachable := map[string]linkReport{}, false
		for index, name := range names {
			bits := state >> (2 * index)
			links[name], isReachable = linkReport{IsConnected: bits&1 != 0, IsSynchronizing: bits&2 != 0}, isReachable || bits&1 != 0
		}
		for range len(names) {
			previous := maps.Clone(links)
			for name, own := range previous {
				peers := map[string]peerReport{}
				for peerName, report := range previous {
					if peerName != name {
						peers[peerName] = peerReport{links: map[string]linkReport{"north": report}}
					}
				}
				links[name] = linkReport{IsConnected: own.IsConnected, IsSynchronizing: shouldSynchronize(name, own, peers, "north")}
			}
		}
		maps.DeleteFunc(links, func(_ string, report linkReport) bool { return !report.IsSynchronizing })
		require.Equal(t, isReachable, len(links) == 1, "state %06b", state)
		for _, report := range links {
			require.True(t, report.IsConnected, "state %06b", state)
		}
	}
}

func TestOffsetBoundsContainTheOffsetOnAnAsymmetricLink(t *testing.T) {
	t.Parallel()
	const sentAt = clock.Time(1e18)
	var bounds offsetBounds
	for _, offset := range []time.Duration{0, 13 * time.Second, -time.Hour} {
		for _, delays := range [][2]time.Duration{{time.Millisecond, 3 * time.Second}, {0, 0}, {3 * time.Second, time.Millisecond}} {
			bounds.addMeasurement(newOffsetBounds(sentAt, sentAt.Add(delays[0]+offset), sentAt.Add(delays[0]+delays[1])))
			require.True(t, bounds.low <= offset && offset <= bounds.high, "%v lacks %s", bounds, offset)
			require.Equal(t, offset != 0, bounds.isSkewed())
		}
	}
	bounds.addArrival(sentAt.Add(time.Minute), sentAt)
	require.GreaterOrEqual(t, bounds.high, time.Minute)
}
