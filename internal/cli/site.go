package cli

import (
	"context"
	"net/http"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/api/apiclient"
)

// SiteCommand is `faircam site`.
type SiteCommand struct {
	List    siteListCommand   `cmd:"" help:"List sites with their time zones."`
	Set     siteSetCommand    `cmd:"" help:"Set the time zone of a site's zone schedules."`
	Remove  siteRemoveCommand `cmd:"" help:"Remove a site's time zone. Its cameras stay."`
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
	return printList(s, sites, "NAME TIME_ZONE CAMERAS", func(site api.Site) []any {
		return []any{site.Name, site.TimeZone, site.CameraCount}
	})
}

type siteSetCommand struct {
	SiteArgument
	TimeZone string `required:"" placeholder:"NAME" help:"IANA name, such as Asia/Jakarta."`
}

func (c *siteSetCommand) Run(ctx context.Context, s *Session) error {
	site := api.Site{TimeZone: c.TimeZone}
	if err := s.Call(ctx, http.MethodPut, apiclient.BuildPath("sites", c.Name), nil, site, &site); err != nil {
		return err
	}
	warnAboutUnknownSites(ctx, s, []string{site.Name})
	return s.printResult(site, "Site %s has the time zone %s.", site.Name, site.TimeZone)
}

type siteRemoveCommand struct{ SiteArgument }

func (c *siteRemoveCommand) Run(ctx context.Context, s *Session) error {
	if err := s.Call(ctx, http.MethodDelete, apiclient.BuildPath("sites", c.Name), nil, nil, nil); err != nil {
		return err
	}
	return s.printResult(removal{c.Name}, "Removed the time zone of %s.", c.Name)
}
