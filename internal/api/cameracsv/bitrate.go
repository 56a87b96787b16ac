package cameracsv

import (
	"errors"
	"fmt"
	"math"
	"regexp"
	"strings"
)

const (
	bitrateColumn  = "bitrate_mbps"
	maxBitrateMbps = 100_000
	// maxUnitlessBitrate is the highest number without a unit that is taken as Mbit/s. Camera menus use kbit/s.
	maxUnitlessBitrate = 100
	unitPattern        = `((?:[kmg]|kilo|mega|giga)?\s*(?:bit|byte|b)s?(?:\s*(?:/|p|per|_)\s*s(?:ec(?:ond)?)?)?|[kmg])`
)

var (
	bitrateHeader = regexp.MustCompile(`(?i)^bit[\s_-]*rate[\s_,/(\[（-]*(?:in\s+)?` + unitPattern + `?[\s)\]）]*$`)
	bitrateCell   = regexp.MustCompile(`(?i)^(.*\d)\s*` + unitPattern + `$`)
	// byteUnit matches a unit of bytes, which people also write for bits.
	byteUnit = regexp.MustCompile(`(?i:byte)|B\s*/|Bps`)

	// bitrateColumns has one column for each result of parseBitrateUnit, so that equal headers have equal columns.
	bitrateColumns = map[bitrateUnit]*column{}
)

// bitrateUnit is the number of its units in one Mbit/s, or one of the constants.
type bitrateUnit float64

const (
	unitAbsent bitrateUnit = 0
	unitBytes  bitrateUnit = -1
	unitMbps   bitrateUnit = 1
)

func init() {
	for _, unit := range []bitrateUnit{unitAbsent, unitBytes, 1e6, 1e3, unitMbps, 1e-3} {
		bitrateColumns[unit] = new(newBitrateColumn(unit))
	}
}

func parseBitrateUnit(text string) bitrateUnit {
	switch {
	case text == "":
		return unitAbsent
	case byteUnit.MatchString(text):
		return unitBytes
	}
	return map[string]bitrateUnit{"b": 1e6, "k": 1e3, "m": unitMbps, "g": 1e-3}[strings.ToLower(text[:1])]
}

// findBitrateColumn returns nil if name is no bitrate, with or without a unit.
func findBitrateColumn(name string) *column {
	if match := bitrateHeader.FindStringSubmatch(name); match != nil {
		return bitrateColumns[parseBitrateUnit(match[1])]
	}
	return nil
}

// newBitrateColumn converts from headerUnit to Mbit/s. A cell's own unit has precedence.
func newBitrateColumn(headerUnit bitrateUnit) column {
	bitrate := newNumberColumn(bitrateColumn, math.SmallestNonzeroFloat64, maxBitrateMbps,
		func(c *fields) *float64 { return &c.BitrateMbps })
	bitrate.parse = func(camera *fields, text string) error {
		if camera.BitrateMbps = 0; text == "" {
			return nil
		}
		unit := headerUnit
		if match := bitrateCell.FindStringSubmatch(text); match != nil {
			text, unit = match[1], parseBitrateUnit(match[2])
		}
		scale := max(float64(unit), 0)
		if unit == unitAbsent {
			scale = float64(unitMbps)
		}
		if unit == unitBytes {
			return errors.New("its unit could mean bytes or bits: convert it to Mbit/s or kbit/s, and name that unit")
		}
		// In a smaller unit, 2.048 is more probably 2048 than a bitrate that no camera has.
		value, err := parseNumber(text, math.SmallestNonzeroFloat64, maxBitrateMbps*scale, unit > unitMbps)
		if err == nil && unit == unitAbsent && value > maxUnitlessBitrate {
			return fmt.Errorf("%g could be in kbit/s or Mbit/s: name the column bitrate_kbps or bitrate_mbps", value)
		}
		camera.BitrateMbps = value / scale
		return err
	}
	return bitrate
}
