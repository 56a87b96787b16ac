package cluster

import "slices"

// CountEqualEpochs returns the length of the longest prefix in which a and b are equal in every field.
func CountEqualEpochs(a, b []Epoch) (count int) {
	for count < min(len(a), len(b)) && a[count].isEqual(&b[count]) {
		count++
	}
	return count
}

func (e *Epoch) isEqual(other *Epoch) bool {
	return e.Number == other.Number && e.Owner == other.Owner && slices.Equal(e.Nodeset, other.Nodeset) &&
		e.OpenedAt == other.OpenedAt && e.Import == other.Import && e.Outdated == other.Outdated &&
		(e.Seal == other.Seal || e.Seal != nil && other.Seal != nil && *e.Seal == *other.Seal) &&
		e.RequestID == other.RequestID && e.IsPlanned == other.IsPlanned && slices.Equal(e.Domains, other.Domains) &&
		(e.Parity == other.Parity || e.Parity != nil && other.Parity != nil && *e.Parity == *other.Parity) &&
		e.Format == other.Format && e.MoveReason == other.MoveReason
}
