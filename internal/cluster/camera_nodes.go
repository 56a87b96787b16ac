package cluster

import (
	"iter"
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

// InternNodeNames makes epochs, which have just been decoded, share their strings. Millions name a few thousand nodes.
func InternNodeNames(epochs []Epoch) {
	for index := range epochs {
		epoch := &epochs[index]
		epoch.Owner = unique.Make(epoch.Owner).Value()
		for memberIndex, member := range epoch.Nodeset {
			epoch.Nodeset[memberIndex] = unique.Make(member).Value()
		}
	}
}
