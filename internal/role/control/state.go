package control

import (
	"errors"
	"fmt"
	"hash/crc32"
	"maps"
	"runtime"
	"slices"
	"strings"

	"github.com/fxamacker/cbor/v2"
	"golang.org/x/sync/errgroup"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/role/control/consensus"
	"github.com/faircam/faircam/internal/role/control/placement"
	"github.com/faircam/faircam/internal/role/control/planner"
)

// An etcd key is a prefix and an object's ID. A value is a format version and the object in CBOR. The header's is the
// cluster version from cluster.FormatVersion3 on, so an older control node stops before it could lead and drop fields.
const (
	formatVersion = 1

	headerKey      = "header/"
	cameraPrefix   = "camera/"
	holdPrefix     = "hold/"
	nodePrefix     = "node/"
	documentPrefix = "document/"
)

var errUnreadableState = errors.New("the control state is unreadable")

// header is rewritten by every transaction.
type header struct {
	// Revision is the cluster time of the transaction in microseconds, or the previous revision plus one
	// if that is greater. It therefore keeps increasing even after the state was lost or rolled back.
	Revision  int64            `cbor:"Revision"`
	Settings  cluster.Settings `cbor:"Settings"`
	Retention retentionState   `cbor:"Retention"`
	Restore   restoreState     `cbor:"Restore,omitzero"`
	// LastDeletedEpoch is the highest epoch number of any deleted camera. New cameras start above it, so
	// a reused camera ID never reuses an epoch number.
	LastDeletedEpoch uint32 `cbor:"LastDeletedEpoch"`
	// Skipped has one entry for each recent leader.
	Skipped []revisionRange `cbor:"Skipped"`
	// Merged is the newest backup or gateway's view of a lost history that the state includes.
	Merged mergedCopy `cbor:"Merged,omitzero"`
	// IsRecoveryUnmerged is true from a quorum recovery until enough record nodes have merged; see recoveryGuard.
	IsRecoveryUnmerged bool `cbor:"IsRecoveryUnmerged,omitempty"`
	// RecoveredRevision is, while IsRecoveryUnmerged, the last revision of the log from which the quorum was recovered.
	RecoveredRevision int64          `cbor:"RecoveredRevision,omitempty"`
	LostMembership    lostMembership `cbor:"LostMembership,omitzero"`
	// ListedRevision is that of the latest change for which hasListedChange is true.
	ListedRevision int64 `cbor:"ListedRevision,omitempty"`
	// LostRanges keeps the entries of Skipped at which transactions may have been lost, because a record node can return
	// after any number of elections.
	LostRanges []revisionRange `cbor:"LostRanges,omitempty"`
}

// findLeaderEnd returns the last revision that the state has from the leader whose first was leaderRevision.
func (h *header) findLeaderEnd(leaderRevision int64) (lastRevision int64, isKnown bool) {
	lastRevision = h.Revision
	for _, skipped := range slices.Backward(h.Skipped) {
		if skipped.Before == leaderRevision {
			return lastRevision, true
		}
		lastRevision = skipped.After
	}
	return 0, false
}

// revisionRange is the open interval from the last revision that a leader found to the first that it
// wrote. A view with a revision inside it has seen transactions that the state has lost.
type revisionRange struct {
	After  int64 `cbor:"After"`
	Before int64 `cbor:"Before"`
	// Generation is the Settings.Generation of After.
	Generation int64 `cbor:"Generation,omitempty"`
}

// state is the content of etcd. Stored objects are immutable: a change replaces them.
type state struct {
	header      header
	cameras     map[string]*cluster.Camera
	nodes       map[string]cluster.Node
	documents   map[string]controlclient.Document // by getDocumentID
	receipts    map[string]receipt                // by etcd key
	addedFields map[string]addedFields            // by camera ID
	// summedLoad, unless nil, is the load of cameras. newStateStore takes it.
	summedLoad *placement.Load
	// plannerIndex, unless nil, is newPlannerIndex of cameras. newPlannerState takes it.
	plannerIndex *planner.State
}

func newState() state {
	return state{
		cameras: map[string]*cluster.Camera{}, nodes: map[string]cluster.Node{},
		documents: map[string]controlclient.Document{}, receipts: map[string]receipt{}, addedFields: map[string]addedFields{},
	}
}

func (s *state) clone() state {
	return state{
		header: s.header, cameras: maps.Clone(s.cameras), nodes: maps.Clone(s.nodes), documents: maps.Clone(s.documents),
		receipts: maps.Clone(s.receipts), addedFields: maps.Clone(s.addedFields),
	}
}

func getDocumentID(document *controlclient.Document) string {
	return document.Kind + "\x00" + document.Key
}

func parseDocumentID(id string) controlclient.Document {
	kind, key, _ := strings.Cut(id, "\x00")
	return controlclient.Document{Kind: kind, Key: key}
}

func splitKey(key string) (prefix, id string) {
	index := strings.IndexByte(key, '/') + 1
	return key[:index], key[index:]
}

// encodeEntry returns the etcd entry for the current value of key.
func (s *state) encodeEntry(key string) (consensus.Entry, error) {
	var object any = s.header
	exists := true
	switch prefix, id := splitKey(key); prefix {
	case cameraPrefix:
		object, exists = s.getCameraEntry(id)
	case holdPrefix:
		object, exists = s.getHoldEntry(id)
	case pagePrefix:
		cameraID, firstNumber := parsePageID(id)
		page := getPage(s.cameras[cameraID], firstNumber)
		object, exists = page, len(page) > 0
	case nodePrefix:
		object, exists = s.nodes[id]
	case documentPrefix:
		object, exists = s.documents[id]
	case receiptPrefix:
		object, exists = s.receipts[key]
	case addedFieldsPrefix:
		exists = false
	}
	if !exists {
		return consensus.Entry{Key: key}, nil
	}
	object, version := omitPagedEpochs(object)
	if key == headerKey {
		version = byte(max(formatVersion, s.header.Settings.ClusterVersion))
	}
	encoded, err := cbor.Marshal(object)
	return consensus.Entry{Key: key, Value: append([]byte{version}, encoded...)}, err
}

// applyEntry stores an etcd entry. It ignores prefixes that a later version introduced.
func (s *state) applyEntry(entry consensus.Entry) (err error) {
	switch prefix, id := splitKey(entry.Key); prefix {
	case headerKey:
		s.header, err = decodeValue[header](entry.Value)
	case pagePrefix:
		err = s.applyPageEntry(id, entry.Value)
	case cameraPrefix:
		previous := s.cameras[id]
		err = s.applyCameraEntry(id, entry.Value)
		restorePagedEpochs(previous, s.cameras[id])
	case holdPrefix:
		err = s.applyHoldEntry(id, entry.Value)
	case nodePrefix:
		err = storeValue(s.nodes, id, entry.Value)
	case documentPrefix:
		err = storeValue(s.documents, id, entry.Value)
	case receiptPrefix:
		err = storeValue(s.receipts, entry.Key, entry.Value)
	case addedFieldsPrefix:
		err = storeValue(s.addedFields, id, entry.Value)
	}
	if err != nil {
		return fmt.Errorf("%w: key %q: %w", errUnreadableState, entry.Key, err)
	}
	return nil
}

// loadCameras applies, on all cores, the entries of cameras that the state lacks, with their pages and holds.
func (s *state) loadCameras(entries []consensus.Entry) error {
	if len(entries) == 0 {
		return nil
	}
	parts := make([]state, runtime.GOMAXPROCS(0))
	var group errgroup.Group
	for index := range parts {
		parts[index] = state{cameras: map[string]*cluster.Camera{}, addedFields: s.addedFields}
		group.Go(func() error {
			for _, entry := range entries {
				if key := getCameraKeyOfHold(getCameraKeyOfPage(entry.Key)); int(crc32.ChecksumIEEE([]byte(key)))%len(parts) != index {
					continue
				} else if err := parts[index].applyEntry(entry); err != nil {
					return err
				}
			}
			return nil
		})
	}
	err := group.Wait()
	for index := range parts {
		maps.Copy(s.cameras, parts[index].cameras)
	}
	return err
}

func storeValue[Object any](objects map[string]Object, id string, value []byte) error {
	if len(value) == 0 {
		delete(objects, id)
		return nil
	}
	object, err := decodeValue[Object](value)
	if err == nil {
		objects[id] = object
	}
	return err
}

func decodeValue[Object any](value []byte) (object Object, err error) {
	if len(value) == 0 || value[0] == 0 || value[0] > cluster.FormatVersion {
		return object, fmt.Errorf("its format version is above %d: upgrade this node", cluster.FormatVersion)
	}
	err = controlclient.Decoder.Unmarshal(value[1:], &object)
	return object, err
}
