package auth

import (
	"context"
	"crypto/rand"
	"crypto/subtle"
	"encoding/base64"
	"strings"

	"golang.org/x/crypto/argon2"
	"golang.org/x/sync/semaphore"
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

type passwordHasher struct {
	slots *semaphore.Weighted
}

func newPasswordHasher() passwordHasher {
	return passwordHasher{slots: semaphore.NewWeighted(maxConcurrentHashes)}
}

func (h passwordHasher) hashPassword(ctx context.Context, password string) (string, error) {
	salt := make([]byte, saltSize)
	rand.Read(salt)
	return h.hashWithSalt(ctx, password, salt)
}

// verifyPassword computes a hash even when storedHash is empty or malformed, which never matches.
func (h passwordHasher) verifyPassword(ctx context.Context, storedHash, password string) (bool, error) {
	encodedSalt, _, _ := strings.Cut(strings.TrimPrefix(storedHash, hashPrefix), "$")
	salt, _ := base64.RawStdEncoding.DecodeString(encodedSalt)
	computed, err := h.hashWithSalt(ctx, password, salt)
	return err == nil && subtle.ConstantTimeCompare([]byte(computed), []byte(storedHash)) == 1, err
}

// hashWithSalt normalizes password, because keyboards encode the same characters differently.
func (h passwordHasher) hashWithSalt(ctx context.Context, password string, salt []byte) (string, error) {
	if err := h.slots.Acquire(ctx, 1); err != nil {
		return "", err
	}
	defer h.slots.Release(1)
	hash := argon2.IDKey(norm.NFKC.Bytes([]byte(password)), salt, argonIterations, argonMemoryKiB, 1, hashSize)
	return hashPrefix + base64.RawStdEncoding.EncodeToString(salt) + "$" + base64.RawStdEncoding.EncodeToString(hash), nil
}
