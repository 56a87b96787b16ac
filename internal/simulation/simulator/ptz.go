package simulator

import (
	"fmt"
	"html"
	"math"
	"strconv"
	"strings"
	"sync"
	"time"
)

const (
	ptzNamespace = "http://www.onvif.org/ver20/ptz/wsdl"
	// presetTravelDuration is the time to any preset, and defaultMoveTimeout that of a movement without one.
	presetTravelDuration = 500 * time.Millisecond
	defaultMoveTimeout   = time.Minute
	maxPresetCount       = 256
)

// Position is a camera's pan and tilt in -1..1, and its zoom in 0..1.
type Position [3]float64

// ptzArguments are the elements of the PTZ service's operations.
type ptzArguments struct {
	Velocity struct {
		PanTilt, Zoom struct {
			X float64 `xml:"x,attr"`
			Y float64 `xml:"y,attr"`
		}
	}
	Timeout, PresetToken, PresetName string
}

type ptzPreset struct {
	name     string
	position Position
}

// ptzHead is the mechanism of a camera with Behavior.PTZ. It does not change the picture.
type ptzHead struct {
	mutex sync.Mutex
	// The head moves from origin at velocity, for a second at speed 1 per unit, from start until end.
	origin, velocity Position
	start, end       time.Time
	presets          []ptzPreset // by token
}

func (h *ptzHead) getPositionLocked() (position Position) {
	elapsed := min(time.Since(h.start), h.end.Sub(h.start)).Seconds()
	for axis, minimum := range []float64{-1, -1, 0} {
		position[axis] = math.Round(min(max(h.origin[axis]+h.velocity[axis]*elapsed, minimum), 1)*1e6) / 1e6
	}
	return position
}

func (h *ptzHead) startMovement(velocity Position, duration time.Duration) {
	now := time.Now()
	h.origin, h.velocity, h.start, h.end = h.getPositionLocked(), velocity, now, now.Add(duration)
}

// GetPosition returns where a camera points, and whether it moves.
func (s *Simulator) GetPosition(cameraID string) (position Position, isMoving bool) {
	head := s.findCamera(cameraID).head
	head.mutex.Lock()
	defer head.mutex.Unlock()
	return head.getPositionLocked(), time.Now().Before(head.end)
}

func (h *ptzHead) runOperation(name string, arguments *ptzArguments) (content string, isValid bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	position := h.getPositionLocked()
	index, err := strconv.Atoi(arguments.PresetToken)
	hasPreset := err == nil && index >= 0 && index < len(h.presets)
	switch {
	case name == "ContinuousMove":
		timeout, err := time.ParseDuration(strings.ToLower(strings.TrimPrefix(arguments.Timeout, "PT")))
		if err != nil {
			timeout = defaultMoveTimeout
		}
		h.startMovement(Position{arguments.Velocity.PanTilt.X, arguments.Velocity.PanTilt.Y, arguments.Velocity.Zoom.X}, timeout)
	case name == "Stop":
		h.startMovement(Position{}, 0)
	case name == "GotoPreset" && hasPreset:
		var velocity Position
		for axis, target := range h.presets[index].position {
			velocity[axis] = (target - position[axis]) / presetTravelDuration.Seconds()
		}
		h.startMovement(velocity, presetTravelDuration)
	case name == "SetPreset" && (hasPreset || arguments.PresetToken == "" && len(h.presets) < maxPresetCount):
		if !hasPreset {
			index, h.presets = len(h.presets), append(h.presets, ptzPreset{})
		}
		h.presets[index] = ptzPreset{arguments.PresetName, position}
		content = fmt.Sprintf("<m:PresetToken>%d</m:PresetToken>", index)
	case name == "GetPresets":
		for index, preset := range h.presets {
			content += fmt.Sprintf(`<m:Preset token="%d"><tt:Name>%s</tt:Name></m:Preset>`, index, html.EscapeString(preset.name))
		}
	case name == "GetStatus":
		content = fmt.Sprintf(`<m:PTZStatus><tt:Position><tt:PanTilt x="%f" y="%f"/><tt:Zoom x="%f"/></tt:Position><tt:MoveStatus>`+
			`<tt:PanTilt>%s</tt:PanTilt><tt:Zoom>%[4]s</tt:Zoom></tt:MoveStatus><tt:UtcTime>%s</tt:UtcTime></m:PTZStatus>`,
			position[0], position[1], position[2], map[bool]string{true: "MOVING", false: "IDLE"}[time.Now().Before(h.end)],
			time.Now().UTC().Format(time.RFC3339))
	default:
		return "", false
	}
	return content, true
}
