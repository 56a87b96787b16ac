//go:build linux

package audit

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"time"

	"golang.org/x/crypto/cryptobyte"
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

type frame struct {
	// sequence and captureTime come from the simulator's marker.
	sequence    uint64
	captureTime time.Time
	// recordedTime is the time that faircam stored. Only frames of a segment have it.
	recordedTime time.Time
	timeError    time.Duration // of the frame's segment
	keyframe     bool
	// checksum covers the NAL units other than parameter sets.
	checksum uint32
}

// parseFrames groups NAL units into frames, each of which starts with the simulator's marker SEI.
func parseFrames(nalUnits [][]byte) (frames []frame) {
	for _, unit := range nalUnits {
		if len(unit) > 45 && unit[0] == 6 && bytes.HasPrefix(unit[3:], []byte("faircam.marker")) {
			body := bytes.ReplaceAll(unit[19:], []byte{0, 0, 3}, []byte{0, 0})
			frames = append(frames, frame{
				sequence:    binary.BigEndian.Uint64(body[10:]),
				captureTime: time.Unix(0, int64(binary.BigEndian.Uint64(body[18:]))),
			})
		}
		if unitType := unit[0] & 31; len(frames) > 0 && unitType != 7 && unitType != 8 {
			last := &frames[len(frames)-1]
			last.checksum = crc32.Update(last.checksum, crc32.IEEETable, unit)
			last.keyframe = last.keyframe || unitType == 5
		}
	}
	return frames
}

func parseLengthPrefixedFrames(data cryptobyte.String) ([]frame, error) {
	var units [][]byte
	for !data.Empty() {
		var size uint32
		var unit []byte
		if !data.ReadUint32(&size) || size == 0 || !data.ReadBytes(&unit, int(size)) {
			return nil, fmt.Errorf("invalid NAL unit size %d", size)
		}
		units = append(units, unit)
	}
	return parseFrames(units), nil
}

// parseSegment verifies body against listed and decodes it as docs/design/storage.md specifies.
func parseSegment(listed segment, body cryptobyte.String) (frames []frame, err error) {
	if checksum := crc32.Checksum(body, castagnoli); len(body) != listed.Size || checksum != listed.CRC32C {
		return nil, fmt.Errorf("size %d and crc32c %d, expected %d and %d", len(body), checksum, listed.Size, listed.CRC32C)
	}
	var parameterSet cryptobyte.String
	if !body.Skip(6) || !body.ReadUint16LengthPrefixed(&parameterSet) ||
		!body.ReadUint16LengthPrefixed(&parameterSet) || !body.ReadUint16LengthPrefixed(&parameterSet) {
		return nil, errors.New("truncated parameter sets")
	}
	for !body.Empty() {
		var recordedTime uint64
		var size uint32
		var data []byte
		if !body.ReadUint64(&recordedTime) || !body.Skip(9) || !body.ReadUint32(&size) || !body.ReadBytes(&data, int(size)) {
			return nil, errors.New("truncated frame")
		}
		parsed, err := parseLengthPrefixedFrames(data)
		if err != nil || len(parsed) != 1 {
			return nil, errors.Join(err, fmt.Errorf("frame %d has %d markers", len(frames), len(parsed)))
		}
		parsed[0].recordedTime = time.Unix(0, int64(recordedTime))
		frames = append(frames, parsed[0])
	}
	return frames, nil
}

// parseMP4 returns the frames of all mdat boxes.
func parseMP4(file cryptobyte.String) ([]frame, error) {
	var samples []byte
	for !file.Empty() {
		var size uint32
		var box []byte
		if !file.ReadUint32(&size) || size < 8 || !file.ReadBytes(&box, int(size)-4) {
			return nil, fmt.Errorf("invalid box size %d", size)
		}
		if string(box[:4]) == "mdat" {
			samples = append(samples, box[4:]...)
		}
	}
	return parseLengthPrefixedFrames(samples)
}
