package cameraspec

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"net/url"
	"regexp"
	"strconv"
	"strings"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/captureapi"
)

// rangePattern matches what is meant as a range of IPv4 addresses.
var rangePattern = regexp.MustCompile(`^\s*\d+\.[\d.]*[-/*][\d.*\s]*$`)

// ParseDeviceURL returns the URL of a device service, which text may give by its host alone. Its errors never repeat text.
func ParseDeviceURL(text string) (string, error) {
	if address, err := netip.ParseAddr(text); err == nil && address.Is6() {
		text = "[" + text + "]"
	}
	if !schemePrefix.MatchString(text) {
		text = "http://" + text
	}
	parsed, err := url.Parse(text)
	switch {
	case strings.ContainsAny(text, "@?"):
		return "", errors.New("remove its credentials and its query, and give username and password")
	case err != nil || parsed.Scheme != "http" && parsed.Scheme != "https" || parsed.Hostname() == "" || len(text) > maxURLLength:
		return "", errors.New("use the device's address, such as 192.0.2.10, or a URL such as http://192.0.2.10" + api.DefaultONVIFPath)
	}
	if port, err := strconv.ParseUint(parsed.Port(), 10, 16); parsed.Port() != "" && (err != nil || port == 0) {
		return "", errors.New("use a port from 1 to 65535")
	}
	if parsed.Fragment = ""; strings.Trim(parsed.Path, "/") == "" {
		parsed.Path = api.DefaultONVIFPath
	}
	return parsed.String(), nil
}

// parseSources leaves MainURL empty if it must be read from the device.
func (p *parser) parseSources(input api.CameraSpec) {
	p.spec.ONVIFSensor = input.ONVIFSensor
	deviceText := strings.TrimSpace(input.ONVIFURL)
	if deviceText != "" {
		var err error
		if p.spec.ONVIFURL, err = ParseDeviceURL(deviceText); err != nil {
			p.addError("body.onvif_url", redactInput(deviceText), err.Error())
		}
	} else if input.ONVIFSensor != 0 {
		p.addError("body.onvif_sensor", input.ONVIFSensor, "it needs onvif_url: add that, or omit the sensor")
	}
	if p.spec.PTZPreset = strings.TrimSpace(input.PTZPreset); p.spec.PTZPreset != "" && deviceText == "" {
		p.addError("body.ptz_preset", input.PTZPreset, "it needs onvif_url: add that, or omit the preset")
	}
	if p.spec.HasSDCard = input.SDCard; input.SDCard && deviceText == "" {
		p.addError("body.sd_card", true, "it needs onvif_url: add that, or omit sd_card")
	}
	if deviceText == "" || strings.TrimSpace(input.MainURL) != "" {
		p.spec.MainURL = p.parseURL("body.main_url", input.MainURL, p.stored.MainURL)
	}
	if strings.TrimSpace(input.SubURL) != "" {
		p.spec.SubURL = p.parseURL("body.sub_url", input.SubURL, p.stored.SubURL)
	}
	// A reply that is sent back with another device or sensor still has the streams of the previous one.
	if p.spec.ONVIFURL != "" && p.stored.ONVIFURL != "" && p.spec.MainURL == p.stored.MainURL &&
		(p.spec.ONVIFURL != p.stored.ONVIFURL || max(p.spec.ONVIFSensor, 1) != max(p.stored.ONVIFSensor, 1)) {
		p.spec.MainURL = ""
	}
	if p.spec.MainURL == "" && p.spec.SubURL == p.stored.SubURL {
		p.spec.SubURL = ""
	}
}

// ApplySensor gives spec the main stream of its sensor, and the substream unless it has one.
func ApplySensor(spec *cluster.CameraSpec, device captureapi.Device) (warnings []string, fieldError *api.FieldError) {
	number := max(spec.ONVIFSensor, 1)
	switch {
	case len(device.Sensors) == 0:
		return nil, &api.FieldError{Location: "body.onvif_url", Value: spec.ONVIFURL, Message: device.Message}
	case number > len(device.Sensors):
		return nil, &api.FieldError{
			Location: "body.onvif_sensor", Value: number, Message: fmt.Sprintf("use 1 to %d, the device's number of sensors", len(device.Sensors)),
		}
	}
	sensor := device.Sensors[number-1]
	if sensor.MainURL == "" {
		return nil, &api.FieldError{
			Location: "body.onvif_url", Value: spec.ONVIFURL, Message: fmt.Sprintf("sensor %d has no stream: %s", number, sensor.Message),
		}
	}
	spec.MainURL, spec.SubURL = sensor.MainURL, cmp.Or(spec.SubURL, sensor.SubURL)
	if spec.ONVIFSensor == 0 && len(device.Sensors) > 1 {
		warnings = append(warnings, fmt.Sprintf("this is the first of the device's %d sensors: add each other one as a camera "+
			"with its onvif_sensor", len(device.Sensors)))
	}
	if spec.SubURL == "" {
		warnings = append(warnings, "the sensor has no second H.264 or H.265 profile, so it raises no alerts: enable its substream")
	}
	return warnings, nil
}

// ExpandTargets returns the distinct device services of addresses, URLs and ranges. port is that of the ranges, or zero.
func ExpandTargets(targets []string, port int) (urls []string, fieldError *api.FieldError) {
	seen := map[string]bool{}
	for index, target := range targets {
		newError := func(message string) *api.FieldError {
			return &api.FieldError{Location: fmt.Sprintf("body.targets[%d]", index), Value: redactInput(target), Message: message}
		}
		if _, err := netip.ParsePrefix(strings.TrimSpace(target)); err != nil && rangePattern.MatchString(target) {
			return nil, newError("write a range as a prefix, such as 192.0.2.0/24")
		}
		for _, text := range expandRange(strings.TrimSpace(target), port) {
			deviceURL, err := ParseDeviceURL(text)
			if err != nil {
				return nil, newError(err.Error())
			} else if !seen[deviceURL] {
				urls, seen[deviceURL] = append(urls, deviceURL), true
			}
		}
		if len(urls) > api.MaxDeviceCount {
			return nil, newError(fmt.Sprintf("the targets have more than %d addresses: search a /22 at most", api.MaxDeviceCount))
		}
	}
	return urls, nil
}

// expandRange returns target itself unless it is a prefix. It stops above api.MaxDeviceCount addresses.
func expandRange(target string, port int) (hosts []string) {
	prefix, err := netip.ParsePrefix(target)
	if address, addressErr := netip.ParseAddr(target); addressErr == nil {
		prefix, err = netip.PrefixFrom(address, address.BitLen()), nil
	}
	if err != nil {
		return []string{target}
	}
	for address := prefix.Masked().Addr(); prefix.Contains(address) && len(hosts) <= api.MaxDeviceCount+2; address = address.Next() {
		if hosts = append(hosts, address.String()); port != 0 {
			hosts[len(hosts)-1] = netip.AddrPortFrom(address, uint16(port)).String()
		}
	}
	if prefix.Addr().Is4() && prefix.Bits() < 31 { // without the network's own and its broadcast address
		return hosts[1 : len(hosts)-1]
	}
	return hosts
}
