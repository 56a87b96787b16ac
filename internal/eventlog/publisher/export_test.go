package publisher

// ListSelectionSizes returns the number of selected cameras of each transient stream. Zero selects all.
func (p *Publisher) ListSelectionSizes() (sizes []int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, filter := range p.transientFollowers {
		sizes = append(sizes, len(filter.Cameras))
	}
	return sizes
}
