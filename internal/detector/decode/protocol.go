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
	Decoder uint64         `cbor:"1,keyasint"`
	Codec   media.Codec    `cbor:"2,keyasint"`
	Frames  []RequestFrame `cbor:"3,keyasint"`
	Width   int            `cbor:"4,keyasint"` // of the reply's picture
	Height  int            `cbor:"5,keyasint"`
	// NeedsPicture asks for the last picture that the decoder outputs during the request.
	NeedsPicture   bool     `cbor:"6,keyasint,omitempty"`
	ClosedDecoders []uint64 `cbor:"8,keyasint,omitempty"`
}

// RequestFrame describes one frame of a Request.
type RequestFrame struct {
	Size         int        `cbor:"1,keyasint"`
	Presentation clock.Time `cbor:"2,keyasint"`
}

// Reply has the Picture.Data of the requested picture as its payload, or no payload.
type Reply struct {
	Presentation clock.Time    `cbor:"1,keyasint"`           // of the payload
	CPUTime      time.Duration `cbor:"2,keyasint"`           // that the companion has used since its previous reply
	Error        string        `cbor:"4,keyasint,omitempty"` // of the last failed frame
}
