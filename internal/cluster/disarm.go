package cluster

import (
	"maps"

	"github.com/faircam/faircam/internal/base/clock"
)

// DisarmZone sets the zone's DisarmedUntil, and removes the disarms that have ended at now. It changes no shared map.
func (c *Camera) DisarmZone(zone int, now, until clock.Time) {
	interval := clock.Interval{Start: now, End: until}
	if c.IsDisarmedAt(zone, now) {
		interval.Start = c.Disarms[zone].Start
	}
	ends, intervals := map[int]clock.Time{}, map[int]clock.Interval{}
	maps.Copy(ends, c.DisarmedUntil)
	maps.Copy(intervals, c.Disarms)
	ends[zone], intervals[zone] = until, interval
	maps.DeleteFunc(ends, func(_ int, end clock.Time) bool { return end <= now })
	maps.DeleteFunc(intervals, func(zone int, _ clock.Interval) bool { return ends[zone] == 0 })
	c.DisarmedUntil, c.Disarms = ends, intervals
}

// IsDisarmedAt is false if the start of the zone's disarm is unknown.
func (c *Camera) IsDisarmedAt(zone int, instant clock.Time) bool {
	return c.Disarms[zone].End == c.DisarmedUntil[zone] && c.Disarms[zone].Contains(instant)
}
