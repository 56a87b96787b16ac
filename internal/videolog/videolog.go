// Package videolog keeps each camera's log of segments on two machines. A capture node writes
// through a [Sender], a record node runs a [Replica], and any node reads through a [Reader].
//
// The decisions are made by the cores in package protocol. This package connects them to the
// network, the control plane and the clock. docs/design/storage.md states the invariants.
package videolog

import (
	"context"
	"errors"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/videolog/protocol"
)

// Errors of the Reader.
var (
	ErrNotFound    = errors.New("no such acknowledged segment")
	ErrExpired     = errors.New("the segment was deleted by retention")
	ErrUnavailable = errors.New("no node that holds the data can serve it")
	ErrDataLost    = errors.New("no record node holds a valid copy")
)

// Errors of the Sender and the Writer.
var (
	ErrFenced           = protocol.ErrFenced
	ErrClosed           = protocol.ErrClosed
	ErrImportInProgress = errors.New("another node is importing video of the camera")
)

type (
	// Store is a record node's local segment storage.
	Store = protocol.Store
	// WriterStatus is a writer's progress.
	WriterStatus = protocol.WriterStatus
	// MissingRange is an interval whose acknowledged segments cannot be read.
	MissingRange = protocol.MissingRange
	// SegmentInfo is a listed segment with the locations of its copies.
	SegmentInfo = protocol.SegmentInfo
)

// Control is the part of *controlclient.Client that the package uses.
type Control interface {
	protocol.Directory
	ListCameras() []cluster.Camera
	ListNodes(role cluster.Role) []cluster.Node
	SyncView(ctx context.Context) error
	FetchCamera(ctx context.Context, id string) (cluster.Camera, error)
	FetchCameras(ctx context.Context, ids []string) ([]cluster.Camera, error)
	OpenEpoch(ctx context.Context, camera string) (cluster.Camera, cluster.Epoch, error)
	OpenImportEpoch(ctx context.Context, camera string) (cluster.Camera, cluster.Epoch, error)
	CommitSeal(ctx context.Context, camera string, epoch uint32, seal cluster.Seal) (cluster.Seal, error)
}
