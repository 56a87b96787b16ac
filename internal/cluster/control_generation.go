package cluster

// ControlGeneration identifies a recovery of the control nodes from the loss of their quorum. The zero value is that
// of a cluster that has never needed one. Every node stores the highest that it has seen and sends it with its calls,
// so a control node whose log is from an earlier generation learns of that from any node and stops.
type ControlGeneration struct {
	Number int64 `cbor:"1,keyasint" json:"number"`
	// MAC authenticates Number with a key that only control nodes have, so no other node can stop them.
	MAC [32]byte `cbor:"2,keyasint" json:"mac"`
}
