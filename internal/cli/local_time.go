package cli

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"time"
)

// resolveLocalTime returns the one instant at which clocks in location show the fields of wallClock, a UTC time.
func resolveLocalTime(text string, wallClock time.Time, location *time.Location) (time.Time, error) {
	// Go falls back to a zone that is named UTC when it cannot load TZ, as for the POSIX form JST-9.
	zoneName := strings.TrimPrefix(os.Getenv("TZ"), ":")
	if location == time.Local && location.String() == "UTC" && !slices.Contains([]string{"", "UTC", "UTC0"}, zoneName) {
		return time.Time{}, fmt.Errorf("local time %q is in the unknown time zone TZ=%q: set TZ to an IANA name, such as "+
			"Asia/Tokyo, or add an offset, such as +09:00", text, zoneName)
	}
	var instants []time.Time
	for _, distance := range []time.Duration{-24 * time.Hour, 24 * time.Hour} { // either side of any transition
		_, offsetSeconds := wallClock.Add(distance).In(location).Zone()
		instant := wallClock.Add(-time.Duration(offsetSeconds) * time.Second).In(location)
		if instant.Format(time.DateTime) == wallClock.Format(time.DateTime) {
			instants = append(instants, instant)
		}
	}
	switch instants = slices.CompactFunc(instants, time.Time.Equal); len(instants) {
	case 0:
		return time.Time{},
			fmt.Errorf("local time %q does not exist, because the clocks skip it: add an offset, such as +01:00", text)
	case 1:
		return instants[0], nil
	default:
		return time.Time{}, fmt.Errorf("local time %q occurs twice: use %s or %s", text, instants[0].Format(time.RFC3339),
			instants[1].Format(time.RFC3339))
	}
}
