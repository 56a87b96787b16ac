package cluster

import "slices"

// MaxEventGroupSize members survive the failure of any two.
const MaxEventGroupSize = 5

const pairSize = 2

// EventGroup names the record nodes that store all events. Version zero stands for a cluster whose nodes do not all
// support the group yet, in which an event is on any two record machines.
type EventGroup struct {
	// Version increases with every change. A member rejects requests with a lower one.
	Version int64       `cbor:"1,keyasint"`
	Current EventQuorum `cbor:"2,keyasint"`
	// Previous is set until a write quorum of Current has copied it. Until then, writes and reads need a quorum of
	// both: Previous has every stored event, and Current rejects a reader that does not know a later version.
	Previous *EventQuorum `cbor:"3,keyasint,omitempty"`
}

// EventQuorum is a set of record nodes, and the number of their machines that a write and a read need.
type EventQuorum struct {
	Members    []EventMember `cbor:"1,keyasint"`
	WriteCount int           `cbor:"2,keyasint"`
	ReadCount  int           `cbor:"3,keyasint"`
}

// EventMember is one record node of an EventQuorum.
type EventMember struct {
	Name    string `cbor:"1,keyasint"`
	Machine string `cbor:"2,keyasint"`
	Address string `cbor:"3,keyasint"`
}

// EventStoreReport is the state of a record node's event store.
type EventStoreReport struct {
	// CopiedVersion is the latest group version under which the node has copied a read quorum of Previous.
	CopiedVersion int64 `cbor:"1,keyasint,omitempty"`
	// IsUsable is false until the database is open, and after it has failed.
	IsUsable bool `cbor:"2,keyasint,omitempty"`
	// HasFailed is true when the database has failed, or cannot be opened.
	HasFailed bool `cbor:"4,keyasint,omitempty"`
	// NewerGroup is the node's stored group, if the control state has lost it.
	NewerGroup *EventGroup `cbor:"3,keyasint,omitempty"`
}

// NewMajorityQuorum returns the quorum of nodes, which are on distinct machines, that writes and reads a majority.
// Any two reads then share a member, so a copy under a new version stops the readers of the old one. Only two nodes
// are read from either, so that one can be down.
func NewMajorityQuorum(nodes []Node) EventQuorum {
	quorum := newQuorum(nodes, len(nodes)/2+1)
	if len(nodes) > pairSize {
		quorum.ReadCount = quorum.WriteCount
	}
	return quorum
}

// NewPairQuorum returns the quorum of group version zero, which writes to any two machines of nodes. Nothing restores
// the copies of a removed record node under that version, so with hasRemovedNode a read needs every machine.
func NewPairQuorum(nodes []Node, hasRemovedNode bool) EventQuorum {
	quorum := newQuorum(nodes, pairSize)
	if hasRemovedNode {
		quorum.ReadCount = newQuorum(nodes, 1).ReadCount
	}
	return quorum
}

func newQuorum(nodes []Node, writeCount int) EventQuorum {
	quorum, machines := EventQuorum{WriteCount: writeCount}, map[string]bool{}
	for _, node := range nodes {
		quorum.Members = append(quorum.Members, EventMember{Name: node.Name, Machine: node.Machine, Address: node.Address})
		machines[node.Machine] = true
	}
	quorum.ReadCount = max(len(machines)-writeCount+1, 1)
	return quorum
}

// HasMember reports whether the node with the given name is in the quorum, which may be nil.
func (q *EventQuorum) HasMember(name string) bool {
	return q != nil && slices.ContainsFunc(q.Members, func(member EventMember) bool { return member.Name == name })
}

// HasWriteQuorum reports whether the nodes in names are on WriteCount machines.
func (q *EventQuorum) HasWriteQuorum(names map[string]bool) bool {
	machines := map[string]bool{}
	for _, member := range q.Members {
		if names[member.Name] {
			machines[member.Machine] = true
		}
	}
	return len(machines) >= q.WriteCount
}

// HasReadQuorum reports whether names has every member of ReadCount machines.
func (q *EventQuorum) HasReadQuorum(names map[string]bool) bool {
	hasOmission, completeCount := map[string]bool{}, 0
	for _, member := range q.Members {
		hasOmission[member.Machine] = hasOmission[member.Machine] || !names[member.Name]
	}
	for _, isOmitted := range hasOmission {
		if !isOmitted {
			completeCount++
		}
	}
	return completeCount >= q.ReadCount
}

// GetSource returns the quorum that has every stored event.
func (g *EventGroup) GetSource() *EventQuorum {
	if g.Previous != nil {
		return g.Previous
	}
	return &g.Current
}

// MayReadPairs reports whether the read quorum can be that of version zero, whose members do not copy each other.
func (g *EventGroup) MayReadPairs() bool {
	return g.Version == 0 || g.Previous != nil && g.Previous.WriteCount <= pairSize
}

// IsStored reports whether an event that the nodes in names have acknowledged under this version is stored.
func (g *EventGroup) IsStored(names map[string]bool) bool {
	return g.Current.HasWriteQuorum(names) && (g.Previous == nil || g.Previous.HasWriteQuorum(names))
}

// IsRead reports whether the nodes in names, which have accepted a read under this version, have every stored event.
func (g *EventGroup) IsRead(names map[string]bool) bool {
	return g.Current.HasReadQuorum(names) && (g.Previous == nil || g.Previous.HasReadQuorum(names))
}

// HasMember reports whether the node with the given name is in Current or Previous.
func (g *EventGroup) HasMember(name string) bool {
	return g.Current.HasMember(name) || g.Previous.HasMember(name)
}

// HasEstablishedMember reports whether the node with the given name is in Current, and the change that added it has
// ended. Until then the group survives only the failures that Previous does.
func (g *EventGroup) HasEstablishedMember(name string) bool {
	source := g.GetSource()
	isMajority := 2*source.WriteCount > len(source.Members) // The quorum of version zero has every record node.
	return g.Current.HasMember(name) && source.HasMember(name) && isMajority
}

// ListMembers returns the members of Current, and then the other members of Previous.
func (g *EventGroup) ListMembers() []EventMember {
	members := slices.Clone(g.Current.Members)
	if g.Previous != nil {
		for _, member := range g.Previous.Members {
			if !g.Current.HasMember(member.Name) {
				members = append(members, member)
			}
		}
	}
	return members
}
