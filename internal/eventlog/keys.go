package eventlog

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
)

// formatVersion covers the keys below and their values. Version 1 lacks stateTable.
const formatVersion = 2

// The first byte of a key selects its table. Strings end with a zero byte and times are big-endian
// with the sign bit flipped, so keys sort by their fields. The three tables that are scanned each
// hold the whole record, so that a scan reads consecutive blocks.
const (
	timeTable     = 't' // type, time, camera, ID: record
	cameraTable   = 'c' // type, camera, time, camera, ID: record
	sourceTable   = 's' // source, position: record
	idTable       = 'i' // type, ID, camera: key in timeTable
	snapshotTable = 'b' // key in timeTable: JPEG
	partnerTable  = 'p' // node with the other copy, time of the write, key in timeTable: empty
	stateTable    = 'x' // state index, an alert's key in timeTable or cameraTable: empty
	metadataTable = 'm'
)

var (
	versionKey = databaseKey{metadataTable}.addString("version")
	// reconciledKey holds the time up to which the store has every event that it acknowledged.
	reconciledKey = databaseKey{metadataTable}.addString("reconciled")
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

func (k databaseKey) addKey(key Key) databaseKey {
	return k.addTime(key.Time).addString(key.Camera).addString(key.ID)
}

func (k databaseKey) addBytes(suffix []byte) databaseKey { return append(slices.Clip(k), suffix...) }

// getSuccessor returns the smallest key above k.
func (k databaseKey) getSuccessor() databaseKey { return k.addString("") }

// getPrefixEnd returns the smallest key above all that start with k, which is a table or ends with
// a string.
func (k databaseKey) getPrefixEnd() databaseKey {
	end := slices.Clone(k)
	end[len(end)-1]++
	return end
}

func decodeTime(encoded []byte) clock.Time {
	return clock.Time(binary.BigEndian.Uint64(encoded) ^ 1<<63)
}

// decodeKey is the inverse of addKey.
func decodeKey(encoded []byte) Key {
	camera, id, _ := bytes.Cut(encoded[encodedTimeSize:len(encoded)-1], []byte{0})
	return Key{Time: decodeTime(encoded), Camera: string(camera), ID: string(id)}
}

func makeTimePrefix(eventType cluster.EventType) databaseKey {
	return databaseKey{timeTable}.addString(string(eventType))
}

func makeCameraPrefix(eventType cluster.EventType, camera string) databaseKey {
	return databaseKey{cameraTable}.addString(string(eventType)).addString(camera)
}

func makeIDPrefix(eventType cluster.EventType, id string) databaseKey {
	return databaseKey{idTable}.addString(string(eventType)).addString(id)
}

func makeSourcePrefix(source string) databaseKey { return databaseKey{sourceTable}.addString(source) }

func makePartnerPrefix(partner string) databaseKey {
	return databaseKey{partnerTable}.addString(partner)
}

// getPartnerTarget returns the key in timeTable that a key of partner refers to.
func getPartnerTarget(partner string, key []byte) databaseKey {
	return key[len(makePartnerPrefix(partner))+encodedTimeSize:]
}

func makeSnapshotKey(timeKey databaseKey) databaseKey {
	return databaseKey{snapshotTable}.addBytes(timeKey)
}

func makeStatePrefix(index StateIndex) databaseKey {
	return databaseKey{stateTable}.addString(string(index))
}

// makeStateKeys returns an alert's keys in indexes.
func makeStateKeys(alert Key, indexes []StateIndex) (keys [][]byte) {
	for _, prefix := range []databaseKey{
		makeTimePrefix(cluster.EventAlert), makeCameraPrefix(cluster.EventAlert, alert.Camera),
	} {
		target := prefix.addKey(alert)
		for _, index := range indexes {
			keys = append(keys, makeStatePrefix(index).addBytes(target))
		}
	}
	return keys
}

// eventKeys are the keys that follow from an event alone.
type eventKeys struct {
	time, camera, id databaseKey
}

func makeEventKeys(event *cluster.Event) eventKeys {
	return eventKeys{
		time:   makeTimePrefix(event.Type).addKey(getKey(event)),
		camera: makeCameraPrefix(event.Type, event.Camera).addKey(getKey(event)),
		id:     makeIDPrefix(event.Type, event.ID).addString(event.Camera),
	}
}
