//go:build !linux

package detect

// lowerThreadPriority does nothing, since only Linux has a nice value for each thread.
func lowerThreadPriority(int) {}

// lowerSessionPriority does nothing, since only Linux has autogroups.
func lowerSessionPriority(int) error { return nil }
