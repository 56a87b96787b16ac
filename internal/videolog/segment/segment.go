// Package segment forwards to media/segment, which new code imports. Delete it once no file imports it.
package segment

import (
	"github.com/faircam/faircam/internal/media"
	"github.com/faircam/faircam/internal/media/segment"
)

// The constants of media/segment.
const (
	KeySize          = segment.KeySize
	CipherOverhead   = segment.CipherOverhead
	MaxBodySize      = segment.MaxBodySize
	MaxHeaderSize    = segment.MaxHeaderSize
	AssumedTimeError = segment.AssumedTimeError
)

//nolint:revive // media/segment documents them.
type (
	Builder               = segment.Builder
	Cipher                = segment.Cipher
	Digest                = segment.Digest
	EvictionRequiredError = segment.EvictionRequiredError
	Header                = segment.Header
	Proof                 = segment.Proof
	Provenance            = segment.Provenance
	Run                   = segment.Run
	Segment               = segment.Segment
)

// The errors of media/segment.
var (
	ErrCorrupt  = segment.ErrCorrupt
	ErrDiskFull = segment.ErrDiskFull
)

// AppendHeader forwards.
func AppendHeader(output []byte, h Header) []byte { return segment.AppendHeader(output, h) }

// ComputeChecksum forwards.
func ComputeChecksum(data []byte) uint32 { return segment.ComputeChecksum(data) }

// ComputeDigest forwards.
func ComputeDigest(s Segment) Digest { return segment.ComputeDigest(s) }

// ComputeProof forwards.
func ComputeProof(s Segment) Proof { return segment.ComputeProof(s) }

// FormatID forwards.
func FormatID(epoch uint32, sequence uint64) string { return segment.FormatID(epoch, sequence) }

// MergeRuns forwards.
func MergeRuns(runs []Run) []Run { return segment.MergeRuns(runs) }

// NewCipher forwards.
func NewCipher(dataKey []byte) (*Cipher, error) { return segment.NewCipher(dataKey) }

// ParseFrames forwards.
func ParseFrames(body []byte) ([]media.Frame, error) { return segment.ParseFrames(body) }

// ParseHeader forwards.
func ParseHeader(data []byte) (Header, []byte, error) { return segment.ParseHeader(data) }

// ParseID forwards.
func ParseID(id string) (epoch uint32, sequence uint64, err error) { return segment.ParseID(id) }
