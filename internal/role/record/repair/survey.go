package repair

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sort"
	"sync"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/rpc"
	"github.com/faircam/faircam/internal/media/segment"
	"github.com/faircam/faircam/internal/role/record/coded"
	"github.com/faircam/faircam/internal/role/record/parity"
)

// getRows takes row names, and returns coded.Index.GetCompleteRows for each.
const getRows rpc.Method[[]string, []byte] = "repair.v1/GetRows"

const maxPageRows = 10_000

func (r *Repairer) serveRows(_ context.Context, names []string) ([]byte, error) {
	rows := make([]byte, len(names))
	for index, name := range names {
		rows[index] = r.Stripes.GetCompleteRows(name)
	}
	return rows, nil
}

// survey is a parity.Survey with the inventories from which it was built.
type survey struct {
	parity.Survey
	nodes map[string]*parity.Node
	// addresses has an entry for each of nodes.
	addresses   map[string]string
	inventories map[parity.EpochID]*EpochInventory
}

// newSurvey takes the epochs with hasStripes. No node has a row or spare space yet.
func newSurvey(epochs []*EpochInventory, isViewCurrent bool) *survey {
	s := &survey{
		Survey: parity.Survey{Epochs: map[parity.EpochID]parity.Epoch{}, Required: parity.ToleratesDomain, IsViewCurrent: isViewCurrent},
		nodes:  map[string]*parity.Node{}, addresses: map[string]string{}, inventories: map[parity.EpochID]*EpochInventory{},
	}
	for _, e := range epochs {
		if !e.hasStripes {
			continue
		}
		id, epoch := parity.EpochID(e.getID()), parity.Epoch{Nodeset: e.Epoch.Nodeset}
		for index := range e.Members {
			member := &e.Members[index]
			node := s.addNode(member.Node, getPresence(member))
			if member.Presence == Answered {
				node.Data[id], node.Journal[id] = member.Inventory.DataRuns, member.Inventory.Runs
				epoch.Acknowledged = max(epoch.Acknowledged, member.Inventory.Watermark)
			}
		}
		if e.Epoch.Seal != nil {
			epoch.Acknowledged = e.Epoch.Seal.LastSequence
		}
		s.Epochs[id], s.inventories[id] = epoch, e
	}
	return s
}

func getPresence(member *Member) parity.Presence {
	switch {
	case member.Presence == Answered:
		return parity.Answered
	case member.Presence != Lost:
		return parity.Awaited
	case member.Node.IsDeclaredDead():
		return parity.Dead
	default:
		return parity.Lost
	}
}

// addNode returns the entry of a node, which it creates if necessary.
func (s *survey) addNode(node cluster.Node, presence parity.Presence) *parity.Node {
	if s.nodes[node.Name] == nil {
		added := &parity.Node{
			Name: node.Name, Machine: node.Machine, Domain: node.GetFailureDomain(), Presence: presence, IsLeaving: node.IsLeaving(),
			IsDrained: node.State == cluster.NodeDraining, Rows: map[parity.RowID]bool{},
			Data: map[parity.EpochID][]segment.Run{}, Journal: map[parity.EpochID][]segment.Run{},
		}
		position, _ := slices.BinarySearchFunc(s.Nodes, node.Name, func(other *parity.Node, name string) int {
			return cmp.Compare(other.Name, name)
		})
		s.Nodes, s.nodes[node.Name], s.addresses[node.Name] = slices.Insert(s.Nodes, position, added), added, node.Address
	}
	return s.nodes[node.Name]
}

// addTargets gives the available nodes their spare space. Those that are members of no surveyed epoch hold no shard.
func (s *survey) addTargets(targets *Targets) {
	mayTakeReservedBytes := slices.ContainsFunc(s.Nodes, func(node *parity.Node) bool { return node.IsLeaving })
	for _, target := range targets.nodes {
		node := s.addNode(cluster.Node{Name: target.Name, Machine: target.Machine, Domain: target.Domain, Address: target.Address},
			parity.Answered)
		if node.SpareBytes = target.AvailableBytes - int64(reservedShare*float64(target.CapacityBytes)); !mayTakeReservedBytes {
			node.SpareBytes -= target.ReservedBytes
		}
	}
}

// reserveSpace reports whether a transfer fits beside the round's earlier ones.
func (s *survey) reserveSpace(transfer parity.Transfer) bool {
	destination := s.nodes[transfer.Destination]
	if transfer.Bytes > max(destination.SpareBytes, 0) {
		return false
	}
	destination.SpareBytes -= transfer.Bytes
	return true
}

// listRowCandidates returns the answering nodes that are members of every surveyed epoch of a stripe.
func (s *survey) listRowCandidates(stripe *parity.Stripe) (names []string) {
	isFirst := true
	for piece := range stripe.ListPieces() {
		if epoch, found := s.Epochs[piece.EpochID]; found && isFirst {
			names, isFirst = slices.Clone(epoch.Nodeset), false
		} else if found {
			names = slices.DeleteFunc(names, func(name string) bool { return !slices.Contains(epoch.Nodeset, name) })
		}
	}
	return slices.DeleteFunc(names, func(name string) bool { return s.nodes[name].Presence != parity.Answered })
}

// countMissingRows returns the number of rows that no node has.
func (s *survey) countMissingRows(stripes []*coded.Stripe) int {
	present := map[parity.RowID]bool{}
	for _, node := range s.Nodes {
		maps.Copy(present, node.Rows)
	}
	return parity.RowCount*len(stripes) - len(present)
}

// chooseRepairer gives half of the stripes to the partner while it has its row, which spreads the reads of a rebuild.
func (s *survey) chooseRepairer(stripe *parity.Stripe, assessment parity.Assessment) string {
	if partner := s.nodes[stripe.FirstRowHolders[1]]; partner != nil && partner.Rows[parity.RowID{Stripe: stripe.ID, Row: 1}] && stripe.ID[0]%2 == 1 {
		return partner.Name
	}
	return assessment.Repairer
}

// collectRows sets Node.Rows. A node that fails to answer is awaited.
func (r *round) collectRows(ctx context.Context, s *survey, stripes []*coded.Stripe) {
	stripesByNode := map[string][]*coded.Stripe{}
	for _, stripe := range stripes {
		for _, name := range s.listRowCandidates(&stripe.Stripe) {
			stripesByNode[name] = append(stripesByNode[name], stripe)
		}
	}
	var calls sync.WaitGroup
	for name, stripes := range stripesByNode {
		calls.Go(func() {
			for page := range slices.Chunk(stripes, maxPageRows) {
				if err := r.fetchRows(ctx, s.nodes[name], s.addresses[name], page); err != nil {
					s.nodes[name].Presence = parity.Awaited
					r.recordFailure(fmt.Errorf("get the parity rows of node %q: %w", name, err))
					return
				}
			}
		})
	}
	calls.Wait()
}

func (r *Repairer) fetchRows(ctx context.Context, node *parity.Node, address string, stripes []*coded.Stripe) (err error) {
	names := make([]string, len(stripes))
	for index, stripe := range stripes {
		names[index] = stripe.GetRowName()
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	var rows []byte
	if node.Name == r.Name {
		rows, err = r.serveRows(ctx, names)
	} else {
		rows, err = getRows.CallAtTicks(ctx, r.inventoryClient, address, names)
	}
	if err != nil {
		return err
	} else if len(rows) != len(names) {
		return fmt.Errorf("the reply has %d answers, expected %d", len(rows), len(names))
	}
	for index, stripe := range stripes {
		for row := range parity.RowCount {
			if rows[index]&(1<<row) != 0 {
				node.Rows[parity.RowID{Stripe: stripe.Stripe.ID, Row: row}] = true
			}
		}
	}
	return nil
}

func (s *survey) hasTwoCopies(piece *parity.Piece) bool {
	return s.hasCopies(piece, piece.GetRun().Interval(), cluster.WriteCopyCount)
}

// hasCopies reports whether count staying machines have every segment of a piece that overlaps interval. The journal does
// not count, because a stripe can make the encoder drop it.
func (s *survey) hasCopies(piece *parity.Piece, interval clock.Interval, count int) bool {
	e := s.inventories[piece.EpochID]
	for instant := max(piece.Start, interval.Start); instant < min(piece.End, interval.End); {
		ends := map[string]clock.Time{} // by machine
		for _, member := range e.Members {
			runs := member.Inventory.Runs
			if member.Node.Name == e.Epoch.Parity.Encoder {
				runs = member.Inventory.DataRuns
			}
			index := sort.Search(len(runs), func(index int) bool { return runs[index].End > instant })
			if member.Presence == Answered && !member.Node.IsLeaving() && index < len(runs) && runs[index].Start <= instant {
				ends[member.Node.Machine] = max(ends[member.Node.Machine], runs[index].End)
			}
		}
		if len(ends) < count {
			return false
		}
		instant = slices.Min(slices.Collect(maps.Values(ends)))
	}
	return true
}
