package onvif

import (
	"cmp"
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/captureapi"
)

// substreamFPS is the highest rate at which analysis samples.
const substreamFPS = 5

var xmlName = regexp.MustCompile(`^[A-Za-z][A-Za-z0-9]*$`)

// element keeps a configuration whole, since a device must get back the values that do not change.
type element struct {
	XMLName    xml.Name
	Attributes []xml.Attr `xml:",any,attr"`
	Children   []element  `xml:",any"`
	Text       string     `xml:",chardata"`
}

// findValue returns the text of the descendant at path, or of the attribute that ends it, or nil.
func (e *element) findValue(path ...string) *string {
	if len(path) == 0 {
		return &e.Text
	} else if index := slices.IndexFunc(e.Children, func(child element) bool { return child.XMLName.Local == path[0] }); index >= 0 {
		return e.Children[index].findValue(path[1:]...)
	} else if index := slices.IndexFunc(e.Attributes, func(own xml.Attr) bool { return own.Name.Local == path[0] }); index >= 0 {
		return &e.Attributes[index].Value
	}
	return nil
}

// format omits vendors' extensions, whose prefixes were declared outside the element. prefix is that of ONVIF's schema.
func (e *element) format(name, namespace, prefix string) string {
	var text strings.Builder
	fmt.Fprintf(&text, `<%s xmlns="%s"`, name, namespace)
	for _, attribute := range e.Attributes {
		if attribute.Name.Space == "" && attribute.Name.Local != "xmlns" && xmlName.MatchString(attribute.Name.Local) {
			fmt.Fprintf(&text, ` %s="%s"`, attribute.Name.Local, escapeText(attribute.Value))
		}
	}
	text.WriteString(">" + escapeText(strings.TrimSpace(e.Text)))
	for _, child := range e.Children {
		if child.XMLName.Space == prefix && xmlName.MatchString(child.XMLName.Local) {
			text.WriteString(child.format(child.XMLName.Local, schemaNamespace, prefix))
		}
	}
	return text.String() + "</" + name + ">"
}

// encoderValues points into a configuration of Media or Media2. interval is nil in Media2.
type encoderValues struct{ frameRate, interval, gopLength *string }

func (s *Sensor) readEncoder(ctx context.Context, token string) (*element, encoderValues, error) {
	var reply struct{ Configuration, Configurations element }
	operation, configuration := "GetVideoEncoderConfiguration", &reply.Configuration
	if s.media.namespace == media2Namespace {
		operation, configuration = "GetVideoEncoderConfigurations", &reply.Configurations
	}
	err := s.call(ctx, s.media, operation, "<ConfigurationToken>"+escapeText(token)+"</ConfigurationToken>", &reply)
	values := encoderValues{
		configuration.findValue("RateControl", "FrameRateLimit"), configuration.findValue("RateControl", "EncodingInterval"),
		cmp.Or(configuration.findValue("GovLength"), configuration.findValue("H264", "GovLength")),
	}
	if reported := configuration.findValue("token"); err == nil &&
		(values.frameRate == nil || values.gopLength == nil || reported == nil || *reported != token) {
		err = errors.New("the device does not offer the substream's frame rate and GOP by ONVIF: set them on the device")
	}
	return configuration, values, err
}

// TuneSubstream asks for substreamFPS with a GOP of 1 s, and returns what the device has then.
func TuneSubstream(ctx context.Context, spec *cluster.CameraSpec) (settings captureapi.EncoderSettings, err error) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	s, err := OpenSensor(ctx, spec, nil)
	if err != nil {
		return settings, err
	}
	token, err := s.findSubstreamEncoder(ctx, spec)
	if err != nil {
		return settings, err
	}
	configuration, values, err := s.readEncoder(ctx, token)
	if err != nil {
		return settings, err
	}
	*values.frameRate, *values.gopLength = strconv.Itoa(substreamFPS), strconv.Itoa(substreamFPS)
	if values.interval != nil {
		*values.interval = "1"
	}
	arguments := configuration.format("Configuration", s.media.namespace, configuration.Children[0].XMLName.Space)
	if s.media.namespace == media1Namespace {
		arguments += "<ForcePersistence>true</ForcePersistence>"
	}
	if err := s.call(ctx, s.media, "SetVideoEncoderConfiguration", arguments, &struct{}{}); err != nil {
		return settings, err
	}
	if _, values, err = s.readEncoder(ctx, token); err != nil {
		return settings, fmt.Errorf("the device has accepted the settings, and then failed: %w", err)
	}
	frameRate, _ := strconv.ParseUint(strings.Split(strings.TrimSpace(*values.frameRate), ".")[0], 10, 16)
	gopLength, _ := strconv.ParseUint(strings.TrimSpace(*values.gopLength), 10, 16)
	return captureapi.EncoderSettings{FPS: int(frameRate), GOPLength: int(gopLength)}, nil
}

// findSubstreamEncoder fails unless it is certain that the recorded stream has another encoder.
func (s *Sensor) findSubstreamEncoder(ctx context.Context, spec *cluster.CameraSpec) (token string, err error) {
	main, mainErr := s.findProfile(ctx, spec.MainURL)
	sub, subErr := s.findProfile(ctx, spec.SubURL)
	switch {
	case cmp.Or(mainErr, subErr) != nil:
		return "", cmp.Or(mainErr, subErr)
	case main == nil || sub == nil:
		return "", errors.New("the device does not list both main_url and sub_url: read it again with camera set --onvif")
	case main.getEncoder().Token == sub.getEncoder().Token:
		return "", errors.New("both streams have one encoder, so the recording would change too: enable a second encoder")
	}
	return sub.getEncoder().Token, nil
}
