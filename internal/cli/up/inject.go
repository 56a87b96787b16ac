package up

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/google/renameio/v2"

	"github.com/faircam/faircam/internal/simulation/simulator"
)

const simulatorFileName = "simulator.json"

// simulatorControl is the control API of the cameras that `faircam up --simulate` serves.
type simulatorControl struct {
	URL   string `json:"control_url"`
	Token string `json:"token"`
}

func (c simulatorControl) writeFile(dataDir string) error {
	data, _ := json.Marshal(c) // c holds only strings
	return renameio.WriteFile(filepath.Join(dataDir, simulatorFileName), data, 0o600)
}

var injectedFaults = map[string]simulator.FaultKind{
	"intrusion": simulator.FaultIntrusion, "outage": simulator.FaultDisconnect, "freeze": simulator.FaultFreeze,
	"wrong-password": simulator.FaultRejectAuth, "packet-loss": simulator.FaultPacketLoss,
}

// InjectCommand is the `faircam inject` subcommand.
type InjectCommand struct {
	Event    string        `arg:"" enum:"intrusion,outage,freeze,wrong-password,packet-loss" help:"One of ${enum}."`
	Cameras  []string      `arg:"" help:"IDs of simulated cameras, such as cam-001."`
	Duration time.Duration `aliases:"for" help:"Default: 3s for an intrusion, and 20s for a fault."`
	DataDir  string        `default:"faircam-data" type:"path" help:"The --data-dir of the running 'faircam up --simulate'."`
}

// Run starts the event on the cameras.
func (c *InjectCommand) Run(ctx context.Context) error {
	var control simulatorControl
	data, err := os.ReadFile(filepath.Join(c.DataDir, simulatorFileName))
	if err == nil {
		err = json.Unmarshal(data, &control)
	}
	if err != nil {
		return fmt.Errorf("%w: give the --data-dir of a running `faircam up --simulate N`", err)
	}
	fault := simulator.Fault{Kind: injectedFaults[c.Event], Duration: cmp.Or(c.Duration, 20*time.Second)}
	if fault.Kind == simulator.FaultIntrusion {
		fault.Duration = cmp.Or(c.Duration, 3*time.Second)
	}
	client := simulator.NewClient(control.URL, control.Token)
	defer client.Close()
	entries, err := client.InjectFault(ctx, fault, c.Cameras...)
	if err != nil {
		return fmt.Errorf("%w; the cameras must belong to a running `faircam up --simulate N`", err)
	}
	for _, entry := range entries {
		fmt.Printf("%s on %s for %s, from %s.\n", c.Event, entry.Camera, fault.Duration,
			entry.Start.Std().Local().Format(time.TimeOnly))
	}
	return nil
}
