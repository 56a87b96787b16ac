package cli

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"regexp"
	"strings"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/api/apiclient"
	"github.com/faircam/faircam/internal/api/cameracsv"
)

// maxIDLength leaves room for a sensor's number in an ID of 64 characters.
const maxIDLength = 60

var nonIDCharacters = regexp.MustCompile(`[^a-z0-9]+`)

type cameraDiscoverCommand struct {
	Targets  []string `arg:"" optional:"" help:"Ranges such as 192.0.2.0/24, addresses or device services. Default: WS-Discovery on the capture node's networks."`
	Port     int      `placeholder:"80" help:"HTTP port of the ranges and addresses."`
	Node     string   `help:"Capture node that searches. Default: any."`
	Site     string   `help:"Site of the cameras."`
	Username string   `help:"User name of the cameras. With a password and targets, each sensor of a device gets a row."`
	PasswordOptions
}

func (c *cameraDiscoverCommand) Run(ctx context.Context, s *Session) error {
	search := api.DiscoveryRequest{Targets: c.Targets, Port: c.Port, Node: c.Node, Username: c.Username}
	password, err := c.readPassword(ctx)
	if err != nil {
		return err
	} else if password != nil && c.Username == "" {
		return errors.New("a password needs --username")
	}
	setIfGiven(&search.Password, password)
	page, err := apiclient.Fetch[api.Page[api.Device]](ctx, s.Client, http.MethodPost, "/discover", nil, search)
	if err != nil {
		return err
	} else if s.asJSON {
		return printJSON(page.Items)
	} else if len(page.Items) == 0 {
		return errors.New("no ONVIF device answered: enable ONVIF on the devices, check --port, or give a range for those behind a router")
	}
	existing, err := s.ListCameras(ctx)
	if err != nil {
		return err
	}
	cameras, knownCount := c.buildCameras(page.Items, existing, password != nil)
	printNote("Found %d devices, with %d new cameras and %d that are admitted. New ones have detector none until you set a zone and a detector.",
		len(page.Items), len(cameras), knownCount)
	if len(c.Targets) == 0 {
		printNote("Each row is a device's first sensor. To list all, give the addresses with --username and a password.")
	}
	return cameracsv.Write(os.Stdout, cameras, "id", "name", "site", "username", "bitrate_mbps", "detector", "onvif_url", "onvif_sensor")
}

// buildCameras omits the admitted cameras, whose detector an import would otherwise switch off. If hasPassword, it
// also omits the devices that could not be read, because an import would send them a password that the search withheld.
func (c *cameraDiscoverCommand) buildCameras(devices []api.Device, existing []api.Camera, hasPassword bool) (cameras []api.Camera, knownCount int) {
	known := map[string]bool{}
	for _, camera := range existing {
		known[camera.ID], known[camera.MainURL] = true, true
		known[fmt.Sprint(camera.ONVIFURL, " ", max(camera.ONVIFSensor, 1))] = true
	}
	for _, device := range devices {
		if device.Message != "" {
			printNote("%s: %s.", device.ONVIFURL, device.Message)
			if hasPassword {
				continue
			}
		}
		sensors := device.Sensors
		if len(sensors) == 0 {
			sensors = []api.Sensor{{}}
		}
		for index, sensor := range sensors {
			camera := api.Camera{ID: buildDeviceID(device.ONVIFURL), CameraSpec: api.CameraSpec{
				Name: device.Name, Site: c.Site, Username: c.Username, Detector: "none", ONVIFURL: device.ONVIFURL,
				BitrateMbps: sensor.BitrateMbps,
			}}
			if len(sensors) > 1 {
				camera.ID, camera.ONVIFSensor = fmt.Sprint(camera.ID, ".", index+1), index+1
			}
			// A new channel shifts the indexes of later sensors, so an index identifies only a sensor without a URL.
			isAdmitted := known[sensor.MainURL]
			if sensor.MainURL == "" {
				isAdmitted = known[camera.ID] || known[fmt.Sprint(device.ONVIFURL, " ", index+1)]
			}
			if sensor.Message != "" {
				printNote("%s, sensor %d: %s.", device.ONVIFURL, index+1, sensor.Message)
			} else if isAdmitted {
				knownCount++
			} else {
				for number := index + 1; known[camera.ID]; number++ {
					camera.ID = fmt.Sprint(buildDeviceID(device.ONVIFURL), ".", number)
				}
				known[camera.ID] = true
				cameras = append(cameras, camera)
			}
		}
	}
	return cameras, knownCount
}

// buildDeviceID returns an ID such as 192-0-2-10.
func buildDeviceID(deviceURL string) string {
	if parsed, err := url.Parse(deviceURL); err == nil {
		deviceURL = parsed.Host + strings.TrimSuffix(parsed.Path, api.DefaultONVIFPath)
	}
	id := nonIDCharacters.ReplaceAllString(strings.ToLower(deviceURL), "-")
	return strings.Trim(id[:min(len(id), maxIDLength)], "-")
}
