package cluster

import (
	"iter"
	"slices"
	"unique"
)

// ListReferencedNodes yields, with repeats, the nodes that the holder of a camera may need to contact.
func (c *Camera) ListReferencedNodes() iter.Seq[string] {
	return func(yield func(string) bool) {
		for _, name := range c.ListCaptureNodes() {
			if !yield(name) {
				return
			}
		}
		for index := range c.Epochs {
			for _, member := range c.Epochs[index].Nodeset {
				if !yield(member) {
					return
				}
			}
		}
	}
}

// ListCaptureNodes returns, with repeats, the capture nodes whose views include a camera.
func (c *Camera) ListCaptureNodes() []string {
	names := []string{c.Owner, c.Standby, c.Candidate}
	for index := range c.Epochs {
		if epoch := &c.Epochs[index]; !epoch.IsFinal() && epoch.Owner != c.Owner {
			names = append(names, epoch.Owner)
		}
	}
	return names
}

// CompactEpochs makes epochs, which have just been decoded, share their strings, since millions name a few thousand nodes.
// It moves their nodesets and seals into one array each, which a scan reads in order.
func CompactEpochs(epochs []Epoch) {
	memberCount := 0
	for index := range epochs {
		memberCount += len(epochs[index].Nodeset)
	}
	members, seals := make([]string, 0, memberCount), make([]Seal, 0, len(epochs))
	for index := range epochs {
		epoch, start := &epochs[index], len(members)
		epoch.Owner = unique.Make(epoch.Owner).Value()
		for _, member := range epoch.Nodeset {
			members = append(members, unique.Make(member).Value())
		}
		if epoch.Parity != nil {
			epoch.Parity.Encoder, epoch.Parity.Partner = unique.Make(epoch.Parity.Encoder).Value(), unique.Make(epoch.Parity.Partner).Value()
		}
		if len(epoch.Nodeset) > 0 {
			epoch.Nodeset = slices.Clip(members[start:])
		}
		if epoch.Seal != nil {
			seals = append(seals, *epoch.Seal)
			epoch.Seal = &seals[len(seals)-1]
		}
	}
}
