package segment

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"fmt"

	"github.com/faircam/faircam/internal/bufferpool"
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
	if !s.Encrypted {
		return c.Verify(*s)
	}
	if err := c.decryptBody(s.Body.Bytes, *s); err != nil {
		return err
	}
	s.Body.Bytes, s.Encrypted = s.Body.Bytes[:s.Size], false
	return nil
}

// Verify checks the stored form of s against its header without changing it.
func (c *Cipher) Verify(s Segment) error {
	if s.Encrypted {
		scratch := bufferpool.Get(len(s.Body.Bytes))
		defer scratch.Release()
		return c.decryptBody(scratch.Bytes, s)
	}
	if len(s.Body.Bytes) != int(s.Size) || ComputeChecksum(s.Body.Bytes) != s.CRC32C {
		return describeMismatch(s.Header, "checksum")
	}
	return nil
}

func (c *Cipher) decryptBody(output []byte, s Segment) error {
	body := s.Body.Bytes
	if len(body) != int(s.Size)+CipherOverhead {
		return describeMismatch(s.Header, "size")
	}
	ciphertext, nonce := body[:len(body)-nonceSize], body[len(body)-nonceSize:]
	if _, err := c.deriveAEAD(s.Header).Open(output[:0], nonce, ciphertext, encodeAssociatedData(s.Header)); err != nil {
		return describeMismatch(s.Header, "authentication tag")
	}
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
