// Package evidence defines an export of video that can be verified offline: an MP4 file and a
// manifest that the cluster has signed. docs/console.md specifies the format.
package evidence

import (
	"bytes"
	"crypto/ed25519"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/api"
)

// The two files of an export share a name and differ in these suffixes.
const (
	VideoSuffix    = ".mp4"
	ManifestSuffix = ".manifest.json"
)

// Causes of video that an export lacks although the recording may have no gap there.
const (
	CauseNotYetAcknowledged = "not_yet_acknowledged"
	CauseCodecChanged       = "codec_changed"
	CauseNotAdmitted        = "not_admitted"
	CauseNotExported        = "not_exported"
)

const (
	format = "faircam-evidence/1"
	// maskedFormat keeps a verifier that cannot show masks from passing masked video as the camera's own.
	maskedFormat    = "faircam-masked-evidence/1"
	maxManifestSize = 256 << 20
	trailerFormat   = "  \"signature\": \"%x\"\n}\n"
)

var trailerPattern = regexp.MustCompile(`^  "signature": "([0-9a-f]{128})"\n}\n$`)

// Manifest describes one export. Recorded and Gaps together cover [Start, End) exactly.
type Manifest struct {
	Format     string `json:"format"`
	Camera     string `json:"camera"`
	CameraName string `json:"camera_name"`
	Site       string `json:"site"`
	api.Interval
	Video Video `json:"video"`
	// Masks is set if Video was encoded again with them. Original is then the unmasked export of the same interval.
	Masks    []api.Mask `json:"masks,omitempty"`
	Original Video      `json:"original,omitzero"`
	// Recorded is the video in the file.
	Recorded []api.Interval `json:"recorded"`
	Gaps     []Gap          `json:"gaps"`
	// Unverified is the video in the file whose pictures may be damaged, because the camera may have discarded frames.
	Unverified []api.Interval `json:"unverified,omitempty"`
	// FromSDCard is the video in the file that was read later from the camera's own recording.
	FromSDCard []CardVideo `json:"from_sd_card,omitempty"`
	ExportedAt time.Time   `json:"exported_at"`
	ExportedBy string      `json:"exported_by"`
	Gateway    string      `json:"gateway"`
	// KeyFingerprint helps to find the right key. Verification never relies on it.
	KeyFingerprint string `json:"key_fingerprint"`
}

// Video identifies the MP4 file.
type Video struct {
	File string `json:"file"`
	Digest
	// FirstFrameTime is the capture time of media time zero.
	FirstFrameTime time.Time `json:"first_frame_time"`
}

// CardVideo is an interval whose frames were captured up to TimeErrorMillis before their times.
type CardVideo struct {
	api.Interval
	TimeErrorMillis int64 `json:"time_error_ms"`
}

// Gap is an interval that the video lacks.
type Gap struct {
	api.Interval
	Cause   string `json:"cause"`
	Message string `json:"message,omitempty"`
}

// SignManifest returns the manifest file. It is JSON whose last two lines hold the Ed25519 signature
// of every byte before them.
func SignManifest(manifest Manifest, key ed25519.PrivateKey) ([]byte, error) {
	manifest.Format, manifest.KeyFingerprint = format, GetFingerprint(key.Public().(ed25519.PublicKey))
	if len(manifest.Masks) > 0 {
		manifest.Format = maskedFormat
	}
	return signDocument(manifest, key)
}

func signDocument(manifest any, key ed25519.PrivateKey) ([]byte, error) {
	encoded, err := json.MarshalIndent(manifest, "", "  ")
	if err != nil {
		return nil, fmt.Errorf("encode the manifest: %w", err)
	}
	signed := append(bytes.TrimSuffix(encoded, []byte("\n}")), ",\n"...)
	return fmt.Appendf(signed, trailerFormat, ed25519.Sign(key, signed)), nil
}

// OpenManifest returns the content of a manifest file if key signed exactly these bytes.
func OpenManifest(data []byte, key ed25519.PublicKey) (manifest Manifest, err error) {
	if err := verifyDocument(data, key, format, maskedFormat); err != nil {
		return manifest, err
	}
	err = json.Unmarshal(data, &manifest)
	return manifest, err
}

func verifyDocument(data []byte, key ed25519.PublicKey, formats ...string) error {
	signedSize := max(len(data)-len(fmt.Sprintf(trailerFormat, make([]byte, ed25519.SignatureSize))), 0)
	trailer := trailerPattern.FindSubmatch(data[signedSize:])
	if trailer == nil {
		return errors.New("the manifest does not end with its signature: it was changed, truncated or saved by an editor")
	}
	signature, _ := hex.DecodeString(string(trailer[1])) // the pattern admits only hex digits
	var manifest Manifest
	decodeError := json.Unmarshal(data, &manifest)
	if !ed25519.Verify(key, data[:signedSize], signature) {
		if decodeError == nil && manifest.KeyFingerprint != GetFingerprint(key) {
			return fmt.Errorf(
				"the manifest is not signed by key %s and names key %.80q: it was changed or is from another cluster",
				GetFingerprint(key), manifest.KeyFingerprint)
		}
		return errors.New("the manifest does not match its signature: it was changed after the export")
	}
	if decodeError != nil || !slices.Contains(formats, manifest.Format) {
		return fmt.Errorf("the manifest has format %q, expected %q: use a newer faircam", manifest.Format, formats[0])
	}
	return nil
}
