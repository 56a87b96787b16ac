package cluster

import (
	"slices"

	"github.com/faircam/faircam/internal/base/clock"
)

// maxSiteHistory bounds Camera.SiteHistory. Older periods are merged into one without a site, which only
// callers with all sites can read.
const maxSiteHistory = 32

// FormerSite is a camera's site from the previous entry's Until, or from its admission.
type FormerSite struct {
	Site  string     `cbor:"Site"`
	Until clock.Time `cbor:"Until"`
	// CameraName is the camera's last name in Site. It is empty in an entry of an earlier release.
	CameraName string `cbor:"CameraName,omitempty"`
}

// SitePeriod is an interval in which a camera had one site.
type SitePeriod struct {
	Site     string
	Interval clock.Interval
}

// ExtendSiteHistory returns SiteHistory as it is after Spec.Site changes to site at the time now.
func (c *Camera) ExtendSiteHistory(site string, now clock.Time) []FormerSite {
	if site == c.Spec.Site {
		return c.SiteHistory
	}
	history := append(slices.Clone(c.SiteHistory), FormerSite{Site: c.Spec.Site, Until: now, CameraName: c.Spec.Name})
	if len(history) > maxSiteHistory {
		history = history[1:]
		history[0].Site, history[0].CameraName = "", ""
	}
	return history
}

// ListSitePeriods returns the camera's sites from its admission onward, in time order.
func (c *Camera) ListSitePeriods() []SitePeriod {
	periods, start := make([]SitePeriod, 0, len(c.SiteHistory)+1), c.AdmittedAt
	for _, former := range c.SiteHistory {
		periods = append(periods, SitePeriod{former.Site, clock.Interval{Start: start, End: former.Until}})
		start = former.Until
	}
	return append(periods, SitePeriod{c.Spec.Site, clock.Interval{Start: start, End: clock.MaxTime}})
}

// GetSiteAt returns the camera's site at an instant. It is empty before the admission, when the ID may have
// belonged to another camera.
func (c *Camera) GetSiteAt(instant clock.Time) string {
	if instant < c.AdmittedAt {
		return ""
	}
	site, _ := c.getSiteAndName(instant)
	return site
}

func (c *Camera) getSiteAndName(instant clock.Time) (site, name string) {
	for _, former := range c.SiteHistory {
		if instant < former.Until {
			return former.Site, former.CameraName
		}
	}
	return c.Spec.Site, c.Spec.Name
}

// GetOriginAt returns the origin of an event that the camera has at an instant. Its CameraName is the latest one
// of that instant's SitePeriod.
func (c *Camera) GetOriginAt(instant clock.Time) *EventOrigin {
	site, name := c.getSiteAndName(max(instant, c.AdmittedAt))
	return &EventOrigin{Site: site, CameraName: name, Priority: c.Spec.Priority}
}
