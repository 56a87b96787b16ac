package cell

import (
	"encoding/hex"
	"fmt"
	"net/http"
	"slices"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/base/version"
	"github.com/faircam/faircam/internal/role/gateway/federation"
)

// directory is the cell's cameras at one revision of the view.
type directory struct {
	revision int64
	version  string
	cameras  []federation.Camera
}

func computeVersion(text string) string { return hex.EncodeToString(federation.HashSecret(text)[:8]) }

func (s *Service) getDirectory() directory {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if revision := s.control.GetRevision(); revision != s.directory.revision {
		s.directory = directory{revision: revision}
		for _, camera := range s.options.ListCameras() {
			entry := federation.Camera{
				ID: camera.ID, Site: camera.Spec.Site, HasSubstream: camera.Spec.SubURL != "", IsRemoved: camera.RemovedAt != 0,
			}
			for _, former := range camera.SiteHistory {
				entry.FormerSites = append(entry.FormerSites, former.Site)
				entry.SiteSince = former.Until
			}
			if entry.SiteSince != 0 {
				isOtherSite := func(site string) bool { return site != camera.Spec.Site }
				entry.SiteSince = max(entry.SiteSince, camera.FindFormerSourceEnd(entry.SiteSince, isOtherSite))
			}
			s.directory.cameras = append(s.directory.cameras, entry)
		}
		s.directory.version = computeVersion(string(federation.EncodeMessage(s.directory.cameras)))
	}
	return s.directory
}

// buildSummary returns the parts of a summary that its Version covers. It omits notices, which describe how the cell
// is built, and would fill the status of a hub with hundreds of cells.
func (s *Service) buildSummary() federation.Summary {
	cameras := s.getDirectory()
	summary := federation.Summary{
		DirectoryVersion: cameras.version, Cameras: cameras.cameras,
		Problems: slices.DeleteFunc(slices.Clone(s.options.ListProblems()), func(problem api.Health) bool { return problem.Notice }),
	}
	text := cameras.version
	for _, problem := range summary.Problems {
		text += fmt.Sprintf(" %q %q", problem.Kind, problem.Node)
	}
	summary.Version = computeVersion(text)
	return summary
}

func (s *Service) serveSummary(writer http.ResponseWriter, request *http.Request) error {
	known, err := readRequest[federation.SummaryRequest](writer, request, maxRequestSize)
	if err != nil {
		return err
	}
	summary := s.buildSummary()
	summary.Release, summary.Addresses = version.Get(), s.listAddresses()
	if known.DirectoryVersion == summary.DirectoryVersion {
		summary.Cameras = nil
	}
	return writeReply(writer, summary)
}
