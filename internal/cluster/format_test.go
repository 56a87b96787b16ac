package cluster

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestListOutdatedNodes(t *testing.T) {
	nodes := slices.Values([]Node{
		{Name: "record", Role: RoleRecord, FormatVersion: FormatVersion1},
		{Name: "down", Role: RoleControl, DownSince: 1},
		{Name: "removed", Role: RoleControl, State: NodeRemoved},
		{Name: "current", Role: RoleControl, FormatVersion: FormatVersion},
	})
	assert.Equal(t, []string{"down"}, ListOutdatedNodes(nodes, FormatVersion1))
	assert.Equal(t, []string{"down", "record"}, ListOutdatedNodes(nodes, FormatVersion2))
	assert.Equal(t, []string{"record"}, ListOutdatedNodes(nodes, FormatVersion2, RoleRecord, RoleCapture))
}
