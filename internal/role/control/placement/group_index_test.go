package placement

import (
	"maps"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGroupIndexListsWhatANewOneDoes(t *testing.T) {
	c := newCodedCluster(24, 6, 600, true)
	for index := range c.cameras {
		if index%100 == 50 { // The largest group loses its encoder.
			c.nodes = maps.Clone(c.nodes)
			failed := c.nodes[c.load.listGroups(c.topology, 0, 1, nil)[0].encoder]
			failed.DownSince = 1
			c.nodes[failed.Name] = failed
			c.topology = NewTopology(c.nodes)
		}
		c.openEpoch(index)
		require.Equal(t, c.load.Clone().listGroups(c.topology, 0, 20, nil), c.load.listGroups(c.topology, 0, 20, nil))
	}
}
