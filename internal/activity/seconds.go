package activity

import (
	"time"

	"github.com/faircam/faircam/internal/base/clock"
)

// The body of a KindSeconds block is the grid of the cells that a model watches. Then each second has a byte of these flags,
// and the grids that they announce.
const (
	flagExamined   = 1 << iota // its pictures were compared without interruption
	flagClassified             // likewise for a model's results
	flagHasChanges
	flagHasPeople
)

const secondsPerDay = int(day / time.Second)

// second is the index of one second of capture time.
type second struct {
	flags           byte
	changes, people Grid
}

func (s *second) appendTo(data []byte) []byte {
	offset := len(data)
	data = append(data, s.flags)
	if s.changes != (Grid{}) {
		data[offset] |= flagHasChanges
		data = s.changes.appendTo(data)
	}
	if s.people != (Grid{}) {
		data[offset] |= flagHasPeople
		data = s.people.appendTo(data)
	}
	return data
}

// DayResult has a bit for each second from Start, the lowest first. A second is decided if it matches, or if it was examined
// and certainly does not.
type DayResult struct {
	Start   clock.Time `cbor:"1,keyasint"`
	Matches []byte     `cbor:"2,keyasint"`
	Decided []byte     `cbor:"3,keyasint"`
}

// NewDayResult returns a day of which nothing is known.
func NewDayResult(start clock.Time) DayResult {
	return DayResult{start, make([]byte, secondsPerDay/8), make([]byte, secondsPerDay/8)}
}

// SearchFile adds what the file data of that day says about the query to result.
func (c *Cipher) SearchFile(data []byte, query *Query, result DayResult) {
	for block := range SplitBlocks(data) {
		if interval := block.GetInterval(); interval.Overlaps(query.Interval) && interval.Start >= result.Start {
			if body, isValid := c.decryptBlock(block, KindSeconds); isValid {
				result.searchBlock(body, int(interval.Start.Sub(result.Start)/time.Second), query)
			}
		}
	}
}

// searchBlock takes a body whose first second has the given index in the day.
func (r DayResult) searchBlock(body []byte, index int, query *Query) {
	watched, body := splitGrid(body)
	var unwatched Grid
	if query.NeedsPerson {
		unwatched = watched.subtractFrom(query.Region)
	}
	for ; len(body) > 0 && index < secondsPerDay; index++ {
		var changes, people encodedGrid
		flags := body[0]
		if body = body[1:]; flags&flagHasChanges != 0 {
			changes, body = splitGrid(body)
		}
		if flags&flagHasPeople != 0 {
			people, body = splitGrid(body)
		}
		var matches bool
		isDecided := flags&flagExamined != 0
		if query.NeedsPerson { // A change where no model looks can be a person.
			matches, isDecided = people.overlaps(&query.Region), isDecided && flags&flagClassified != 0 && !changes.overlaps(&unwatched)
		} else {
			matches = changes.overlaps(&query.Region)
		}
		if matches {
			r.Matches[index/8] |= 1 << (index % 8)
		}
		if matches || isDecided {
			r.Decided[index/8] |= 1 << (index % 8)
		}
	}
}

func (r DayResult) addResult(other DayResult) {
	for index := range min(len(other.Matches), len(other.Decided), len(r.Matches)) {
		r.Matches[index] |= other.Matches[index]
		r.Decided[index] |= other.Decided[index]
	}
}

// appendIntervals appends the runs of seconds in bitmap, which starts at start. The first can continue the last of intervals.
func appendIntervals(intervals []clock.Interval, start clock.Time, bitmap []byte) []clock.Interval {
	for index := 0; index < 8*len(bitmap); {
		value, length := bitmap[index/8], 1
		if value == 0 || value == 0xff {
			length = 8
		}
		if value>>(index%8)&1 != 0 {
			next := clock.Interval{Start: start.Add(time.Duration(index) * time.Second), End: start.Add(time.Duration(index+length) * time.Second)}
			if last := len(intervals) - 1; last >= 0 && intervals[last].End == next.Start {
				intervals[last].End = next.End
			} else {
				intervals = append(intervals, next)
			}
		}
		index += length
	}
	return intervals
}
