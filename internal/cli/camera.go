package cli

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"net/url"
	"slices"
	"strconv"

	"github.com/faircam/faircam/internal/api"
)

// CameraCommand is `faircam camera`.
type CameraCommand struct {
	Add      cameraAddCommand      `cmd:"" aliases:"set" help:"Admit a camera, or change the given fields of one."`
	List     cameraListCommand     `cmd:"" help:"List cameras with their state."`
	Show     cameraShowCommand     `cmd:"" help:"Show a camera's fields, state and queue at each stage."`
	Remove   cameraRemoveCommand   `cmd:"" help:"Stop recording a camera. Its video stays until it expires."`
	Probe    cameraProbeCommand    `cmd:"" help:"Connect from a capture node and say why a stream does not work."`
	Discover cameraDiscoverCommand `cmd:"" help:"Find ONVIF devices from a capture node, and write a CSV file that imports."`
	PTZ      cameraPTZCommand      `cmd:"" name:"ptz" help:"Steer an ONVIF camera, or list its presets."`
	Tune     cameraTuneCommand     `cmd:"" name:"tune-substream" help:"Set the substreams of ONVIF cameras to 5 frames/s with a GOP of 1 s. Some cameras restart both streams."`
	Disarm   cameraDisarmCommand   `cmd:"" help:"Suspend alerts for a bounded time."`
	Arm      cameraArmCommand      `cmd:"" help:"End a suspension now."`
	Gaps     cameraGapsCommand     `cmd:"" help:"List the intervals without video and their causes."`
	Import   cameraImportCommand   `cmd:"" help:"Admit or update the cameras of a CSV file."`
	Export   cameraExportCommand   `cmd:"" help:"Write all cameras as CSV, without passwords."`
	Options  `embed:""`
}

// CameraArgument names one camera.
type CameraArgument struct {
	ID string `arg:"" help:"Camera ID."`
}

type cameraListCommand struct {
	Site        string `help:"Only this site's cameras."`
	Failing     bool   `help:"Only cameras that are not recorded or not analyzed."`
	Removed     bool   `help:"Also removed cameras that still have video."`
	PartialFlag `embed:""`
}

func (c *cameraListCommand) Run(ctx context.Context, s *Session) error {
	query := url.Values{"include_removed": {strconv.FormatBool(c.Removed)}}
	setParameters(query, map[string]string{"site": c.Site})
	cameras, err := listAcrossCells[api.Camera](ctx, s, c.PartialFlag, "/cameras", query)
	if err != nil {
		return err
	}
	cameras = slices.DeleteFunc(cameras, func(camera api.Camera) bool {
		return c.Failing && camera.State == "recording" && camera.AnalysisState != api.AnalysisUnhealthy
	})
	return printList(s, cameras, "ID SITE STATE OWNER LAG_MS ANALYSIS FPS NAME", func(camera api.Camera) []any {
		return []any{
			camera.ID, camera.Site, joinNonEmpty(camera.State, camera.Cause), camera.Owner, int(camera.RecordingLagMS),
			camera.AnalysisState, camera.SamplingFPS, camera.Name,
		}
	})
}

type cameraShowCommand struct{ CameraArgument }

func (c *cameraShowCommand) Run(ctx context.Context, s *Session) error {
	camera, err := s.GetCamera(ctx, c.ID)
	if err != nil {
		return err
	} else if s.asJSON {
		return printJSON(camera)
	}
	rows := [][]any{
		{"ID", camera.ID}, {"Name", camera.Name}, {"Site", camera.Site}, {"Priority", camera.Priority},
		{"Main URL", camera.MainURL}, {"Sub URL", camera.SubURL}, {"Username", camera.Username},
		{"Retention", *cmp.Or(camera.Retention, new("the cluster's"))},
		{"Bitrate", fmt.Sprintf("%g Mbit/s declared, %.2f measured", camera.BitrateMbps, camera.MeasuredMbps)},
		{"State", joinNonEmpty(camera.State, camera.Cause, camera.Message)}, {"Since", camera.StateSince},
		{"Owner", camera.Owner}, {"Standby", camera.Standby}, {"Last move", camera.LastMove.String()},
		{"Acknowledged until", camera.AcknowledgedUntil}, {"Recording lag", fmt.Sprintf("%.0f ms", camera.RecordingLagMS)},
		{"Analysis", joinNonEmpty(camera.AnalysisState, camera.AnalysisMessage)},
		{"Detector", fmt.Sprintf("%s at %.1f fps", camera.Detector, camera.SamplingFPS)}, {"Zones", len(camera.Zones)},
		{"Frames", fmt.Sprintf("%d analyzed, %d skipped", camera.FramesAnalyzed, camera.FramesSkipped)},
	}
	if camera.ONVIFURL != "" {
		rows = append(rows, []any{"ONVIF", fmt.Sprintf("%s, sensor %d", camera.ONVIFURL, max(camera.ONVIFSensor, 1))})
	}
	if camera.SDCard {
		rows = append(rows, []any{"SD card", "fills gaps"})
	}
	if camera.PTZPreset != "" {
		rows = append(rows, []any{"PTZ preset", camera.PTZPreset})
	}
	if camera.MaxSessions != 0 {
		rows = append(rows, []any{"Max sessions", camera.MaxSessions})
	}
	if camera.CredentialsPending {
		rows = append(rows, []any{
			"Credentials", "pending: the camera has not accepted them, so the previous ones are in use",
		})
	}
	for _, warning := range camera.Warnings {
		rows = append(rows, []any{"Warning", warning})
	}
	for zone, settings := range camera.ZoneSettings {
		state := "within its schedule"
		if slices.Contains(camera.UnscheduledZones, zone) {
			state = "outside its schedule"
		}
		rows = append(rows, []any{fmt.Sprint("Zone ", zone), joinNonEmpty(settings.Name, state)})
	}
	for _, zone := range camera.DisarmedZones {
		rows = append(rows, []any{"Disarmed", fmt.Sprintf("zone %d until %s", zone.Zone, formatValue(zone.Until))})
	}
	if err := printRows(append(rows, nil)); err != nil {
		return err
	}
	return printTable(camera.Stages, "STAGE QUEUED IN_FLIGHT WAIT_MS SKIPS", func(stage api.Stage) []any {
		var skips []string
		for _, reason := range slices.Sorted(maps.Keys(stage.Skips)) {
			skips = append(skips, fmt.Sprintf("%s=%d", reason, stage.Skips[reason]))
		}
		return []any{stage.Stage, stage.QueueDepth, stage.InFlight, stage.WaitMS, skips}
	})
}

type cameraRemoveCommand struct{ CameraArgument }

func (c *cameraRemoveCommand) Run(ctx context.Context, s *Session) error {
	if err := s.RemoveCamera(ctx, c.ID); err != nil {
		return err
	}
	return s.printResult(removal{c.ID}, "Removed %s. Its video stays until it expires.", c.ID)
}

type cameraGapsCommand struct {
	CameraArgument
	SearchRange
}

func (c *cameraGapsCommand) Run(ctx context.Context, s *Session) error {
	gaps, err := s.ListGaps(ctx, c.ID, c.Start.value, c.End.value)
	if err != nil {
		return err
	}
	return printList(s, gaps, "START END DURATION CAUSE MESSAGE", func(gap api.Gap) []any {
		duration := "open"
		if gap.End != nil {
			duration = formatDuration(gap.End.Sub(gap.Start))
		}
		return []any{gap.Start, gap.End, duration, gap.Cause, gap.Message}
	})
}
