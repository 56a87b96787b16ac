package protocol

// SetCopyCount overrides CopyCount, for the test that removes the second copy.
func (s *Sender) SetCopyCount(count int) { s.copyCount = count }
