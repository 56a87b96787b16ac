// Package eventlog stores events on record nodes and delivers them to gateways.
//
// Stored events form a grow-only set in which each has a copy on two record machines, so writes
// need no order, epoch or fence, and a read is complete when all machines but one have answered.
// A Publisher writes events and streams them, a Store holds them, Query reads them, and a Feed
// merges the streams of all publishers for any number of consumers.
package eventlog

import (
	"context"
	"errors"
	"slices"

	"github.com/faircam/faircam/internal/cluster"
)

var (
	// ErrIncomplete means that too many record machines failed to answer for a complete result.
	ErrIncomplete = errors.New("event history is incomplete")
	// ErrNotFound means that no record node has the event or snapshot.
	ErrNotFound = errors.New("event not found")
	// ErrInvalidCursor means that a cursor did not come from a Feed.
	ErrInvalidCursor = errors.New("invalid event cursor")
	// ErrOverflow ends a subscription whose consumer fell behind. It resumes from its last cursor.
	ErrOverflow = errors.New("event consumer fell behind; reconnect with the last cursor")
	// ErrClosed means that the publisher, feed or subscription was closed.
	ErrClosed = errors.New("event log is closed")
)

// Membership is the node's view of the cluster. *controlplane.Client implements it.
type Membership interface {
	ListNodes(role cluster.Role) []cluster.Node
	ListSubset(role cluster.Role) []cluster.Node
}

// Control is what a Store needs from the control plane. *controlplane.Client implements it.
type Control interface {
	Membership
	GetSettings() cluster.Settings
	FetchNodes(ctx context.Context) ([]cluster.Node, error)
	FetchCameras(ctx context.Context, ids []string) ([]cluster.Camera, error)
}

func findNode(nodes []cluster.Node, name string) (cluster.Node, bool) {
	index := slices.IndexFunc(nodes, func(candidate cluster.Node) bool { return candidate.Name == name })
	if index < 0 {
		return cluster.Node{}, false
	}
	return nodes[index], true
}
