package rpc

import (
	"bufio"
	"encoding/binary"
)

// A TLS record starts with type:u8 version:u16 length:u16 (RFC 8446 section 5.1).
const recordHeaderSize = 5

// recordReader ends each read at the end of a TLS record. crypto/tls asks for more bytes than it
// needs, and would otherwise consume the ciphertext that follows a frame.
type recordReader struct {
	input          *bufio.Reader
	remainingCount int // bytes of the current record
}

func (r *recordReader) Read(output []byte) (int, error) {
	if r.remainingCount == 0 {
		header, err := r.input.Peek(recordHeaderSize)
		if err != nil {
			return 0, err
		}
		r.remainingCount = recordHeaderSize + int(binary.BigEndian.Uint16(header[3:]))
	}
	count, err := r.input.Read(output[:min(len(output), r.remainingCount)])
	r.remainingCount -= count
	return count, err
}
