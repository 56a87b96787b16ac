package controlclient

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/pki"
	"github.com/faircam/faircam/internal/cluster/rpc"
)

// A revocation is a Document whose value is the current pki.CredentialVersion, so backup and recovery include it.
// The kinds end with the version of that format.
const (
	// NodeRevocationKind has a node's name as its key. These documents are in every node's view.
	NodeRevocationKind = "node_revocation/1"
	// JoinRevocationKind has one document, with JoinRevocationKey, for all join tokens.
	JoinRevocationKind = "join_revocation/1"
	JoinRevocationKey  = "all"
)

// RestoreFileName is the file in which `faircam restore` gives the control node that it installs the pki.CredentialVersion of
// the restore. It is in the node's data directory.
const RestoreFileName = "restore-generation"

// AcceptCredentials ends Settings.AreCredentialsSuspended. Only AdministratorName may call it.
func (c *Client) AcceptCredentials(ctx context.Context) error {
	_, err := c.call(ctx, Request{AcceptCredentials: true})
	return err
}

// AccessCopyCounts describes how far the access copies up to a revision have spread.
type AccessCopyCounts struct {
	// OutdatedNodeCount is the number of record nodes that may have only earlier copies on their disks.
	OutdatedNodeCount int `cbor:"OutdatedNodeCount"`
	RecordNodeCount   int `cbor:"RecordNodeCount"`
}

// GetRestoreMajority returns how many record nodes must merge their access copies before a restore accepts credentials.
func GetRestoreMajority(recordNodeCount int) int { return recordNodeCount/2 + 1 }

// WaitForAccessCopies returns once every majority of the record nodes includes one that has fsynced the access copies
// committed so far, so that no restore undoes a revocation among them. After a timeout it fails with ErrUnavailable.
func (c *Client) WaitForAccessCopies(ctx context.Context) error {
	const pollInterval = 100 * time.Millisecond
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	isViewCurrent := c.SyncView(ctx) == nil
	request, cause := Request{FetchRevision: true, AccessRevision: c.getAccessRevision()}, ErrUnavailable.Message
	for {
		if response, err := c.call(ctx, request); err == nil && isViewCurrent {
			counts := response.AccessCopies
			if counts.OutdatedNodeCount < GetRestoreMajority(counts.RecordNodeCount) {
				return nil
			}
			cause = fmt.Sprintf("%d of %d record nodes have not stored it", counts.OutdatedNodeCount, counts.RecordNodeCount)
		}
		if !concurrency.Sleep(ctx, pollInterval) {
			return ErrUnavailable.WithMessage("the change is in effect, but restoring an earlier backup could undo it, "+
				"because %s: start the nodes that are down, or run `faircam backup`", cause)
		}
	}
}

func (v *view) getAccessRevision() (revision int64) {
	v.mutex.RLock()
	defer v.mutex.RUnlock()
	for _, document := range v.documents {
		if document.Kind == AccessCopyKind {
			revision = max(revision, document.Revision)
		}
	}
	return revision
}

// ApplyRevocation passes document to revocations if it revokes a node's certificates.
func ApplyRevocation(revocations *rpc.Revocations, document Document) {
	if document.Kind == NodeRevocationKind {
		revocations.Revoke(document.Key, pki.ParseCredentialVersion(string(document.Value)))
	}
}

// DecodeCredentialVersion converts the result of fetching a revocation. One that does not exist gives zero.
func DecodeCredentialVersion(response Response, err error) (pki.CredentialVersion, error) {
	if errors.Is(err, ErrNotFound) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	return pki.ParseCredentialVersion(string(response.Document.Value)), nil
}

// FetchCredentialVersion reads the current credential version of a node's certificates, or of join tokens, linearizably.
func (c *Client) FetchCredentialVersion(ctx context.Context, kind, key string) (pki.CredentialVersion, error) {
	return DecodeCredentialVersion(c.call(ctx, Request{FetchDocument: &Document{Kind: kind, Key: key}}))
}

// RevokeJoinTokens invalidates every join token issued so far.
func (c *Client) RevokeJoinTokens(ctx context.Context) error {
	return AdvanceCredentialVersion(ctx, c.call, c.env.Clock.Now().Std(), JoinRevocationKind, JoinRevocationKey)
}

// RevokeNode invalidates every certificate issued so far for a node name. It first revokes the join tokens,
// with one of which the machine could obtain a new certificate.
func (c *Client) RevokeNode(ctx context.Context, name string) error {
	if err := c.RevokeJoinTokens(ctx); err != nil {
		return err
	}
	return AdvanceCredentialVersion(ctx, c.call, c.env.Clock.Now().Std(), NodeRevocationKind, name)
}

// AdvanceCredentialVersion raises a credential version to at least that of clusterTime, so that the result also exceeds the credential versions
// that a restored backup lacks. execute sends a request to control.
func AdvanceCredentialVersion(ctx context.Context, execute func(context.Context, Request) (Response, error), clusterTime time.Time,
	kind, key string) error {
	for {
		document := Document{Kind: kind, Key: key}
		response, err := execute(ctx, Request{FetchDocument: &document})
		current, err := DecodeCredentialVersion(response, err)
		if err != nil {
			return err
		}
		if response.Document != nil {
			document.Revision = response.Document.Revision
		}
		document.Value = []byte(max(current+1, pki.NewCredentialVersion(clusterTime)).String())
		if _, err = execute(ctx, Request{PutDocument: &document}); !errors.Is(err, ErrConflict) {
			return err
		}
	}
}

// applyUpdate enforces the revocations in update, and then makes it visible.
func (c *Client) applyUpdate(update *ViewUpdate, fromWatch bool) {
	for _, document := range update.Documents {
		ApplyRevocation(c.env.Client.Revocations, document)
	}
	// A node that has enforced the revocations of the lost state still does, and its video keeps flowing. A control node
	// must hear the suspended record nodes, so its handlers check each call.
	c.hasHadRevocations = c.hasHadRevocations || update.Settings.MinCredentialVersion == 0
	if !c.hasHadRevocations && c.role != cluster.RoleControl || update.Settings.MinCredentialVersion == 0 {
		c.env.Client.Revocations.Suspend(pki.CredentialVersion(update.Settings.MinCredentialVersion))
	}
	c.view.applyUpdate(update, fromWatch)
}
