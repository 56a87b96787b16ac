package segment

import (
	"crypto/rand"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// sealRandomMessage returns the arguments of verifyTag for a message that crypto/cipher has sealed.
func sealRandomMessage(size, associatedSize int) (key *epochKey, nonce, sealed, associatedData []byte) {
	generateBytes := func(count int) []byte {
		data := make([]byte, count)
		_, _ = rand.Read(data)
		return data
	}
	key, nonce, associatedData = newEpochKey(generateBytes(KeySize)), generateBytes(nonceSize), generateBytes(associatedSize)
	return key, nonce, key.aead.Seal(nil, nonce, generateBytes(size), associatedData), associatedData
}

func TestVerifyTagAgreesWithTheStandardLibrary(t *testing.T) {
	for size := range 5000 {
		require.True(t, (*epochKey).verifyTag(sealRandomMessage(size, size%(MaxHeaderSize+1))), "size %d", size)
	}
	require.True(t, (*epochKey).verifyTag(sealRandomMessage(MaxBodySize, MaxHeaderSize)))
}

func TestVerifyTagCoversEveryBit(t *testing.T) {
	key, nonce, sealed, associatedData := sealRandomMessage(1101, 70)
	for _, part := range [][]byte{nonce, sealed, associatedData} {
		for bitIndex := range 8 * len(part) {
			part[bitIndex/8] ^= 1 << (bitIndex % 8)
			require.False(t, key.verifyTag(nonce, sealed, associatedData))
			part[bitIndex/8] ^= 1 << (bitIndex % 8)
		}
	}
	require.False(t, key.verifyTag(nonce, sealed, append(associatedData, 0)))
	require.False(t, key.verifyTag(nonce, slices.Insert(slices.Clone(sealed), len(sealed)-tagSize, 0), associatedData))
	require.True(t, key.verifyTag(nonce, sealed, associatedData))
}
