package eventlog

import (
	"cmp"
	"strings"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/rpc"
)

const (
	// ReadTimeout bounds one read from a store.
	ReadTimeout = 5 * time.Second
	// WriteTimeout bounds one write with its fsync.
	WriteTimeout = 2 * ReadTimeout
	// MaxBatchSize bounds one write or page of records, in bytes.
	MaxBatchSize = 256 << 10
)

// Calls to a store.
const (
	WriteMethod    rpc.Method[WriteRequest, rpc.Empty]       = "eventlog.v1/Write"
	ListMethod     rpc.Method[ListRequest, ReadResponse]     = "eventlog.v1/List"
	GetMethod      rpc.Method[GetRequest, ReadResponse]      = "eventlog.v1/Get"
	ReplayMethod   rpc.Method[ReplayRequest, ReadResponse]   = "eventlog.v1/Replay"
	GetGroupMethod rpc.Method[rpc.Empty, cluster.EventGroup] = "eventlog.v1/GetGroup"
)

// ErrOldGroup is a store's reply to a request whose GroupVersion is lower than one that it has seen.
var ErrOldGroup = status.Error(codes.FailedPrecondition, "the event group has a newer version")

// Record is an event and its position in the stream of its publisher.
type Record struct {
	Event  cluster.Event `cbor:"1,keyasint"`
	Source string        `cbor:"2,keyasint,omitempty"`
	// Position is the time of publication, which increases strictly within a source. Unlike
	// Event.Time, it places a late alert after everything that was delivered before it.
	Position clock.Time `cbor:"3,keyasint,omitempty"`
	// Previous is the Position of the source's previous resumable event, or its start time.
	Previous clock.Time `cbor:"4,keyasint,omitempty"`
	// SupersededBy is how the first release stored Alert.SameAs. A store converts it.
	SupersededBy string `cbor:"6,keyasint,omitempty"`
}

// EstimateSize returns roughly the record's encoded size in bytes.
func (r *Record) EstimateSize() int { return 384 + len(r.Event.Data) + len(r.Event.Snapshot) }

// ComparePositions orders records for a replay.
func ComparePositions(a, b Record) int {
	return cmp.Or(cmp.Compare(a.Position, b.Position), strings.Compare(a.Source, b.Source))
}

// Identity is equal for all copies of an event, whichever node published them.
type Identity struct {
	eventType  cluster.EventType
	camera, id string
}

// GetIdentity returns the identity of event.
func GetIdentity(event *cluster.Event) Identity { return Identity{event.Type, event.Camera, event.ID} }

// WriteRequest stores records durably.
type WriteRequest struct {
	GroupVersion int64    `cbor:"GroupVersion,omitempty"`
	Records      []Record `cbor:"Records"`
	// SnapshotsOnly stores only the records' snapshots, which any record node accepts under any GroupVersion.
	SnapshotsOnly bool `cbor:"SnapshotsOnly,omitempty"`
}

// ListRequest reads one page.
type ListRequest struct {
	ListOptions
	GroupVersion int64 `cbor:"GroupVersion,omitempty"`
}

// GetRequest reads one alert.
type GetRequest struct {
	GroupVersion int64             `cbor:"GroupVersion,omitempty"`
	Type         cluster.EventType `cbor:"Type"`
	ID           string            `cbor:"ID"`
	// SnapshotKey, if set, reads only that alert's snapshot, from any record node and under any GroupVersion.
	SnapshotKey *Key `cbor:"SnapshotKey,omitempty"`
}

// PositionRange is the positions in (After, Through].
type PositionRange struct {
	After   clock.Time `cbor:"After"`
	Through clock.Time `cbor:"Through"`
}

// ReplayRequest selects resumable events by source and position.
type ReplayRequest struct {
	GroupVersion int64                    `cbor:"GroupVersion,omitempty"`
	Sources      map[string]PositionRange `cbor:"Sources"`
	Others       PositionRange            `cbor:"Others"` // applies to the sources that Sources omits
	// Selection lets a store omit other events without reading them. A store before cluster.FormatVersion3 ignores it.
	Selection *ReplaySelection `cbor:"Selection,omitempty"`
	// LastPosition and LastSource are those of the previous page's last record.
	LastPosition clock.Time `cbor:"LastPosition"`
	LastSource   string     `cbor:"LastSource"`
}

// GetRange returns the selected positions of source.
func (r *ReplayRequest) GetRange(source string) PositionRange {
	if positions, isListed := r.Sources[source]; isListed {
		return positions
	}
	return r.Others
}

// ReplaySelection selects the few events of some types and cameras in a replay.
type ReplaySelection struct {
	Types        []cluster.EventType `cbor:"Types"`
	CameraPrefix string              `cbor:"CameraPrefix"`
	// Through is the highest position that one call examines. Client.Replay sets it.
	Through clock.Time `cbor:"Through"`
}

// ReadResponse is one store's part of a result.
type ReadResponse struct {
	Records []Record `cbor:"Records"`
	More    bool     `cbor:"More"` // the limit cut the result
	// Restoring means that the node may lack events that it once acknowledged.
	Restoring bool `cbor:"Restoring"`
	// PackedGaps replaces Records in the reply to ListOptions.PackGaps.
	PackedGaps []byte `cbor:"PackedGaps,omitempty"`
}
