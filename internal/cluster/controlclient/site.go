package controlclient

import (
	"context"
	"sync"
	"time"
	_ "time/tzdata" // Schedules must work on machines without a time zone database.
)

// SiteTimeZoneKind has a site's name as its key and an IANA time zone name as its value. These
// documents are in the views of gateways and capture nodes.
const SiteTimeZoneKind = "site_time_zone/1"

// locations caches time.LoadLocation, which parses a file, by time zone name.
var locations sync.Map

// GetSiteLocation returns the time zone of site, or nil if it has none that this build knows.
func (v *view) GetSiteLocation(site string) *time.Location {
	document, found := v.GetDocument(SiteTimeZoneKind, site)
	if !found {
		return nil
	}
	location, isCached := locations.Load(string(document.Value))
	if !isCached {
		location, _ = time.LoadLocation(string(document.Value))
		locations.Store(string(document.Value), location)
	}
	return location.(*time.Location)
}

// SetSiteLocation stores the time zone of site.
func (c *Client) SetSiteLocation(ctx context.Context, site string, location *time.Location) error {
	_, err := c.PutDocument(ctx, SiteTimeZoneKind, site, []byte(location.String()), AnyRevision)
	return err
}
