package cluster

import (
	"slices"
	"time"
)

// MinutesPerDay is the largest value of ArmedPeriod.EndMinute.
const MinutesPerDay = 24 * 60

// ZoneSettings holds the name and the weekly schedule of the zone with the same index.
type ZoneSettings struct {
	Name     string        `cbor:"Name,omitempty"`
	Schedule []ArmedPeriod `cbor:"Schedule,omitempty"` // empty means always armed
}

// ArmedPeriod is a weekly interval of local wall-clock time. It starts on each of Days, or on every
// day if Days is empty. An EndMinute at or before StartMinute is on the following day.
type ArmedPeriod struct {
	Days        []time.Weekday `cbor:"Days,omitempty"`
	StartMinute int            `cbor:"StartMinute"`
	EndMinute   int            `cbor:"EndMinute"`
}

// GetZoneSettings returns the zero value for a zone without settings.
func (s *CameraSpec) GetZoneSettings(zone int) ZoneSettings {
	if zone < len(s.ZoneSettings) {
		return s.ZoneSettings[zone]
	}
	return ZoneSettings{}
}

// HasSchedule reports whether any zone has a schedule.
func (s *CameraSpec) HasSchedule() bool {
	return slices.ContainsFunc(s.ZoneSettings, func(settings ZoneSettings) bool { return len(settings.Schedule) > 0 })
}

// IsScheduled reports whether the schedule arms the zone at instant. A nil location arms it, so that
// an unknown time zone never suppresses an alert.
func (z ZoneSettings) IsScheduled(instant time.Time, location *time.Location) bool {
	if len(z.Schedule) == 0 || location == nil {
		return true
	}
	local := instant.In(location)
	day, minute := local.Weekday(), local.Hour()*60+local.Minute()
	return slices.ContainsFunc(z.Schedule, func(period ArmedPeriod) bool {
		if period.StartMinute < period.EndMinute {
			return period.startsOn(day) && period.StartMinute <= minute && minute < period.EndMinute
		}
		return period.startsOn(day) && period.StartMinute <= minute || period.startsOn((day+6)%7) && minute < period.EndMinute
	})
}

func (p ArmedPeriod) startsOn(day time.Weekday) bool {
	return len(p.Days) == 0 || slices.Contains(p.Days, day)
}

// GetFootPosition returns the middle of the bottom edge of box, which is x, y, width and height.
func GetFootPosition(box [4]float64) [2]float64 {
	return [2]float64{box[0] + box[2]/2, box[1] + box[3]}
}
