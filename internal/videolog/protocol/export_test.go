package protocol

// SetCopyCount overrides WriteCopyCount, for the test that removes the second copy.
func (s *Sender) SetCopyCount(count int) { s.copyCount = count }

// StartForwarding makes the sender forward second copies for saturationLifetime, whatever has failed before.
func (s *Sender) StartForwarding() {
	s.forwardingFrom, s.forwardingUntil = 0, s.runtime.GetUptime()+saturationLifetime
}

// ListWriters returns the writers that are open.
func (s *Sender) ListWriters() []*Writer { return s.writers }
