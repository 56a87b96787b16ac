package decode

import (
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/media"
)

// Command is the companion's subcommand that answers each Request with a Reply.
const Command = "decode"

// Request holds consecutive frames of one stream. Its payload is their data in Annex B format.
type Request struct {
	// Decoder identifies the decoder's state, which the first request with this value creates.
	Decoder        uint64         `cbor:"1,keyasint"`
	Codec          media.Codec    `cbor:"2,keyasint"`
	Frames         []RequestFrame `cbor:"3,keyasint"`
	Width          int            `cbor:"4,keyasint"` // of the reply's picture
	Height         int            `cbor:"5,keyasint"`
	SamplingPhase  time.Duration  `cbor:"6,keyasint"`
	LastShown      clock.Time     `cbor:"7,keyasint"` // the previous Reply.LastShown
	ClosedDecoders []uint64       `cbor:"8,keyasint,omitempty"`
}

// RequestFrame describes one frame of a Request.
type RequestFrame struct {
	Size         int        `cbor:"1,keyasint"`
	Presentation clock.Time `cbor:"2,keyasint"`
	// IsReplay marks a frame that only restores the decoder's state. It is never sampled.
	IsReplay bool `cbor:"3,keyasint,omitempty"`
}

// Reply has the Picture.Data of the last sampled picture as its payload, or no payload.
type Reply struct {
	Presentation clock.Time `cbor:"1,keyasint"` // of the payload
	LastShown    clock.Time `cbor:"2,keyasint"` // the presentation time of the last decoded picture
	FailedCount  int        `cbor:"3,keyasint,omitempty"`
	Error        string     `cbor:"4,keyasint,omitempty"` // of the last failed frame
}
