package federation

import (
	"errors"
	"io"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/media"
)

// LiveFramesSuffix follows a camera's path in the API of a cell. The reply is a stream of LiveFrame, which a gateway of
// the hub shares among its viewers.
const LiveFramesSuffix = "/live-frames"

// LiveFrame is a media.Frame.
type LiveFrame struct {
	Time               clock.Time    `cbor:"1,keyasint"`
	PresentationOffset time.Duration `cbor:"2,keyasint,omitempty"`
	IsKeyframe         bool          `cbor:"3,keyasint,omitempty"`
	Data               []byte        `cbor:"4,keyasint"`
	// Parameters is omitted while it is that of the previous frame.
	Parameters *liveParameters `cbor:"5,keyasint,omitempty"`
}

type liveParameters struct {
	Codec media.Codec `cbor:"1,keyasint"`
	VPS   []byte      `cbor:"2,keyasint,omitempty"`
	SPS   []byte      `cbor:"3,keyasint"`
	PPS   []byte      `cbor:"4,keyasint"`
}

// EncodeLiveFrame returns the message of a frame that follows one with the parameters previous, which may be nil.
func EncodeLiveFrame(frame media.Frame, previous *media.Parameters) []byte {
	message := LiveFrame{
		Time: frame.Time, PresentationOffset: frame.PresentationOffset, IsKeyframe: frame.Keyframe, Data: frame.Data,
	}
	if !frame.Parameters.Equal(previous) {
		message.Parameters = new(liveParameters(*frame.Parameters))
	}
	return EncodeMessage(message)
}

// ReadLiveFrames calls handle with each frame of input, until that fails or has an invalid one.
func ReadLiveFrames(input io.Reader, handle func(media.Frame)) error {
	var parameters *media.Parameters
	for {
		message, err := ReadMessage[LiveFrame](input)
		if err != nil {
			return err
		}
		if message.Parameters != nil {
			parameters = new(media.Parameters(*message.Parameters))
		}
		if parameters == nil {
			return errors.New("a live frame precedes its parameter sets")
		}
		handle(media.Frame{
			Time: message.Time, PresentationOffset: message.PresentationOffset, Keyframe: message.IsKeyframe,
			Data: message.Data, Parameters: parameters,
		})
	}
}
