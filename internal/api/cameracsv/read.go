package cameracsv

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"iter"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/text/encoding/htmlindex"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/faircam/faircam/internal/api"
)

const (
	maxFileSize = 32 << 20
	// maxHeaderRow is the last row in which the header is searched.
	maxHeaderRow         = 100
	delimiters           = ",;\t|"
	replacementCharacter = "\uFFFD"
)

var lineBreakReplacer = strings.NewReplacer("\r\r\n", "\n", "\r\n", "\n", "\r", "\n")

func trimCell(cell string) string { return strings.Trim(strings.TrimSpace(cell), "\u200B\uFEFF") }

type row struct {
	number int
	cells  []string
	// fieldCount includes the empty cells at the end.
	fieldCount int
	// rawCells are the fieldCount cells before trimming.
	rawCells []string
	// text has the lines of the row as they are in the file.
	text string
}

func (r row) getCell(index int) string {
	if index >= len(r.cells) {
		return ""
	}
	return r.cells[index]
}

// streamURLCell also matches a cell of a row with another delimiter.
var streamURLCell = regexp.MustCompile(`(?i)(^|[` + delimiters + `])[ "]*(rtsps?://|https?://[^\s"]*/onvif/)`)

func (r row) hasStreamURL() bool { return slices.ContainsFunc(r.cells, streamURLCell.MatchString) }

func (r row) isComment(isAboveHeader bool) bool {
	return strings.HasPrefix(r.getCell(0), "#") && (len(r.cells) == 1 || isAboveHeader)
}

// mayBeCamera reports whether the row has what every importable row has: a stream URL, or a stored camera's ID in
// column idIndex. It reads r.text with every delimiter, so no parse error or # hides either. followsQuote
// means that an earlier row has a quotation mark.
func (r row) mayBeCamera(idIndex int, storedByID map[string]api.Camera, followsQuote bool) bool {
	hasQuotes := strings.Contains(r.text, `"`) // They make a cell's index ambiguous.
	for line := range strings.Lines(r.text) {
		lineHasQuote := strings.Contains(line, `"`)
		mayEndQuotedCell := followsQuote && lineHasQuote
		followsQuote = followsQuote || lineHasQuote
		if idIndex == 0 && !mayEndQuotedCell && strings.HasPrefix(strings.TrimLeft(line, ` "`), "# ") { // No ID starts with #.
			continue
		}
		for _, delimiter := range delimiters {
			for index, cell := range strings.Split(line, string(delimiter)) {
				cell = trimCell(strings.ReplaceAll(cell, `"`, ""))
				if _, isStored := storedByID[cell]; isStored && (index == idIndex || hasQuotes) || streamURLCell.MatchString(cell) {
					return true
				}
			}
		}
	}
	return false
}

// Read parses a file in the named encoding, which a byte order mark overrides.
func Read(input io.Reader, encodingName string) (*Table, error) {
	text, err := decodeText(input, encodingName)
	if err != nil {
		return nil, err
	}
	names, delimiter := findHeader(text)
	if names.countKnownColumns() < 2 {
		return nil, fmt.Errorf("none of the first %d rows is a header: name the columns, such as "+
			"id,main_url,sub_url,site, separated by commas, semicolons or tabs", maxHeaderRow)
	}
	table := &Table{header: names}
	var earlierHeader row // It only labels the columns, unless rows follow it.
	for data, err := range iterateRows(text, delimiter) {
		isAboveHeader := data.number < names.number
		if isAboveHeader {
			table.titleRows = append(table.titleRows, data)
		}
		switch {
		case err != nil && !isAboveHeader:
			return nil, err
		case len(data.cells) == 0, data.isComment(isAboveHeader), slices.Equal(data.cells, names.cells):
		case isHeader(data) && slices.Equal(newHeader(data).columns, names.columns):
		case isHeader(data) && isAboveHeader:
			earlierHeader = data
		case isHeader(data):
			return nil, newSecondHeaderError(data, names)
		case isAboveHeader && earlierHeader.number != 0:
			return nil, newSecondHeaderError(earlierHeader, names)
		case isAboveHeader:
		case len(table.rows) == api.MaxBatchSize:
			return nil, fmt.Errorf("the file has more than %d cameras: split it", api.MaxBatchSize)
		default:
			table.rows = append(table.rows, data)
		}
	}
	table.IgnoredColumns, err = names.checkColumns(table.rows)
	return table, err
}

func newSecondHeaderError(second row, names header) error {
	return &CellError{Row: second.number, Message: fmt.Sprintf(
		"it is a header with other columns than row %d: import each list separately", names.number)}
}

func decodeText(input io.Reader, encodingName string) (string, error) {
	encoding, err := htmlindex.Get(encodingName)
	if err != nil {
		return "", fmt.Errorf("--encoding %q is unknown: use a name such as utf-8, windows-1252 or gbk", encodingName)
	}
	data, err := io.ReadAll(io.LimitReader(input, maxFileSize+1))
	switch {
	case err != nil:
		return "", err
	case len(data) > maxFileSize:
		return "", fmt.Errorf("the file exceeds %d MiB: split it", maxFileSize>>20)
	case bytes.HasPrefix(data, []byte("PK\x03\x04")), bytes.HasPrefix(data, []byte("\xd0\xcf\x11\xe0")):
		return "", errors.New("the file is a workbook or an archive: save the sheet as CSV UTF-8")
	}
	decoded, _, err := transform.Bytes(unicode.BOMOverride(encoding.NewDecoder()), data)
	text, invalidCharacters := lineBreakReplacer.Replace(string(decoded)), "\x00"
	// Unless the decoder has added one, a replacement character may be part of a stored value.
	if strings.Count(text, replacementCharacter) > bytes.Count(data, []byte(replacementCharacter)) {
		invalidCharacters += replacementCharacter
	}
	if index := strings.IndexAny(text, invalidCharacters); index >= 0 {
		return "", fmt.Errorf(
			"line %d is not %s text: save the sheet as CSV UTF-8, or give its encoding (--encoding), such as windows-1252 or gbk",
			strings.Count(text[:index], "\n")+1, encodingName)
	}
	return text, err
}

// findHeader returns the row and the delimiter that give the most known column names.
func findHeader(text string) (best header, bestDelimiter rune) {
	for _, delimiter := range delimiters {
		for names, err := range iterateRows(text, delimiter) {
			if names.number > maxHeaderRow {
				break
			}
			if candidate := newHeader(names); err == nil && candidate.countKnownColumns() > best.countKnownColumns() {
				best, bestDelimiter = candidate, delimiter
			}
		}
	}
	return best, bestDelimiter
}

// iterateRows yields trimmed cells, without the empty ones at the end of a row. It numbers the rows as a
// spreadsheet does, where a line break inside a cell starts no row. A row with an error has its first line as its
// only cell.
func iterateRows(text string, delimiter rune) iter.Seq2[row, error] {
	return func(yield func(row, error) bool) {
		reader := csv.NewReader(strings.NewReader(text))
		reader.Comma, reader.FieldsPerRecord, reader.TrimLeadingSpace = delimiter, -1, delimiter != '\t'
		for innerLineCount, proceed := 0, true; proceed; {
			startOffset := reader.InputOffset()
			cells, err := reader.Read()
			rowText := strings.TrimLeft(text[startOffset:reader.InputOffset()], "\n")
			if parseError, ok := errors.AsType[*csv.ParseError](err); ok {
				number := parseError.StartLine - innerLineCount
				firstLine, _, _ := strings.Cut(rowText, "\n")
				proceed = yield(row{number: number, cells: []string{firstLine}, text: rowText}, &CellError{
					Row: number, Column: len(cells) + 1,
					Message: `a quotation mark is unmatched: enclose the whole cell in " and write each inner one as ""`,
				})
				continue
			} else if err != nil {
				return
			}
			line, _ := reader.FieldPos(0)
			number, cellCount, rawCells := line-innerLineCount, 0, slices.Clone(cells)
			for index, cell := range cells {
				innerLineCount += strings.Count(cell, "\n")
				cells[index] = trimCell(cell)
				if cells[index] != "" {
					cellCount = index + 1
				}
			}
			proceed = yield(row{number, cells[:cellCount], len(cells), rawCells, rowText}, nil)
		}
	}
}
