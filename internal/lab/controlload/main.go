// Command controlload loads three real control nodes with emulated machines, and prints how long each phase takes. An
// emulated node is the product's control client with its own certificate and connections, and has no video.
//
//	go run ./internal/lab/controlload --machines 1250 --control-cpus 0-7 --emulator-cpus 8-15
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/alecthomas/kong"
)

type options struct {
	Machines     int    `default:"600" help:"Converged machines, each with a capture, a record and a detect node."`
	Cameras      int    `help:"Default: 40 for each machine."`
	OldEpochs    int    `help:"Sealed epochs of each camera, spread over 14 days."`
	Gateways     int    `help:"Further gateways, which watch the whole state and poll the status."`
	Executable   string `default:"bin/faircam" type:"existingfile" help:"The program of the control nodes."`
	Directory    string `type:"existingdir" help:"Where the temporary data and logs go. Default: the system's directory."`
	ControlCPUs  string `name:"control-cpus" help:"The CPU list of the control nodes, as for taskset."`
	EmulatorCPUs string `name:"emulator-cpus" help:"The CPU list of the emulated machines."`
	Profiles     string `type:"existingdir" help:"Write each control node's CPU profile of each phase to this directory."`
	Emulate      bool   `hidden:"" help:"Run the machines that standard input describes."`
}

func main() {
	var parsed options
	kong.Parse(&parsed)
	ctx, cancel := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	var err error
	if parsed.Emulate {
		err = runEmulator(ctx)
	} else {
		err = runPhases(ctx, parsed)
	}
	if cancel(); err != nil {
		fmt.Fprintln(os.Stderr, "controlload:", err)
		os.Exit(1)
	}
}
