package transport

import (
	"bytes"
	"reflect"
	"testing"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/faircam/faircam/internal/media/segment"
	"github.com/faircam/faircam/internal/videolog/protocol"
)

// fillFields sets about a fifth of the transmitted scalar fields, including those that are added later.
func fillFields(t *rapid.T, value reflect.Value) {
	if value.Kind() != reflect.Struct && rapid.IntRange(0, 4).Draw(t, "isZero") != 4 {
		return
	}
	switch {
	case value.Kind() == reflect.Struct:
		for field, fieldValue := range value.Fields() {
			if field.IsExported() && field.Tag.Get("cbor") != "-" {
				fillFields(t, fieldValue)
			}
		}
	case value.CanUint():
		value.SetUint(rapid.Uint64().Draw(t, "unsigned"))
	case value.CanInt():
		value.SetInt(rapid.Int64().Draw(t, "signed"))
	case value.Kind() == reflect.Bool:
		value.SetBool(true)
	case value.Kind() == reflect.String:
		value.SetString(rapid.String().Draw(t, "text"))
	case value.Kind() == reflect.Slice:
		value.Set(reflect.MakeSlice(value.Type(), 1, 1))
		fillFields(t, value.Index(0))
	case value.Kind() == reflect.Pointer:
		value.Set(reflect.New(value.Type().Elem()))
	}
}

func checkCodec[T any](t *rapid.T, sent message[T]) {
	fillFields(t, reflect.ValueOf(&sent).Elem())
	libraryEncoding, err := cbor.Marshal(sent)
	require.NoError(t, err)
	var encoded bytes.Buffer
	require.NoError(t, encodeMessage(&encoded, &sent))
	var expected, actual message[T]
	require.NoError(t, decoder.Unmarshal(libraryEncoding, &expected))
	require.NoError(t, decoder.Unmarshal(encoded.Bytes(), &actual))
	require.Equal(t, expected, actual)

	data := append(encoded.Bytes(), "next"...)
	for range rapid.IntRange(0, 2).Draw(t, "changeCount") {
		data[rapid.IntRange(0, len(data)-1).Draw(t, "offset")] = rapid.Byte().Draw(t, "byte")
	}
	if rapid.Bool().Draw(t, "isTruncated") {
		data = data[:rapid.IntRange(0, len(data)).Draw(t, "size")]
	}
	var received, reference message[T]
	rest, err := decodeMessage(data, &received)
	expectedRest, expectedErr := decoder.UnmarshalFirst(data, &reference)
	require.Equal(t, expectedErr, err)
	require.Equal(t, expectedRest, rest)
	require.Equal(t, reference, received)
}

func buildWriteRequest() protocol.Request {
	return protocol.Request{
		Kind: protocol.KindWrite, Camera: "entrance", Epoch: 1 << 30, Incarnation: 1 << 63, Unfenced: true,
		Watermark: protocol.Watermark{Sequence: 300, Start: 1 << 60, End: 1 << 61}, Digest: make([]byte, 48), StoredChecksum: 9,
		Provenance: segment.Provenance{SourceStart: 1, NextHash: 70000, NextEarliest: 24, NextLatest: 23},
	}
}

func TestCodecAgreesWithTheLibraryOnAnyMessageAndAnyDamage(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		checkCodec(t, message[protocol.Request]{})
		checkCodec(t, message[protocol.Request]{Value: buildWriteRequest()})
		checkCodec(t, message[protocol.Response]{})
	})
}

func TestWriteAndItsAnswerBypassTheLibrary(t *testing.T) {
	encoded, isComplete := appendRequest(nil, buildWriteRequest())
	require.True(t, isComplete)
	input, request := itemReader{data: encoded}, protocol.Request{}
	readRequest(&input, &request)
	require.False(t, input.hasFailed)
	require.Equal(t, buildWriteRequest(), request)

	sent := protocol.Response{Status: protocol.StatusOK, Incarnation: 1 << 63}
	encoded, isComplete = appendResponse(nil, sent)
	require.True(t, isComplete)
	input, response := itemReader{data: encoded}, protocol.Response{}
	readResponse(&input, &response)
	require.False(t, input.hasFailed)
	require.Equal(t, sent, response)
}
