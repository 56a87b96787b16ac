package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/api/apiclient"
)

type cameraAddCommand struct {
	CameraArgument
	MainURL  *string `placeholder:"URL" help:"RTSP URL of the recorded stream. A new camera requires it or --onvif."`
	SubURL   *string `placeholder:"URL" help:"RTSP URL of the analyzed stream. Without it there is no analysis."`
	ONVIF    *string `name:"onvif" placeholder:"URL" help:"The device's address or ONVIF service, from which both URLs are read now. \"\" keeps the URLs and forgets the device."`
	Sensor   *int    `placeholder:"1" help:"Number of the video source of an ONVIF device that has several."`
	Username *string `help:"User name of the camera's RTSP server and ONVIF service."`
	PasswordOptions
	Name         *string  `help:"Name that operators see."`
	Site         *string  `help:"Site, by which access is limited and coverage is grouped."`
	BitrateMbps  *float64 `placeholder:"4" help:"Average rate of the main stream."`
	Priority     *string  `help:"normal (default), high or critical."`
	Detector     *string  `help:"motion, inference, none or synthetic. Default: inference if the cluster has a model, and otherwise motion."`
	Retention    *string  `placeholder:"DURATION" help:"How long its video is kept, such as 90d. \"\" is the cluster's retention."`
	Confirm      bool     `help:"Accept a shorter retention, which deletes stored video."`
	Zones        string   `placeholder:"JSON" help:"Polygons of [x, y] in 0..1, such as [[[0,0],[1,0],[1,0.5]]]. [] is the whole frame."`
	ZoneSettings string   `placeholder:"JSON" help:"Names and weekly armed periods by zone, such as [{\"name\":\"Track\",\"schedule\":[{\"start\":\"05:00\",\"end\":\"01:00\"}]}]. [] removes them."`
	DetectionFlags
	TLSFingerprint *string `name:"tls-fingerprint" placeholder:"HEX" help:"SHA-256 of an rtsps camera's self-signed certificate."`
	IntraRefresh   *bool   `negatable:"" help:"The camera uses intra refresh without recovery points, and so sends no keyframes."`
	MaxSessions    *int    `placeholder:"COUNT" help:"How many RTSP sessions the device serves, for all of its channels. 0 is unknown."`
	PTZPreset      *string `name:"ptz-preset" placeholder:"NAME" help:"The PTZ preset to which the zones belong, and to which the camera returns."`
	SDCard         *bool   `name:"sd-card" negatable:"" help:"Fill gaps from the ONVIF device's own recording of the main stream."`
}

func (c *cameraAddCommand) Run(ctx context.Context, s *Session) error {
	camera, err := s.GetCamera(ctx, c.ID)
	isNew, spec := apiclient.GetStatusCode(err) == http.StatusNotFound, camera.CameraSpec
	switch hasSource := c.MainURL != nil || c.ONVIF != nil; {
	case isNew && !hasSource:
		return fmt.Errorf("camera %q does not exist: give --main-url or --onvif to admit it", c.ID)
	case camera.State == "removed" && !hasSource:
		return fmt.Errorf("camera %q is removed: give --main-url to admit it again", c.ID)
	case !isNew && err != nil:
		return err
	case c.Zones != "":
		if spec.Zones, err = api.ParseZones(c.Zones); err != nil {
			return fmt.Errorf("--zones %q is invalid: %w", c.Zones, err)
		}
	}
	if spec.Password, err = c.readPassword(ctx); err != nil {
		return err
	}
	if c.ZoneSettings != "" {
		if spec.ZoneSettings, err = api.ParseZoneSettings(c.ZoneSettings); err != nil {
			return fmt.Errorf("--zone-settings %q is invalid: %w", c.ZoneSettings, err)
		}
	}
	if err := c.applyDetectionFlags(&spec); err != nil {
		return err
	}
	setIfGiven(&spec.ONVIFURL, c.ONVIF)
	if c.ONVIF != nil && spec.ONVIFURL == "" {
		spec.ONVIFSensor, spec.PTZPreset, spec.SDCard = 0, "", false
	} else if (c.ONVIF != nil || c.Sensor != nil) && c.MainURL == nil && spec.ONVIFURL != "" {
		spec.MainURL, spec.SubURL = "", ""
	}
	setIfGiven(&spec.ONVIFSensor, c.Sensor)
	setIfGiven(&spec.MainURL, c.MainURL)
	setIfGiven(&spec.SubURL, c.SubURL)
	setIfGiven(&spec.Username, c.Username)
	setIfGiven(&spec.Name, c.Name)
	setIfGiven(&spec.Site, c.Site)
	setIfGiven(&spec.BitrateMbps, c.BitrateMbps)
	spec.Retention = c.Retention
	spec.Confirm = c.Confirm
	setIfGiven(&spec.MaxSessions, c.MaxSessions)
	setIfGiven(&spec.PTZPreset, c.PTZPreset)
	setIfGiven(&spec.SDCard, c.SDCard)
	setIfGiven(&spec.Priority, c.Priority)
	setIfGiven(&spec.Detector, c.Detector)
	setIfGiven(&spec.TLSFingerprint, c.TLSFingerprint)
	spec.IntraRefresh = cmp.Or(c.IntraRefresh, spec.IntraRefresh)
	verb, precondition := "Updated", apiclient.RequireETag(camera.ETag)
	if isNew {
		precondition = apiclient.RequireAbsence()
	}
	if isNew || camera.State == "removed" {
		verb = "Admitted"
	}
	if camera, err = s.PutCameraIf(ctx, precondition, c.ID, spec); err != nil {
		return err
	}
	for _, warning := range camera.Warnings {
		printNote("Warning: %s.", warning)
	}
	return s.printResult(camera, "%s %s, on %s.", verb, camera.ID, camera.Owner)
}

type cameraProbeCommand struct {
	Target   string `arg:"" help:"Camera ID, or an RTSP URL."`
	Username string `help:"User name for a URL."`
	PasswordOptions
	TLSFingerprint string `name:"tls-fingerprint" placeholder:"HEX" help:"SHA-256 of the self-signed certificate of an rtsps URL."`
}

func (c *cameraProbeCommand) Run(ctx context.Context, s *Session) error {
	results, err := c.probeTarget(ctx, s)
	if err != nil {
		return err
	}
	err = printList(s, results, "STREAM NODE RESULT", func(result api.ProbeResult) []any {
		if !result.OK {
			return []any{result.Stream, result.Node, joinNonEmpty(result.Cause, result.Message)}
		}
		return []any{
			result.Stream, result.Node, fmt.Sprintf("ok: %s %dx%d at %.1f fps", result.Codec, result.Width, result.Height,
				result.FPS),
		}
	})
	if slices.ContainsFunc(results, func(result api.ProbeResult) bool { return !result.OK }) {
		return errors.New("a stream does not work")
	}
	return err
}

func (c *cameraProbeCommand) probeTarget(ctx context.Context, s *Session) ([]api.ProbeResult, error) {
	password, err := c.readPassword(ctx)
	switch {
	case err != nil:
		return nil, err
	case strings.ContainsAny(c.Target, ":/"):
		return s.ProbeSpec(ctx, api.CameraSpec{
			MainURL: c.Target, Username: c.Username, Password: password, TLSFingerprint: c.TLSFingerprint,
		})
	case password != nil || c.Username != "" || c.TLSFingerprint != "":
		return nil, fmt.Errorf("camera %q is probed with its stored credentials: give its URL to try others", c.Target)
	default:
		return s.ProbeCamera(ctx, c.Target)
	}
}

// ZoneSelection names some or all zones of a camera.
type ZoneSelection struct {
	CameraArgument
	Zone []int `help:"Zone index, from 0. Default: every zone."`
}

// callZones sends body to each selected zone, and prints the zones that are disarmed afterwards.
func (z ZoneSelection) callZones(ctx context.Context, s *Session, method string, body any) error {
	camera, err := s.GetCamera(ctx, z.ID)
	if err != nil {
		return err
	}
	if len(z.Zone) == 0 {
		for zone := range max(len(camera.Zones), 1) {
			z.Zone = append(z.Zone, zone)
		}
	}
	for _, zone := range z.Zone {
		if err := s.Call(ctx, method, apiclient.BuildPath("cameras", z.ID, "zones", strconv.Itoa(zone), "disarm"), nil, body,
			nil); err != nil {
			return err
		}
	}
	if camera, err = s.GetCamera(ctx, z.ID); err != nil {
		return err
	} else if len(camera.DisarmedZones) == 0 {
		return s.printResult([]api.DisarmedZone{}, "Every zone of %s is armed.", z.ID)
	}
	return printList(s, camera.DisarmedZones, "ZONE DISARMED_UNTIL", func(zone api.DisarmedZone) []any {
		return []any{zone.Zone, zone.Until}
	})
}

type cameraDisarmCommand struct {
	ZoneSelection
	Duration Duration `required:"" aliases:"for" help:"How long, such as 30m. At most 8h."`
}

func (c *cameraDisarmCommand) Run(ctx context.Context, s *Session) error {
	return c.callZones(ctx, s, http.MethodPut, api.DisarmRequest{DurationSeconds: c.Duration.Seconds()})
}

type cameraArmCommand struct{ ZoneSelection }

func (c *cameraArmCommand) Run(ctx context.Context, s *Session) error {
	return c.callZones(ctx, s, http.MethodDelete, nil)
}
