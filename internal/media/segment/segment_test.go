package segment

import (
	"bytes"
	"crypto/rand"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/bufferpool"
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/media"
)

func buildTestSegment() (Segment, []media.Frame) {
	parameters := &media.Parameters{Codec: media.H264, SPS: []byte{0x67, 1}, PPS: []byte{0x68, 2}}
	var builder Builder
	var frames []media.Frame
	for index := range 5 {
		frames = append(frames, media.Frame{
			Time: clock.Time(100 + 10*index), PresentationOffset: -3, Keyframe: index == 1, Parameters: parameters,
			Data: media.AppendNALUnit(nil, bytes.Repeat([]byte{byte(index + 1)}, 700)),
		})
		builder.AddFrame(frames[index])
	}
	built := builder.Finish("camera", clock.Interval{Start: 100, End: 150})
	built.Epoch, built.Sequence, built.Watermark = 2, 7, 5
	return built, frames
}

func TestVerifyAndEncryptRefusesChangedBody(t *testing.T) {
	built, _ := buildTestSegment()
	expectedBody := bytes.Clone(built.Body.Bytes)
	cipher, err := NewCipher(make([]byte, KeySize))
	require.NoError(t, err)

	built.Body.Bytes[100] ^= 1
	require.ErrorIs(t, cipher.VerifyAndEncrypt(&built), ErrCorrupt)
	require.False(t, built.Encrypted)

	built.Body.Bytes[100] ^= 1
	require.NoError(t, cipher.VerifyAndEncrypt(&built))
	require.True(t, built.Encrypted)
	require.NoError(t, cipher.Decrypt(&built))
	require.Equal(t, expectedBody, built.Body.Bytes)
}

func TestSegmentRoundTrip(t *testing.T) {
	built, frames := buildTestSegment()
	require.Equal(t, clock.Time(110), built.FirstKeyframe)
	cipher, err := NewCipher(make([]byte, KeySize))
	require.NoError(t, err)
	cipher.Encrypt(&built)
	require.False(t, bytes.Contains(built.Body.Bytes, frames[0].Data))

	header, rest, err := ParseHeader(append(AppendHeader(nil, built.Header), "rest"...))
	require.NoError(t, err)
	require.Equal(t, built.Header, header)
	require.Equal(t, "rest", string(rest))

	built.Watermark++
	require.NoError(t, cipher.Verify(built))
	require.NoError(t, cipher.Decrypt(&built))
	require.Equal(t, built.CRC32C, ComputeChecksum(built.Body.Bytes))
	parsed, err := ParseFrames(built.Body.Bytes)
	require.NoError(t, err)
	require.Equal(t, frames, parsed)
}

func TestBuilderJoinsFramesAcrossChunks(t *testing.T) {
	var builder Builder
	parameters := &media.Parameters{Codec: media.H264}
	for firstSize := builderChunkSize - 80; firstSize <= builderChunkSize; firstSize++ {
		var frames []media.Frame
		for _, size := range []int{firstSize, 3 * builderChunkSize} {
			frame := media.Frame{Parameters: parameters, Data: make([]byte, size)}
			_, _ = rand.Read(frame.Data)
			frames = append(frames, frame)
			builder.AddFrame(frame)
		}
		built := builder.Finish("camera", clock.Interval{})
		require.NoError(t, verifyChecksum(built))
		parsed, err := ParseFrames(built.Body.Bytes)
		require.NoError(t, err)
		require.Equal(t, frames, parsed)
		built.Body.Release()
	}
}

func TestBuilderRetainsTheBuffersOfFramesUntilItFinishes(t *testing.T) {
	var builder Builder
	var frames []media.Frame
	parameters, initialBytes := &media.Parameters{Codec: media.H264}, bufferpool.GetUsedBytes()
	for index, size := range []int{1 << 20, 100, 1 << 20, 1 << 20, builderChunkSize, 1 << 20} {
		frames = append(frames, media.Frame{Parameters: parameters, Data: bytes.Repeat([]byte{byte(index)}, size)})
		frame := frames[index]
		if size == 1<<20 {
			frame = frame.RetainData()
		}
		usedBytes := bufferpool.GetUsedBytes()
		builder.AddFrame(frame)
		frame.Buffer.Release()
		require.Contains(t, []int64{0, builderChunkSize}, bufferpool.GetUsedBytes()-usedBytes)
	}
	built := builder.Finish("camera", clock.Interval{})
	require.NoError(t, verifyChecksum(built))
	parsed, err := ParseFrames(built.Body.Bytes)
	require.NoError(t, err)
	require.Equal(t, frames, parsed)
	built.Body.Release()
	require.Equal(t, initialBytes, bufferpool.GetUsedBytes())
}

func TestDecryptRejectsChangedSegments(t *testing.T) {
	cipher, _ := NewCipher(make([]byte, KeySize))
	for name, change := range map[string]func(*Segment){
		"body":       func(s *Segment) { s.Body.Bytes[40] ^= 1 },
		"truncated":  func(s *Segment) { s.Body.Bytes = s.Body.Bytes[:5] },
		"camera":     func(s *Segment) { s.Camera = "other" },
		"sequence":   func(s *Segment) { s.Sequence++ },
		"start":      func(s *Segment) { s.Start++ },
		"time error": func(s *Segment) { s.TimeErrorMillis++ },
		"flag":       func(s *Segment) { s.Encrypted = false },
	} {
		built, _ := buildTestSegment()
		cipher.Encrypt(&built)
		change(&built)
		require.ErrorIs(t, cipher.Verify(built), ErrCorrupt, name)
		require.ErrorIs(t, cipher.Decrypt(&built), ErrCorrupt, name)
	}
}

func TestHeaderHasVersionTwoOnlyWithATimeError(t *testing.T) {
	built, _ := buildTestSegment()
	require.EqualValues(t, versionWithoutTimeError, AppendHeader(nil, built.Header)[0])
	require.Equal(t, AssumedTimeError, built.GetTimeError())

	built.SetTimeError(1500 * time.Microsecond)
	encoded := AppendHeader(nil, built.Header)
	header, rest, err := ParseHeader(append(encoded, "rest"...))
	require.NoError(t, err)
	require.Equal(t, built.Header, header)
	require.Equal(t, "rest", string(rest))
	require.Equal(t, 2*time.Millisecond, header.GetTimeError())
	_, _, err = ParseHeader(encoded[:len(encoded)-1])
	require.ErrorIs(t, err, ErrCorrupt)
}

func TestParseIDAcceptsOnlyTheCanonicalForm(t *testing.T) {
	epoch, sequence, err := ParseID("3-42")
	require.NoError(t, err)
	require.Equal(t, "3-42", FormatID(epoch, sequence))
	for _, id := range []string{"", "3", "3-42x", "03-42", "-3-42"} {
		_, _, err := ParseID(id)
		require.Error(t, err, id)
	}
}

func FuzzParseSegment(f *testing.F) {
	built, _ := buildTestSegment()
	f.Add(append(AppendHeader(nil, built.Header), built.Body.Bytes...))
	f.Fuzz(func(t *testing.T, data []byte) {
		header, body, err := ParseHeader(data)
		if err != nil {
			return
		}
		frames, err := ParseFrames(body)
		if err != nil || len(frames) == 0 {
			return
		}
		encoded := appendPreamble(AppendHeader(nil, header), frames[0].Parameters)
		for _, frame := range frames {
			encoded = append(appendFrameHeader(encoded, frame), frame.Data...)
			for nalUnit := range media.NALUnits(frame.Data) {
				require.NotEmpty(t, nalUnit)
			}
		}
		require.Len(t, encoded, len(data))
	})
}

// BenchmarkVerify measures the standard library's decryption when built with -tags purego.
func BenchmarkVerify(b *testing.B) {
	const size = 500_000
	cipher, _ := NewCipher(make([]byte, KeySize))
	encrypted := Segment{Header: Header{Size: size}, Body: bufferpool.Get(size)}
	cipher.Encrypt(&encrypted)
	b.SetBytes(size)
	for b.Loop() {
		require.NoError(b, cipher.Verify(encrypted))
	}
}
