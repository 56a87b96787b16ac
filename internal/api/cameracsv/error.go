package cameracsv

import "fmt"

// CellError is a problem with one row, or with one cell of it.
type CellError struct {
	// Row and Column count from 1, as in a spreadsheet. Column is zero if the file has no such column.
	Row     int    `json:"row"`
	Column  int    `json:"column,omitempty"`
	Field   string `json:"field,omitempty"`
	Value   string `json:"value,omitempty"`
	Message string `json:"message"`
}

// Error returns the position, the value and the message.
func (e *CellError) Error() string {
	text := fmt.Sprintf("row %d", e.Row)
	if e.Column > 0 {
		text += ", column " + formatColumn(e.Column)
	}
	if e.Field != "" {
		text += " (" + e.Field + ")"
	}
	if e.Value != "" {
		text += fmt.Sprintf(" is %.100q", e.Value)
	}
	return text + ": " + e.Message
}

// formatColumn returns A for column 1 and AA for column 27.
func formatColumn(number int) (letters string) {
	for ; number > 0; number = (number - 1) / 26 {
		letters = string(rune('A'+(number-1)%26)) + letters
	}
	return letters
}
