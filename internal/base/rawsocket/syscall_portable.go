//go:build !linux || race

package rawsocket

import "syscall"

// The race detector learns only from the ordinary calls that a write precedes the read of its bytes.

// Read is read(2) on a non-blocking descriptor. The count is zero after an error.
func Read(descriptor uintptr, output []byte) (int, error) {
	count, err := syscall.Read(int(descriptor), output)
	return max(count, 0), err
}

func writePair(descriptor uintptr, first, second []byte) (int, error) {
	if len(first) == 0 {
		first = second
	}
	count, err := syscall.Write(int(descriptor), first)
	return max(count, 0), err
}
