package onnx

import (
	"google.golang.org/protobuf/encoding/protowire"
)

// message is an encoded protocol buffer. ONNX's schema is stable, and few of its fields are needed here.
type message []byte

// field is one occurrence of a field.
type field struct {
	number   protowire.Number
	encoded  []byte  // with its tag
	contents message // of a length-delimited field
	integer  int64   // of a varint field
}

// listFields returns the fields before the first syntax error. ONNX Runtime reports that error.
func (m message) listFields() (fields []field) {
	for len(m) > 0 {
		number, wireType, size := protowire.ConsumeField(m)
		if size < 0 {
			break
		}
		next, value := field{number: number, encoded: m[:size]}, m[protowire.SizeTag(number):]
		switch wireType {
		case protowire.BytesType:
			next.contents, _ = protowire.ConsumeBytes(value)
		case protowire.VarintType:
			integer, _ := protowire.ConsumeVarint(value)
			next.integer = int64(integer)
		}
		fields, m = append(fields, next), m[size:]
	}
	return fields
}

// listAll returns each occurrence of the field at the end of a path of nested field numbers.
func (m message) listAll(path ...protowire.Number) (found []field) {
	for _, candidate := range m.listFields() {
		if candidate.number == path[0] && len(path) == 1 {
			found = append(found, candidate)
		} else if candidate.number == path[0] {
			found = append(found, candidate.contents.listAll(path[1:]...)...)
		}
	}
	return found
}

// getFirst returns the first result of listAll, or the zero value.
func (m message) getFirst(path ...protowire.Number) field {
	return append(m.listAll(path...), field{})[0]
}

func (m message) getText(number protowire.Number) string { return string(m.getFirst(number).contents) }

// replaceAll returns m with replace applied to each message at path. A nil result removes the field.
func (m message) replaceAll(replace func(message) message, path ...protowire.Number) message {
	if len(path) == 0 {
		return replace(m)
	}
	output := message{}
	for _, candidate := range m.listFields() {
		if candidate.number != path[0] {
			output = append(output, candidate.encoded...)
		} else if contents := candidate.contents.replaceAll(replace, path[1:]...); contents != nil {
			output = output.appendBytes(path[0], contents)
		}
	}
	return output
}

func (m message) appendBytes(number protowire.Number, contents []byte) message {
	return protowire.AppendBytes(protowire.AppendTag(m, number, protowire.BytesType), contents)
}

func (m message) appendIntegers(number protowire.Number, values ...int64) message {
	for _, value := range values {
		m = protowire.AppendVarint(protowire.AppendTag(m, number, protowire.VarintType), uint64(value))
	}
	return m
}
