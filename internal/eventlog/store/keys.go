package store

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/eventlog"
)

// formatVersion covers the keys below and their values.
const formatVersion = 3

// The first byte of a key selects its table. Strings end with a zero byte and times are big-endian with the sign bit
// flipped, so keys sort by their fields. An event's suffix is its time, camera and ID.
const (
	recordTable   = 't' // type, suffix: storedRecord
	labelTable    = 'l' // type, label, suffix: empty, or eventlog.PackGap of a gap event
	idTable       = 'i' // "alert", ID, camera: key in recordTable
	replayTable   = 'r' // source, position: key in recordTable
	sequenceTable = 'w' // storedRecord.Sequence: 8 bytes of computeDigest, key in recordTable
	snapshotTable = 'b' // key in recordTable: JPEG
	metadataTable = 'm'
)

var (
	versionKey    = databaseKey{metadataTable}.addString("version")
	membershipKey = databaseKey{metadataTable}.addString("membership")
)

const encodedTimeSize = 8

// databaseKey is a key or key prefix. Its methods return a new slice.
type databaseKey []byte

func (k databaseKey) addString(value string) databaseKey {
	return append(append(slices.Clip(k), value...), 0)
}

func (k databaseKey) addTime(value clock.Time) databaseKey {
	return binary.BigEndian.AppendUint64(slices.Clip(k), uint64(value)^1<<63)
}

func (k databaseKey) addBytes(suffix []byte) databaseKey { return slices.Concat(k, suffix) }

// getSuccessor returns the smallest key above k.
func (k databaseKey) getSuccessor() databaseKey { return k.addString("") }

// getPrefixEnd returns the smallest key above all that start with k, which is a table or ends with a string.
func (k databaseKey) getPrefixEnd() databaseKey {
	end := slices.Clone(k)
	end[len(end)-1]++
	return end
}

func decodeTime(encoded []byte) clock.Time {
	return clock.Time(binary.BigEndian.Uint64(encoded) ^ 1<<63)
}

func makeSuffix(key eventlog.Key) databaseKey {
	suffix := make([]byte, 0, encodedTimeSize+len(key.Camera)+len(key.ID)+2)
	suffix = binary.BigEndian.AppendUint64(suffix, uint64(key.Time)^1<<63)
	return append(append(append(append(suffix, key.Camera...), 0), key.ID...), 0)
}

func decodeSuffix(suffix []byte) eventlog.Key {
	camera, id, _ := bytes.Cut(suffix[encodedTimeSize:len(suffix)-1], []byte{0})
	return eventlog.Key{Time: decodeTime(suffix), Camera: string(camera), ID: string(id)}
}

func makeRecordPrefix(eventType cluster.EventType) databaseKey {
	return databaseKey{recordTable}.addString(string(eventType))
}

func makeRecordKey(event *cluster.Event) databaseKey {
	return makeRecordPrefix(event.Type).addBytes(makeSuffix(eventlog.GetKey(event)))
}

func makeLabelPrefix(eventType cluster.EventType, label eventlog.Label) databaseKey {
	return databaseKey(string(labelTable) + string(eventType) + "\x00" + string(label) + "\x00")
}

func makeStateKey(alert *cluster.Event, state string) databaseKey {
	prefix := makeLabelPrefix(cluster.EventAlert, eventlog.MakeLabel(eventlog.StateField, state))
	return prefix.addBytes(makeSuffix(eventlog.GetKey(alert)))
}

func makeIDPrefix(eventType cluster.EventType, id string) databaseKey {
	return databaseKey{idTable}.addString(string(eventType)).addString(id)
}

func makeReplayPrefix(source string) databaseKey { return databaseKey{replayTable}.addString(source) }

func makeSequenceKey(sequence clock.Time) databaseKey {
	return databaseKey{sequenceTable}.addTime(sequence)
}

var snapshotPrefix = databaseKey{snapshotTable}.addBytes(makeRecordPrefix(cluster.EventAlert))

func makeSnapshotKey(alert eventlog.Key) databaseKey {
	return snapshotPrefix.addBytes(makeSuffix(alert))
}

func makePeerKey(name string) databaseKey {
	return databaseKey{metadataTable}.addString("peer").addString(name)
}
