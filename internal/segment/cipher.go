package segment

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
)

const (
	// KeySize is the size of the cluster's data key, in bytes.
	KeySize = 32
	// CipherOverhead is what Seal adds to a body: the GCM tag, then the nonce.
	CipherOverhead = 16 + nonceSize

	nonceSize = 12
)

// Cipher encrypts segment bodies with AES-256-GCM. Each camera and epoch has its own key, derived
// from the cluster's data key with HKDF-SHA-256, so random nonces stay far below GCM's limit of 2^32
// messages per key. Every header field except Watermark is authenticated.
type Cipher struct {
	dataKey []byte
}

// NewCipher returns a cipher for the cluster's data key.
func NewCipher(dataKey []byte) (*Cipher, error) {
	if len(dataKey) != KeySize {
		return nil, fmt.Errorf("data key has %d bytes, expected %d", len(dataKey), KeySize)
	}
	return &Cipher{dataKey: dataKey}, nil
}

// Seal encrypts the body of s in place. The caller must hold the only reference to the body.
func (c *Cipher) Seal(s *Segment) {
	if size := len(s.Body.Bytes) + CipherOverhead; size > cap(s.Body.Bytes) {
		s.Body = growBuffer(s.Body, size)
	}
	nonce := make([]byte, nonceSize)
	_, _ = rand.Read(nonce) // never fails
	s.Encrypted = true
	plaintext := s.Body.Bytes
	s.Body.Bytes = append(c.deriveAEAD(s.Header).Seal(plaintext[:0], nonce, plaintext, encodeAssociatedData(s.Header)), nonce...)
}

// Open makes the body of s plaintext, in place, and verifies it against the header. The caller must
// hold the only reference to an encrypted body. After an error the body's contents are unspecified.
func (c *Cipher) Open(s *Segment) error {
	body := s.Body.Bytes
	if !s.Encrypted {
		if len(body) != int(s.Size) || ComputeChecksum(body) != s.CRC32C {
			return describeMismatch(s.Header, "checksum")
		}
		return nil
	}
	if len(body) != int(s.Size)+CipherOverhead {
		return describeMismatch(s.Header, "size")
	}
	ciphertext, nonce := body[:len(body)-nonceSize], body[len(body)-nonceSize:]
	plaintext, err := c.deriveAEAD(s.Header).Open(ciphertext[:0], nonce, ciphertext, encodeAssociatedData(s.Header))
	if err != nil {
		return describeMismatch(s.Header, "authentication tag")
	}
	s.Body.Bytes, s.Encrypted = plaintext, false
	return nil
}

func (c *Cipher) deriveAEAD(h Header) cipher.AEAD {
	// These calls fail only for invalid key sizes, and the sizes here are constant.
	key, _ := hkdf.Expand(sha256.New, c.dataKey, fmt.Sprintf("faircam segment v1 %d %s", h.Epoch, h.Camera), KeySize)
	block, _ := aes.NewCipher(key)
	aead, _ := cipher.NewGCM(block)
	return aead
}

func encodeAssociatedData(h Header) []byte {
	h.Watermark = 0
	return AppendHeader(make([]byte, 0, fixedHeaderSize+len(h.Camera)), h)
}

func describeMismatch(h Header, field string) error {
	return fmt.Errorf("%w: %s mismatch in segment %s of camera %q", ErrCorrupt, field, FormatID(h.Epoch, h.Sequence), h.Camera)
}
