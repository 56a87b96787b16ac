package api

import "time"

// PTZCommand is the body of POST /cameras/{id}/ptz.
type PTZCommand struct {
	Action     string  `json:"action" enum:"move,stop,preset,save_preset,release" doc:"release ends the caller's turn and returns the camera to its ptz_preset. save_preset needs an admin."`
	Pan        float64 `json:"pan,omitempty" minimum:"-1" maximum:"1" doc:"Speed of a move to the right."`
	Tilt       float64 `json:"tilt,omitempty" minimum:"-1" maximum:"1" doc:"Speed of a move upward."`
	Zoom       float64 `json:"zoom,omitempty" minimum:"-1" maximum:"1" doc:"Speed of zooming in."`
	DurationMS int     `json:"duration_ms,omitempty" minimum:"0" maximum:"10000" doc:"The move stops after this time, unless another follows. Default 1000."`
	Preset     string  `json:"preset,omitempty" maxLength:"200" doc:"The name for preset and save_preset."`
}

// PTZState says who steers a camera, and whether it is watched.
type PTZState struct {
	Operator  string     `json:"operator,omitempty" doc:"The only caller who may steer now."`
	IsAway    bool       `json:"is_away" doc:"True while the camera is away from its ptz_preset, and so raises no alerts."`
	ReturnsAt *time.Time `json:"returns_at,omitempty"`
	Presets   []string   `json:"presets,omitempty" doc:"Only in the reply to GET."`
}

// SubstreamSettings are those that a device reports after POST /cameras/{id}/tune-substream.
type SubstreamSettings struct {
	FPS       int `json:"fps"`
	GOPFrames int `json:"gop_frames"`
}
