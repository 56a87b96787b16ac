package cluster

// IsAmongFirstRunning reports whether name is one of the first count of nodes that are not down. It gives a task that any
// node of a role can do to a few, without an election.
func IsAmongFirstRunning(nodes []Node, name string, count int) bool {
	for index := 0; index < len(nodes) && count > 0; index++ {
		if node := &nodes[index]; node.DownSince == 0 {
			if node.Name == name {
				return true
			}
			count--
		}
	}
	return false
}
