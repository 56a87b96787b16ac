//go:build !linux

package consensus

func limitRetransmissionInterval(int, []int) {}
