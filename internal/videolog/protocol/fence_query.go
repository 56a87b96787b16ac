package protocol

import "github.com/faircam/faircam/internal/cluster"

// Verdict is the state of a proof, from answers to KindGetFence, that a reader's view lacked nothing
// acknowledged when its read started.
type Verdict int

// Verdicts.
const (
	Undecided Verdict = iota
	ViewConfirmed
	ViewOutdated
)

// FenceQuery asks the members of an epoch whose owner has answered KindGetWatermark with StatusOK during
// the read. Only a takeover can have ended that epoch, and it leaves no write quorum unfenced.
type FenceQuery struct {
	epoch    cluster.Epoch
	unfenced []string
}

// NewFenceQuery starts a query of the members of epoch.
func NewFenceQuery(epoch cluster.Epoch) *FenceQuery { return &FenceQuery{epoch: epoch} }

// AddResponse merges the answer of a member. Each member answers at most once.
func (q *FenceQuery) AddResponse(node string, response Response) Verdict {
	if response.Status == StatusOK {
		q.unfenced = append(q.unfenced, node)
	}
	switch {
	case response.Status == StatusFenced:
		return ViewOutdated
	case q.epoch.HasWriteQuorum(q.unfenced):
		return ViewConfirmed
	default:
		return Undecided
	}
}

// SuccessorQuery asks all record nodes, and needs neither an owner nor an open epoch. A writer announces
// its epoch to two machines before it acknowledges, so the answers of all machines but one reveal it.
type SuccessorQuery struct {
	lastEpoch       uint32
	isOpen          bool
	unknownMachines map[string]string // by the name of each node without a conclusive answer
}

// NewSuccessorQuery starts a query for epochs above lastEpoch. isOpen means that the request names an
// epoch that is unsealed in the view, whose fence shows that the view may lack a seal.
func NewSuccessorQuery(records []cluster.Node, lastEpoch uint32, isOpen bool) *SuccessorQuery {
	q := &SuccessorQuery{lastEpoch: lastEpoch, isOpen: isOpen, unknownMachines: make(map[string]string, len(records))}
	for _, record := range records {
		q.unknownMachines[record.Name] = record.Machine
	}
	return q
}

// AddResponse merges the answer of a record node.
func (q *SuccessorQuery) AddResponse(node string, response Response) Verdict {
	switch {
	case q.isOpen && response.Status == StatusFenced:
		return ViewOutdated
	case response.NewestEpoch == nil:
		return Undecided
	case *response.NewestEpoch > q.lastEpoch:
		return ViewOutdated
	}
	delete(q.unknownMachines, node)
	machines := map[string]bool{}
	for _, machine := range q.unknownMachines {
		machines[machine] = true
		if len(machines) >= cluster.WriteCopyCount {
			return Undecided
		}
	}
	return ViewConfirmed
}
