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

// ComputeDigest returns a digest of the body of s with a new key.
func ComputeDigest(s Segment) Digest {
	key := make([]byte, highwayhash.Size, highwayhash.Size+highwayhash.Size128)
	_, _ = rand.Read(key) // never fails
	hash := highwayhash.Sum128(s.Body.Bytes, key)
	return append(key, hash[:]...)
}

// Verify checks that s has the body from which the digest was computed.
func (d Digest) Verify(s Segment) error {
	if _, _, err := splitBody(s); err != nil || len(d) != highwayhash.Size+highwayhash.Size128 {
		return describeMismatch(s.Header, "size")
	}
	hash := highwayhash.Sum128(s.Body.Bytes, d[:highwayhash.Size])
	if subtle.ConstantTimeCompare(hash[:], d[highwayhash.Size:]) != 1 {
		return describeMismatch(s.Header, "digest")
	}
	return nil
}
