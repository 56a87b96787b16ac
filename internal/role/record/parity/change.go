package parity

import (
	"slices"

	"github.com/faircam/faircam/internal/media/segment"
)

// Changes is what a survey lacks of an earlier one. A stripe that had AllowsDrop then, and that it does not affect, still has.
type Changes struct {
	epochs  map[EpochID]bool
	stripes map[StripeID]bool
}

// FindChanges compares s with an earlier survey of the same Required tolerance.
func (s *Survey) FindChanges(earlier *Survey) Changes {
	changes := Changes{map[EpochID]bool{}, map[StripeID]bool{}}
	for id, epoch := range earlier.Epochs {
		if !slices.Equal(epoch.Nodeset, s.Epochs[id].Nodeset) {
			changes.epochs[id] = true
		}
	}
	for _, before := range earlier.Nodes {
		now := s.findNode(before.Name)
		if now == nil || !now.isStaying() || now.Machine != before.Machine || now.Domain != before.Domain {
			now = &Node{}
		}
		for id, runs := range before.Data {
			if !containsRuns(now.Data[id], runs) {
				changes.epochs[id] = true
			}
		}
		for id := range before.Rows {
			if !now.Rows[id] {
				changes.stripes[id.Stripe] = true
			}
		}
	}
	return changes
}

// containsRuns takes runs that are as long as possible.
func containsRuns(runs, parts []segment.Run) bool {
	for _, part := range parts {
		for len(runs) > 0 && runs[0].Last < part.Last {
			runs = runs[1:]
		}
		if len(runs) == 0 || runs[0].First > part.First {
			return false
		}
	}
	return true
}

// Affects reports whether a stripe may have lost a shard.
func (c Changes) Affects(stripe *Stripe) bool {
	for piece := range stripe.ListPieces() {
		if c.epochs[piece.EpochID] {
			return true
		}
	}
	return c.stripes[stripe.ID]
}
