//go:build !purego

package segment

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/subtle"
	"encoding/binary"

	"github.com/klauspost/cpuid/v2"
)

const (
	chunkBlockCount = 16
	chunkSize       = chunkBlockCount * aes.BlockSize
)

// golang.org/x/sys/cpu reports VPCLMULQDQ only together with AVX-512.
var hasVectorGHASH = cpuid.CPU.Supports(cpuid.AVX2, cpuid.VPCLMULQDQ)

// fieldElement is a byte-reversed GHASH block, which is how POLYVAL represents it (RFC 8452 appendix A).
type fieldElement struct{ low, high uint64 }

// hashChunks adds each whole chunk to a GHASH state. powers are those of the hash key, descending.
//
//go:noescape
func hashChunks(state *fieldElement, powers *[chunkBlockCount]fieldElement, chunks []byte)

// confirmTag recomputes the GCM tag (NIST SP 800-38D section 7.2) without decrypting, which
// crypto/cipher cannot do. sealed is the ciphertext followed by its tag. False means only "not
// confirmed": the tag is wrong, the message is short, or the CPU lacks the instructions.
func confirmTag(block cipher.Block, nonce, sealed, associatedData []byte) bool {
	if !hasVectorGHASH || len(sealed) < chunkSize {
		return false
	}
	ciphertext, tag := sealed[:len(sealed)-tagSize], sealed[len(sealed)-tagSize:]
	hashKey, mask := make([]byte, aes.BlockSize), make([]byte, aes.BlockSize)
	block.Encrypt(hashKey, hashKey)
	copy(mask, nonce)
	mask[aes.BlockSize-1] = 1
	block.Encrypt(mask, mask)

	state := computeGHASH(hashKey, associatedData, ciphertext)
	var expected [tagSize]byte
	binary.BigEndian.PutUint64(expected[:], state.high)
	binary.BigEndian.PutUint64(expected[8:], state.low)
	subtle.XORBytes(expected[:], expected[:], mask)
	return subtle.ConstantTimeCompare(expected[:], tag) == 1
}

// computeGHASH copies both ends of the input so that it consists of whole chunks. Leading zero blocks
// do not change the hash.
func computeGHASH(hashKey, associatedData, ciphertext []byte) (state fieldElement) {
	tailStart := roundUp(len(ciphertext), aes.BlockSize) + aes.BlockSize - chunkSize
	var tail [chunkSize]byte
	copy(tail[:], ciphertext[tailStart:])
	binary.BigEndian.PutUint64(tail[chunkSize-16:], 8*uint64(len(associatedData)))
	binary.BigEndian.PutUint64(tail[chunkSize-8:], 8*uint64(len(ciphertext)))

	headEnd := tailStart % chunkSize
	usedSize := roundUp(len(associatedData), aes.BlockSize) + headEnd
	head := make([]byte, roundUp(usedSize, chunkSize))
	copy(head[len(head)-usedSize:], associatedData)
	copy(head[len(head)-headEnd:], ciphertext)

	powers := computePowers(hashKey)
	for _, chunks := range [][]byte{head, ciphertext[headEnd:tailStart], tail[:]} {
		hashChunks(&state, &powers, chunks)
	}
	return state
}

func computePowers(hashKey []byte) (powers [chunkBlockCount]fieldElement) {
	// POLYVAL's key is GHASH's times x. The carry is a mask, so no branch depends on the key.
	high, low := binary.BigEndian.Uint64(hashKey), binary.BigEndian.Uint64(hashKey[8:])
	carry := -(high >> 63)
	power := fieldElement{low: low<<1 ^ carry&1, high: high<<1 ^ low>>63 ^ carry&(0xc2<<56)}
	// Hashing a chunk of zeros multiplies the state by the first element of the table.
	multiplier := [chunkBlockCount]fieldElement{power}
	var zeros [chunkSize]byte
	for index := chunkBlockCount - 1; index >= 0; index-- {
		powers[index] = power
		hashChunks(&power, &multiplier, zeros[:])
	}
	return powers
}

func roundUp(size, multiple int) int { return (size + multiple - 1) / multiple * multiple }
