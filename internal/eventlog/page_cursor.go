package eventlog

import (
	"fmt"
	"hash/fnv"
	"strings"

	"github.com/faircam/faircam/internal/cluster"
)

// Two analyzers of the first release can store one alert ID with times that are tens of milliseconds apart, until the
// members have exchanged them. A cursor therefore names the latest such alerts that its pages have listed.

const (
	maxListedCount = 32
	listedHashSize = len("0123456789abcdef.")
)

// mayHaveVersions reports whether event is an alert of the first release, which stored no Origin.
func mayHaveVersions(event *cluster.Event) bool {
	return event.Type == cluster.EventAlert && event.Origin == nil
}

func hashIdentity(event *cluster.Event) string {
	hash := fnv.New64a()
	_, _ = hash.Write([]byte(event.Camera + "\x00" + event.ID))
	return fmt.Sprintf("%016x.", hash.Sum64())
}

// AdvanceCursor returns the ListOptions.After that follows event, which is listed after cursor. That is nil at the start.
func AdvanceCursor(cursor *Key, event *cluster.Event) *Key {
	next := GetKey(event)
	if cursor != nil {
		next.Listed = cursor.Listed
	}
	if mayHaveVersions(event) {
		next.Listed += hashIdentity(event)
		next.Listed = next.Listed[max(len(next.Listed)-maxListedCount*listedHashSize, 0):]
	}
	return &next
}

// hasListed reports whether the pages before cursor, which may be nil, had a version of event.
func hasListed(cursor *Key, event *cluster.Event) bool {
	return cursor != nil && (cursor.Camera == event.Camera && cursor.ID == event.ID ||
		mayHaveVersions(event) && strings.Contains(cursor.Listed, hashIdentity(event)))
}
