package cluster

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMemberIsEstablishedOnceItsChangeHasEnded(t *testing.T) {
	var nodes []Node
	for _, name := range "abcdefgh" {
		nodes = append(nodes, Node{Name: string(name), Machine: string(name)})
	}
	for expected, previous := range map[string]*EventQuorum{
		"": new(NewPairQuorum(nodes, false)), "bcde": new(NewMajorityQuorum(nodes[1:6])), "abcde": nil,
	} {
		group, actual := EventGroup{Version: 1, Current: NewMajorityQuorum(nodes[:5]), Previous: previous}, ""
		for _, node := range nodes {
			if group.HasEstablishedMember(node.Name) {
				actual += node.Name
			}
		}
		require.Equal(t, expected, actual)
	}
}
