package segment

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"fmt"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/faircam/faircam/internal/base/bufferpool"
)

const (
	// KeySize is the size of the cluster's data key, in bytes.
	KeySize = 32
	// CipherOverhead is what Encrypt adds to a body: the GCM tag, then the nonce.
	CipherOverhead = tagSize + nonceSize

	tagSize   = 16
	nonceSize = 12
	// cachedKeyCount is above the number of cameras that one node writes or stores.
	cachedKeyCount = 4096
)

// Cipher encrypts segment bodies with AES-256-GCM. Each camera and epoch has its own key, derived
// from the cluster's data key with HKDF-SHA-256, so random nonces stay far below GCM's limit of 2^32
// messages per key. Every header field except Watermark is authenticated.
type Cipher struct {
	dataKey []byte
	keys    *lru.Cache[keyID, cipher.AEAD]
}

type keyID struct {
	camera string
	epoch  uint32
}

// NewCipher returns a cipher for the cluster's data key.
func NewCipher(dataKey []byte) (*Cipher, error) {
	if len(dataKey) != KeySize {
		return nil, fmt.Errorf("data key has %d bytes, expected %d", len(dataKey), KeySize)
	}
	keys, err := lru.New[keyID, cipher.AEAD](cachedKeyCount)
	return &Cipher{dataKey: dataKey, keys: keys}, err
}

// Encrypt replaces the body of s with its ciphertext, and releases the plaintext.
func (c *Cipher) Encrypt(s *Segment) {
	plaintext := s.Body
	defer plaintext.Release()
	nonce := make([]byte, nonceSize)
	_, _ = rand.Read(nonce) // never fails
	s.Body, s.Encrypted = bufferpool.Get(len(plaintext.Bytes)+CipherOverhead), true
	ciphertext := c.getKey(s.Header).Seal(s.Body.Bytes[:0], nonce, plaintext.Bytes, encodeAssociatedData(s.Header))
	s.Body.Bytes = append(ciphertext, nonce...)
}

// VerifyAndEncrypt is Encrypt for a body that matches the checksum in its header. Otherwise it leaves s unchanged.
// The checksum is computed last: it then covers the time of the encryption too, and reads the body from the CPU cache.
func (c *Cipher) VerifyAndEncrypt(s *Segment) error {
	encrypted := Segment{Header: s.Header, Body: s.Body.Retain(), Provenance: s.Provenance}
	c.Encrypt(&encrypted)
	if err := verifyChecksum(*s); err != nil {
		encrypted.Body.Release()
		return err
	}
	s.Body.Release()
	*s = encrypted
	return nil
}

// Decrypt makes the body of s plaintext, in place, and verifies it against the header. The caller must
// hold the only reference to an encrypted body. After an error the body's contents are unspecified.
func (c *Cipher) Decrypt(s *Segment) error {
	if !s.Encrypted {
		return verifyChecksum(*s)
	}
	ciphertext, nonce, err := splitBody(*s)
	if err != nil {
		return err
	}
	plaintext, err := c.getKey(s.Header).Open(ciphertext[:0], nonce, ciphertext, encodeAssociatedData(s.Header))
	if err != nil {
		return describeMismatch(s.Header, "authentication tag")
	}
	s.Body.Bytes, s.Encrypted = plaintext, false
	return nil
}

// Verify checks the stored form of s against its header without changing it.
func (c *Cipher) Verify(s Segment) error {
	if !s.Encrypted {
		return verifyChecksum(s)
	}
	ciphertext, nonce, err := splitBody(s)
	if err != nil {
		return err
	}
	scratch := bufferpool.Get(len(ciphertext))
	defer scratch.Release()
	if _, err := c.getKey(s.Header).Open(scratch.Bytes[:0], nonce, ciphertext,
		encodeAssociatedData(s.Header)); err != nil {
		return describeMismatch(s.Header, "authentication tag")
	}
	return nil
}

func verifyChecksum(s Segment) error {
	if len(s.Body.Bytes) != int(s.Size) || ComputeChecksum(s.Body.Bytes) != s.CRC32C {
		return describeMismatch(s.Header, "checksum")
	}
	return nil
}

// splitBody returns an encrypted body's ciphertext with its tag, and its nonce.
func splitBody(s Segment) (ciphertext, nonce []byte, err error) {
	body := s.Body.Bytes
	if len(body) != int(s.Size)+CipherOverhead {
		return nil, nil, describeMismatch(s.Header, "size")
	}
	return body[:len(body)-nonceSize], body[len(body)-nonceSize:], nil
}

func (c *Cipher) getKey(h Header) cipher.AEAD {
	id := keyID{h.Camera, h.Epoch}
	if cached, found := c.keys.Get(id); found {
		return cached
	}
	// These calls fail only for invalid key sizes, and the sizes here are constant.
	key, _ := hkdf.Expand(sha256.New, c.dataKey, fmt.Sprintf("faircam segment v1 %d %s", h.Epoch, h.Camera), KeySize)
	block, _ := aes.NewCipher(key)
	derived, _ := cipher.NewGCM(block)
	c.keys.Add(id, derived)
	return derived
}

func encodeAssociatedData(h Header) []byte {
	h.Watermark = 0
	return AppendHeader(make([]byte, 0, fixedHeaderSize+len(h.Camera)+timeErrorSize), h)
}

func describeMismatch(h Header, field string) error {
	return fmt.Errorf("%w: %s mismatch in segment %s of camera %q", ErrCorrupt, field, FormatID(h.Epoch, h.Sequence),
		h.Camera)
}
