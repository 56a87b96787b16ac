package evidence

import (
	"archive/zip"
	"cmp"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	"github.com/faircam/faircam/internal/api"
)

const (
	// CaseManifestName is the last entry of a case's zip file. Each other entry is one camera's video.
	CaseManifestName = "case" + ManifestSuffix
	caseFormat       = "faircam-case/1"
)

// ErrNotCase means that a zip file does not end with CaseManifestName, or that a manifest is not that of a case.
var ErrNotCase = errors.New("the archive is not a case")

// Case describes the export of one interval of several cameras. It is signed as a Manifest is.
type Case struct {
	Format string `json:"format"`
	api.Interval
	// Cameras has an empty Video for each camera that recorded nothing in the interval.
	Cameras        []Manifest `json:"cameras"`
	KeyFingerprint string     `json:"key_fingerprint"`
}

// SignCase returns the manifest file of a case.
func SignCase(exported Case, key ed25519.PrivateKey) ([]byte, error) {
	exported.Format, exported.KeyFingerprint = caseFormat, GetFingerprint(key.Public().(ed25519.PublicKey))
	for index := range exported.Cameras {
		exported.Cameras[index].Format, exported.Cameras[index].KeyFingerprint = format, exported.KeyFingerprint
	}
	return signDocument(exported, key)
}

// VerifyCase checks that a zip file has exactly the videos that key signed.
func VerifyCase(path string, key ed25519.PublicKey) (verified Case, err error) {
	archive, err := zip.OpenReader(path)
	if err != nil {
		return Case{}, err
	}
	defer archive.Close()
	last := len(archive.File) - 1
	if last < 0 || archive.File[last].Name != CaseManifestName {
		return Case{}, ErrNotCase
	}
	manifestFile, err := archive.File[last].Open()
	if err != nil {
		return Case{}, err
	}
	defer manifestFile.Close()
	data, err := readDocument(manifestFile)
	if err := cmp.Or(err, verifyDocument(data, key, caseFormat), json.Unmarshal(data, &verified)); err != nil {
		return Case{}, err
	}
	recorded := slices.DeleteFunc(slices.Clone(verified.Cameras), func(camera Manifest) bool {
		return camera.Video.File == ""
	})
	if !slices.EqualFunc(recorded, archive.File[:last], func(camera Manifest, file *zip.File) bool {
		return camera.Video.File == file.Name
	}) {
		return Case{}, fmt.Errorf("the archive's %d videos are not the %d that its manifest names, in that order", last,
			len(recorded))
	}
	for index, camera := range recorded {
		if err := camera.checkVideoFile(archive.File[index].Open); err != nil {
			return Case{}, fmt.Errorf("%s: %w", camera.Video.File, err)
		}
	}
	return verified, checkArchiveLayout(path, archive.File)
}

// VerifyUnpackedCase checks a case's manifest against key, and the videos that it names in the same directory.
func VerifyUnpackedCase(manifestPath string, key ed25519.PublicKey) (verified Case, err error) {
	manifestFile, err := os.Open(manifestPath)
	if err != nil {
		return Case{}, err
	}
	defer manifestFile.Close()
	data, err := readDocument(manifestFile)
	if err != nil {
		return Case{}, err
	}
	if json.Unmarshal(data, &verified) != nil || verified.Format != caseFormat {
		return Case{}, ErrNotCase
	}
	if err := verifyDocument(data, key, caseFormat); err != nil {
		return Case{}, err
	}
	for _, camera := range verified.Cameras {
		if camera.Video.File == "" {
			continue
		}
		videoPath := filepath.Join(filepath.Dir(manifestPath), camera.Video.File)
		if err := camera.checkVideoFile(func() (io.ReadCloser, error) { return os.Open(videoPath) }); err != nil {
			return Case{}, fmt.Errorf("%s: %w", camera.Video.File, err)
		}
	}
	return verified, nil
}
