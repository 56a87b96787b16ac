//go:build !purego

package segment

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"testing"

	"github.com/stretchr/testify/require"
)

// sealRandomMessage returns the arguments of confirmTag for a message that crypto/cipher has sealed.
func sealRandomMessage(t *testing.T, size, associatedSize int) (block cipher.Block, nonce, sealed,
	associatedData []byte) {
	if !hasVectorGHASH {
		t.Skip("the CPU lacks VPCLMULQDQ")
	}
	generateBytes := func(count int) []byte {
		data := make([]byte, count)
		_, _ = rand.Read(data)
		return data
	}
	block, err := aes.NewCipher(generateBytes(KeySize))
	require.NoError(t, err)
	nonce, associatedData = generateBytes(nonceSize), generateBytes(associatedSize)
	return block, nonce, newAEAD(block).Seal(nil, nonce, generateBytes(size), associatedData), associatedData
}

func TestConfirmTagAgreesWithTheStandardLibrary(t *testing.T) {
	for size := range 5000 {
		require.Equal(t, size+tagSize >= chunkSize, confirmTag(sealRandomMessage(t, size, size%(MaxHeaderSize+1))), "size %d",
			size)
	}
	require.True(t, confirmTag(sealRandomMessage(t, MaxBodySize, MaxHeaderSize)))
}

func TestConfirmTagCoversEveryBit(t *testing.T) {
	block, nonce, sealed, associatedData := sealRandomMessage(t, 4*chunkSize+77, 70)
	for _, part := range [][]byte{nonce, sealed, associatedData} {
		for bitIndex := range 8 * len(part) {
			part[bitIndex/8] ^= 1 << (bitIndex % 8)
			require.False(t, confirmTag(block, nonce, sealed, associatedData))
			part[bitIndex/8] ^= 1 << (bitIndex % 8)
		}
	}
	require.False(t, confirmTag(block, nonce, sealed, append(associatedData, 0)))
	require.True(t, confirmTag(block, nonce, sealed, associatedData))
}
