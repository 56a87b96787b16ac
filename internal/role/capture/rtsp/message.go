package rtsp

import (
	"bytes"
	"encoding/binary"
	"net/textproto"
	"slices"
	"strconv"
	"strings"

	"github.com/bluenviron/gortsplib/v5/pkg/base"

	"github.com/faircam/faircam/internal/cluster"
)

const (
	interleavedMagic      = '$'
	interleavedHeaderSize = 4
	maxHeaderSize         = 16 << 10
	maxBodySize           = 64 << 10
)

// message is one item of an RTSP connection. Without packet, response or request it is to be ignored.
type message struct {
	channel   int
	packet    []byte // points into the read buffer
	response  *response
	request   *cameraRequest
	isUnknown bool // a byte that starts no message
}

// cameraRequest is a request from the camera, such as an OPTIONS that checks whether the client is alive.
type cameraRequest struct {
	method   base.Method
	sequence string
}

type response struct {
	status base.StatusCode
	header textproto.MIMEHeader
	body   string
}

// parseMessage decodes the message at the start of data. A size of zero means that it is incomplete.
func parseMessage(data []byte) (parsed message, size int, err error) {
	switch {
	case len(data) == 0:
		return message{}, 0, nil
	case data[0] == interleavedMagic:
		if len(data) < interleavedHeaderSize {
			return message{}, 0, nil
		}
		size = interleavedHeaderSize + int(binary.BigEndian.Uint16(data[2:]))
		if len(data) < size {
			return message{}, 0, nil
		}
		return message{channel: int(data[1]), packet: data[interleavedHeaderSize:size]}, size, nil
	case data[0] <= ' ': // a line ending or NUL that Content-Length did not count
		return message{}, 1, nil
	default:
		return parseTextMessage(data)
	}
}

// moveEmbeddedPacketFirst handles a camera that writes a packet in the middle of a text message. It reorders data in
// place, and returns false while that packet is incomplete.
func moveEmbeddedPacketFirst(data []byte) bool {
	if len(data) == 0 || data[0] == interleavedMagic {
		return true
	}
	if isStart, isCertain := matchTextStart(data); !isStart || !isCertain {
		return true
	}
	for start := range min(len(data)-interleavedHeaderSize, maxHeaderSize) {
		// Text has no control character below the tab.
		if data[start] != interleavedMagic || data[start+1] >= '\t' || data[start+interleavedHeaderSize]>>6 != rtpVersion {
			continue
		}
		if _, textSize, _ := parseTextMessage(data[:start]); textSize > 0 {
			break
		}
		_, size, _ := parseMessage(data[start:])
		copy(data, slices.Concat(data[start:start+size], data[:start]))
		return size > 0
	}
	return true
}

// parseTextMessage accepts bare line feeds, any letter case and lines that are not header fields.
func parseTextMessage(data []byte) (parsed message, size int, err error) {
	if isStart, isCertain := matchTextStart(data); !isCertain {
		return message{}, 0, nil
	} else if !isStart {
		return message{isUnknown: true}, 1, nil
	}
	headerSize := findHeaderEnd(data[:min(len(data), maxHeaderSize)])
	if headerSize == 0 {
		if len(data) >= maxHeaderSize {
			err = newError(cluster.CauseCorruptStream, "camera sent an RTSP header above the limit of %d bytes", maxHeaderSize)
		}
		return message{}, 0, err
	}
	startLine, fields, _ := strings.Cut(string(data[:headerSize]), "\n")
	header := textproto.MIMEHeader{}
	for line := range strings.Lines(fields) {
		if name, value, found := strings.Cut(line, ":"); found {
			header.Add(strings.TrimSpace(name), strings.TrimSpace(value))
		}
	}
	bodySize := parseLeadingInteger(header.Get("Content-Length"), 0)
	if bodySize > maxBodySize {
		return message{}, 0, newError(cluster.CauseCorruptStream, "camera sent Content-Length %d, above the limit of %d",
			bodySize, maxBodySize)
	}
	size = headerSize + bodySize
	if len(data) < size {
		return message{}, 0, nil
	}
	protocol, status, _ := strings.Cut(startLine, " ")
	if strings.HasPrefix(protocol, "HTTP/") {
		return message{}, 0,
			newError(cluster.CauseUnsupportedStream, "the port answers HTTP, not RTSP: use the camera's RTSP port, usually 554")
	}
	if strings.HasPrefix(protocol, "RTSP/") {
		parsed.response = &response{
			status: base.StatusCode(parseLeadingInteger(status, 0)), header: header, body: string(data[headerSize:size]),
		}
	} else {
		parsed.request = &cameraRequest{method: base.Method(protocol), sequence: header.Get("CSeq")}
	}
	return parsed, size, nil
}

// textStarts are the beginnings of responses and of the requests that a server can send (RFC 2326 section 10).
var textStarts = []string{
	"RTSP/", "HTTP/", "OPTIONS ", "ANNOUNCE ", "GET_PARAMETER ", "SET_PARAMETER ", "REDIRECT ", "TEARDOWN ",
	"PLAY_NOTIFY ", "PING ",
}

func matchTextStart(data []byte) (isStart, isCertain bool) {
	for _, start := range textStarts {
		if size := min(len(data), len(start)); string(data[:size]) == start[:size] {
			return true, size == len(start)
		}
	}
	return false, true
}

func appendInterleaved(output []byte, channel byte, packet []byte) []byte {
	return append(binary.BigEndian.AppendUint16(append(output, interleavedMagic, channel), uint16(len(packet))), packet...)
}

// findHeaderEnd returns the offset after the first empty line, or zero.
func findHeaderEnd(data []byte) int {
	offset := 0
	for line := range bytes.Lines(data) {
		offset += len(line)
		if string(line) == "\r\n" || string(line) == "\n" {
			return offset
		}
	}
	return 0
}

// parseLeadingInteger returns the unsigned number at the start of text, or fallback.
func parseLeadingInteger(text string, fallback int) int {
	text = strings.TrimSpace(text)
	value, err := strconv.ParseUint(text[:len(text)-len(strings.TrimLeft(text, "0123456789"))], 10, 31)
	if err != nil {
		return fallback
	}
	return int(value)
}

// findParameter returns the value of name in a list such as "id; timeout=60", ignoring letter case.
func findParameter(list, name string) string {
	for parameter := range strings.SplitSeq(list, ";") {
		if key, value, _ := strings.Cut(parameter, "="); strings.EqualFold(strings.TrimSpace(key), name) {
			return strings.TrimSpace(value)
		}
	}
	return ""
}
