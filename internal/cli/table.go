package cli

import (
	"cmp"
	"fmt"
	"os"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"
	"unicode"

	"github.com/dustin/go-humanize"
)

// printList prints items as a JSON array, or as a table whose column names are the words of header.
func printList[T any](s *Session, items []T, header string, buildRow func(T) []any) error {
	if s.asJSON {
		return printJSON(items)
	}
	return printTable(items, header, buildRow)
}

func printTable[T any](items []T, header string, buildRow func(T) []any) error {
	rows := [][]any{nil}
	for name := range strings.FieldsSeq(header) {
		rows[0] = append(rows[0], name)
	}
	for _, item := range items {
		rows = append(rows, buildRow(item))
	}
	return printRows(rows)
}

func printRows(rows [][]any) error {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	for _, row := range rows {
		cells := make([]string, len(row))
		for index, value := range row {
			cells[index] = cmp.Or(escapeControls(formatValue(value)), "-")
		}
		_, _ = fmt.Fprintln(table, strings.Join(cells, "\t"))
	}
	_ = table.Flush() // a strings.Builder never fails
	_, err := os.Stdout.WriteString(text.String())
	return err
}

func formatValue(value any) string {
	switch value := value.(type) {
	case time.Time:
		return value.Local().Format("2006-01-02T15:04:05.000Z07:00")
	case *time.Time:
		if value == nil {
			return ""
		}
		return formatValue(*value)
	case time.Duration:
		return formatDuration(value)
	case float64:
		return strconv.FormatFloat(value, 'f', 1, 64)
	case []string:
		return strings.Join(value, ", ")
	default:
		return fmt.Sprint(value)
	}
}

func formatDuration(duration time.Duration) string {
	switch {
	case duration >= 48*time.Hour:
		return fmt.Sprintf("%.1f days", duration.Hours()/24)
	case duration >= time.Minute:
		return duration.Round(time.Second).String()
	default:
		return duration.Round(time.Millisecond).String()
	}
}

func formatSeconds(seconds float64) string {
	const maxSeconds = 9e9 // fits a time.Duration
	return formatDuration(time.Duration(min(seconds, maxSeconds) * float64(time.Second)).Round(time.Second))
}

func formatBytes[T int64 | float64](size T) string { return humanize.Bytes(uint64(max(size, 0))) }

// joinNonEmpty joins the parts of a description, such as a cause and its message.
func joinNonEmpty(parts ...string) (joined string) {
	for _, part := range parts {
		if joined != "" && part != "" {
			joined += ": "
		}
		joined += part
	}
	return joined
}

// escapeControls keeps text from users and cameras from moving the cursor or adding rows.
func escapeControls(text string) string {
	var escaped strings.Builder
	for _, character := range text {
		if unicode.IsControl(character) || unicode.Is(unicode.Bidi_Control, character) {
			escaped.WriteString(strings.Trim(strconv.QuoteRuneToASCII(character), "'"))
		} else {
			escaped.WriteRune(character)
		}
	}
	return escaped.String()
}
