package simulator

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"time"

	"github.com/google/renameio/v2"
	"go.yaml.in/yaml/v4"

	"github.com/faircam/faircam/internal/base/yamlfile"
)

// TokenVariable is the environment variable that holds the control API's token. It is not a flag,
// because other users can read a process's arguments.
const TokenVariable = "FAIRCAM_SIMULATOR_TOKEN"

const maxPrintedCameraCount = 16

// Command is the `faircam simulate` subcommand.
type Command struct {
	Cameras       int           `default:"16" help:"Number of default cameras, with an intrusion on one of them every few seconds. Ignored with --camera-file."`
	CameraFile    string        `placeholder:"FILE" help:"YAML list of camera configurations."`
	Listen        string        `default:"127.0.0.1:8554" help:"RTSP and RTSPS address."`
	AdvertiseHost string        `placeholder:"HOST" help:"Host in camera URLs. The default is the host of --listen."`
	ControlListen string        `default:"127.0.0.1:0" help:"Address of the HTTP control API. Beyond loopback, set a token in FAIRCAM_SIMULATOR_TOKEN."`
	ONVIFListen   string        `name:"onvif-listen" placeholder:"ADDRESS" help:"Serve each camera by ONVIF at /ID/onvif/device_service, and all as one device."`
	Seed          uint64        `default:"1" help:"Seed of the padding bytes and the random intrusions."`
	LatenessLimit time.Duration `default:"250ms" help:"Lateness above which the simulator reports that it fell behind."`
	ReadyFile     string        `placeholder:"FILE" help:"Write the bound addresses to this JSON file once the simulator is serving."`
}

// ReadyFile is the content of Command.ReadyFile.
type ReadyFile struct {
	ControlURL   string `json:"control_url"`
	RTSPAddress  string `json:"rtsp_address"`
	ONVIFAddress string `json:"onvif_address,omitempty"`
	PID          int    `json:"pid"`
}

// Run serves cameras until ctx ends.
func (c *Command) Run(ctx context.Context) error {
	configs, err := c.loadCameras()
	if err != nil {
		return err
	}
	simulator, err := Start(Options{
		Seed: c.Seed, ListenAddress: c.Listen, AdvertiseHost: c.AdvertiseHost, LatenessLimit: c.LatenessLimit,
		ControlAddress: c.ControlListen, ControlToken: os.Getenv(TokenVariable), Cameras: configs, ONVIFAddress: c.ONVIFListen,
	})
	if err != nil {
		return err
	}
	defer simulator.Close()
	if err := c.writeReadyFile(simulator); err != nil {
		return fmt.Errorf("write --ready-file %q: %w", c.ReadyFile, err)
	}
	fmt.Printf("Serving %d cameras on %s. Control API: %s\n", len(configs), simulator.GetAddress(),
		simulator.GetControlURL())
	for index, info := range simulator.ListCameras() {
		if index == maxPrintedCameraCount {
			fmt.Printf("  The full list is at %s/v1/cameras\n", simulator.GetControlURL())
			break
		}
		fmt.Printf("  %s  %s\n", info.MainURL, info.SubURL)
	}
	<-ctx.Done()
	return nil
}

func (c *Command) loadCameras() ([]CameraConfig, error) {
	if c.CameraFile == "" {
		if err := checkRange("--cameras", c.Cameras, 0, MaxCameraCount); err != nil {
			return nil, err
		}
		return NewDemoCameras(c.Cameras), nil
	}
	file, err := os.Open(c.CameraFile)
	if err != nil {
		return nil, fmt.Errorf("--camera-file: %w", err)
	}
	defer file.Close()
	var configs []CameraConfig
	decoder := yaml.NewDecoder(file)
	decoder.KnownFields(true)
	if err := yamlfile.DecodeOnlyDocument(decoder, &configs); err != nil {
		return nil, fmt.Errorf("--camera-file %q must be a YAML list of cameras: %w", c.CameraFile, err)
	}
	return configs, nil
}

func (c *Command) writeReadyFile(simulator *Simulator) error {
	if c.ReadyFile == "" {
		return nil
	}
	encoded, err := json.Marshal(ReadyFile{
		ControlURL: simulator.GetControlURL(), RTSPAddress: simulator.GetAddress(), ONVIFAddress: simulator.GetONVIFAddress(), PID: os.Getpid(),
	})
	if err != nil {
		return err
	}
	return renameio.WriteFile(c.ReadyFile, encoded, 0o644)
}
