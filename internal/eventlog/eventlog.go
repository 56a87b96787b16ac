// Package eventlog has the protocol of the event group, and the client that writes and reads it.
//
// Stored events are a grow-only set on one group of up to five record machines (cluster.EventGroup). A write goes to
// all members and ends at a majority, and a read unites enough members to meet every majority. Package publisher
// writes a node's events and streams them, package store is one record node's database, and package feed merges the
// streams of all publishers on a gateway.
//
// With two members, new events wait while one is down. A cursor passes a position only on evidence from that publisher;
// until then the gateway keeps reading that range from the group. A gateway follows a publisher that is silent for 600 ms
// through other nodes. One that reaches only one of two members, and no control or capture node, lists nothing newer, since
// the group may have grown.
package eventlog

import (
	"errors"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/node/eventenv"
)

var (
	// ErrIncomplete means that too few members of the event group answered for a complete result.
	ErrIncomplete = errors.New("event history is incomplete")
	// ErrNotFound means that no record node has the event or snapshot.
	ErrNotFound = errors.New("event not found")
	// ErrOverflow ends a stream or subscription whose consumer fell behind. It resumes from its last cursor.
	ErrOverflow = errors.New("event consumer fell behind; reconnect with the last cursor")
	// ErrClosed means that the publisher, feed, subscription or store was closed.
	ErrClosed = errors.New("event log is closed")
)

// Membership is the node's view of the cluster. *controlclient.Client implements it.
type Membership interface {
	ListNodes(role cluster.Role) []cluster.Node
	ListSubset(role cluster.Role) []cluster.Node
	HasRemovedNode(role cluster.Role) bool
	GetNode(name string) (cluster.Node, bool)
	GetCamera(id string) (cluster.Camera, bool)
	GetEventGroup() cluster.EventGroup
	GetSettings() cluster.Settings
	// IsConnected is false while no leader answers, so that the view may be outdated.
	IsConnected() bool
}

// Environment is what a publisher, store or feed needs from its node.
type Environment = eventenv.Environment
