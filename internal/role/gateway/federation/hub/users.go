package hub

import (
	"context"
	"encoding/json"
	"math"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/role/gateway/auth"
	"github.com/faircam/faircam/internal/role/gateway/federation"
)

// A cell gets the password hashes of the users who name a site that is granted to it, and so never that of an admin of
// all sites. Because a stolen cell can report any site, only an admin of the hub grants one, with AllowSite.

const (
	// siteGrantKind has a cell's name as its key, and the sorted sites whose users the cell gets as its value.
	siteGrantKind = "cell_sites/1"
	usersTimeout  = 2 * time.Minute
	// userChangeTimeout is how long the reply to a change of a user waits for the cells.
	userChangeTimeout = 3 * time.Second
)

// userIndex is immutable.
type userIndex struct {
	// revision is that of a view which has all of the index, and digest that of its documents.
	revision int64
	digest   string
	// sites has the granted ones by cell.
	sites map[string][]string
	// users has the JSON of each cell's users.
	users map[string][]byte
}

// getUserIndex returns the index of the current view.
func (s *Service) getUserIndex() userIndex {
	s.userMutex.Lock()
	defer s.userMutex.Unlock()
	// Because the revision is read first, the index is at least as new as it says.
	if revision := s.control.GetRevision(); revision != s.users.revision {
		if digest := federation.DigestDocuments(s.control, auth.UserKind, siteGrantKind); digest != s.users.digest {
			s.users = s.buildUserIndex()
			s.users.digest = digest
		}
		s.users.revision = revision
	}
	return s.users
}

func (s *Service) buildUserIndex() userIndex {
	index := userIndex{sites: map[string][]string{}, users: map[string][]byte{}}
	cellsBySite, usersByCell := map[string][]string{}, map[string][]auth.User{}
	for _, document := range s.control.ListDocuments(siteGrantKind) {
		index.sites[document.Key], _ = federation.LoadDocument[[]string](s.control, siteGrantKind, document.Key)
		for _, site := range index.sites[document.Key] {
			cellsBySite[site] = append(cellsBySite[site], document.Key)
		}
	}
	for _, user := range s.auth.ListUsers() {
		sitesByCell := map[string][]string{}
		for _, site := range user.Sites {
			for _, name := range cellsBySite[site] {
				sitesByCell[name] = append(sitesByCell[name], site)
			}
		}
		for name, sites := range sitesByCell {
			if user.Sites = sites; user.PasswordHash != "" {
				usersByCell[name] = append(usersByCell[name], user)
			}
		}
	}
	for name, users := range usersByCell {
		index.users[name], _ = json.Marshal(users) // They were decoded from JSON.
	}
	return index
}

func (i userIndex) getSet(cellName string) federation.UserSet {
	if users, found := i.users[cellName]; found {
		return federation.UserSet{Revision: i.revision, Users: users}
	}
	return federation.UserSet{Revision: i.revision, Users: []byte("[]")}
}

// hasPendingUsers is also true while the cell's users are unknown.
func (l *link) hasPendingUsers() bool {
	return l.summary.Load().usersDigest != l.service.getUserIndex().getSet(l.name).GetDigest()
}

func (l *link) grantSite(ctx context.Context, site string) error {
	granted, revision := federation.LoadDocument[[]string](l.service.control, siteGrantKind, l.name)
	sites := slices.Compact(slices.Sorted(slices.Values(append(granted, site))))
	if len(sites) > maxSiteCount {
		return api.NewProblem(http.StatusConflict, "cell %q would get the users of %d sites: the limit is %d", l.name, len(sites),
			maxSiteCount)
	}
	_, err := federation.StoreDocument(ctx, l.service.control, siteGrantKind, l.name, sites, revision,
		controlclient.Document{Kind: controlclient.CellKind, Key: l.name, Revision: l.revision})
	return err
}

// sendUsers sends none from a view that may lack a revocation.
func (l *link) sendUsers(ctx context.Context) error {
	if !l.hasPendingUsers() {
		return nil
	}
	s := l.service
	ctx, cancel := context.WithTimeout(ctx, usersTimeout)
	defer cancel()
	if !s.control.IsConnected() { // A call would wait for a leader, and delay the next summary.
		return controlclient.ErrUnavailable
	} else if err := s.control.SyncView(ctx); err != nil {
		return err
	} else if s.control.GetSettings().AreCredentialsSuspended {
		return auth.ErrSuspended
	}
	if err := l.sendUserSet(ctx, s.getUserIndex().getSet(l.name)); err != nil {
		return err
	}
	return l.fetchSummary(ctx)
}

func (l *link) sendUserSet(ctx context.Context, set federation.UserSet) error {
	target, ctx, release, err := l.joinSession(ctx)
	if err != nil {
		return err
	}
	defer release()
	body, _, err := target.open(ctx, l.service.env.Clock, federation.UsersPath, set)
	if err != nil {
		return err
	}
	return body.Close()
}

// SendUsers follows a change of a user who has or had sites. It returns the cells that have not confirmed it, which get
// it at their next contact.
func (s *Service) SendUsers(ctx context.Context, sites []string) (pendingCells []string) {
	if !s.HasCells() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, userChangeTimeout)
	defer cancel()
	index := s.getUserIndex()
	affected := slices.DeleteFunc(slices.Clone(s.listLinks()), func(cell *link) bool {
		return !slices.ContainsFunc(index.sites[cell.name], func(site string) bool { return slices.Contains(sites, site) })
	})
	isPending := make([]bool, len(affected))
	var sends sync.WaitGroup
	for position, cell := range affected {
		sends.Go(func() { // An attempt fails if the synchronizer sends at the same time.
			for isPending[position] = true; s.CheckReachable(cell.name) == nil && ctx.Err() == nil; {
				if isPending[position] = cell.sendUsers(ctx) != nil; !isPending[position] {
					return
				}
				concurrency.Sleep(ctx, minRetryInterval)
			}
			isPending[position] = cell.hasPendingUsers()
		})
	}
	sends.Wait()
	for position, cell := range affected {
		if isPending[position] {
			pendingCells = append(pendingCells, cell.name)
		}
	}
	return pendingCells
}

// AllowSite gives the named cell the users of site, which one of its cameras must have.
func (s *Service) AllowSite(ctx context.Context, name, site string) error {
	if err := s.control.SyncView(ctx); err != nil {
		return err
	}
	s.updateLinks()
	cell := s.getLink(name)
	if cell == nil {
		return NewUnknownCellProblem(name)
	}
	if summary := cell.summary.Load(); !slices.Contains(summary.sites, site) {
		return api.NewProblem(http.StatusUnprocessableEntity, "cell %q has no camera of site %.200q: use one of %q", name, site,
			summary.sites)
	}
	if err := cell.grantSite(ctx, site); err != nil {
		return err
	}
	s.SendUsers(ctx, []string{site})
	return nil
}

// withdrawUsers deletes the copies in a cell that is about to be removed, if it answers. The cell then accepts no users
// until its next enrollment.
func (s *Service) withdrawUsers(ctx context.Context, name string) {
	ctx, cancel := context.WithTimeout(ctx, userChangeTimeout)
	defer cancel()
	if cell := s.getLink(name); cell != nil {
		_ = cell.sendUserSet(ctx, userIndex{revision: math.MaxInt64}.getSet(name)) // `faircam cell leave` does it too.
	}
}
