package api

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"
)

// Region is a rectangle: X0, Y0, X1 and Y1 in 0..1 from the picture's top left.
type Region [4]float64

// ParseRegion reads X0,Y0,X1,Y1.
func ParseRegion(text string) (Region, error) {
	var corners []float64
	for part := range strings.SplitSeq(text, ",") {
		value, err := strconv.ParseFloat(strings.TrimSpace(part), 64)
		if err != nil || !(value >= 0 && value <= 1) {
			return Region{}, fmt.Errorf(
				"%.32q is not a number in 0..1: give X0,Y0,X1,Y1 as shares of the picture, such as 0.25,0.5,0.75,1", part)
		}
		corners = append(corners, value)
	}
	if len(corners) != 4 || corners[0] >= corners[2] || corners[1] >= corners[3] {
		return Region{}, errors.New("give the top left and then the bottom right corner as X0,Y0,X1,Y1, such as 0.25,0.5,0.75,1")
	}
	return Region(corners), nil
}

// String is the inverse of ParseRegion.
func (r Region) String() string { return fmt.Sprintf("%g,%g,%g,%g", r[0], r[1], r[2], r[3]) }

// Mask covers a region in the frames that show during an interval. A zero time is the export's own bound.
type Mask struct {
	Region Region `json:"region"`
	Interval
}

// ParseMask reads REGION or REGION@START/END, in which either time may be empty.
func ParseMask(text string, parseTime func(string) (time.Time, error)) (mask Mask, err error) {
	region, times, hasTimes := strings.Cut(text, "@")
	if mask.Region, err = ParseRegion(region); err != nil || !hasTimes {
		return mask, err
	}
	start, end, hasEnd := strings.Cut(times, "/")
	if !hasEnd {
		return mask, errors.New("the interval has no slash: use X0,Y0,X1,Y1@START/END, or omit it to mask the whole export")
	}
	if start = strings.TrimSpace(start); start != "" {
		mask.Start, err = parseTime(start)
	}
	if end = strings.TrimSpace(end); end != "" && err == nil {
		mask.End, err = parseTime(end)
	}
	if err == nil && end != "" && !mask.End.After(mask.Start) {
		err = errors.New("END is not after START: use a later end or an earlier start")
	}
	return mask, err
}

// String is the inverse of ParseMask, with RFC 3339 times.
func (m Mask) String() string {
	formatBound := func(bound time.Time) string {
		if bound.IsZero() {
			return ""
		}
		return bound.UTC().Format(time.RFC3339Nano)
	}
	return m.Region.String() + "@" + formatBound(m.Start) + "/" + formatBound(m.End)
}

// ExportPart is one line of a masked export's stream.
type ExportPart struct {
	// Progress is the share of the interval that has been encoded.
	Progress float64 `json:"progress"`
	// Data continues the zip file.
	Data []byte `json:"data"`
}
