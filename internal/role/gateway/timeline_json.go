package gateway

import (
	"bufio"
	"bytes"
	"cmp"
	"io"
	"strconv"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"github.com/faircam/faircam/internal/api"
)

const timelineBufferSize = 64 << 10

// marshalBody writes the JSON of a reply.
func marshalBody(output io.Writer, body any) error {
	if timeline, isTimeline := body.(api.Timeline); isTimeline && len(timeline.Recorded) > 0 && len(timeline.Gaps) > 0 {
		return marshalTimeline(output, timeline)
	}
	if found, isActivity := body.(api.Activity); isActivity && len(found.Items) > 0 {
		return marshalActivity(output, found)
	}
	return huma.DefaultJSONFormat.Marshal(output, body)
}

// marshalActivity is marshalTimeline for the matches of a search.
func marshalActivity(output io.Writer, found api.Activity) error {
	matches := found.Items
	found.Items = nil
	var others bytes.Buffer
	if err := huma.DefaultJSONFormat.Marshal(&others, found); err != nil {
		return err
	}
	head, tail, _ := bytes.Cut(others.Bytes(), []byte(`"items":null`))
	encoder := timelineEncoder{output: bufio.NewWriterSize(output, timelineBufferSize)}
	encoder.writeText(string(head) + `"items":[`)
	encoder.writeIntervals(matches)
	encoder.writeText("]" + string(tail))
	return encoder.output.Flush()
}

// marshalTimeline writes the same bytes as encoding/json, which needs 150 ms and a buffer of 12 MB for the two long
// lists of a lossy camera's day (journal/listing-pages.md).
func marshalTimeline(output io.Writer, timeline api.Timeline) error {
	recorded, gaps := timeline.Recorded, timeline.Gaps
	timeline.Recorded, timeline.Gaps = nil, nil
	var others bytes.Buffer
	err := huma.DefaultJSONFormat.Marshal(&others, timeline)
	if err != nil {
		return err
	}
	head, tail, _ := bytes.Cut(others.Bytes(), []byte(`"recorded":null,"gaps":null`))
	encoder := timelineEncoder{output: bufio.NewWriterSize(output, timelineBufferSize)}
	encoder.writeText(string(head) + `"recorded":[`)
	encoder.writeIntervals(recorded)
	encoder.writeText(`],"gaps":[`)
	for index, gap := range gaps {
		encoder.writeSeparator(index)
		encoder.writeString(`{"camera":`, gap.Camera)
		encoder.writeTime(`,"start":`, &gap.Start)
		encoder.writeTime(`,"end":`, gap.End)
		encoder.writeString(`,"cause":`, gap.Cause)
		if gap.Message != "" {
			encoder.writeString(`,"message":`, gap.Message)
		}
		encoder.writeText("}")
	}
	encoder.writeText("]" + string(tail))
	return cmp.Or(encoder.err, encoder.output.Flush())
}

// timelineEncoder leaves write errors to output.Flush.
type timelineEncoder struct {
	output *bufio.Writer
	err    error
	// minuteText is the start of the text of every time in the minute that begins at the Unix time minuteStart.
	minuteText  []byte
	minuteStart int64
}

func (e *timelineEncoder) writeText(text string) { _, _ = e.output.WriteString(text) }

func (e *timelineEncoder) writeSeparator(index int) {
	if index > 0 {
		e.writeText(",")
	}
}

func (e *timelineEncoder) writeIntervals(intervals []api.Interval) {
	for index, interval := range intervals {
		e.writeSeparator(index)
		e.writeTime(`{"start":`, &interval.Start)
		e.writeTime(`,"end":`, &interval.End)
		e.writeText("}")
	}
}

func (e *timelineEncoder) writeTime(prefix string, value *time.Time) {
	e.writeText(prefix)
	if value == nil {
		e.writeText("null")
		return
	}
	_, _ = e.output.Write(append(e.appendTime(append(e.output.AvailableBuffer(), '"'), *value), '"'))
}

// appendTime is value.AppendFormat with time.RFC3339Nano. It formats the date once for consecutive times of a minute.
func (e *timelineEncoder) appendTime(text []byte, value time.Time) []byte {
	if value.Location() != time.UTC || value.Unix() < 0 {
		return value.AppendFormat(text, time.RFC3339Nano)
	}
	second := value.Unix() % 60
	if start := value.Unix() - second; start != e.minuteStart || e.minuteText == nil {
		e.minuteStart, e.minuteText = start, value.AppendFormat(e.minuteText[:0], "2006-01-02T15:04:")
	}
	text = append(append(text, e.minuteText...), '0'+byte(second/10), '0'+byte(second%10))
	if pointIndex := len(text); value.Nanosecond() != 0 {
		// The leading 1 keeps the zeros after it, and becomes the point.
		text = bytes.TrimRight(strconv.AppendInt(text, 1e9+int64(value.Nanosecond()), 10), "0")
		text[pointIndex] = '.'
	}
	return append(text, 'Z')
}

func (e *timelineEncoder) writeString(prefix, value string) {
	e.writeText(prefix)
	for _, character := range []byte(value) {
		if character < ' ' || character > '~' || character == '"' || character == '\\' {
			var escaped bytes.Buffer
			e.err = cmp.Or(e.err, huma.DefaultJSONFormat.Marshal(&escaped, value))
			_, _ = e.output.Write(bytes.TrimSuffix(escaped.Bytes(), []byte("\n")))
			return
		}
	}
	_, _ = e.output.Write(append(append(append(e.output.AvailableBuffer(), '"'), value...), '"'))
}
