package segment

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/subtle"
	"encoding/binary"
	"slices"
)

// epochKey is the AES-GCM key of one camera and epoch.
type epochKey struct {
	aead    cipher.AEAD
	hashKey fieldElement // GCM's H
}

func newEpochKey(key []byte) *epochKey {
	block, _ := aes.NewCipher(key)  // fails only for an invalid key size
	aead, _ := cipher.NewGCM(block) // fails only for a block size other than AES's
	hashKey := make([]byte, aes.BlockSize)
	block.Encrypt(hashKey, hashKey)
	return &epochKey{aead, parseFieldElement(hashKey)}
}

// verifyTag reports whether aead.Open would accept sealed, the ciphertext followed by its tag, at half
// the cost of decrypting it (journal/encrypt-once.md).
//
// The standard library hashes the ciphertext when it is passed as the additional data of an empty
// message. GHASH is linear, so that message's tag differs from sealed's only by the terms of
// associatedData and of the lengths. It shares sealed's nonce and must never leave this function.
func (k *epochKey) verifyTag(nonce, sealed, associatedData []byte) bool {
	ciphertext, tag := sealed[:len(sealed)-tagSize], sealed[len(sealed)-tagSize:]
	expected := k.aead.Seal(nil, nonce, nil, ciphertext)
	subtle.XORBytes(expected, expected, k.computeTagDifference(associatedData, len(ciphertext)).encode())
	return subtle.ConstantTimeCompare(expected, tag) == 1
}

// computeTagDifference returns (GHASH(associatedData) × H^blocks + both messages' length blocks) × H.
func (k *epochKey) computeTagDifference(associatedData []byte, ciphertextSize int) (sum fieldElement) {
	for block := range slices.Chunk(associatedData, aes.BlockSize) {
		sum = sum.add(parseFieldElement(block)).multiply(k.hashKey)
	}
	power := k.hashKey
	for exponent := (ciphertextSize + aes.BlockSize - 1) / aes.BlockSize; exponent > 0; exponent /= 2 {
		if exponent%2 == 1 {
			sum = sum.multiply(power)
		}
		power = power.multiply(power)
	}
	associatedBits, ciphertextBits := 8*uint64(len(associatedData)), 8*uint64(ciphertextSize)
	return sum.add(fieldElement{associatedBits, ciphertextBits}).add(fieldElement{ciphertextBits, 0}).multiply(k.hashKey)
}

// fieldElement is a block as an element of GCM's GF(2^128), in big-endian halves.
type fieldElement struct{ high, low uint64 }

// parseFieldElement pads data with zeros.
func parseFieldElement(data []byte) fieldElement {
	var block [aes.BlockSize]byte
	copy(block[:], data)
	return fieldElement{binary.BigEndian.Uint64(block[:]), binary.BigEndian.Uint64(block[8:])}
}

func (x fieldElement) encode() []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(make([]byte, 0, aes.BlockSize), x.high), x.low)
}

func (x fieldElement) add(y fieldElement) fieldElement {
	return fieldElement{x.high ^ y.high, x.low ^ y.low}
}

// multiply shifts and adds. It uses masks, so that no branch depends on the key.
func (x fieldElement) multiply(y fieldElement) (product fieldElement) {
	const reductionPolynomial = 0xe1 << 56
	for _, word := range [2]uint64{y.high, y.low} {
		for range 64 {
			addMask, carryMask := -(word >> 63), -(x.low & 1)
			product = product.add(fieldElement{x.high & addMask, x.low & addMask})
			x = fieldElement{x.high>>1 ^ reductionPolynomial&carryMask, x.low>>1 | x.high<<63}
			word <<= 1
		}
	}
	return product
}
