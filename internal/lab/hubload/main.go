// Command hubload loads a real hub with one real cell and many emulated ones, and prints how late alerts arrive in each
// phase. An emulated cell speaks the protocol with its own certificate and listener, and has no nodes or video.
//
//	go run ./internal/lab/hubload --cells 1250
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/alecthomas/kong"
)

type options struct {
	Cells         int           `default:"300" help:"Emulated cells."`
	Cameras       int           `default:"80" help:"Cameras of each emulated cell."`
	AlertRate     float64       `default:"50" help:"Alerts a second of all emulated cells. A tenth of them come from one cell."`
	Backlog       int           `default:"25000" help:"Old alerts of the cell that returns from a cut."`
	CutCells      int           `default:"40" help:"Cells that are cut off beside that backlog."`
	PhaseDuration time.Duration `default:"20s"`
	Serve         bool          `help:"Run no phases: print a sign-in link, cut --cut-cells after a line of input, and stop at its end."`
	Executable    string        `default:"bin/faircam" type:"existingfile" help:"The program of the real nodes."`
	Directory     string        `type:"existingdir" help:"Where the temporary data and logs go. Default: the system's directory."`
}

func main() {
	var parsed options
	kong.Parse(&parsed)
	ctx, cancel := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	err := runPhases(ctx, parsed)
	if cancel(); err != nil {
		fmt.Fprintln(os.Stderr, "hubload:", err)
		os.Exit(1)
	}
}
