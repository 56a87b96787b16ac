package hub

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/role/gateway/cameraspec"
	"github.com/faircam/faircam/internal/role/gateway/federation"
)

const (
	// summaryInterval is how often a cell's clock is measured while nothing changes.
	summaryInterval = 5 * time.Second
	summaryTimeout  = 30 * time.Second
	// These bound what one cell adds to the hub's status and to its checkpoint.
	maxProblemCount = 100
	maxSiteCount    = 200
)

// cellSummary is the valid part of a cell's latest federation.Summary, or else what its checkpoint has. It is immutable.
type cellSummary struct {
	version, directoryVersion, usersDigest, release string
	addresses                                       []string
	problems                                        []api.Health
	cameras                                         map[string]federation.Camera // by ID
	load                                            api.StatusSample
	// coverage is nil while it is unknown.
	coverage  *api.Coverage
	timeZones map[string]string // by site
	// siteCameras has the IDs of the cameras that are not removed, by site and in order.
	siteCameras map[string][]string
	// searchTexts has one for each of cameras.
	searchTexts          []string
	hasCameraWithoutSite bool
	// sites are the present and former ones of the cameras, in order.
	sites []string
	// cameraCount omits the removed cameras.
	cameraCount int
	// machineCount is zero while it is unknown.
	machineCount int
}

// runSummaryPolls polls at most once in minRetryInterval, however often the cell changes.
func (l *link) runSummaryPolls() {
	for concurrency.Sleep(l.lifetime, minRetryInterval) {
		select {
		case <-l.summaryChanged:
		case <-time.After(summaryInterval/2 + rand.N(summaryInterval)):
		case <-l.lifetime.Done():
		}
		saved, _ := l.service.loadCheckpoint(l.name, l.definition)
		l.receipts.deleteBefore(saved.CompleteUntil)
		// The live stream reports a failure of the link, and the next poll repeats the rest.
		if l.fetchSummary(l.lifetime) == nil && l.checkContact().IsSynchronizing {
			_ = l.sendUsers(l.lifetime)
		}
	}
}

func (l *link) fetchSummary(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, summaryTimeout)
	defer cancel()
	target, ctx, release, err := l.joinSession(ctx)
	if err != nil {
		return err
	}
	defer release()
	previous := l.summary.Load()
	received, offset, err := call[federation.Summary](ctx, target, l.service.env.Clock, federation.SummaryPath,
		federation.SummaryRequest{DirectoryVersion: previous.directoryVersion})
	if err != nil {
		return err
	}
	l.addMeasurement(offset)
	// Of two concurrent requests, the first to end is kept. The next heartbeat shows if it is outdated.
	l.summary.CompareAndSwap(previous, convertSummary(l.name, received, *previous))
	return nil
}

func limitText(text string, maxLength int) string { return fmt.Sprintf("%.*s", maxLength, text) }

func convertSummary(cellName string, received federation.Summary, summary cellSummary) *cellSummary {
	summary.version, summary.release = limitText(received.Version, 64), limitText(received.Release, 64)
	summary.addresses, summary.problems, summary.usersDigest = nil, nil, limitText(received.UsersDigest, 64)
	for _, address := range received.Addresses[:min(len(received.Addresses), federation.MaxAddressCount)] {
		summary.addresses = append(summary.addresses, limitText(address, 300))
	}
	for _, problem := range received.Problems[:min(len(received.Problems), maxProblemCount)] {
		summary.problems = append(summary.problems, api.Health{
			Cell: cellName, Kind: limitText(problem.Kind, 64), Node: limitText(problem.Node, 256), Critical: problem.Critical,
			Message: fmt.Sprintf("in cell %s, %.1000s", cellName, problem.Message),
		})
	}
	summary.coverage, summary.timeZones = importCoverage(cellName, received.Coverage), received.TimeZones
	summary.load, summary.machineCount = api.StatusSample{}, received.MachineCount
	_ = json.Unmarshal(received.Load, &summary.load) // It is zero if it is invalid, as without a leader.
	if received.DirectoryVersion == summary.directoryVersion {
		return &summary
	}
	summary.directoryVersion, summary.cameraCount = limitText(received.DirectoryVersion, 64), 0
	summary.cameras = make(map[string]federation.Camera, len(received.Cameras))
	summary.siteCameras, summary.searchTexts = map[string][]string{}, nil
	sites := map[string]bool{}
	for _, camera := range received.Cameras {
		if !federation.IsCameraOf(cellName, camera.ID) {
			continue
		}
		summary.searchTexts = append(summary.searchTexts, cameraspec.BuildSearchText(camera.ID, camera.Site, camera.Name))
		camera.Name = "" // Only searches need it.
		if summary.cameras[camera.ID] = camera; !camera.IsRemoved {
			summary.cameraCount++
			summary.siteCameras[camera.Site] = append(summary.siteCameras[camera.Site], camera.ID)
		}
		for _, site := range append(slices.Clip(camera.FormerSites), camera.Site) {
			sites[limitText(site, cameraspec.MaxTextLength)] = true
		}
	}
	summary.hasCameraWithoutSite = sites[""]
	delete(sites, "")
	summary.sites = slices.Sorted(maps.Keys(sites))
	return &summary
}

// CameraFilter selects cameras. The zero value selects all.
type CameraFilter struct {
	Search        cameraspec.Search
	IsWithoutSite bool
}

// MayHaveCamera is false if the named cell is reachable, and its latest summary shows that filter selects nothing there.
func (s *Service) MayHaveCamera(name string, filter CameraFilter) bool {
	cell := s.getLink(name)
	if cell == nil || !cell.checkContact().IsConnected {
		return true
	}
	summary := cell.summary.Load()
	return summary.cameras == nil || (!filter.IsWithoutSite || summary.hasCameraWithoutSite) &&
		(len(filter.Search) == 0 || slices.ContainsFunc(summary.searchTexts, filter.Search.IsMatch))
}

// RefreshCameras reads the named cell's cameras now. It precedes each statement that one of them does not exist.
func (s *Service) RefreshCameras(ctx context.Context, name string) error {
	cell := s.getLink(name)
	if cell == nil {
		return NewUnknownCellProblem(name)
	}
	return cell.explainFailure(cell.fetchSummary(ctx))
}
