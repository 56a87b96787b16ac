package api

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// ZoneSettings holds the name and the weekly schedule of the zone with the same index.
type ZoneSettings struct {
	Name     string        `json:"name,omitempty"`
	Schedule []ArmedPeriod `json:"schedule,omitempty" doc:"When the zone is armed, in the site's time zone. Default: always."`
}

// ArmedPeriod is a weekly interval of local time.
type ArmedPeriod struct {
	Days  []string `json:"days,omitempty" doc:"The days on which the period starts: mon, tue, wed, thu, fri, sat or sun. Default: all."`
	Start string   `json:"start" doc:"HH:MM."`
	End   string   `json:"end" doc:"HH:MM, up to 24:00. A time at or before start is on the next day."`
}

// Site is a group of cameras, such as a station.
type Site struct {
	Name                 string `json:"name" readOnly:"true"`
	TimeZone             string `json:"time_zone" required:"false" doc:"IANA name, such as Asia/Jakarta. Zone schedules use it. Empty until it is set, or to keep it."`
	EscalateAfterSeconds *int   `json:"escalate_after_seconds,omitempty" minimum:"0" maximum:"86400" doc:"An alert that is still open after this time raises an escalation. 0 removes the limit, and omitting it keeps it."`
	CameraCount          int    `json:"camera_count" readOnly:"true"`
}

// HealthCameraBlind is the Health.Kind of cameras that cannot see an intrusion.
const HealthCameraBlind = "camera_blind"

// ParseZoneSettings decodes a JSON list. It refuses unknown fields, since a misspelled one would
// silently change a schedule.
func ParseZoneSettings(text string) (settings []ZoneSettings, err error) {
	decoder := json.NewDecoder(strings.NewReader(text))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&settings); err != nil {
		return nil, fmt.Errorf(
			`%w: use a JSON list such as [{"name":"Track","schedule":[{"days":["mon"],"start":"05:00","end":"01:00"}]}]`, err)
	}
	if rest := strings.TrimSpace(text[decoder.InputOffset():]); rest != "" {
		return nil, fmt.Errorf("%.40q follows the list: put the settings of all zones in one JSON list", rest)
	}
	return settings, nil
}

// ParseZones reads a JSON list of polygons. Unlike json.Unmarshal, it refuses a point that is not two numbers.
func ParseZones(text string) (zones []Zone, err error) {
	invalid := errors.New("use a JSON list of polygons of [x, y] points, such as [[[0,0],[1,0],[1,0.5]]]")
	var polygons [][][]*float64
	if json.Unmarshal([]byte(text), &polygons) != nil {
		return nil, invalid
	}
	for _, polygon := range polygons {
		zone := make(Zone, len(polygon))
		for index, point := range polygon {
			if len(point) != 2 || slices.Contains(point, nil) {
				return nil, invalid
			}
			zone[index] = [2]float64{*point[0], *point[1]}
		}
		zones = append(zones, zone)
	}
	return zones, nil
}

// ParseClasses reads a list of a model's class indexes, with or without brackets.
func ParseClasses(text string) (classes []int, err error) {
	const maxClassCount = 256
	for item := range strings.FieldsFuncSeq(text, func(character rune) bool { return strings.ContainsRune("[],; ", character) }) {
		class, err := strconv.ParseUint(item, 10, 16)
		if err != nil || len(classes) == maxClassCount {
			return nil, fmt.Errorf("use at most %d class indexes, such as [0,2]", maxClassCount)
		}
		classes = append(classes, int(class))
	}
	return classes, nil
}
