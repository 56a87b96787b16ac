package segment

import (
	"crypto/rand"
	"crypto/subtle"

	"github.com/minio/highwayhash"
)

// Digest authenticates one encrypted body between two nodes, at less than half the cost of Cipher.Verify
// (journal/recording-cpu.md). It is a random key and the body's HighwayHash-128 under it. It must travel under TLS,
// with the header, because whoever knows it can forge a body.
type Digest []byte

// Proof lets a record node check an encrypted body, and store it, with one pass over its bytes.
type Proof struct {
	Digest Digest
	// StoredChecksum is the CRC32C of the encrypted body, or zero if the receiver must compute it.
	StoredChecksum uint32
}

// ComputeProof computes the checksum last. A body that changes in between then fails its digest.
func ComputeProof(s Segment) Proof { return Proof{ComputeDigest(s), ComputeChecksum(s.Body.Bytes)} }

// Verify checks that s has the body from which the proof was computed, and sets s.StoredChecksum. Within a process the
// checksum would suffice, but on a body that has left the CPU cache it takes twice as long (journal/recording-cpu.md).
func (p Proof) Verify(s *Segment) error {
	err := p.Digest.Verify(*s)
	if err == nil {
		s.StoredChecksum = p.StoredChecksum
	}
	return err
}

// ComputeDigest returns a digest of the body of s with a new key.
func ComputeDigest(s Segment) Digest {
	key := make([]byte, highwayhash.Size, highwayhash.Size+highwayhash.Size128)
	_, _ = rand.Read(key) // never fails
	hash := highwayhash.Sum128(s.Body.Bytes, key)
	return append(key, hash[:]...)
}

// Verify checks that s has the body from which the digest was computed.
func (d Digest) Verify(s Segment) error {
	if _, _, err := splitBody(s); err != nil {
		return err
	}
	return d.VerifyBytes(s)
}

// VerifyBytes is Verify for a body that is derived from ciphertext, and has no tag or nonce of its own.
func (d Digest) VerifyBytes(s Segment) error {
	if len(d) != highwayhash.Size+highwayhash.Size128 {
		return describeMismatch(s.Header, "size")
	}
	hash := highwayhash.Sum128(s.Body.Bytes, d[:highwayhash.Size])
	if subtle.ConstantTimeCompare(hash[:], d[highwayhash.Size:]) != 1 {
		return describeMismatch(s.Header, "digest")
	}
	return nil
}
