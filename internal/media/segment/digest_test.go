package segment

import (
	"bytes"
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

func TestProofRejectsEveryChangedByteAndYieldsTheStoredChecksum(t *testing.T) {
	const size = 100
	body := bufferpool.Copy(bytes.Repeat([]byte{7}, size+CipherOverhead))
	source := Segment{Header: Header{Size: size, Encrypted: true}, Body: body}
	proof := ComputeProof(source)
	for index := range body.Bytes {
		body.Bytes[index] ^= 1
		require.ErrorIs(t, proof.Verify(&source), ErrCorrupt)
		require.Zero(t, source.StoredChecksum)
		body.Bytes[index] ^= 1
	}
	received := source
	require.NoError(t, proof.Verify(&received))
	require.Equal(t, ComputeChecksum(body.Bytes), received.StoredChecksum)

	body.Bytes[0] ^= 1
	proof.StoredChecksum = ComputeChecksum(body.Bytes)
	require.ErrorIs(t, proof.Verify(&source), ErrCorrupt, "whoever changes packets can preserve a checksum")
}
