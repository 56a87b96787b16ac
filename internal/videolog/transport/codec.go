package transport

import (
	"bytes"

	"github.com/fxamacker/cbor/v2"

	"github.com/faircam/faircam/internal/media/segment"
	"github.com/faircam/faircam/internal/videolog/protocol"
)

// A segment takes eight messages, and each runs after its body has displaced the CPU caches, where reflection is slow
// (journal/recording-cpu.md). This file therefore codes the fields of writes, announcements and their answers itself, in
// the same CBOR as the library. A message with any other field goes to the library.

// The options are constant and valid, so DecMode cannot fail.
var decoder, _ = cbor.DecOptions{MaxArrayElements: protocol.MaxListedHeaders, UTF8: cbor.UTF8DecodeInvalid}.DecMode()

// encodeMessage appends sent to output.
func encodeMessage[T any](output *bytes.Buffer, sent *message[T]) error {
	encoded := appendHead(appendHead(output.AvailableBuffer(), majorArray, 2), majorUnsigned, sent.ID)
	isEncoded := false
	switch value := any(&sent.Value).(type) {
	case *protocol.Request:
		encoded, isEncoded = appendRequest(encoded, *value)
	case *protocol.Response:
		encoded, isEncoded = appendResponse(encoded, *value)
	}
	if !isEncoded {
		return cbor.MarshalToBuffer(sent, output)
	}
	output.Write(encoded)
	return nil
}

// decodeMessage reads the first message of data into received, which is zero, and returns the bytes after it.
func decodeMessage[T any](data []byte, received *message[T]) (rest []byte, err error) {
	input := itemReader{data: data}
	input.require(input.readHead(majorArray) == 2)
	received.ID = input.readHead(majorUnsigned)
	switch value := any(&received.Value).(type) {
	case *protocol.Request:
		readRequest(&input, value)
	case *protocol.Response:
		readResponse(&input, value)
	}
	if !input.hasFailed {
		return input.data, nil
	}
	*received = message[T]{}
	return decoder.UnmarshalFirst(data, received)
}

// appendRequest clears each field that it has encoded, and so finds out whether any other is set.
func appendRequest(output []byte, request protocol.Request) (_ []byte, isComplete bool) {
	fields := beginMap(output)
	appendInteger(fields.addKey(1), takeValue(&request.Kind))
	if request.Camera != "" {
		appendString(fields.addKey(2), majorText, takeValue(&request.Camera))
	}
	addInteger(&fields, 3, takeValue(&request.Epoch))
	addInteger(&fields, 4, takeValue(&request.Incarnation))
	if watermark := takeValue(&request.Watermark); watermark != (protocol.Watermark{}) {
		fields.output = appendHead(*fields.addKey(5), majorArray, 3)
		appendInteger(&fields.output, watermark.Sequence)
		appendInteger(&fields.output, watermark.Start)
		appendInteger(&fields.output, watermark.End)
	}
	if takeValue(&request.Unfenced) {
		fields.output = appendHead(*fields.addKey(6), majorSimple, simpleTrue)
	}
	if len(request.Digest) > 0 {
		appendString(fields.addKey(12), majorBytes, takeValue(&request.Digest))
	}
	if provenance := &request.Provenance; *provenance != (segment.Provenance{}) {
		nested := beginMap(*fields.addKey(14))
		addInteger(&nested, 1, takeValue(&provenance.SourceStart))
		addInteger(&nested, 2, takeValue(&provenance.NextHash))
		addInteger(&nested, 3, takeValue(&provenance.NextEarliest))
		addInteger(&nested, 4, takeValue(&provenance.NextLatest))
		fields.output = nested.output
	}
	addInteger(&fields, 16, takeValue(&request.StoredChecksum))
	request.Segment = segment.Segment{}
	return fields.output, hasOnlyZeroBytes(&request)
}

func readRequest(input *itemReader, request *protocol.Request) {
	for keys := input.beginMap(); keys.readNext(input); {
		switch keys.current {
		case 1:
			readInteger(input, &request.Kind)
		case 2:
			request.Camera = string(input.readString(majorText))
		case 3:
			readInteger(input, &request.Epoch)
		case 4:
			readInteger(input, &request.Incarnation)
		case 5:
			input.require(input.readHead(majorArray) == 3)
			readInteger(input, &request.Watermark.Sequence)
			readInteger(input, &request.Watermark.Start)
			readInteger(input, &request.Watermark.End)
		case 6:
			request.Unfenced = input.readTrue()
		case 12:
			request.Digest = bytes.Clone(input.readString(majorBytes))
		case 14:
			readProvenance(input, &request.Provenance)
		case 16:
			readInteger(input, &request.StoredChecksum)
		default:
			input.require(false)
		}
	}
}

func readProvenance(input *itemReader, provenance *segment.Provenance) {
	for keys := input.beginMap(); keys.readNext(input); {
		switch keys.current {
		case 1:
			readInteger(input, &provenance.SourceStart)
		case 2:
			readInteger(input, &provenance.NextHash)
		case 3:
			readInteger(input, &provenance.NextEarliest)
		case 4:
			readInteger(input, &provenance.NextLatest)
		default:
			input.require(false)
		}
	}
}

func appendResponse(output []byte, response protocol.Response) (_ []byte, isComplete bool) {
	fields := beginMap(output)
	appendInteger(fields.addKey(1), takeValue(&response.Status))
	addInteger(&fields, 3, takeValue(&response.Incarnation))
	response.Segment = segment.Segment{}
	return fields.output, hasOnlyZeroBytes(&response)
}

func readResponse(input *itemReader, response *protocol.Response) {
	for keys := input.beginMap(); keys.readNext(input); {
		switch keys.current {
		case 1:
			readInteger(input, &response.Status)
		case 3:
			readInteger(input, &response.Incarnation)
		default:
			input.require(false)
		}
	}
}
