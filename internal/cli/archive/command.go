// Package archive implements `faircam archive`, which keeps signed copies of held video, and of the video around alerts,
// outside the cluster that recorded them. It is a client of the public API, and its directory is its only state.
package archive

import (
	"context"
	"fmt"
	"net/http"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/api/apiclient"
	"github.com/faircam/faircam/internal/cli"
)

// Command is `faircam archive`.
type Command struct {
	Directory     string       `required:"" type:"path" placeholder:"DIR" help:"Where the files go. They are not encrypted."`
	AlertPriority string       `default:"high" enum:"normal,high,critical,none" help:"Lowest priority of the alerts whose video is copied, or none."`
	AlertMargin   cli.Duration `default:"30s" help:"Video before and after each alert."`
	AlertAge      cli.Duration `default:"7d" help:"Oldest alert that is copied. It must exceed the longest cut."`
	CellMbps      float64      `default:"100" help:"Highest rate from one cell, in Mbit/s."`
	Keep          cli.Duration `placeholder:"DURATION" help:"Delete older video once its cluster confirms that no hold has it. Default: never."`
	Once          bool         `help:"Copy what is due and exit, with an error if anything remains."`
	cli.Options   `embed:""`
}

// Run copies until ctx ends.
func (c *Command) Run(ctx context.Context, session *cli.Session) error {
	if isValid := c.CellMbps >= 0.01; !isValid {
		return fmt.Errorf("--cell-mbps is %v: use at least 0.01", c.CellMbps)
	} else if c.AlertMargin.Duration <= 0 {
		return fmt.Errorf("--alert-margin is %s: use a duration such as 30s", c.AlertMargin.Duration)
	}
	if c.Keep.Duration > 0 { // A caller of some sites does not see every hold.
		caller, err := apiclient.Fetch[api.Session](ctx, session.Client, http.MethodGet, "/session", nil, nil)
		if err != nil {
			return err
		} else if len(caller.Sites) > 0 {
			return fmt.Errorf("--keep needs a token of all sites, and this one has %q", caller.Sites)
		}
	}
	files, err := openDirectory(c.Directory)
	if err != nil {
		return fmt.Errorf("--directory: %w", err)
	}
	defer files.close()
	a := newArchiver(c, session.Client, files)
	if c.Once {
		return a.runOnce(ctx)
	}
	return a.runUntilCanceled(ctx)
}
