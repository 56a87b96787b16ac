package eventlog

import (
	"cmp"
	"strings"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/rpc"
)

// Calls to a Store.
const (
	writeMethod     rpc.Method[writeRequest, rpc.Empty]             = "eventlog.v1/Write"
	listMethod      rpc.Method[ListOptions, readResponse]           = "eventlog.v1/List"
	getMethod       rpc.Method[getRequest, readResponse]            = "eventlog.v1/Get"
	replayMethod    rpc.Method[replayRequest, readResponse]         = "eventlog.v1/Replay"
	inventoryMethod rpc.Method[inventoryRequest, inventoryResponse] = "eventlog.v1/Inventory"

	removeFromIndexesMethod rpc.Method[[]IndexRemoval, readResponse] = "eventlog.v1/RemoveFromIndexes"
)

// gapRangeStream is a stream from a Store. Its first item has all ranges, and later ones the additions.
const gapRangeStream rpc.Stream[rpc.Empty, gapAnnouncement] = "eventlog.v1/FollowGapRanges"

// relayMethod is a call to another gateway's Feed. The request maps a source to the caller's watermark.
const relayMethod rpc.Method[map[string]clock.Time, relayResponse] = "eventlog.v1/Relay"

// transientRelayStream is a publisher's transientStream, forwarded by another gateway's Feed or by a Store.
const transientRelayStream rpc.Stream[transientRelayRequest, []cluster.Event] = "eventlog.v1/RelayTransient"

// Streams from a Publisher.
const (
	resumableStream rpc.Stream[resumableRequest, streamBatch]      = "eventlog.v1/FollowResumable"
	transientStream rpc.Stream[cluster.EventType, []cluster.Event] = "eventlog.v1/FollowTransient"
)

// selectCamerasMethod limits a transientStream to some cameras. The stream's ID is its metadata under streamIDKey.
const (
	selectCamerasMethod rpc.Method[selectRequest, rpc.Empty] = "eventlog.v1/SelectCameras"
	streamIDKey         string                               = "faircam-stream-id"
)

// record is an event and its position in the stream of its publisher.
type record struct {
	Event  cluster.Event `cbor:"1,keyasint"`
	Source string        `cbor:"2,keyasint,omitempty"`
	// Position is the time of publication, which increases strictly within a source. Unlike
	// Event.Time, it places a late alert after everything that was delivered before it.
	Position clock.Time `cbor:"3,keyasint,omitempty"`
	// Previous is the Position of the source's previous resumable event, or its start time.
	Previous clock.Time `cbor:"4,keyasint,omitempty"`
	// CoversFrom is the argument of Publisher.PublishAlert.
	CoversFrom clock.Time `cbor:"5,keyasint,omitempty"`
	// SupersededBy is the ID of the alert that a gateway delivered instead of this one.
	SupersededBy string `cbor:"6,keyasint,omitempty"`
}

// estimateSize returns roughly the record's encoded size in bytes.
func (r *record) estimateSize() int { return 256 + len(r.Event.Data) + len(r.Event.Snapshot) }

func comparePositions(a, b record) int {
	return cmp.Or(cmp.Compare(a.Position, b.Position), strings.Compare(a.Source, b.Source))
}

// identity is equal for all copies of an event, whichever node published them.
type identity struct {
	eventType  cluster.EventType
	camera, id string
}

func getIdentity(event *cluster.Event) identity { return identity{event.Type, event.Camera, event.ID} }

type writeRequest struct {
	Partner string   `cbor:"Partner"` // the record node that receives the other copy
	Records []record `cbor:"Records"`
}

type getRequest struct {
	Type         cluster.EventType `cbor:"Type"`
	ID           string            `cbor:"ID"`
	WithSnapshot bool              `cbor:"WithSnapshot"`
}

// positionRange is the positions in (After, Through].
type positionRange struct {
	After   clock.Time `cbor:"After"`
	Through clock.Time `cbor:"Through"`
}

// replayRequest selects resumable events by source and position.
type replayRequest struct {
	Sources map[string]positionRange `cbor:"Sources"`
	Others  positionRange            `cbor:"Others"` // applies to the sources that Sources omits
	// LastPosition and LastSource are those of the previous page's last record.
	LastPosition clock.Time `cbor:"LastPosition"`
	LastSource   string     `cbor:"LastSource"`
}

type readResponse struct {
	Records []record `cbor:"Records"`
	More    bool     `cbor:"More"` // the limit cut the result
	// Restoring means that the node may lack events that it once acknowledged.
	Restoring bool `cbor:"Restoring"`
}

// gapAnnouncement states that the stream has now covered every gap event that the node stored before Time.
type gapAnnouncement struct {
	Ranges    gapRanges  `cbor:"Ranges,omitempty"`
	Time      clock.Time `cbor:"Time"`
	Restoring bool       `cbor:"Restoring"` // as in readResponse
}

// inventoryRequest asks for the events whose other copy was written to the caller.
type inventoryRequest struct {
	// Written bounds the time of the write. The callee sets a zero End after its newest write.
	Written  clock.Interval `cbor:"Written"`
	AfterKey []byte         `cbor:"AfterKey"`
}

type inventoryResponse struct {
	Records []record   `cbor:"Records"`
	End     clock.Time `cbor:"End"`     // for the later pages
	LastKey []byte     `cbor:"LastKey"` // nil after the last page
}

type relayResponse struct {
	Records []record `cbor:"Records"`
	// Following lists the requested sources whose streams the callee receives.
	Following []string `cbor:"Following"`
}

type transientRelayRequest struct {
	Source string            `cbor:"Source"`
	Type   cluster.EventType `cbor:"Type"`
}

type selectRequest struct {
	StreamID string          `cbor:"StreamID"`
	Version  uint64          `cbor:"Version"` // A delayed request does not replace one with a higher version.
	Cameras  map[string]bool `cbor:"Cameras"` // empty selects all
}

type resumableRequest struct {
	Machine string `cbor:"Machine"` // of the gateway
}

// streamBatch states that the stream has now carried every resumable event in (From, Through].
type streamBatch struct {
	Records []record   `cbor:"Records,omitempty"`
	From    clock.Time `cbor:"From"`
	Through clock.Time `cbor:"Through"`
	// StoredThrough is the position up to which every event has two durable copies.
	StoredThrough clock.Time `cbor:"StoredThrough"`
}
