package cluster

import (
	"slices"

	"github.com/faircam/faircam/internal/base/clock"
)

// EpochFormat says how the writer of an epoch stores its segments. The values are part of the stored state.
type EpochFormat uint8

// Epoch formats.
const (
	// FormatUndeclared is the format of the first release's writers, which also ignore Epoch.Domains.
	FormatUndeclared EpochFormat = iota
	FormatEncrypted
	FormatPlaintext
)

// GetDomainIndex returns a number that is equal for two members exactly when their copies count as one
// toward the write quorum. It is -1 for a node that is no member.
func (e *Epoch) GetDomainIndex(member string) int {
	index := slices.Index(e.Nodeset, member)
	if index >= 0 && len(e.Domains) == len(e.Nodeset) {
		return int(e.Domains[index])
	}
	return index
}

// HasWriteQuorum reports whether the copies on members suffice for an acknowledgement.
func (e *Epoch) HasWriteQuorum(members []string) bool {
	firstIndex := -1
	for _, member := range members {
		index := e.GetDomainIndex(member)
		if firstIndex < 0 {
			firstIndex = index
		} else if index >= 0 && index != firstIndex {
			return true
		}
	}
	return false
}

// HasEndedBy reports whether the epoch is final and has no video after instant.
func (e *Epoch) HasEndedBy(instant clock.Time) bool { return e.IsFinal() && e.Seal.End <= instant }

// ListOtherMembers returns the nodeset without members.
func (e *Epoch) ListOtherMembers(members []string) []string {
	return slices.DeleteFunc(slices.Clone(e.Nodeset), func(member string) bool { return slices.Contains(members, member) })
}

// CanReplace reports whether s is an epoch's first seal, or a final one within the range that the provisional
// seal stored left open. Either may be nil.
func (s *Seal) CanReplace(stored *Seal) bool {
	if s == nil || stored == nil {
		return s != nil
	}
	return stored.ExtendableUntil != 0 && s.ExtendableUntil == 0 &&
		s.LastSequence >= stored.LastSequence && s.End <= stored.ExtendableUntil
}

// ApplySeal stores proposal if it can replace the epoch's seal, and reports whether it did.
func (e *Epoch) ApplySeal(proposal Seal) bool {
	if !proposal.CanReplace(e.Seal) {
		return false
	}
	e.Seal, e.Outdated, e.RequestID = &proposal, false, 0
	return true
}
