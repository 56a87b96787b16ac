package cameracsv

import (
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/faircam/faircam/internal/api"
)

// Table is a parsed camera list.
type Table struct {
	// IgnoredColumns are the header names that are no camera fields.
	IgnoredColumns []string

	header header
	// titleRows precede the header, and rows follow it.
	titleRows, rows []row
}

// Entry is the camera of one row.
type Entry struct {
	Row    int
	Camera api.CameraInput
}

func newFields(camera api.Camera) *fields {
	converted := &fields{CameraInput: api.CameraInput{ID: camera.ID, CameraSpec: camera.CameraSpec, IfMatch: camera.ETag}}
	if camera.Detection != nil {
		converted.DetectionOptions = *camera.Detection
	}
	converted.Detection = &converted.DetectionOptions
	return converted
}

// BuildEntries converts the rows that have no error. A field without a column keeps its value in
// existing, so importing a list without zones does not erase those drawn in the console.
func (t *Table) BuildEntries(existing []api.Camera) (entries []Entry, cellErrors []*CellError) {
	existingByID := make(map[string]api.Camera, len(existing))
	for _, camera := range existing {
		existingByID[camera.ID] = camera
	}
	idIndex, firstRows := t.header.findIndex(idColumn), map[string]int{}
	followsQuote := false
	for _, data := range t.titleRows {
		if data.mayBeCamera(idIndex, existingByID, followsQuote) {
			cellErrors = append(cellErrors, &CellError{Row: data.number, Message: fmt.Sprintf(
				"it is a camera above the header in row %d: move the header up, or delete the row",
				t.header.number)})
		}
		followsQuote = followsQuote || strings.Contains(data.text, `"`)
	}
	for _, data := range t.rows {
		camera := newFields(existingByID[data.getCell(idIndex)])
		rowErrors := t.parseRow(data, camera)
		if firstRow, isDuplicate := firstRows[strings.ToLower(camera.ID)]; isDuplicate && camera.ID != "" {
			rowErrors = append(rowErrors, t.NewError(data.number, idColumn, camera.ID,
				fmt.Sprintf("row %d has the same ID, ignoring letter case: give each camera its own", firstRow)))
		} else {
			firstRows[strings.ToLower(camera.ID)] = data.number
		}
		cellErrors = append(cellErrors, rowErrors...)
		if len(rowErrors) == 0 {
			entries = append(entries, Entry{data.number, camera.CameraInput})
		}
	}
	return entries, cellErrors
}

func (t *Table) parseRow(data row, camera *fields) (cellErrors []*CellError) {
	if len(data.cells) > len(t.header.cells) {
		return []*CellError{
			{
				Row: data.number, Column: len(data.cells), Message: "the header does not name this column: name it, or enclose " +
					"a cell that contains the separator in quotation marks",
			},
		}
	}
	for index, known := range t.header.columns {
		if known == nil || index >= data.fieldCount || t.isStoredValue(data, index, camera) {
			continue
		}
		text := data.getCell(index)
		err := known.parse(camera, text)
		if strings.Contains(text, replacementCharacter) {
			err = errors.New("it has U+FFFD, which replaces a character that was saved in the wrong encoding: type it again")
		}
		if err != nil {
			if known.name == passwordColumn {
				text = ""
			}
			cellErrors = append(cellErrors, t.NewError(data.number, known.name, text, err.Error()))
		}
	}
	return cellErrors
}

// isStoredValue reports whether a cell is the export of camera's value, which must not be trimmed. A username that
// comes with a password is taken as read.
func (t *Table) isStoredValue(data row, index int, camera *fields) bool {
	known, passwordIndex := t.header.columns[index], t.header.findIndex(passwordColumn)
	if known.format == nil || known.name == usernameColumn && passwordIndex >= 0 && data.getCell(passwordIndex) != "" {
		return false
	}
	return data.rawCells[index] == lineBreakReplacer.Replace(known.format(camera))
}

// NewError locates a problem with a camera's field.
func (t *Table) NewError(row int, field, value, message string) *CellError {
	return &CellError{Row: row, Column: t.header.findIndex(field) + 1, Field: field, Value: value, Message: message}
}

// Write writes every field except the password, in a form that Read converts back exactly.
// Given columnNames, it writes only those.
func Write(output io.Writer, cameras []api.Camera, columnNames ...string) error {
	records := make([][]string, len(cameras)+1)
	for _, exported := range columns {
		if exported.format == nil || len(columnNames) > 0 && !slices.Contains(columnNames, exported.name) {
			continue
		}
		records[0] = append(records[0], exported.name)
		for index, camera := range cameras {
			records[index+1] = append(records[index+1], exported.format(newFields(camera)))
		}
	}
	return csv.NewWriter(output).WriteAll(records)
}
