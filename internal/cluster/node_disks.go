package cluster

// HasNoWorkingDisk reports whether every disk of a record node is failed, hung, missing or filled by other files.
// Such a node declares one byte, because zero sets no limit.
func (n Node) HasNoWorkingDisk() bool { return n.Capacity.DiskBytes == 1 }

// CanTakeWork reports whether the node is available and, if it is a record node, has a working disk for video.
func (n Node) CanTakeWork() bool {
	return n.IsAvailable() && !n.HasNoWorkingDisk() && !n.Capacity.IsWitness
}
