package hub

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/base/version"
	"github.com/faircam/faircam/internal/role/gateway/auth"
)

const (
	// maxSyncLag is the age of complete_until above which a reachable cell is catching up. It covers a heartbeat, a poll
	// of the synchronizer, and the replacement of one that has failed.
	maxSyncLag = 2 * peerTimeout
	// refusalProblemDuration is how long a refused event remains a problem.
	refusalProblemDuration = 10 * time.Minute
	minMachineCount        = 3
)

// describe returns the cell's state for the whole hub: its events arrive if any gateway reaches it.
func (l *link) describe(peers map[string]peerReport) api.Cell {
	state, summary := l.checkContact(), l.summary.Load()
	for _, peer := range peers {
		other := peer.links[l.name]
		state.IsConnected, state.LastContact = state.IsConnected || other.IsConnected, max(state.LastContact, other.LastContact)
		state.CompleteUntil = max(state.CompleteUntil, other.CompleteUntil)
	}
	cell := api.Cell{
		Name: l.name, State: api.CellUnreachable, LastContact: api.ConvertOptionalTime(state.LastContact),
		CompleteUntil: api.ConvertOptionalTime(state.CompleteUntil), Version: summary.release, Sites: append([]string{}, summary.sites...),
		CameraCount: summary.cameraCount,
	}
	if state.IsConnected {
		if cell.State = api.CellConnected; l.service.env.Clock.Now().Sub(state.CompleteUntil) > maxSyncLag {
			cell.State = api.CellCatchingUp
		}
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if cell.Message = l.lastError; !l.offset.measuredAt.IsZero() {
		cell.ClockOffsetMS = new(api.ConvertToMilliseconds(l.offset.getEstimate()))
	}
	return cell
}

// isVisibleTo reports whether the cell may have cameras of grant's sites. That includes a cell whose sites are unknown.
func (l *link) isVisibleTo(grant auth.Grant) bool {
	summary := l.summary.Load()
	isIncomplete := summary.cameras == nil && (summary.addresses == nil || len(summary.sites) == maxSiteCount)
	return grant.HasAllSites() || isIncomplete || slices.ContainsFunc(grant.Sites, func(site string) bool {
		_, found := slices.BinarySearch(summary.sites, site)
		return found
	})
}

// ListCells returns the cells that may have cameras of grant's sites, with only those sites, in the order of their
// cameras' IDs.
func (s *Service) ListCells(grant auth.Grant) []api.Cell {
	cells, peers := []api.Cell{}, s.peers.listCurrent()
	for _, cell := range s.listLinks() {
		if cell.isVisibleTo(grant) {
			described := cell.describe(peers)
			isHidden := func(site string) bool { return !grant.HasSite(site) }
			described.Sites, described.UsersPending = slices.DeleteFunc(described.Sites, isHidden), cell.hasPendingUsers()
			described.UserSites = slices.DeleteFunc(slices.Clone(s.getUserIndex().sites[cell.name]), isHidden)
			cells = append(cells, described)
		}
	}
	return cells
}

// ListIncompleteCells returns the names of grant's cells of which the hub may lack events.
func (s *Service) ListIncompleteCells(grant auth.Grant) (names []string) {
	for _, cell := range *s.incomplete.Load() {
		if cell.isVisibleTo(grant) {
			names = append(names, cell.name)
		}
	}
	return names
}

// ListSites returns the present and former sites of the cells' cameras.
func (s *Service) ListSites() (sites []string) {
	for _, cell := range s.listLinks() {
		sites = append(sites, cell.summary.Load().sites...)
	}
	return sites
}

// ListProblems returns those of the links, and those that the cells have reported. The latter remain while a cell is
// unreachable, since nothing says that they have ended.
func (s *Service) ListProblems() (problems []api.Health) {
	peers := s.peers.listCurrent()
	for _, cell := range s.listLinks() {
		problems = append(append(problems, cell.listProblems(peers)...), cell.summary.Load().problems...)
	}
	return problems
}

func (l *link) listProblems(peers map[string]peerReport) (problems []api.Health) {
	addProblem := func(kind, format string, arguments ...any) {
		problems = append(problems, api.Health{Cell: l.name, Kind: kind, Message: fmt.Sprintf(format, arguments...)})
	}
	cell := l.describe(peers)
	if cell.State == api.CellUnreachable && time.Since(l.startedAt) > contactTimeout {
		addProblem("cell_unreachable", "no gateway of the hub reaches cell %s. Unless it has failed, it records and "+
			"alerts by itself, and its events follow: check its link and its gateways. Last error: %s", l.name,
			cmp.Or(cell.Message, "no reply"))
	}
	problems = append(problems, listNotices(l.name, l.summary.Load(), version.Get())...)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.offset.isSkewed() {
		addProblem("cell_clock_skew", "the clock of cell %s differs from the hub's by %+.1f s, and so do the times of its "+
			"video and alerts: check NTP on the control machines of both", l.name, l.offset.getEstimate().Seconds())
	}
	if l.lastRefusal != "" && time.Since(l.refusedAt) < refusalProblemDuration {
		addProblem("cell_event_refused", "from cell %s, %s: check that the cell is not compromised", l.name, l.lastRefusal)
	}
	return problems
}

// listNotices describes how a cell is built or maintained. Nothing has failed.
func listNotices(name string, summary *cellSummary, hubRelease string) (notices []api.Health) {
	addNotice := func(kind, format string, arguments ...any) {
		notices = append(notices, api.Health{Cell: name, Kind: kind, Notice: true, Message: fmt.Sprintf(format, arguments...)})
	}
	if 0 < summary.machineCount && summary.machineCount < minMachineCount {
		addNotice("cell_needs_third_machine", "cell %s has %d of the %d machines with control and record nodes that it needs "+
			"to record and acknowledge alerts after one has failed: add them with `faircam join`", name, summary.machineCount, minMachineCount)
	}
	if version.IsOlder(summary.release, hubRelease) {
		addNotice("cell_outdated", "cell %s runs release %s, and the hub %s: upgrade the cell", name, summary.release, hubRelease)
	}
	return notices
}

// WaitForContact returns the named cell once this gateway has its summary, or when ctx ends.
func (s *Service) WaitForContact(ctx context.Context, name string) (api.Cell, error) {
	cell := s.getLink(name)
	if cell == nil {
		return api.Cell{}, NewUnknownCellProblem(name)
	}
	for isWaiting := true; isWaiting; isWaiting = concurrency.Sleep(ctx, minRetryInterval/4) {
		if s.CheckReachable(name) == nil && cell.summary.Load().version != "" {
			break
		}
	}
	return cell.describe(s.peers.listCurrent()), nil
}

// AddLoad adds the lags and rates of the reachable cells to status, since it counts their cameras.
func (s *Service) AddLoad(status *api.Status) {
	const maxRate = 1e9 // Sums stay finite, whatever a cell sends.
	for _, cell := range s.listLinks() {
		if load := cell.summary.Load().load; cell.checkContact().IsConnected {
			status.MaxRecordingLagMS = max(status.MaxRecordingLagMS, load.MaxRecordingLagMS)
			status.MaxFrameAgeMS = max(status.MaxFrameAgeMS, load.MaxFrameAgeMS)
			status.IngestMbps += min(max(load.IngestMbps, 0), maxRate)
			status.DetectionFPS += min(max(load.DetectionFPS, 0), maxRate)
		}
	}
}
