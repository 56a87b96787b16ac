package cli

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/api/apiclient"
)

type cameraPTZCommand struct {
	CameraArgument
	Pan        float64  `placeholder:"SPEED" help:"Move right at a speed up to 1, or left with --pan=-1."`
	Tilt       float64  `placeholder:"SPEED" help:"Move up, or down if negative."`
	Zoom       float64  `placeholder:"SPEED" help:"Zoom in, or out if negative."`
	Duration   Duration `default:"1s" aliases:"for" help:"How long to move, at most 10s."`
	Stop       bool     `help:"Stop now."`
	Preset     string   `placeholder:"NAME" help:"Go to this preset."`
	SavePreset string   `placeholder:"NAME" help:"Store the position under this name."`
	Release    bool     `help:"Let others steer, and return to the camera's own preset now."`
}

func (c *cameraPTZCommand) Run(ctx context.Context, s *Session) error {
	var commands []api.PTZCommand
	addCommand := func(isSelected bool, command api.PTZCommand) {
		if isSelected {
			commands = append(commands, command)
		}
	}
	addCommand(c.Pan != 0 || c.Tilt != 0 || c.Zoom != 0,
		api.PTZCommand{Action: "move", Pan: c.Pan, Tilt: c.Tilt, Zoom: c.Zoom, DurationMS: max(int(c.Duration.Seconds()*1000), 1)})
	addCommand(c.Stop, api.PTZCommand{Action: "stop"})
	addCommand(c.Preset != "", api.PTZCommand{Action: "preset", Preset: c.Preset})
	addCommand(c.SavePreset != "", api.PTZCommand{Action: "save_preset", Preset: c.SavePreset})
	addCommand(c.Release, api.PTZCommand{Action: "release"})
	method, body := http.MethodGet, any(nil)
	if len(commands) > 1 {
		return errors.New("give only one of a move, --stop, --preset, --save-preset and --release")
	} else if len(commands) == 1 {
		method, body = http.MethodPost, commands[0]
	}
	var state api.PTZState
	if err := s.Call(ctx, method, apiclient.BuildPath("cameras", c.ID, "ptz"), nil, body, &state); err != nil {
		return err
	} else if s.asJSON {
		return printJSON(state)
	}
	rows := [][]any{{"Steered by", state.Operator}}
	if state.IsAway {
		rows = append(rows, []any{"Unwatched", "it returns to its preset at " + formatValue(state.ReturnsAt)})
	}
	for _, name := range state.Presets {
		rows = append(rows, []any{"Preset", name})
	}
	return printRows(rows)
}

type cameraTuneCommand struct {
	IDs []string `arg:"" name:"id" help:"Camera IDs."`
}

type tuningResult struct {
	ID string `json:"id"`
	api.SubstreamSettings
}

// Run stops at the first failure, which may be a wrong password that the other cameras share.
func (c *cameraTuneCommand) Run(ctx context.Context, s *Session) (err error) {
	results := []tuningResult{}
	for _, id := range c.IDs {
		result := tuningResult{ID: id}
		if err = s.Call(ctx, http.MethodPost, apiclient.BuildPath("cameras", id, "tune-substream"), nil, nil, &result.SubstreamSettings); err != nil {
			err = fmt.Errorf("%d of %d cameras are set: %w", len(results), len(c.IDs), err)
			break
		}
		results = append(results, result)
	}
	if len(results) == 0 {
		return err
	}
	return errors.Join(err, printList(s, results, "ID FPS GOP_FRAMES", func(result tuningResult) []any {
		return []any{result.ID, result.FPS, result.GOPFrames}
	}))
}
