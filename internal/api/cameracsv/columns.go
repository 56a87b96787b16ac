// Package cameracsv reads camera lists as spreadsheets save them, imports them, and writes them so that a
// spreadsheet evaluates no cell.
package cameracsv

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"

	"golang.org/x/text/unicode/norm"

	"github.com/faircam/faircam/internal/api"
)

const (
	idColumn       = "id"
	mainURLColumn  = "main_url"
	onvifURLColumn = "onvif_url"
	usernameColumn = "username"
	passwordColumn = "password"
)

// fields is a camera whose detection options are always present.
type fields struct {
	api.CameraInput
	api.DetectionOptions
}

// column converts one field. Empty text is the field's default.
type column struct {
	name string
	// aliases are further header names, in the form that normalizeName returns.
	aliases []string
	parse   func(camera *fields, text string) error
	format  func(camera *fields) string // nil if the column is never exported
}

var columns = []column{
	newTextColumn(idColumn, func(c *fields) *string { return &c.ID }, "cameraid"),
	newLabelColumn("name", func(c *fields) *string { return &c.Name }, "cameraname"),
	newLabelColumn("site", func(c *fields) *string { return &c.Site }, "sitename"),
	newTextColumn(mainURLColumn, func(c *fields) *string { return &c.MainURL }, "mainstream", "mainstreamurl"),
	newTextColumn("sub_url", func(c *fields) *string { return &c.SubURL }, "substream", "substreamurl"),
	newTextColumn(usernameColumn, func(c *fields) *string { return &c.Username }, "user"),
	{name: passwordColumn, parse: parsePassword},
	newBitrateColumn(unitMbps),
	newTextColumn("priority", func(c *fields) *string { return &c.Priority }),
	newTextColumn("detector", func(c *fields) *string { return &c.Detector }),
	{name: "zones", parse: parseZones, format: func(c *fields) string { return formatList(c.Zones) }},
	newNumberColumn("min_object_area", 0, 1, func(c *fields) *float64 { return &c.MinObjectArea }),
	newNumberColumn("dwell_ms", 0, 60_000, func(c *fields) *int { return &c.DwellMillis }),
	{name: "classes", parse: parseClasses, format: func(c *fields) string { return formatList(c.Classes) }},
	newNumberColumn("min_confidence", 0, 1, func(c *fields) *float64 { return &c.MinConfidence }),
	newNumberColumn("max_object_area", 0, 1, func(c *fields) *float64 { return &c.MaxObjectArea }),
	{name: "zone_settings", parse: parseZoneSettings, format: func(c *fields) string {
		return formatList(c.ZoneSettings)
	}},
	newTextColumn("tls_fingerprint", func(c *fields) *string { return &c.TLSFingerprint }),
	{name: "intra_refresh", parse: parseIntraRefresh, format: func(c *fields) string {
		if c.IntraRefresh == nil {
			return ""
		}
		return strconv.FormatBool(*c.IntraRefresh)
	}},
	{name: "retention", parse: parseRetention, format: func(c *fields) string { return *cmp.Or(c.Retention, new("")) }},
	newNumberColumn("rotation", 0, 270, func(c *fields) *int { return &c.Rotation }),
	{name: "ignore_regions", parse: parseIgnoreRegions, format: func(c *fields) string { return formatList(c.IgnoreRegions) }},
	newTextColumn(onvifURLColumn, func(c *fields) *string { return &c.ONVIFURL }, "onvif", "onvifaddress"),
	newNumberColumn("onvif_sensor", 0, 256, func(c *fields) *int { return &c.ONVIFSensor }),
	newNumberColumn("max_sessions", 0, 10_000, func(c *fields) *int { return &c.MaxSessions }),
	newTextColumn("ptz_preset", func(c *fields) *string { return &c.PTZPreset }),
	{name: "sd_card", parse: parseSDCard, format: func(c *fields) string { return map[bool]string{true: "true"}[c.SDCard] }},
}

var (
	// formulaPrefix also matches escaped text, so that escaping it again is reversible.
	formulaPrefix = regexp.MustCompile(`^'*[-=+@＝＋－＠\s]`)
	// groupedNumber could have a thousands separator or a decimal comma.
	groupedNumber = regexp.MustCompile(`^[1-9]\d{0,2},\d{3}$`)
	daySuffix     = regexp.MustCompile(`(?i)\s*(d|days?)$`)
)

func newTextColumn(name string, getField func(*fields) *string, aliases ...string) column {
	return column{name, aliases, func(camera *fields, text string) error {
		if formulaPrefix.MatchString(text) {
			text = strings.TrimPrefix(text, "'")
		}
		*getField(camera) = text
		return nil
	}, func(camera *fields) string {
		if text := *getField(camera); formulaPrefix.MatchString(text) {
			return "'" + text
		}
		return *getField(camera)
	}}
}

// newLabelColumn is a text column whose invisible differences are removed: decomposed accents and no-break spaces would
// otherwise move a camera to a site that no user is granted. A stored value that differs only in those is kept.
func newLabelColumn(name string, getField func(*fields) *string, aliases ...string) column {
	normalize := func(text string) string { return norm.NFC.String(strings.ReplaceAll(text, "\u00a0", " ")) }
	label := newTextColumn(name, getField, aliases...)
	parseText := label.parse
	label.parse = func(camera *fields, text string) error {
		stored := *getField(camera)
		err := parseText(camera, normalize(text))
		if *getField(camera) == normalize(stored) {
			*getField(camera) = stored
		}
		return err
	}
	return label
}

func newNumberColumn[T int | float64](name string, minimum, maximum float64, getField func(*fields) *T,
	aliases ...string) column {
	return column{name, aliases, func(camera *fields, text string) error {
		*getField(camera) = 0
		if text == "" {
			return nil
		}
		_, isInteger := any(T(0)).(int)
		value, err := parseNumber(text, minimum, maximum, isInteger)
		if err != nil {
			return err
		} else if float64(T(value)) != value {
			return errors.New("use a whole number")
		}
		*getField(camera) = T(value)
		return nil
	}, func(camera *fields) string {
		if *getField(camera) == 0 {
			return ""
		}
		return strconv.FormatFloat(float64(*getField(camera)), 'f', -1, 64)
	}}
}

// parseNumber accepts a decimal comma. isUsuallyWhole makes a point before three digits ambiguous too.
func parseNumber(text string, minimum, maximum float64, isUsuallyWhole bool) (float64, error) {
	if groupedNumber.MatchString(text) || isUsuallyWhole && groupedNumber.MatchString(strings.Replace(text, ".", ",", 1)) {
		return 0, errors.New("its separator could mark thousands or decimals: write it without a thousands separator and " +
			"with at most two decimals")
	}
	value, err := strconv.ParseFloat(strings.Replace(text, ",", ".", 1), 64)
	switch {
	case err == nil && value == 0 && minimum > 0:
		return 0, errors.New("use a number above 0, or leave it empty for the default")
	case err != nil || math.IsNaN(value) || value < minimum || value > maximum:
		return 0, fmt.Errorf("use a number between 0 and %g", maximum)
	}
	return value, nil
}

// parseBoolean returns nil for empty text.
func parseBoolean(text string) (*bool, error) {
	switch strings.ToLower(text) {
	case "":
		return nil, nil
	case "true", "yes", "1":
		return new(true), nil
	case "false", "no", "0":
		return new(false), nil
	}
	return nil, errors.New("use true or false, or leave it empty for the default")
}

func parseIntraRefresh(camera *fields, text string) (err error) {
	camera.IntraRefresh, err = parseBoolean(text)
	return err
}

func parseSDCard(camera *fields, text string) error {
	hasCard, err := parseBoolean(text)
	camera.SDCard = hasCard != nil && *hasCard
	return err
}

// parsePassword keeps the stored password for an empty cell.
func parsePassword(camera *fields, text string) error {
	if text != "" {
		camera.Password = &text
	}
	return nil
}

// parseRetention also takes "90 days". The gateway validates the result.
func parseRetention(camera *fields, text string) error {
	if text != "" || camera.Retention != nil {
		camera.Retention = new(daySuffix.ReplaceAllString(text, "d"))
	}
	return nil
}

func parseZones(camera *fields, text string) (err error) {
	camera.Zones = nil
	if text != "" {
		camera.Zones, err = api.ParseZones(text)
	}
	return err
}

func parseZoneSettings(camera *fields, text string) (err error) {
	camera.ZoneSettings = nil
	if text != "" {
		camera.ZoneSettings, err = api.ParseZoneSettings(text)
	}
	return err
}

func parseClasses(camera *fields, text string) (err error) {
	camera.Classes, err = api.ParseClasses(text)
	return err
}

func parseIgnoreRegions(camera *fields, text string) (err error) {
	camera.IgnoreRegions = nil
	if text != "" {
		camera.IgnoreRegions, err = api.ParseZones(text)
	}
	return err
}

func formatList[T any](items []T) string {
	if len(items) == 0 {
		return ""
	}
	data, _ := json.Marshal(items) // the items were decoded from JSON
	return string(data)
}

// EscapeFormula returns text in a form that a spreadsheet does not evaluate.
func EscapeFormula(text string) string {
	if formulaPrefix.MatchString(text) {
		return "'" + text
	}
	return text
}
