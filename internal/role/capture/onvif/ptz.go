package onvif

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/faircam/faircam/internal/cluster/captureapi"
)

const (
	ptzNamespace                      = "http://www.onvif.org/ver20/ptz/wsdl"
	maxPresetCount, maxPresetNameSize = 1024, 256
)

type preset struct {
	Token string `xml:"token,attr"`
	Name  string
}

func (p preset) getName() string { return cmp.Or(strings.TrimSpace(p.Name), p.Token) }

func (s *Sensor) callPTZ(ctx context.Context, operation, arguments string, result any) error {
	index := slices.IndexFunc(s.profiles, func(own profile) bool { return own.PTZ1 != nil || own.PTZ2 != nil })
	if index < 0 {
		return errors.New("the camera has no media profile with PTZ, so it cannot move")
	}
	token := "<ProfileToken>" + escapeText(s.profiles[index].Token) + "</ProfileToken>"
	return s.callService(ctx, ptzNamespace, "PTZ", operation, token+arguments, result)
}

// Move starts a movement that the device ends after timeout. It omits an axis at rest, which the device may lack.
func (s *Sensor) Move(ctx context.Context, velocity captureapi.Velocity, timeout time.Duration) error {
	var axes string
	if velocity.Pan != 0 || velocity.Tilt != 0 {
		axes += fmt.Sprintf(`<PanTilt xmlns="%s" x="%.3f" y="%.3f"/>`, schemaNamespace, velocity.Pan, velocity.Tilt)
	}
	if velocity.Zoom != 0 {
		axes += fmt.Sprintf(`<Zoom xmlns="%s" x="%.3f"/>`, schemaNamespace, velocity.Zoom)
	}
	arguments := fmt.Sprintf("<Velocity>%s</Velocity><Timeout>PT%.0fS</Timeout>", axes, math.Ceil(timeout.Seconds()))
	return s.callPTZ(ctx, "ContinuousMove", arguments, &struct{}{})
}

// Stop ends the movement of all axes.
func (s *Sensor) Stop(ctx context.Context) error { return s.callPTZ(ctx, "Stop", "", &struct{}{}) }

// IsAtRest is false unless the device says so.
func (s *Sensor) IsAtRest(ctx context.Context) bool {
	var reply struct {
		PanTilt string `xml:"PTZStatus>MoveStatus>PanTilt"`
		Zoom    string `xml:"PTZStatus>MoveStatus>Zoom"`
	}
	err := s.callPTZ(ctx, "GetStatus", "", &reply)
	status := strings.ToUpper(reply.PanTilt + reply.Zoom)
	return err == nil && strings.Contains(status, "IDLE") && !strings.Contains(status, "MOVING")
}

func (s *Sensor) readPresets(ctx context.Context) ([]preset, error) {
	var reply struct{ Preset []preset }
	err := s.callPTZ(ctx, "GetPresets", "", &reply)
	presets := slices.DeleteFunc(reply.Preset, func(listed preset) bool { return len(listed.getName()) > maxPresetNameSize })
	return presets[:min(len(presets), maxPresetCount)], err
}

// ListPresets returns the names of the stored positions.
func (s *Sensor) ListPresets(ctx context.Context) (names []string, err error) {
	presets, err := s.readPresets(ctx)
	for _, listed := range presets {
		names = append(names, listed.getName())
	}
	return names, err
}

// findPreset returns the PresetToken element of the preset with name, or "".
func (s *Sensor) findPreset(ctx context.Context, name string) (string, error) {
	presets, err := s.readPresets(ctx)
	if index := slices.IndexFunc(presets, func(listed preset) bool { return listed.getName() == name }); index >= 0 {
		return "<PresetToken>" + escapeText(presets[index].Token) + "</PresetToken>", nil
	}
	return "", err
}

// GoToPreset returns when the movement has begun.
func (s *Sensor) GoToPreset(ctx context.Context, name string) error {
	token, err := s.findPreset(ctx, name)
	if token == "" {
		return cmp.Or(err, fmt.Errorf("the device has no preset %q: save it first", name))
	}
	return s.callPTZ(ctx, "GotoPreset", token, &struct{}{})
}

// SavePreset stores the current position, in place of a preset with the same name.
func (s *Sensor) SavePreset(ctx context.Context, name string) error {
	token, err := s.findPreset(ctx, name)
	if err != nil {
		return err
	}
	return s.callPTZ(ctx, "SetPreset", "<PresetName>"+escapeText(name)+"</PresetName>"+token, &struct{}{})
}
