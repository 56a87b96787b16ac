package cli

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/api/apiclient"
)

// SiteCommand is `faircam site`.
type SiteCommand struct {
	List    siteListCommand   `cmd:"" help:"List sites with their time zones and escalation limits."`
	Set     siteSetCommand    `cmd:"" help:"Set a site's time zone, or when its open alerts escalate."`
	Remove  siteRemoveCommand `cmd:"" help:"Remove a site's time zone and escalation limit. Its cameras stay."`
	Options `embed:""`
}

// SiteArgument names one site.
type SiteArgument struct {
	Name string `arg:"" help:"The site field of the cameras."`
}

type siteListCommand struct {
	PartialFlag `embed:""`
}

func (c *siteListCommand) Run(ctx context.Context, s *Session) error {
	sites, err := listAcrossCells[api.Site](ctx, s, c.PartialFlag, "/sites", nil)
	if err != nil {
		return err
	}
	return printList(s, sites, "NAME TIME_ZONE CAMERAS ESCALATE_AFTER", func(site api.Site) []any {
		return []any{site.Name, site.TimeZone, site.CameraCount, formatEscalationLimit(site)}
	})
}

type siteSetCommand struct {
	SiteArgument
	TimeZone      string         `placeholder:"NAME" help:"IANA name, such as Asia/Jakarta. Zone schedules use it."`
	EscalateAfter *time.Duration `placeholder:"DURATION" help:"Raise an escalation for an alert that is still open after this time, from 1s to 24h. 0 raises none."`
}

func formatEscalationLimit(site api.Site) string {
	if site.EscalateAfterSeconds == nil {
		return ""
	}
	return formatDuration(time.Duration(*site.EscalateAfterSeconds) * time.Second)
}

func (c *siteSetCommand) Run(ctx context.Context, s *Session) error {
	site := api.Site{TimeZone: c.TimeZone}
	switch limit := c.EscalateAfter; {
	case limit == nil && c.TimeZone == "":
		return errors.New("nothing to set: add --time-zone or --escalate-after")
	case limit != nil && (*limit < 0 || *limit > 24*time.Hour || *limit%time.Second != 0):
		return fmt.Errorf("--escalate-after is %s: use whole seconds from 1s to 24h, or 0", limit)
	case limit != nil:
		site.EscalateAfterSeconds = new(int(limit.Seconds()))
	}
	site, err := apiclient.Fetch[api.Site](ctx, s.Client, http.MethodPut, apiclient.BuildPath("sites", c.Name), nil, site)
	if err != nil {
		return err
	}
	warnAboutUnknownSites(ctx, s, []string{site.Name})
	if site.EscalateAfterSeconds != nil && c.EscalateAfter != nil {
		return s.printResult(site, "The open alerts of site %s escalate after %s.", site.Name, formatEscalationLimit(site))
	} else if c.EscalateAfter != nil {
		return s.printResult(site, "The alerts of site %s do not escalate.", site.Name)
	}
	return s.printResult(site, "Site %s has the time zone %s.", site.Name, site.TimeZone)
}

type siteRemoveCommand struct{ SiteArgument }

func (c *siteRemoveCommand) Run(ctx context.Context, s *Session) error {
	if err := s.Call(ctx, http.MethodDelete, apiclient.BuildPath("sites", c.Name), nil, nil, nil); err != nil {
		return err
	}
	return s.printResult(removal{c.Name}, "Removed the settings of %s.", c.Name)
}
