package cell

import (
	"context"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/base/version"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/role/gateway/federation"
)

// directory is the cell's cameras, sites and users at one revision of the view.
type directory struct {
	revision    int64
	version     string
	cameras     []federation.Camera
	timeZones   map[string]string
	usersDigest string
}

// coverage is the latest result of Options.GetCoverage, which is kept off the path of events.
type coverage struct {
	encoded []byte
	version string
	// requestedAt is when a hub last got a summary or its version.
	requestedAt time.Time
}

const (
	coverageInterval = time.Second
	// coverageIdleTimeout stops the updates on a gateway that no hub calls.
	coverageIdleTimeout = 10 * time.Second
)

func (s *Service) runCoverageUpdates(ctx context.Context) {
	for concurrency.Sleep(ctx, coverageInterval) {
		s.mutex.Lock()
		isRequested := time.Since(s.coverage.requestedAt) < coverageIdleTimeout
		if !isRequested {
			s.coverage = coverage{}
		}
		s.mutex.Unlock()
		if isRequested {
			s.updateCoverage()
		}
	}
}

func (s *Service) updateCoverage() {
	current := s.options.GetCoverage()
	encoded, _ := json.Marshal(current) // It holds only strings, integers and times of this cluster.
	// The times and the messages can change with each reading.
	groups := slices.Clone(current.Groups)
	for index := range groups {
		groups[index].Message, groups[index].Since = "", nil
	}
	versioned, _ := json.Marshal([]any{groups, current.Sites})
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.coverage.encoded, s.coverage.version = encoded, computeVersion(string(versioned))
}

func (s *Service) getCoverage() coverage {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.coverage.requestedAt = time.Now()
	return s.coverage
}

func computeVersion(text string) string { return hex.EncodeToString(federation.HashSecret(text)[:8]) }

func (s *Service) getDirectory() directory {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if revision := s.control.GetRevision(); revision != s.directory.revision {
		s.directory = directory{revision: revision, timeZones: map[string]string{}, usersDigest: s.computeUsersDigest()}
		for _, document := range s.control.ListDocuments(controlclient.SiteTimeZoneKind) {
			s.directory.timeZones[document.Key] = string(document.Value)
		}
		for _, camera := range s.options.ListCameras() {
			entry := federation.Camera{
				ID: camera.ID, Site: camera.Spec.Site, HasSubstream: camera.Spec.SubURL != "", IsRemoved: camera.RemovedAt != 0,
				Name: camera.Spec.Name,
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
	cameras, covered := s.getDirectory(), s.getCoverage()
	summary := federation.Summary{
		DirectoryVersion: cameras.version, Cameras: cameras.cameras, TimeZones: cameras.timeZones, Coverage: covered.encoded,
		UsersDigest: cameras.usersDigest,
		Problems:    slices.DeleteFunc(slices.Clone(s.options.GetStatus().Problems), func(problem api.Health) bool { return problem.Notice }),
	}
	text := fmt.Sprint(cameras.version, covered.version, cameras.usersDigest, cameras.timeZones)
	for _, problem := range summary.Problems {
		text += fmt.Sprintf(" %q %q", problem.Kind, problem.Node)
	}
	summary.Version = computeVersion(text)
	return summary
}

func (s *Service) countMachines(role cluster.Role) int {
	machines := map[string]bool{}
	for _, member := range s.control.ListNodes(role) {
		if member.State != cluster.NodeRemoved {
			machines[member.Machine] = true
		}
	}
	return len(machines)
}

func (s *Service) serveSummary(writer http.ResponseWriter, request *http.Request) error {
	known, err := readRequest[federation.SummaryRequest](writer, request, maxRequestSize)
	if err != nil {
		return err
	}
	if s.getCoverage().encoded == nil {
		s.updateCoverage()
	}
	summary := s.buildSummary()
	summary.Release, summary.Addresses = version.Get(), s.listAddresses()
	summary.MachineCount = min(s.countMachines(cluster.RoleControl), s.countMachines(cluster.RoleRecord))
	status := s.options.GetStatus()
	summary.Load, _ = json.Marshal(api.StatusSample{ // The public status has the same numbers.
		MaxRecordingLagMS: status.MaxRecordingLagMS, MaxFrameAgeMS: status.MaxFrameAgeMS, IngestMbps: status.IngestMbps,
		DetectionFPS: status.DetectionFPS,
	})
	if known.DirectoryVersion == summary.DirectoryVersion {
		summary.Cameras = nil
	}
	return writeReply(writer, summary)
}
