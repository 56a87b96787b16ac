package segment

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/bufferpool"
)

func newEncryptedSegment(size int) Segment {
	return Segment{
		Header: Header{Size: uint32(size), Encrypted: true}, Body: bufferpool.Copy(make([]byte, size+CipherOverhead)),
	}
}

func TestDigestRejectsEveryChangedBit(t *testing.T) {
	sent := newEncryptedSegment(300)
	digest := ComputeDigest(sent)
	require.NotEqual(t, digest, ComputeDigest(sent), "each digest has its own key")
	for bit := range 8 * len(sent.Body.Bytes) {
		require.NoError(t, digest.Verify(sent))
		sent.Body.Bytes[bit/8] ^= 1 << (bit % 8)
		require.ErrorIs(t, digest.Verify(sent), ErrCorrupt)
		sent.Body.Bytes[bit/8] ^= 1 << (bit % 8)
	}
	require.ErrorIs(t, digest[1:].Verify(sent), ErrCorrupt)
}

func BenchmarkDigest(b *testing.B) {
	sent := newEncryptedSegment(500_000)
	digest := ComputeDigest(sent)
	b.SetBytes(int64(sent.Size))
	for b.Loop() {
		require.NoError(b, digest.Verify(sent))
	}
}
