package hub

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"net/http"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/cluster/pki"
	"github.com/faircam/faircam/internal/role/gateway/federation"
)

// MaxCellCount is the largest number of cells of one hub.
const MaxCellCount = 4096

// definition is a document of controlclient.CellKind, whose key is the cell's name.
type definition struct {
	RootCertificate string   `cbor:"RootCertificate"`
	Addresses       []string `cbor:"Addresses"`
	// SecretSalt is the secret of the token, which enrolls no other hub. deriveKey needs this cluster's key as well.
	SecretSalt  string            `cbor:"SecretSalt"`
	EvidenceKey ed25519.PublicKey `cbor:"EvidenceKey"`
	// SyncID names the checkpoints that apply. Without one, events are imported from the cell's time ImportSince, and
	// updates exported from the hub's time ExportSince.
	SyncID      string     `cbor:"SyncID"`
	ImportSince clock.Time `cbor:"ImportSince"`
	ExportSince clock.Time `cbor:"ExportSince"`
	// Revocations has the lowest valid version of the certificates of each revoked node name.
	Revocations map[string]pki.CredentialVersion `cbor:"Revocations,omitempty"`
}

// deriveKey returns the same key on every gateway and for a repeated enrollment, and another for each token.
func (s *Service) deriveKey(salt string) ed25519.PrivateKey {
	seed, _ := hkdf.Key(sha256.New, s.env.Credentials.SigningKey, []byte(salt), "faircam cell key", ed25519.SeedSize)
	return ed25519.NewKeyFromSeed(seed) // hkdf.Key fails only for a longer key.
}

func (s *Service) loadDefinition(ctx context.Context, name string) (stored definition, revision int64, err error) {
	if err := s.control.SyncView(ctx); err != nil {
		return stored, 0, err
	}
	stored, revision = federation.LoadDocument[definition](s.control, controlclient.CellKind, name)
	return stored, revision, nil
}

func (s *Service) storeDefinition(ctx context.Context, name string, changed definition, expectedRevision int64) error {
	_, err := federation.StoreDocument(ctx, s.control, controlclient.CellKind, name, changed, expectedRevision)
	s.updateLinks()
	return err
}

// NewUnknownCellProblem is the error for a name that is not enrolled.
func NewUnknownCellProblem(name string) error {
	return api.NewProblem(http.StatusNotFound, "cell %.64q does not exist: use a name from GET /cells", name)
}

// AddCell enrolls the cell of token. A later token of the same cell replaces only the key and the addresses. One of
// a cell that was created again needs mayReplace.
func (s *Service) AddCell(ctx context.Context, token federation.Token, mayReplace bool) error {
	name := token.GetCellName()
	stored, revision, err := s.loadDefinition(ctx, name)
	if err != nil {
		return err
	}
	isSameCell := stored.RootCertificate == token.RootCertificate
	if revision == 0 {
		if err := s.checkNewCell(name); err != nil {
			return err
		}
	} else if !isSameCell && !mayReplace {
		return api.NewProblem(http.StatusConflict, "another cluster is enrolled as cell %q: if the cell was created again, "+
			"repeat this with --replace, and otherwise create it under another name", name)
	}
	if !isSameCell {
		stored = definition{RootCertificate: token.RootCertificate, SyncID: rand.Text(), ExportSince: s.env.Clock.Now()}
	}
	result, err := s.enrollCell(ctx, token, stored)
	if err != nil {
		return err
	}
	if !isSameCell {
		if err := s.control.DeleteDocument(ctx, siteGrantKind, name, controlclient.AnyRevision); err != nil {
			return err
		}
		stored.EvidenceKey, stored.ImportSince = result.EvidenceKey, result.Since
	}
	stored.Addresses, stored.SecretSalt = token.Addresses, token.Secret
	return s.storeDefinition(ctx, name, stored, revision)
}

// checkNewCell precedes the use of a token. Control repeats the check of the cameras in its transaction.
func (s *Service) checkNewCell(name string) error {
	if own := s.env.Credentials.GetCellName(); own != "" {
		return api.NewProblem(http.StatusConflict, "this cluster is cell %q, and a cell is no hub: send the token to the hub", own)
	}
	if len(s.listLinks()) >= MaxCellCount {
		return api.NewProblem(http.StatusConflict, "the hub has the limit of %d cells: remove one first", MaxCellCount)
	}
	for _, camera := range s.control.ListCameras() {
		if cluster.GetCellPrefix(camera.ID) == name {
			return controlclient.NewCellPrefixError(name, camera.ID)
		}
	}
	return s.control.RequireClusterVersion(cluster.FormatVersion3, "a cell")
}

func (s *Service) enrollCell(ctx context.Context, token federation.Token, cell definition) (result federation.EnrollmentResult, err error) {
	enroller := newDialer(cell, s.deriveKey(token.Secret))
	enroller.tokenSecret = token.Secret
	target, err := enroller.dialFirst(ctx, token.Addresses)
	if err == nil {
		defer target.close()
		result, _, err = call[federation.EnrollmentResult](ctx, target, s.env.Clock, federation.EnrollPath, struct{}{})
	}
	name := token.GetCellName()
	switch problem, isRefusal := errors.AsType[*api.Problem](err); {
	case isRefusal && problem.Status < http.StatusInternalServerError: // A 401 would be about the caller's own token.
		return result, api.NewProblem(http.StatusConflict, "%s", problem.Detail)
	case errors.Is(err, errOtherCertificate):
		return result, api.NewProblem(http.StatusConflict,
			"another cluster than the token's answers at %q: run `faircam cell token` in cell %q again", token.Addresses, name)
	case err != nil:
		return result, api.NewProblem(http.StatusServiceUnavailable, "cell %q did not complete the enrollment (%s): let this "+
			"gateway reach one of %q, or correct the cell's --hub-advertise", name, describeError(err), token.Addresses)
	case len(result.EvidenceKey) != ed25519.PublicKeySize:
		return result, api.NewProblem(http.StatusBadGateway, "cell %q sent no valid evidence key", name)
	}
	return result, nil
}

// ResyncCell copies the cell's events from its time since again. The hub keeps each event once.
func (s *Service) ResyncCell(ctx context.Context, name string, since clock.Time) error {
	stored, revision, err := s.loadDefinition(ctx, name)
	if err != nil {
		return err
	} else if revision == 0 {
		return NewUnknownCellProblem(name)
	}
	// A later start than the present checkpoint would skip the events in between.
	progress, _ := s.loadCheckpoint(name, stored)
	stored.SyncID, stored.ImportSince = rand.Text(), min(since, max(progress.ImportedThrough, stored.ImportSince))
	stored.ExportSince = min(since, max(progress.ExportedThrough, stored.ExportSince))
	return s.storeDefinition(ctx, name, stored, revision)
}

// RemoveCell forgets a cell and its key. Its events stay.
func (s *Service) RemoveCell(ctx context.Context, name string) error {
	_, revision, err := s.loadDefinition(ctx, name)
	if err != nil {
		return err
	} else if revision == 0 {
		return NewUnknownCellProblem(name)
	}
	s.withdrawUsers(ctx, name)
	defer s.updateLinks()
	if err := s.control.DeleteDocument(ctx, controlclient.CellKind, name, revision); err != nil {
		return err
	}
	return cmp.Or(s.control.DeleteDocument(ctx, siteGrantKind, name, controlclient.AnyRevision),
		s.control.DeleteDocument(ctx, checkpointKind, name, controlclient.AnyRevision))
}
