package auth

import (
	"context"
	"crypto/rand"
	"crypto/subtle"
	"encoding/base64"
	"strings"

	"golang.org/x/crypto/argon2"
	"golang.org/x/text/unicode/norm"
)

// Argon2id parameters. hashPrefix repeats them in the PHC string format.
const (
	argonMemoryKiB  = 19456
	argonIterations = 2
	hashPrefix      = "$argon2id$v=19$m=19456,t=2,p=1$"
	saltSize        = 16
	hashSize        = 32

	// maxConcurrentHashes bounds the CPU and memory that unauthenticated callers can use.
	maxConcurrentHashes = 2
)

func (s *Service) hashPassword(ctx context.Context, password string) (string, error) {
	if err := s.hashSlots.Acquire(ctx, 1); err != nil {
		return "", err
	}
	defer s.hashSlots.Release(1)
	salt := make([]byte, saltSize)
	rand.Read(salt)
	return s.hashWithSalt(password, salt), nil
}

// verifyPassword computes a hash even when storedHash is empty or malformed, which never matches.
func (s *Service) verifyPassword(storedHash, password string) bool {
	encodedSalt, _, _ := strings.Cut(strings.TrimPrefix(storedHash, hashPrefix), "$")
	salt, _ := base64.RawStdEncoding.DecodeString(encodedSalt)
	return subtle.ConstantTimeCompare([]byte(s.hashWithSalt(password, salt)), []byte(storedHash)) == 1
}

func deriveArgonKey(password, salt []byte) []byte {
	return argon2.IDKey(password, salt, argonIterations, argonMemoryKiB, 1, hashSize)
}

// hashWithSalt normalizes password, because keyboards encode the same characters differently.
func (s *Service) hashWithSalt(password string, salt []byte) string {
	hash := s.DeriveKey(norm.NFKC.Bytes([]byte(password)), salt)
	return hashPrefix + base64.RawStdEncoding.EncodeToString(salt) + "$" + base64.RawStdEncoding.EncodeToString(hash)
}
