package evidence

import (
	"archive/zip"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"hash"
	"io"
	"os"
	"strings"
)

// Digest is the size and the hash of a file.
type Digest struct {
	Size   int64  `json:"size"`
	SHA256 string `json:"sha256"`
}

// Digester computes the Digest of what is written to it.
type Digester struct {
	hash hash.Hash
	size int64
}

// NewDigester returns the digester of an empty file.
func NewDigester() *Digester { return &Digester{hash: sha256.New()} }

// Write never fails.
func (d *Digester) Write(data []byte) (int, error) {
	d.size += int64(len(data))
	return d.hash.Write(data)
}

// GetDigest returns the digest of the bytes written so far.
func (d *Digester) GetDigest() Digest {
	return Digest{Size: d.size, SHA256: hex.EncodeToString(d.hash.Sum(nil))}
}

// ReadManifest is OpenManifest for a stream.
func ReadManifest(input io.Reader, key ed25519.PublicKey) (Manifest, error) {
	data, err := readDocument(input)
	if err != nil {
		return Manifest{}, err
	}
	return OpenManifest(data, key)
}

func readDocument(input io.Reader) ([]byte, error) {
	data, err := io.ReadAll(io.LimitReader(input, maxManifestSize+1))
	if err != nil {
		return nil, fmt.Errorf("read the manifest: %w", err)
	}
	if len(data) > maxManifestSize {
		return nil, fmt.Errorf("the manifest exceeds the limit of %d bytes", maxManifestSize)
	}
	return data, nil
}

// CheckVideo returns an error unless actual is the digest that the manifest states.
func (m Manifest) CheckVideo(actual Digest) error {
	if actual != m.Video.Digest {
		return fmt.Errorf("the video has %d bytes and SHA-256 %s, but the manifest states %d bytes and %s: it was "+
			"changed or belongs to another export",
			actual.Size, actual.SHA256, m.Video.Size, m.Video.SHA256)
	}
	return nil
}

// VerifyFiles checks a video and its manifest against key.
func VerifyFiles(videoPath, manifestPath string, key ed25519.PublicKey) (Manifest, error) {
	return verifyExport(
		func() (io.ReadCloser, error) { return os.Open(videoPath) },
		func() (io.ReadCloser, error) { return os.Open(manifestPath) }, key)
}

// VerifyArchive checks a downloaded zip file against key. It refuses further entries, which would
// appear to be verified too.
func VerifyArchive(path string, key ed25519.PublicKey) (Manifest, error) {
	archive, err := zip.OpenReader(path)
	if err != nil {
		return Manifest{}, err
	}
	defer archive.Close()
	files := archive.File
	if len(files) != 2 || !strings.HasSuffix(files[0].Name, VideoSuffix) ||
		!strings.HasSuffix(files[1].Name, ManifestSuffix) {
		return Manifest{},
			fmt.Errorf("the %d entries of the archive are not one video and then its manifest: unpack it and verify the manifest",
				len(files))
	}
	manifest, err := verifyExport(files[0].Open, files[1].Open, key)
	if name := manifest.Video.File; err == nil &&
		(files[0].Name != name || files[1].Name != strings.TrimSuffix(name, VideoSuffix)+ManifestSuffix) {
		return Manifest{}, fmt.Errorf("the archive has %q and %q, but its manifest names %q: an entry was renamed",
			files[0].Name, files[1].Name, name)
	}
	if err != nil {
		return manifest, err
	}
	return manifest, checkArchiveLayout(path, files)
}

func verifyExport(openVideo, openManifest func() (io.ReadCloser, error), key ed25519.PublicKey) (Manifest, error) {
	manifestFile, err := openManifest()
	if err != nil {
		return Manifest{}, err
	}
	defer manifestFile.Close()
	manifest, err := ReadManifest(manifestFile, key)
	if err != nil {
		return Manifest{}, err
	}
	return manifest, manifest.checkVideoFile(openVideo)
}

func (m Manifest) checkVideoFile(openVideo func() (io.ReadCloser, error)) error {
	videoFile, err := openVideo()
	if err != nil {
		return err
	}
	defer videoFile.Close()
	digester := NewDigester()
	if _, err := io.Copy(digester, videoFile); err != nil {
		return fmt.Errorf("read the video: %w", err)
	}
	return m.CheckVideo(digester.GetDigest())
}
