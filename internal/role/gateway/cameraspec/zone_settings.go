package cameraspec

import (
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/cluster"
)

// maxPeriodCount allows four different periods on each day of the week.
const maxPeriodCount = 28

func (p *parser) parseZoneSettings(input []api.ZoneSettings, zoneCount int) (parsed []cluster.ZoneSettings) {
	if len(input) > max(zoneCount, 1) {
		p.addError("body.zone_settings", nil,
			fmt.Sprintf("it has %d items for %d zones: give at most one item per zone", len(input), max(zoneCount, 1)))
		return nil
	}
	for index, item := range input {
		location := fmt.Sprintf("body.zone_settings[%d]", index)
		settings := cluster.ZoneSettings{Name: strings.TrimSpace(item.Name)}
		if length := utf8.RuneCountInString(settings.Name); length > MaxTextLength {
			p.addError(location+".name", item.Name, fmt.Sprintf("it has %d characters: use at most %d", length, MaxTextLength))
		}
		if len(item.Schedule) > maxPeriodCount {
			p.addError(location+".schedule", nil,
				fmt.Sprintf("it has %d periods: use at most %d", len(item.Schedule), maxPeriodCount))
			continue
		}
		for periodIndex, period := range item.Schedule {
			settings.Schedule = append(settings.Schedule,
				p.parsePeriod(fmt.Sprintf("%s.schedule[%d]", location, periodIndex), period))
		}
		parsed = append(parsed, settings)
	}
	return parsed
}

func (p *parser) parsePeriod(location string, input api.ArmedPeriod) cluster.ArmedPeriod {
	period := cluster.ArmedPeriod{
		StartMinute: p.parseMinute(location+".start", input.Start), EndMinute: p.parseMinute(location+".end", input.End),
	}
	if period.StartMinute == cluster.MinutesPerDay {
		p.addError(location+".start", input.Start, "use 00:00 on the next day")
	}
	for _, text := range input.Days {
		day, isValid := parseWeekday(strings.TrimSpace(text))
		if !isValid {
			p.addError(location+".days", text, "use mon, tue, wed, thu, fri, sat or sun")
			break
		}
		if !slices.Contains(period.Days, day) {
			period.Days = append(period.Days, day)
		}
	}
	return period
}

func (p *parser) parseMinute(location, text string) int {
	if strings.TrimSpace(text) == "24:00" {
		return cluster.MinutesPerDay
	}
	parsed, err := time.Parse("15:04", strings.TrimSpace(text))
	if err != nil {
		p.addError(location, text, "use a time from 00:00 to 24:00, such as 05:30")
	}
	return parsed.Hour()*60 + parsed.Minute()
}

func parseWeekday(text string) (time.Weekday, bool) {
	for day := range time.Saturday + 1 {
		if strings.EqualFold(text, day.String()) || strings.EqualFold(text, formatWeekday(day)) {
			return day, true
		}
	}
	return 0, false
}

func formatWeekday(day time.Weekday) string { return strings.ToLower(day.String()[:3]) }

func formatZoneSettings(stored []cluster.ZoneSettings) (public []api.ZoneSettings) {
	formatMinute := func(minute int) string { return fmt.Sprintf("%02d:%02d", minute/60, minute%60) }
	for _, settings := range stored {
		item := api.ZoneSettings{Name: settings.Name}
		for _, period := range settings.Schedule {
			formatted := api.ArmedPeriod{Start: formatMinute(period.StartMinute), End: formatMinute(period.EndMinute)}
			for _, day := range period.Days {
				formatted.Days = append(formatted.Days, formatWeekday(day))
			}
			item.Schedule = append(item.Schedule, formatted)
		}
		public = append(public, item)
	}
	return public
}

func (p *parser) checkObjectAreas() {
	if options := p.spec.Detection; options.MaxObjectArea != 0 && options.MaxObjectArea <= options.MinObjectArea {
		p.addError("body.detection.max_object_area", options.MaxObjectArea,
			fmt.Sprintf("no object could alert: use a value above min_object_area, which is %g", options.MinObjectArea))
	}
}
