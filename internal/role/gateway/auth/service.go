package auth

import (
	"context"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	documentVersion = 1

	userKind             = "user"
	tokenKind            = "token"
	groupKind            = "group"
	revokedSessionKind   = "revoked_session"
	layoutsKind          = "wall_layouts"
	revokedBootstrapKind = "revoked_bootstrap_token"
)

// ListedKinds are the kinds of the documents that the API lists.
var ListedKinds = []string{userKind, tokenKind, groupKind, layoutsKind, revokedBootstrapKind}

// Documents is the replicated store of users and tokens. Reads come from a local cache.
type Documents interface {
	// Get returns a document and its revision, which is zero when the document does not exist.
	Get(kind, key string) (value []byte, revision int64)
	// ListKeys returns the keys of a kind, in order.
	ListKeys(kind string) []string
	// IsSuspended reports whether the documents may lack revocations, after a restore.
	IsSuspended() bool
	// Put and Delete fail, atomically, unless expected and each of guards are still current.
	Put(ctx context.Context, expected Version, value []byte, guards []Version) error
	Delete(ctx context.Context, expected Version, guards []Version) error
}

// Version is one revision of a document. Revision zero means that the document does not exist.
type Version struct {
	Kind, Key string
	Revision  int64
}

// Options configures a Service.
type Options struct {
	Documents Documents
	// ClusterSecret is the same on every gateway. The signing key is derived from it.
	ClusterSecret []byte
	// BootstrapTokenHash is the SHA-256 of the admin token that was created with the cluster.
	BootstrapTokenHash []byte
	Now                func() time.Time
}

// Service authenticates callers and manages users and tokens. It is safe for concurrent use.
type Service struct {
	// DeriveKey is Argon2id. Only tests replace it, before the first use of a password.
	DeriveKey func(password, salt []byte) []byte

	documents          Documents
	signingKey         []byte
	bootstrapTokenHash []byte
	now                func() time.Time
	hashSlots          *semaphore.Weighted
	throttle           *loginThrottle
}

// NewService returns a service.
func NewService(options Options) (*Service, error) {
	if len(options.ClusterSecret) < sha256.Size {
		return nil, fmt.Errorf("cluster secret has %d bytes: at least %d are required", len(options.ClusterSecret),
			sha256.Size)
	}
	// With the bootstrap token's hash as salt, replacing that token ends every session and link.
	signingKey, err := hkdf.Key(sha256.New, options.ClusterSecret, options.BootstrapTokenHash, "faircam api signatures",
		sha256.Size)
	if err != nil {
		return nil, err
	}
	return &Service{
		documents: options.Documents, signingKey: signingKey, bootstrapTokenHash: options.BootstrapTokenHash,
		now: options.Now, hashSlots: semaphore.NewWeighted(maxConcurrentHashes), throttle: newLoginThrottle(),
		DeriveKey: deriveArgonKey,
	}, nil
}

type envelope[T any] struct {
	Version int
	Value   T
}

// loadDocument treats a document of an unknown version as absent, so it grants nothing.
func loadDocument[T any](documents Documents, kind, key string) (value T, revision int64, found bool) {
	data, revision := documents.Get(kind, key)
	var stored envelope[T]
	if revision == 0 || json.Unmarshal(data, &stored) != nil || stored.Version != documentVersion {
		return value, revision, false
	}
	return stored.Value, revision, true
}

func listDocuments[T any](documents Documents, kind string) []T {
	var values []T
	for _, key := range documents.ListKeys(kind) {
		if value, _, found := loadDocument[T](documents, kind, key); found {
			values = append(values, value)
		}
	}
	return values
}

func storeDocument[T any](ctx context.Context, documents Documents, kind, key string, value T,
	expectedRevision int64, guards ...Version) error {
	data, err := json.Marshal(envelope[T]{Version: documentVersion, Value: value})
	if err != nil {
		return err
	}
	return documents.Put(ctx, Version{kind, key, expectedRevision}, data, guards)
}

func (s *Service) getVersion(kind, key string) Version {
	_, revision := s.documents.Get(kind, key)
	return Version{kind, key, revision}
}

func (s *Service) deleteDocument(ctx context.Context, kind, key string, guards ...Version) error {
	return s.documents.Delete(ctx, s.getVersion(kind, key), guards)
}

func (s *Service) checkCount(kind string, limit int) error {
	if len(s.documents.ListKeys(kind)) >= limit {
		return fmt.Errorf("%w: the cluster has %d %ss: delete some first", ErrLimitReached, limit, kind)
	}
	return nil
}
