package feed

import (
	"cmp"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
)

const (
	cursorVersion   = 1
	maxCursorLength = 16 << 10
	// joinMargin covers the clock error of a source at its first registration.
	joinMargin = time.Minute
)

// ErrInvalidCursor means that a cursor did not come from a Feed.
var ErrInvalidCursor = errors.New("invalid event cursor")

// cursor has a position for every source, up to which all its events have been delivered. Positions
// are times and most sources are idle most of the time, so one shared position serves nearly all.
//
// Its encoding is base64url of: version, shared and newestJoin as varints, then for each exception
// a 4-byte source hash and the position minus shared as a varint, then a CRC-32 of all that.
type cursor struct {
	shared clock.Time
	// newestJoin is the latest JoinedAt among the sources that the gateway knew. The cursor has no
	// position for a source that joined later.
	newestJoin clock.Time
	exceptions []cursorException
}

type cursorException struct {
	sourceHash uint32
	position   clock.Time
}

func hashSource(name string) uint32 { return crc32.ChecksumIEEE([]byte(name)) }

// getPosition returns a source's position. joinedAt is zero when unknown.
func (c *cursor) getPosition(name string, joinedAt clock.Time) clock.Time {
	if joinedAt > c.newestJoin {
		return min(c.shared, joinedAt.Add(-joinMargin))
	}
	sourceHash, position := hashSource(name), clock.MaxTime
	for _, exception := range c.exceptions {
		if exception.sourceHash == sourceHash {
			position = min(position, exception.position)
		}
	}
	if position == clock.MaxTime {
		return c.shared
	}
	return position
}

func (c *cursor) getOldestPosition() clock.Time {
	oldest := c.shared
	for _, exception := range c.exceptions {
		oldest = min(oldest, exception.position)
	}
	return oldest
}

// advanceTo returns the cursor with every position raised to at least position.
func (c *cursor) advanceTo(position clock.Time) cursor {
	advanced := cursor{shared: max(c.shared, position), newestJoin: c.newestJoin}
	for _, exception := range c.exceptions {
		exception.position = max(exception.position, position)
		if exception.position != advanced.shared {
			advanced.exceptions = append(advanced.exceptions, exception)
		}
	}
	return advanced
}

func (c cursor) encode() string {
	encoded := append(make([]byte, 0, 128), cursorVersion)
	encoded = binary.AppendVarint(encoded, int64(c.shared))
	encoded = binary.AppendVarint(encoded, int64(c.newestJoin))
	for _, exception := range c.exceptions {
		encoded = binary.BigEndian.AppendUint32(encoded, exception.sourceHash)
		encoded = binary.AppendVarint(encoded, int64(exception.position-c.shared))
	}
	return base64.RawURLEncoding.EncodeToString(binary.BigEndian.AppendUint32(encoded, crc32.ChecksumIEEE(encoded)))
}

func parseCursor(text string) (cursor, error) {
	invalid := fmt.Errorf("%w %.64q: pass the ID of a received event unchanged, or none to start now", ErrInvalidCursor,
		text)
	encoded, err := base64.RawURLEncoding.DecodeString(text)
	end := len(encoded) - crc32.Size
	if err != nil || len(text) > maxCursorLength || end < 1 || encoded[0] != cursorVersion ||
		binary.BigEndian.Uint32(encoded[end:]) != crc32.ChecksumIEEE(encoded[:end]) {
		return cursor{}, invalid
	}
	parsed, valid := parseCursorFields(encoded[1:end])
	if !valid {
		return cursor{}, invalid
	}
	return parsed, nil
}

func parseCursorFields(rest []byte) (parsed cursor, valid bool) {
	valid = true
	readTime := func() clock.Time {
		value, size := binary.Varint(rest)
		valid, rest = valid && size > 0, rest[max(size, 0):]
		return clock.Time(value)
	}
	parsed.shared = readTime()
	parsed.newestJoin = readTime()
	for valid && len(rest) > 4 {
		sourceHash := binary.BigEndian.Uint32(rest)
		rest = rest[4:]
		parsed.exceptions = append(parsed.exceptions, cursorException{sourceHash, parsed.shared + readTime()})
	}
	return parsed, valid && len(rest) == 0
}

func (c *cursor) setPosition(name string, position clock.Time) {
	sourceHash := hashSource(name)
	c.exceptions = slices.DeleteFunc(c.exceptions, func(exception cursorException) bool {
		return exception.sourceHash == sourceHash
	})
	c.exceptions = append(c.exceptions, cursorException{sourceHash, position})
	// The encoding must not depend on the order of the calls.
	slices.SortFunc(c.exceptions, func(a, b cursorException) int { return cmp.Compare(a.sourceHash, b.sourceHash) })
}

// MakeCursor returns a cursor that is followed by the events that were published after start.
func MakeCursor(start clock.Time) string { return cursor{shared: start, newestJoin: start}.encode() }
