package evidence

import (
	"archive/zip"
	"bytes"
	"crypto/ed25519"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var sampleTime = time.Unix(1_800_000_001, 5)

func packSample(t *testing.T, manifestName string, manifest []byte) []byte {
	var packed bytes.Buffer
	archive := zip.NewWriter(&packed)
	for index, name := range []string{"a.mp4", manifestName} {
		// The entries of the first release have different times.
		entry, err := CreateEntry(archive, name, sampleTime.Add(time.Duration(index)*time.Minute))
		require.NoError(t, err)
		_, _ = entry.Write([][]byte{[]byte("video"), manifest}[index])
	}
	require.NoError(t, archive.Close())
	return packed.Bytes()
}

func TestEveryChangeOfAnArchiveFails(t *testing.T) {
	signed, key := signSample(t, 1)
	manifest, err := OpenManifest(signed, key)
	require.NoError(t, err)
	signedCase, err := SignCase(Case{Cameras: []Manifest{manifest}},
		ed25519.NewKeyFromSeed(slices.Repeat([]byte{1}, ed25519.SeedSize)))
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "export.zip")
	for name, content := range map[string][]byte{"a" + ManifestSuffix: signed, CaseManifestName: signedCase} {
		verifyBytes := func(parts ...[]byte) (err error) {
			require.NoError(t, os.WriteFile(path, slices.Concat(parts...), 0o600))
			if name == CaseManifestName {
				_, err = VerifyCase(path, key)
			} else {
				_, err = VerifyArchive(path, key)
			}
			return err
		}
		packed := packSample(t, name, content)
		require.NoError(t, verifyBytes(packed))
		require.Error(t, verifyBytes(packed, []byte("appended")))
		require.Error(t, verifyBytes([]byte("prepended"), packed))
		for index, original := range packed {
			require.Error(t, verifyBytes(packed[:index], []byte{original ^ 1}, packed[index+1:]), "byte %d of %s", index, name)
		}
	}
}

// If archive/zip changes its output, checkArchiveLayout must go on accepting the exports of earlier releases.
func TestArchiveLayoutIsThatOfEarlierReleases(t *testing.T) {
	computeChecksum := func(mebibyteCount int) uint32 {
		checksum, block := crc32.New(crc32.MakeTable(crc32.Castagnoli)), make([]byte, 1<<20)
		archive := zip.NewWriter(checksum)
		entry, err := CreateEntry(archive, "a.mp4", sampleTime)
		require.NoError(t, err)
		for range mebibyteCount {
			_, _ = entry.Write(block)
		}
		entry, err = CreateEntry(archive, "a"+ManifestSuffix, sampleTime)
		require.NoError(t, err)
		_, _ = io.WriteString(entry, "{}")
		require.NoError(t, archive.Close())
		return checksum.Sum32()
	}
	require.Equal(t, []uint32{0xadaf3d87, 0x2d94b93e}, []uint32{computeChecksum(1), computeChecksum(4097)})
}
