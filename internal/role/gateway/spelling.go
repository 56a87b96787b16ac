package gateway

import (
	"fmt"
	"slices"
	"strings"

	"golang.org/x/text/unicode/norm"

	"github.com/faircam/faircam/internal/cluster"
)

// spellings maps a folded name to the spelling that is in use. Camera IDs and sites are compared exactly everywhere,
// so two that differ only in letter case, spacing or Unicode form are a typing error.
type spellings map[string]string

func foldName(name string) string {
	return strings.ToLower(norm.NFKC.String(strings.Join(strings.Fields(name), " ")))
}

// checkName records name, and returns a problem if another spelling of it is in use.
func (s spellings) checkName(location, name string) error {
	key := foldName(name)
	if used, exists := s[key]; exists && used != name {
		return newFieldProblem(location, name,
			fmt.Sprintf("%q is in use and differs only in letter case or spacing: use that spelling, or another name", used))
	}
	s[key] = name
	return nil
}

// cameraNames checks the IDs and the sites of the cameras in one request.
type cameraNames struct {
	// hasModel and classCount are read once for a batch.
	hasModel   bool
	classCount int
	cameras    []*cluster.Camera
	// requestedSites is by camera ID. A site that all its cameras leave is not in use, so one request can rename it.
	requestedSites map[string]string
	ids, sites     spellings
}

// checkCamera accepts the names that stored has unless it is removed, so that cameras with conflicting names stay editable.
func (n *cameraNames) checkCamera(id, site string, stored *cluster.Camera) error {
	if stored.ID == id && stored.Spec.Site == site && stored.RemovedAt == 0 {
		return nil
	}
	if n.ids == nil {
		n.indexCameras()
	}
	if err := n.ids.checkName("path.id", id); err != nil && stored.ID != id {
		return err
	}
	return n.sites.checkName("body.site", site)
}

func (n *cameraNames) indexCameras() {
	n.ids, n.sites = make(spellings, len(n.cameras)), spellings{}
	sites := map[string]bool{}
	for _, camera := range n.cameras {
		n.ids[strings.ToLower(camera.ID)] = camera.ID
		site, isRequested := n.requestedSites[camera.ID]
		if camera.RemovedAt == 0 && (!isRequested || site == camera.Spec.Site) && !sites[camera.Spec.Site] {
			sites[camera.Spec.Site] = true
			_ = n.sites.checkName("", camera.Spec.Site) // of two stored spellings, the first stays
		}
	}
}

// checkGrantSites refuses a site that no camera has or had if cameras have another spelling of it. It accepts one that is
// listed with that spelling, as the correction of a site's name requires in advance.
func (d *cameraDirectory) checkGrantSites(sites []string) error {
	return d.checkSiteSpellings(sites, func(index int) string { return fmt.Sprintf("body.sites[%d]", index) })
}

// checkSiteSpellings is checkGrantSites for sites at other locations of a request.
func (d *cameraDirectory) checkSiteSpellings(sites []string, getLocation func(index int) string) error {
	names := cameraNames{cameras: d.cameras.List()}
	names.indexCameras()
	cellSites := d.hub.ListSites()
	for _, site := range cellSites {
		_ = names.sites.checkName("", site) // of two spellings, the first stays
	}
	isKnown := func(site string) bool {
		return slices.Contains(cellSites, site) || slices.ContainsFunc(names.cameras, func(camera *cluster.Camera) bool {
			return camera.Spec.Site == site ||
				slices.ContainsFunc(camera.SiteHistory, func(former cluster.FormerSite) bool { return former.Site == site })
		})
	}
	for index, site := range sites {
		err := names.sites.checkName(getLocation(index), site)
		used := names.sites[foldName(site)]
		if err != nil && !isKnown(site) && (!slices.Contains(sites, used) || !isKnown(used)) {
			return err
		}
	}
	return nil
}
