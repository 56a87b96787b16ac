// Package protocol holds the cores of replication: [Sender] with its writers and takeovers,
// [Replica], and the reader's [Listing]. They start no goroutine, read no clock and do no I/O of
// their own, so the same code runs in the product and in a deterministic simulation.
// docs/design/storage.md states the invariants.
//
// A writer passes through these states, and any of them stops at a fence:
//
//	opening --> sealing --> active --> draining --> active, in a better nodeset
//
// An epoch fixes its members' failure domains, because a partitioned writer that fell back to one domain could acknowledge past
// the seal. Control opens epochs without domains while only one has a working record node, and for a minute after one of two
// domains has stalled or has been unreachable for a writer.
//
// A yielding writer numbers no more segments, and stops once those in flight are acknowledged. Every recovery then reaches that
// watermark, so the successor records at once and commits the seal in the background. After a fence the camera has no writer
// until the seal is stored. Control gives the open imports of a capture node that is down, and its removed cameras' open
// epochs, to a running one to seal. An import writes only into gaps, or after the log up to a time that a writer idle for 10 s
// has promised to skip.
//
// A camera has at most 8 segments in flight. While the writer's uplink is saturated, or it imports after losing all its
// cameras, it sends one copy and a record node forwards the second. A record node refuses a segment from after a removal or a
// change of main_url that its own view has and the writer has missed, and the writer then seals its epoch.
package protocol

import (
	"fmt"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/media/segment"
)

// Kind selects the operation of a Request. The values are part of the wire format.
type Kind uint8

// Requests. A Sender answers KindGetWatermark, and a Replica the others.
const (
	// KindPing asks for the replica's incarnation.
	KindPing Kind = iota + 1
	// KindAnnounce gives a replica the writer's watermark and asks whether it accepts the epoch.
	KindAnnounce
	// KindWrite is KindAnnounce with a segment to store.
	KindWrite
	// KindCopy stores a segment regardless of fences, for recovery and for import epochs.
	KindCopy
	// KindFence ends all writes to the epoch and to earlier ones, and then acts as KindGetTail.
	KindFence
	// KindGetTail asks for the highest known watermark and the newest headers. The replica keeps
	// the request's Watermark for other readers; no seal depends on it.
	KindGetTail
	// KindList asks for the runs around Interval and for at most Limit headers in it.
	KindList
	// KindRead asks for the stored form of the segment Sequence.
	KindRead
	// KindGetWatermark asks the epoch's owner for its watermark. A successor sets Interval.End to the
	// time after which the owner need not send video.
	KindGetWatermark
	// KindGetFence asks for NewestEpoch and whether the epoch is fenced. StatusOK means that it is not.
	// Runs has the time span of each recent epoch's copies, as far as it overlaps Interval.
	KindGetFence
	// KindForward is KindWrite without a segment: the replica reads the segment Sequence from the node
	// Source. StatusNotFound means that it could not.
	KindForward
	// KindForwardCopy is to KindCopy what KindForward is to KindWrite.
	KindForwardCopy
)

// ImportMark tells a replica whether an import can have a seal with segments. The values are part of the wire format.
type ImportMark uint8

// Marks.
const (
	// MarkUnproposed promises MarkProposed before such a seal. Until then KindGetFence omits the import's copies.
	MarkUnproposed ImportMark = iota + 1
	// MarkProposed makes KindGetFence report the request's Interval as copies of the import.
	MarkProposed
)

// Status is the outcome of a Request. The values are part of the wire format.
type Status uint8

// Outcomes.
const (
	// StatusUnavailable means that the node is stopping or did not answer. The request may have
	// taken effect.
	StatusUnavailable Status = iota
	StatusOK
	// StatusFenced means that another writer has taken over.
	StatusFenced
	// StatusUnknownFences means that the replica has restarted and has not relearned the epoch's fence.
	StatusUnknownFences
	// StatusFailed means that this request failed and that a later one may succeed.
	StatusFailed
	// StatusNotFound means that the node holds no valid copy, or does not write the epoch.
	StatusNotFound
	// StatusFormerSource means that the segment of a write with a Provenance is from after the end of its source.
	StatusFormerSource
)

// Watermark is a committed prefix of an epoch: the sequences 1 to Sequence.
type Watermark struct {
	_        struct{} `cbor:",toarray"`
	Sequence uint64
	// Start is the first segment's Start and End the last one's End. Either is zero when unknown.
	Start, End clock.Time
}

// Merge returns the longer prefix, with what either watermark knows about its bounds.
func (w Watermark) Merge(other Watermark) Watermark {
	if other.Sequence > w.Sequence || other.Sequence == w.Sequence && other.End > w.End {
		w, other = other, w
	}
	w.Start = max(w.Start, other.Start)
	return w
}

// GetSealWatermark returns the prefix that a seal includes.
func GetSealWatermark(seal cluster.Seal) Watermark {
	return Watermark{Sequence: seal.LastSequence, Start: seal.Start, End: seal.End}
}

func (w Watermark) toSeal() cluster.Seal {
	return cluster.Seal{LastSequence: w.Sequence, Start: w.Start, End: w.End}
}

// extendTo returns the prefix that ends with header.
func (w Watermark) extendTo(header segment.Header) Watermark {
	if header.Sequence == 1 {
		w.Start = header.Start
	}
	w.Sequence, w.End = header.Sequence, header.End
	return w
}

// Request is a message to a Replica or a Sender. Kind says which fields are set.
type Request struct {
	Kind   Kind   `cbor:"1,keyasint"`
	Camera string `cbor:"2,keyasint,omitzero"`
	Epoch  uint32 `cbor:"3,keyasint,omitzero"`
	// Incarnation is the replica's, as the writer last saw it.
	Incarnation uint64    `cbor:"4,keyasint,omitzero"`
	Watermark   Watermark `cbor:"5,keyasint,omitzero"`
	// Unfenced states that, since Incarnation started, enough other members have accepted the epoch
	// to prove that no takeover relies on a fence that the replica has lost.
	Unfenced bool           `cbor:"6,keyasint,omitzero"`
	Sequence uint64         `cbor:"7,keyasint,omitzero"`
	Interval clock.Interval `cbor:"8,keyasint,omitzero"`
	Limit    int            `cbor:"9,keyasint,omitzero"`
	Source   string         `cbor:"10,keyasint,omitzero"`
	// RunLimit makes KindList end its answer, at Response.ListedUntil, after that many runs in Interval.
	RunLimit int `cbor:"11,keyasint,omitzero"`
	// Digest is that of an encrypted Segment. Without it, the replica decrypts the body to verify it.
	Digest segment.Digest `cbor:"12,keyasint,omitempty"`
	// ImportFloor, in KindGetWatermark, asks an idle writer to append nothing more before this time.
	ImportFloor clock.Time `cbor:"13,keyasint,omitzero"`
	// Provenance is that of the segment to store.
	Provenance segment.Provenance `cbor:"14,keyasint,omitzero"`
	// ImportMark, in KindGetFence, is the state of the import Epoch, from its writer.
	ImportMark ImportMark `cbor:"15,keyasint,omitzero"`
	// StoredChecksum completes the segment.Proof of Digest.
	StoredChecksum uint32 `cbor:"16,keyasint,omitzero"`
	// RequestsYield, in KindGetWatermark, asks the writer to end the epoch. It needs cluster.FormatVersion3.
	RequestsYield bool `cbor:"17,keyasint,omitzero"`
	// Mode applies to KindList and KindRead of a coded epoch.
	Mode ReadMode `cbor:"30,keyasint,omitzero"`
	// Segment travels in binary form. The reference to its body moves with the request.
	Segment segment.Segment `cbor:"-"`
}

// NewReadRequest returns the KindRead request for the segment that id identifies.
func NewReadRequest(id segment.Header) Request {
	return Request{Kind: KindRead, Camera: id.Camera, Epoch: id.Epoch, Sequence: id.Sequence}
}

// Response answers a Request. The zero value stands for a call that got no answer.
type Response struct {
	Status      Status           `cbor:"1,keyasint"`
	Message     string           `cbor:"2,keyasint,omitzero"` // describes a failure
	Incarnation uint64           `cbor:"3,keyasint,omitzero"`
	Watermark   Watermark        `cbor:"4,keyasint,omitzero"`
	Headers     []segment.Header `cbor:"5,keyasint,omitzero"`
	// Reconciled states that a sequence above Watermark that Headers omits was never acknowledged
	// with a copy on this replica. Without it the answer for such a sequence is "unknown": the copy
	// may have been lost when the replica restarted, Uptime ago.
	Reconciled   bool          `cbor:"6,keyasint,omitzero"`
	Uptime       time.Duration `cbor:"7,keyasint,omitzero"`
	Runs         []segment.Run `cbor:"8,keyasint,omitzero"`
	LastDeletion LastDeletion  `cbor:"9,keyasint,omitzero"`
	// Key 10 is reserved.
	// Committed is a watermark that too few members may know: an owner's, whose Watermark is the
	// acknowledged prefix, or the highest that readers have given a replica.
	Committed Watermark `cbor:"11,keyasint,omitzero"`
	// Fenced states that the replica accepts no more writes of the epoch.
	Fenced bool `cbor:"12,keyasint,omitzero"`
	// NewestEpoch is at least every epoch of the camera that has been announced to any incarnation of
	// the replica. It is nil until the replica has relearned its fences.
	NewestEpoch *uint32 `cbor:"13,keyasint,omitzero"`
	// ListedUntil is non-zero if Runs and Headers answer only for the requested interval before that time.
	ListedUntil clock.Time `cbor:"14,keyasint,omitzero"`
	// OldestEvictable is that of the segment.EvictionRequiredError with which a write failed, or zero.
	OldestEvictable clock.Time `cbor:"15,keyasint,omitzero"`
	// PackedRuns answers KindList. Runs has the copied spans in the answer to KindGetFence.
	PackedRuns PackedRuns `cbor:"16,keyasint,omitzero"`
	// ImportFloor is non-zero if imports may write from the end of the owner's log up to that time.
	ImportFloor clock.Time `cbor:"17,keyasint,omitzero"`
	// IsImportUnproposed states that the epoch is an import of the node, which has sent control no seal for it.
	IsImportUnproposed bool `cbor:"18,keyasint,omitzero"`
	// Provenance is that of Segment.
	Provenance segment.Provenance `cbor:"19,keyasint,omitzero"`
	// HasImportMark states that the replica has taken the request's ImportMark.
	HasImportMark bool `cbor:"20,keyasint,omitzero"`
	// IsYielding answers RequestsYield while the writer has segments in flight.
	IsYielding bool `cbor:"21,keyasint,omitzero"`
	// IsFinal states that the writer has ended the epoch at Watermark, and that every final seal equals it.
	IsFinal bool `cbor:"22,keyasint,omitzero"`
	// CodedRuns is to the segments that the replica can decode what PackedRuns is to its copies. With StatusNotFound, it has
	// the requested segment if ReadDecoded may give that.
	CodedRuns PackedRuns `cbor:"30,keyasint,omitzero"`
	// CodedHeaders continues Headers under ReadDecoded, with segments of which the replica has no copy.
	CodedHeaders []segment.Header `cbor:"31,keyasint,omitzero"`
	// Segment travels in binary form. The reference to its body moves with the response.
	Segment segment.Segment `cbor:"-"`
}

// DescribeRefusal returns the error with which node answered, or "" if it succeeded or did not answer.
func (r *Response) DescribeRefusal(node string) string {
	if r.Status != StatusFailed {
		return ""
	}
	return fmt.Sprintf("node %s answered with an error: %s", node, r.Message)
}

// LastDeletion is the newest run of a camera that a record node has deleted on purpose.
type LastDeletion struct {
	Run   segment.Run      `cbor:"Run"`
	Cause cluster.GapCause `cbor:"Cause"`
	// Sequence is one of the requested epoch that has expired or was evicted, and ends no later than Run, or zero. Run
	// itself can belong to an import that lies in a gap of that epoch.
	Sequence uint64 `cbor:"Sequence,omitzero"`
}

// Directory is a node's cached view of the control state.
type Directory interface {
	GetCamera(id string) (cluster.Camera, bool)
	GetNode(name string) (cluster.Node, bool)
}

// ListMembers returns the members of an epoch's nodeset that may hold data.
func ListMembers(directory Directory, epoch cluster.Epoch) []string {
	members := make([]string, 0, len(epoch.Nodeset))
	for _, name := range epoch.Nodeset {
		if node, _ := directory.GetNode(name); !node.IsDeclaredDead() {
			members = append(members, name)
		}
	}
	return members
}

// GetMachine returns the machine of a node, or the node's name when the view lacks it.
func GetMachine(directory Directory, name string) string {
	if node, found := directory.GetNode(name); found {
		return node.Machine
	}
	return name
}
