package evidence

import (
	"archive/zip"
	"crypto/ed25519"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/faircam/faircam/internal/api"
)

func signSample(t testing.TB, seed byte) ([]byte, ed25519.PublicKey) {
	key, digester := ed25519.NewKeyFromSeed(slices.Repeat([]byte{seed}, ed25519.SeedSize)), NewDigester()
	_, _ = digester.Write([]byte("video"))
	signed, err := SignManifest(Manifest{Camera: "gate", Video: Video{File: "a.mp4", Digest: digester.GetDigest()}}, key)
	require.NoError(t, err)
	return signed, key.Public().(ed25519.PublicKey)
}

func TestEveryChangeOfTheManifestFails(t *testing.T) {
	signed, key := signSample(t, 1)
	manifest, err := OpenManifest(signed, key)
	require.NoError(t, err)
	require.Equal(t, "gate", manifest.Camera)
	for index, original := range signed {
		// A flipped bit, the other letter case, a deletion and inserted whitespace.
		for _, replacement := range [][]byte{{original ^ 1}, {original ^ 0x20}, {}, {original, '\n'}} {
			_, err := OpenManifest(slices.Concat(signed[:index], replacement, signed[index+1:]), key)
			require.Error(t, err, "byte %d replaced by %q", index, replacement)
		}
	}
}

func TestManifestOfAnotherKeyFails(t *testing.T) {
	_, key := signSample(t, 1)
	other, _ := signSample(t, 2)
	_, err := OpenManifest(other, key)
	require.ErrorContains(t, err, "another cluster")
}

func TestArchiveWithAnAddedFileFails(t *testing.T) {
	signed, key := signSample(t, 1)
	verifyEntries := func(names ...string) error {
		file, err := os.Create(filepath.Join(t.TempDir(), "export.zip"))
		require.NoError(t, err)
		defer file.Close()
		archive := zip.NewWriter(file)
		for index, name := range names {
			entry, err := CreateEntry(archive, name, sampleTime)
			require.NoError(t, err)
			_, _ = entry.Write([][]byte{[]byte("video"), signed, []byte("other video")}[index])
		}
		require.NoError(t, archive.Close())
		_, err = VerifyArchive(file.Name(), key)
		return err
	}
	require.NoError(t, verifyEntries("a.mp4", "a.manifest.json"))
	require.ErrorContains(t, verifyEntries("a.mp4", "a.manifest.json", "a.mp4"), "3 entries")
	require.ErrorContains(t, verifyEntries("b.mp4", "a.manifest.json"), "renamed")
}

func TestGapsAreTheComplementOfTheVideo(t *testing.T) {
	const length = 12
	getInterval := func(start, end int) api.Interval {
		return api.Interval{Start: time.Unix(int64(start), 0), End: time.Unix(int64(end), 0)}
	}
	rapid.Check(t, func(t *rapid.T) {
		manifest, expected := Manifest{Interval: getInterval(0, length)}, slices.Repeat([]string{"tail"}, length)
		var known []Gap
		for start, end := -3, 0; start < length+3; start = end {
			end = start + rapid.IntRange(1, 6).Draw(t, "gap length")
			if cause := rapid.SampledFrom([]string{"", "a", "b"}).Draw(t, "cause"); cause != "" {
				known = append(known, Gap{Interval: getInterval(start, end), Cause: cause})
				for second := max(start, 0); second < min(end, length); second++ {
					expected[second] = cause
				}
			}
		}
		for second := range length {
			if rapid.Bool().Draw(t, "recorded") {
				manifest.Recorded, expected[second] = append(manifest.Recorded, getInterval(second, second+1)), ""
				for index := slices.Index(expected[:second], "tail"); index >= 0; index = slices.Index(expected[:second], "tail") {
					expected[index] = CauseNotExported
				}
			}
		}
		manifest.SetGaps(known, "tail")
		actual := make([]string, length)
		for _, gap := range manifest.Gaps {
			for second := gap.Start.Unix(); second < gap.End.Unix(); second++ {
				actual[second] += gap.Cause
			}
		}
		require.Equal(t, expected, actual)
	})
}

func FuzzOpenManifest(f *testing.F) {
	signed, key := signSample(f, 1)
	f.Add(signed)
	f.Fuzz(func(t *testing.T, data []byte) {
		_, err := OpenManifest(data, key)
		require.Equal(t, slices.Equal(data, signed), err == nil)
	})
}
