// Package cameraspec converts camera declarations between their public and stored forms. It
// validates them, applies defaults and keeps credentials out of URLs, replies and errors.
package cameraspec

import (
	"cmp"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/cluster"
)

// MaxTextLength is the longest name, site, username or password, in characters.
const MaxTextLength = 200

const (
	maxURLLength  = 2048
	maxZoneCount  = 16
	maxZonePoints = 64
	minZoneArea   = 1e-6
	// Admission refuses a rate that the cluster cannot hold long before maxBitrateMbps.
	maxBitrateMbps     = 100_000
	defaultBitrateMbps = 4
)

var (
	idPattern          = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,63}$`)
	fingerprintPattern = regexp.MustCompile(`^[0-9a-f]{64}$`)
)

type parser struct {
	// stored is the camera's current spec, or the zero value for a new camera.
	stored      cluster.CameraSpec
	spec        cluster.CameraSpec
	hasPassword bool
	fieldErrors []api.FieldError
}

// Parse returns the spec to store for input, or every error in it. stored is the camera's current
// spec, from which an omitted or redacted password is taken. If the result has no MainURL, the caller must read
// the device at its ONVIFURL and call ApplySensor.
func Parse(input api.CameraInput, stored cluster.CameraSpec) (cluster.CameraSpec, []api.FieldError) {
	p := &parser{stored: stored, hasPassword: input.Password != nil}
	if !idPattern.MatchString(input.ID) {
		p.addError("path.id", input.ID,
			"use 1 to 64 letters, digits, dots, dashes and underscores, starting with a letter or digit")
	}
	p.spec = cluster.CameraSpec{
		Username: input.Username, Name: strings.TrimSpace(input.Name), Site: strings.TrimSpace(input.Site),
		BitrateMbps: cmp.Or(input.BitrateMbps, defaultBitrateMbps), Zones: p.parsePolygons("body.zones", input.Zones),
		Priority: parseChoice(p, "body.priority", input.Priority, cluster.PriorityNormal, cluster.PriorityHigh,
			cluster.PriorityCritical),
		Detector: parseChoice(p, "body.detector", input.Detector, cluster.DetectorMotion, cluster.DetectorInference,
			cluster.DetectorNone, cluster.DetectorSynthetic),
		TLSFingerprint: p.parseFingerprint(input.TLSFingerprint), IntraRefresh: input.IntraRefresh, MaxSessions: input.MaxSessions,
	}
	if p.spec.Retention = stored.Retention; input.Retention != nil {
		p.spec.Retention = p.parseRetention(*input.Retention)
	}
	if p.hasPassword {
		p.spec.Password = *input.Password
	}
	if input.Detection != nil {
		p.spec.Detection = p.parseDetection(*input.Detection)
	}
	if input.BitrateMbps < 0 || input.BitrateMbps > maxBitrateMbps {
		p.addError("body.bitrate_mbps", input.BitrateMbps,
			"use the main stream's rate in Mbit/s, above 0 and at most 100000, such as 4")
	}
	p.parseSources(input.CameraSpec)
	p.spec.ZoneSettings = p.parseZoneSettings(input.ZoneSettings, len(input.Zones))
	p.checkObjectAreas()
	p.checkTexts()
	p.keepStoredPassword()
	return p.spec, p.fieldErrors
}

func (p *parser) addError(location string, value any, message string) {
	p.fieldErrors = append(p.fieldErrors, api.FieldError{Location: location, Value: value, Message: message})
}

// parseChoice ignores letter case. The first choice is the default.
func parseChoice[T ~string](p *parser, location, text string, choices ...T) T {
	choice := cmp.Or(T(strings.ToLower(strings.TrimSpace(text))), choices[0])
	if !slices.Contains(choices, choice) {
		p.addError(location, text, fmt.Sprintf("use one of %q", choices))
	}
	return choice
}

// parseRetention refuses 0, which for the cluster means "whatever the disks hold" and could be taken for "keep nothing".
func (p *parser) parseRetention(text string) time.Duration {
	var retention cluster.Retention
	if trimmed := strings.TrimSpace(text); trimmed != "" && (retention.UnmarshalText([]byte(trimmed)) != nil || retention == 0) {
		p.addError("body.retention", text, fmt.Sprintf("use 1s to %s with a unit, such as 90d or 36h, or leave it empty "+
			"for the cluster's retention", cluster.MaxRetention))
	}
	return time.Duration(retention)
}

func (p *parser) parseFingerprint(text string) string {
	fingerprint := strings.ToLower(strings.ReplaceAll(strings.TrimSpace(text), ":", ""))
	if fingerprint != "" && !fingerprintPattern.MatchString(fingerprint) {
		p.addError("body.tls_fingerprint", text, "use the 64 hex digits of the certificate's SHA-256, with or without colons")
	}
	return fingerprint
}

// parseURL returns text without its credentials, which it moves to the spec's fields.
func (p *parser) parseURL(location, text, storedURL string) string {
	text = strings.TrimSpace(text)
	if storedURL != "" && text == RedactURL(storedURL) {
		return storedURL
	}
	stream, err := parseStreamURL(text)
	switch {
	case err != nil:
		p.addError(location, redactInput(text), err.Error())
	case strings.Contains(stream.text, "="+redactedValue):
		p.addError(location, redactInput(text), "replace "+redactedValue+" with the real value")
	case stream.username != "" && p.spec.Username != "" && stream.username != p.spec.Username,
		stream.hasPassword && p.spec.Password != "" && stream.password != p.spec.Password:
		p.addError(location, redactInput(text),
			"its credentials differ from the camera's other ones: give them once, in username and password")
	default:
		p.spec.Username, p.spec.Password = cmp.Or(stream.username, p.spec.Username), cmp.Or(stream.password, p.spec.Password)
		p.hasPassword = p.hasPassword || stream.hasPassword
	}
	return stream.text
}

// keepStoredPassword lets a reply be edited and sent back. It never lets the password go to a new
// host, since that would disclose it to whoever can edit the camera.
func (p *parser) keepStoredPassword() {
	if len(p.fieldErrors) > 0 || p.hasPassword || p.stored.Password == "" || p.spec.Username == "" {
		return
	}
	storedHosts := []string{"", getHostname(p.stored.MainURL), getHostname(p.stored.SubURL), getHostname(p.stored.ONVIFURL)}
	if strings.TrimSpace(p.spec.Username) != strings.TrimSpace(p.stored.Username) ||
		!slices.Contains(storedHosts, getHostname(p.spec.MainURL)) ||
		!slices.Contains(storedHosts, getHostname(p.spec.SubURL)) ||
		!slices.Contains(storedHosts, getHostname(p.spec.ONVIFURL)) {
		p.addError("body.password", nil,
			"the stored password is kept only for the same username and host: send the password again")
		return
	}
	p.spec.Password = p.stored.Password
}

func (p *parser) checkTexts() {
	for _, field := range []struct {
		location, text string
		reportedValue  any
		isCredential   bool
	}{
		{"body.name", p.spec.Name, p.spec.Name, false},
		{"body.site", p.spec.Site, p.spec.Site, false},
		{"body.username", p.spec.Username, p.spec.Username, true},
		{"body.password", p.spec.Password, nil, true},
	} {
		if length := utf8.RuneCountInString(field.text); length > MaxTextLength {
			p.addError(field.location, field.reportedValue,
				fmt.Sprintf("it has %d characters: use at most %d", length, MaxTextLength))
		} else if field.isCredential && strings.ContainsFunc(field.text, unicode.IsControl) {
			p.addError(field.location, field.reportedValue, "remove its line breaks and other control characters")
		}
	}
	if p.spec.Password != "" && p.spec.Username == "" {
		p.addError("body.username", "", "a password needs a username: add it, or omit the password")
	}
}

func (p *parser) parsePolygons(field string, zones []api.Zone) []cluster.Zone {
	if len(zones) > maxZoneCount {
		p.addError(field, nil, fmt.Sprintf("it has %d zones: use at most %d", len(zones), maxZoneCount))
		return nil
	}
	var parsed []cluster.Zone
	for index, zone := range zones {
		location := fmt.Sprintf("%s[%d]", field, index)
		isOutside := func(point [2]float64) bool { return min(point[0], point[1]) < 0 || max(point[0], point[1]) > 1 }
		if len(zone) < 3 || len(zone) > maxZonePoints {
			p.addError(location, nil, fmt.Sprintf("it has %d points: use a polygon of 3 to %d points", len(zone), maxZonePoints))
		} else if pointIndex := slices.IndexFunc(zone, isOutside); pointIndex >= 0 {
			p.addError(fmt.Sprintf("%s[%d]", location, pointIndex),
				fmt.Sprintf("[%g, %g]", zone[pointIndex][0], zone[pointIndex][1]),
				"use x and y from 0 to 1, as shares of the frame's width and height")
		} else if computeFanArea(zone) < minZoneArea {
			p.addError(location, fmt.Sprint(zone),
				"its points lie on one line, so nothing is inside it: use a polygon with an area")
		}
		parsed = append(parsed, cluster.Zone(zone))
	}
	return parsed
}

// computeFanArea sums unsigned triangles, so a self-intersecting polygon does not cancel to zero.
func computeFanArea(zone api.Zone) float64 {
	area, origin := 0.0, zone[0]
	for index := 2; index < len(zone); index++ {
		a, b := zone[index-1], zone[index]
		area += math.Abs((a[0]-origin[0])*(b[1]-origin[1])-(b[0]-origin[0])*(a[1]-origin[1])) / 2
	}
	return area
}
