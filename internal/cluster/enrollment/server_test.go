package enrollment

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/faircam/faircam/internal/cluster"
)

func TestReplacedControlNodeKeepsItsRetentionFlag(t *testing.T) {
	nodes := []cluster.Node{
		{Name: "replaced", Role: cluster.RoleControl, Settings: cluster.Settings{Retention: time.Minute}},
		{Name: "other", Role: cluster.RoleControl, Settings: cluster.Settings{Retention: time.Hour}},
	}
	assert.Equal(t, time.Minute, describeControlNodes(nodes, "replaced").Retention)
	assert.Equal(t, time.Hour, describeControlNodes(nodes, "new").Retention)
}
