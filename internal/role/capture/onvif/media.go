package onvif

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/faircam/faircam/internal/cluster/captureapi"
)

const (
	maxSensorCount = 256
	maxURILength   = 2048
	// idealSubstreamArea is that of 640x360, which analysis is tuned for.
	idealSubstreamArea = 640 * 360
	streamSetup        = `<StreamSetup><Stream xmlns="` + schemaNamespace + `">RTP-Unicast</Stream><Transport xmlns="` + schemaNamespace +
		`"><Protocol>RTSP</Protocol></Transport></StreamSetup>`
)

var errNoProfile = errors.New("the device has no media profile with a video source: create one")

// profile has the fields of Media's Profile and of Media2's MediaProfile.
type profile struct {
	Token    string    `xml:"token,attr"`
	Source1  string    `xml:"VideoSourceConfiguration>SourceToken"`
	Encoder1 encoder   `xml:"VideoEncoderConfiguration"`
	Source2  string    `xml:"Configurations>VideoSource>SourceToken"`
	Encoder2 encoder   `xml:"Configurations>VideoEncoder"`
	PTZ1     *struct{} `xml:"PTZConfiguration"`
	PTZ2     *struct{} `xml:"Configurations>PTZ"`
}

type encoder struct {
	Token       string `xml:"token,attr"`
	Encoding    string
	Width       int `xml:"Resolution>Width"`
	Height      int `xml:"Resolution>Height"`
	BitrateKbps int `xml:"RateControl>BitrateLimit"`
}

func (p profile) getEncoder() encoder { return cmp.Or(p.Encoder2, p.Encoder1) }

func (p profile) getArea() float64 {
	return max(float64(p.getEncoder().Width)*float64(p.getEncoder().Height), 1)
}

func (p profile) isRecordable() bool {
	name := strings.ToUpper(strings.ReplaceAll(strings.TrimSpace(p.getEncoder().Encoding), ".", ""))
	return name == "H264" || name == "H265" || name == "HEVC"
}

// listSources returns each sensor's profiles. It orders the sensors by their tokens, since the order of profiles changes when
// one is added.
func (c *client) listSources(ctx context.Context, media service) (sources [][]profile, err error) {
	var reply struct{ Profiles []profile }
	arguments := map[string]string{media2Namespace: "<Type>VideoSource</Type><Type>VideoEncoder</Type><Type>PTZ</Type>"}[media.namespace]
	if err := c.call(ctx, media, "GetProfiles", arguments, &reply); err != nil {
		return nil, err
	}
	bySource := map[string][]profile{}
	for _, listed := range reply.Profiles {
		if source := strings.TrimSpace(cmp.Or(listed.Source2, listed.Source1)); source != "" || listed.isRecordable() {
			bySource[source] = append(bySource[source], listed)
		}
	}
	if len(bySource) == 0 {
		return nil, errNoProfile
	} else if len(bySource) > maxSensorCount {
		return nil, fmt.Errorf("the device has %d video sources, and the limit is %d", len(bySource), maxSensorCount)
	}
	for _, source := range slices.SortedFunc(maps.Keys(bySource), func(a, b string) int {
		return cmp.Or(len(a)-len(b), strings.Compare(a, b)) // "source10" follows "source9".
	}) {
		sources = append(sources, bySource[source])
	}
	return sources, nil
}

func (c *client) readMedia(ctx context.Context, media service) (sensors []captureapi.Sensor, err error) {
	sources, err := c.listSources(ctx, media)
	if err != nil {
		return nil, err
	}
	var lastFault error
	for _, profiles := range sources {
		sensor, err := c.readSensor(ctx, media, profiles)
		if errors.Is(err, errFault) { // A recorder's empty channel
			sensor, lastFault = captureapi.Sensor{Message: err.Error()}, err
		} else if err != nil {
			return nil, err
		}
		sensors = append(sensors, sensor)
	}
	if lastFault != nil && !slices.ContainsFunc(sensors, func(sensor captureapi.Sensor) bool { return sensor.MainURL != "" }) {
		return nil, lastFault
	}
	return sensors, nil
}

func (c *client) readSensor(ctx context.Context, media service, profiles []profile) (sensor captureapi.Sensor, err error) {
	main, subs := chooseProfiles(profiles)
	if main == nil {
		return captureapi.Sensor{Message: "none of its profiles is H.264 or H.265: select one of these codecs on the device"}, nil
	}
	if sensor.MainURL, err = c.readStreamURL(ctx, media, main.Token); err != nil {
		return sensor, err
	} else if sensor.MainURL == "" {
		return captureapi.Sensor{Message: "its stream URI is no RTSP URL: enable RTSP on the device"}, nil
	}
	sensor.BitrateMbps = float64(max(main.getEncoder().BitrateKbps, 0)) / 1000
	for _, sub := range subs {
		subURL, err := c.readStreamURL(ctx, media, sub.Token)
		if err != nil && !errors.Is(err, errFault) {
			return sensor, err
		} else if subURL != "" && subURL != sensor.MainURL {
			sensor.SubURL = subURL
			break
		}
	}
	return sensor, nil
}

// chooseProfiles returns the largest recordable profile, and the others by their nearness to idealSubstreamArea.
func chooseProfiles(profiles []profile) (main *profile, subs []profile) {
	profiles = slices.DeleteFunc(profiles, func(candidate profile) bool { return !candidate.isRecordable() })
	if len(profiles) == 0 {
		return nil, nil
	}
	slices.SortStableFunc(profiles, func(a, b profile) int {
		return cmp.Or(cmp.Compare(b.getArea(), a.getArea()), cmp.Compare(b.getEncoder().BitrateKbps, a.getEncoder().BitrateKbps))
	})
	getDistance := func(candidate profile) float64 { return math.Abs(math.Log(candidate.getArea() / idealSubstreamArea)) }
	slices.SortStableFunc(profiles[1:], func(a, b profile) int { return cmp.Compare(getDistance(a), getDistance(b)) })
	return &profiles[0], profiles[1:]
}

func (c *client) readStreamURL(ctx context.Context, media service, token string) (string, error) {
	arguments := "<Protocol>RTSP</Protocol>"
	if media.namespace == media1Namespace {
		arguments = streamSetup
	}
	var reply struct {
		URI1 string `xml:"MediaUri>Uri"`
		URI2 string `xml:"Uri"`
	}
	err := c.call(ctx, media, "GetStreamUri", arguments+"<ProfileToken>"+escapeText(token)+"</ProfileToken>", &reply)
	return c.confineStreamURL(cmp.Or(reply.URI2, reply.URI1)), err
}
