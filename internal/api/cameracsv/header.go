package cameracsv

import (
	"fmt"
	"slices"
	"strings"
	"unicode"
)

// columnUnits has the units of the columns whose names differ by one letter from those of other units.
var columnUnits = map[string]string{bitrateColumn: "Mbit/s", "dwell_ms": "milliseconds"}

// normalizeName makes "Main URL", "main-url" and "MainUrl" equal.
func normalizeName(name string) string {
	return strings.Map(func(character rune) rune {
		if unicode.IsLetter(character) || unicode.IsDigit(character) {
			return unicode.ToLower(character)
		}
		return -1
	}, name)
}

// findColumn returns nil for an unknown name.
func findColumn(name string) *column {
	if bitrate := findBitrateColumn(name); bitrate != nil {
		return bitrate
	}
	name = normalizeName(name)
	for index, candidate := range columns {
		if name == normalizeName(candidate.name) || slices.Contains(candidate.aliases, name) {
			return &columns[index]
		}
	}
	return nil
}

// header is the row that names the columns.
type header struct {
	row
	// columns has nil for each unknown name.
	columns []*column
}

func newHeader(names row) header {
	parsed := header{row: names}
	for _, name := range names.cells {
		parsed.columns = append(parsed.columns, findColumn(name))
	}
	return parsed
}

// isHeader reports whether data names the id column and another one, and has no stream URL.
func isHeader(data row) bool {
	if data.hasStreamURL() {
		return false
	}
	names := newHeader(data)
	return names.findIndex(idColumn) >= 0 && names.countKnownColumns() >= 2
}

// findIndex returns -1 for an absent column.
func (h header) findIndex(name string) int {
	return slices.IndexFunc(h.columns, func(candidate *column) bool { return candidate != nil && candidate.name == name })
}

func (h header) countKnownColumns() (count int) {
	for _, known := range h.columns {
		if known != nil {
			count++
		}
	}
	return count
}

// checkColumns returns the names of the ignored columns. It refuses one that was probably meant as a
// field, since ignoring a misspelled sub_url would silently turn analysis off.
func (h header) checkColumns(rows []row) (ignored []string, err error) {
	for index, name := range h.cells {
		newError := func(format string, arguments ...any) error {
			return &CellError{Row: h.number, Column: index + 1, Value: name, Message: fmt.Sprintf(format, arguments...)}
		}
		hasURL := func(data row) bool {
			return strings.HasPrefix(strings.ToLower(data.getCell(index)), "rtsp") &&
				strings.Contains(data.getCell(index), "://")
		}
		switch known, similar := h.columns[index], h.findMisspelledColumn(name); {
		case known != nil && h.findIndex(known.name) != index:
			return nil, newError("column %s is also %s: remove one", formatColumn(h.findIndex(known.name)+1), known.name)
		case known != nil:
		case columnUnits[similar] != "":
			return nil, newError("it is no camera field: convert its values to %s and rename it to %s, or rename it to "+
				"something else to have it ignored", columnUnits[similar], similar)
		case similar != "":
			return nil, newError("it is no camera field: rename it to %s, or to something else to have it ignored", similar)
		case h.findIndex("sub_url") < 0 && slices.ContainsFunc(rows, hasURL):
			return nil, newError("it is no camera field but has stream URLs: rename it to main_url or sub_url, or remove it")
		case name != "":
			ignored = append(ignored, name)
		}
	}
	if h.findIndex(idColumn) < 0 {
		return nil, &CellError{
			Row: h.number, Message: "the header has no id column: add one with a unique ID for each camera",
		}
	}
	return ignored, nil
}

func (h header) findMisspelledColumn(name string) string {
	for _, candidate := range columns {
		if h.findIndex(candidate.name) < 0 && differByOneEdit(normalizeName(name), normalizeName(candidate.name)) {
			return candidate.name
		}
	}
	return ""
}

// differByOneEdit allows one inserted, deleted or replaced byte, or two swapped neighbors.
func differByOneEdit(a, b string) bool {
	for len(a) > 0 && len(b) > 0 && a[0] == b[0] {
		a, b = a[1:], b[1:]
	}
	for len(a) > 0 && len(b) > 0 && a[len(a)-1] == b[len(b)-1] {
		a, b = a[:len(a)-1], b[:len(b)-1]
	}
	return max(len(a), len(b)) == 1 || len(a) == 2 && len(b) == 2 && a[0] == b[1] && a[1] == b[0]
}
