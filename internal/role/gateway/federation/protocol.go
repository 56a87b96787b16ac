// Package federation is the protocol between a hub and its cells. Package cell serves it, and package hub calls it.
//
// A cell is an ordinary cluster whose root certificate has a name. The hub opens every connection, over TLS that it
// verifies against that certificate, and proves that it has the key which the cell has pinned. A cell therefore gets
// nothing that it, the hub or another cell accepts, and the hub treats all that a cell sends as untrusted input.
// journal/cells-and-hub.md has the invariants.
package federation

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"io"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
)

// Each path takes a POST whose body is one message. An error reply is an api.Problem.
const (
	EnrollPath      = "/federation/v1/enroll"      // an empty struct to EnrollmentResult; a token's secret pins the caller's key
	SummaryPath     = "/federation/v1/summary"     // SummaryRequest to Summary
	FollowPath      = "/federation/v1/follow"      // FollowRequest to a stream of Batch
	UsersPath       = "/federation/v1/users"       // UserSet to nothing, once it is applied
	UpdatePath      = "/federation/v1/update"      // Batch of alert updates to nothing, once they are stored
	RevocationsPath = "/federation/v1/revocations" // an empty struct to a list of pki.RevocationList
)

// TimeHeader has the cell's time during a request, in Unix nanoseconds.
const TimeHeader = "Faircam-Cell-Time"

const (
	// LiveHeartbeatInterval is the longest time between two batches of a live stream.
	LiveHeartbeatInterval = api.KeepaliveInterval
	// DurableHeartbeatInterval is that of a durable stream.
	DurableHeartbeatInterval = time.Second
	// MaxMessageSize bounds an encoded message.
	MaxMessageSize = 16 << 20
	// MaxAddressCount bounds the gateways of one cell that a hub tries.
	MaxAddressCount = 16
)

// EnrollmentResult is the reply to the cell's only hub.
type EnrollmentResult struct {
	// Since is the cell's time at the creation of the token, from which the hub copies events.
	Since clock.Time `cbor:"Since"`
	// EvidenceKey is the Ed25519 key that verifies the cell's manifests.
	EvidenceKey []byte `cbor:"EvidenceKey"`
}

// SummaryRequest asks for a Summary.
type SummaryRequest struct {
	// DirectoryVersion is that of the cameras that the hub has.
	DirectoryVersion string `cbor:"DirectoryVersion,omitempty"`
}

// Summary is the state of a cell.
type Summary struct {
	// Version changes when the cameras, the set of problems, the coverage or the users do.
	Version   string       `cbor:"Version"`
	Release   string       `cbor:"Release"`
	Addresses []string     `cbor:"Addresses"`
	Problems  []api.Health `cbor:"Problems,omitempty"`
	// Coverage is an api.Coverage in JSON, which has only values that the hub can encode again.
	Coverage []byte `cbor:"Coverage,omitempty"`
	// Load is an api.StatusSample in JSON. Version does not cover it.
	Load []byte `cbor:"Load,omitempty"`
	// UsersDigest is that of the last UserSet, or empty if the cell's users have changed since.
	UsersDigest string `cbor:"UsersDigest,omitempty"`
	// MachineCount is the lower of the numbers of control and of record machines. Version does not cover it.
	MachineCount int `cbor:"MachineCount,omitempty"`
	// TimeZones has those of the sites, by site.
	TimeZones map[string]string `cbor:"TimeZones,omitempty"`
	// Cameras is omitted if DirectoryVersion is the requested one.
	DirectoryVersion string   `cbor:"DirectoryVersion"`
	Cameras          []Camera `cbor:"Cameras,omitempty"`
}

// Camera is what a hub knows about a camera of a cell.
type Camera struct {
	ID           string `cbor:"1,keyasint"`
	Site         string `cbor:"2,keyasint,omitempty"`
	HasSubstream bool   `cbor:"3,keyasint,omitempty"`
	IsRemoved    bool   `cbor:"4,keyasint,omitempty"`
	// FormerSites may still read what the camera recorded in them.
	FormerSites []string `cbor:"5,keyasint,omitempty"`
	// SiteSince is the cell's time from which the video shows only Site. It is clock.MaxTime while that is unknown.
	SiteSince clock.Time `cbor:"6,keyasint,omitempty"`
	Name      string     `cbor:"7,keyasint,omitempty"`
}

// UserSet has the hub's users who may sign in at a cell.
type UserSet struct {
	// Revision is that of the hub's view. A cell ignores an earlier one, which could undo a revocation.
	Revision int64 `cbor:"Revision"`
	// Users is a list of auth.User, in the JSON in which both clusters store them.
	Users []byte `cbor:"Users"`
}

// GetDigest identifies the users.
func (s UserSet) GetDigest() string { return hex.EncodeToString(HashSecret(string(s.Users))[:16]) }

// FollowRequest opens a stream of the cell's own alerts, updates and gaps.
type FollowRequest struct {
	// Cursor is that of an earlier Batch. Without one, the durable stream starts at the cell's time Since, and the live
	// stream with the alerts that are not stale yet.
	Cursor string     `cbor:"Cursor,omitempty"`
	Since  clock.Time `cbor:"Since,omitempty"`
	// IsLive sends new events before older ones, and the health events of cameras instead of audit entries.
	IsLive bool `cbor:"IsLive,omitempty"`
}

// Batch is one item of a stream.
type Batch struct {
	Events []cluster.Event `cbor:"1,keyasint,omitempty"`
	// Cursor resumes after Events, on any gateway of the same cell.
	Cursor string `cbor:"2,keyasint,omitempty"`
	// Time is the sender's. With IsComplete, the stream has carried every event that the sender had at that time.
	Time       clock.Time `cbor:"3,keyasint,omitempty"`
	IsComplete bool       `cbor:"4,keyasint,omitempty"`
	// SummaryVersion is the current Summary.Version.
	SummaryVersion string `cbor:"5,keyasint,omitempty"`
}

// EncodeMessage returns message in CBOR, after its size as a big-endian uint32.
func EncodeMessage(message any) []byte {
	data, _ := cbor.Marshal(message) // Every message has only field types that CBOR encodes.
	return append(binary.BigEndian.AppendUint32(make([]byte, 0, 4+len(data)), uint32(len(data))), data...)
}

// ReadMessage reads one result of EncodeMessage. It returns io.EOF only at the end of a stream. Its memory follows the
// bytes that arrive, and not the stated size.
func ReadMessage[Message any](input io.Reader) (message Message, err error) {
	var size uint32
	if err := binary.Read(input, binary.BigEndian, &size); err != nil {
		return message, err
	}
	if size > MaxMessageSize {
		return message, fmt.Errorf("a message has %d bytes: the limit is %d", size, MaxMessageSize)
	}
	data, err := io.ReadAll(io.LimitReader(input, int64(size)))
	if err != nil {
		return message, err
	} else if len(data) < int(size) || size == 0 {
		return message, io.ErrUnexpectedEOF
	}
	err = controlclient.Decoder.Unmarshal(data, &message)
	return message, err
}

// HashSecret returns the form in which a cell stores a secret.
func HashSecret(secret string) []byte {
	hash := sha256.Sum256([]byte(secret))
	return hash[:]
}

// GetCursorPrefix returns the start of every cursor of the cell with the given root certificate. A feed's positions are
// times, so without it a cell would resume from another cluster's cursor and skip events.
func GetCursorPrefix(rootCertificate string) string {
	return hex.EncodeToString(HashSecret(rootCertificate)[:4]) + "."
}
