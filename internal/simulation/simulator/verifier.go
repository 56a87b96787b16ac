package simulator

import (
	"fmt"

	"github.com/faircam/faircam/internal/simulation/content"
	"github.com/faircam/faircam/internal/simulation/marker"
)

// Verifier checks recorded frames. It is safe for concurrent use. It must run on the same CPU
// architecture as the simulator, because floating-point rounding affects the rendered picture.
type Verifier struct {
	generator *content.Generator
}

// NewVerifier returns a verifier for the frames of simulators with the given seed.
func NewVerifier(seed uint64) *Verifier { return &Verifier{generator: content.NewGenerator(seed)} }

// VerifyFrame checks that frameData, in the format of media.Frame.Data, is byte for byte a frame
// of the camera cameraID, and returns its marker. A keyframe's SPS and PPS may be absent. The first
// call for each picture size and station renders the picture, which takes up to about a second.
func (v *Verifier) VerifyFrame(cameraID string, frameData []byte) (marker.Marker, error) {
	frameMarker, err := v.generator.VerifyFrame(frameData)
	if err == nil && frameMarker.CameraHash != marker.HashCameraID(cameraID) {
		err = fmt.Errorf("frame %d belongs to a camera other than %s", frameMarker.Sequence, cameraID)
	}
	return frameMarker, err
}
