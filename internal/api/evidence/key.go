package evidence

import (
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
)

func marshalPublicKey(key ed25519.PublicKey) []byte {
	encoded, _ := x509.MarshalPKIXPublicKey(key) // fails only for an unknown key type
	return encoded
}

// EncodePublicKey returns key in PEM, as OpenSSL reads it.
func EncodePublicKey(key ed25519.PublicKey) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: "PUBLIC KEY", Bytes: marshalPublicKey(key)})
}

// ParsePublicKey is the inverse of EncodePublicKey.
func ParsePublicKey(data []byte) (ed25519.PublicKey, error) {
	if block, _ := pem.Decode(data); block != nil {
		parsed, _ := x509.ParsePKIXPublicKey(block.Bytes)
		if key, ok := parsed.(ed25519.PublicKey); ok {
			return key, nil
		}
	}
	return nil, errors.New("it is not an Ed25519 public key in PEM: use the output of `faircam evidence-key`")
}

// GetFingerprint returns the SHA-256 of the key's DER encoding.
func GetFingerprint(key ed25519.PublicKey) string {
	return fmt.Sprintf("sha256:%x", sha256.Sum256(marshalPublicKey(key)))
}
