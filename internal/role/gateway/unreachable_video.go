package gateway

import (
	"net/http"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/role/gateway/auth"
)

// unreachablePageSize cameras are listed concurrently, so a page takes one timeout of the record nodes that are down.
const unreachablePageSize = 50

func (s *timelineService) addUnreachableVideoRoutes(routes *router) {
	addRoute(routes, route{
		id: "list_unreachable_video", method: http.MethodGet, path: "/status/unreachable-video", role: auth.RoleViewer,
		summary: "List the cameras and times whose copies are all on record nodes that are down; a page can be short",
	}, s.listUnreachableVideo)
}

type unreachableVideoInput struct {
	Cursor string `query:"cursor" doc:"The next_cursor of the previous page."`
}

func (s *timelineService) listUnreachableVideo(call *request,
	input *unreachableVideoInput) (*jsonReply[api.Page[api.UnreachableVideo]], error) {
	isDown := map[string]bool{}
	for _, node := range s.control.ListNodes(cluster.RoleRecord) {
		isDown[node.Name] = node.DownSince != 0
	}
	candidates := s.directory.selectCameras(call, func(camera *cluster.Camera) bool {
		return len(listBlockingNodes(camera, isDown)) > 0
	})
	page, err := selectPage(call, PageQuery{Cursor: input.Cursor, Limit: unreachablePageSize}, candidates,
		func(camera *cluster.Camera) string { return camera.ID })
	if err != nil {
		return nil, err
	}
	items := make([]api.UnreachableVideo, len(page.Items))
	group, ctx := errgroup.WithContext(call)
	for index, camera := range page.Items {
		items[index] = api.UnreachableVideo{Camera: camera.ID, Nodes: listBlockingNodes(camera, isDown)}
		group.Go(func() error {
			coverage, err := s.reader.ListRuns(ctx, camera.ID, clock.Interval{Start: camera.AdmittedAt, End: s.env.Clock.Now()})
			expired := clock.SubtractIntervals(clock.Interval{End: s.control.GetSettings().ResolveCamera(camera).ExpiryTime},
				camera.ListHeldIntervals(0))
			for _, missing := range coverage.Missing {
				for _, part := range clock.SubtractIntervals(missing.Interval, expired) {
					if missing.Cause == cluster.CauseUnavailable && call.principal.HasSite(camera.GetSiteAt(part.Start)) {
						items[index].Intervals = append(items[index].Intervals, convertInterval(part))
					}
				}
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	items = slices.DeleteFunc(items, func(item api.UnreachableVideo) bool { return len(item.Intervals) == 0 })
	return replyWith(api.Page[api.UnreachableVideo]{Items: items, NextCursor: page.NextCursor})
}

// listBlockingNodes returns the nodes that are down in each nodeset of camera that has two or more of them.
func listBlockingNodes(camera *cluster.Camera, isDown map[string]bool) (names []string) {
	for _, epoch := range camera.Expand().Epochs {
		var downNames []string
		for _, name := range epoch.Nodeset {
			if isDown[name] {
				downNames = append(downNames, name)
			}
		}
		if len(downNames) >= 2 {
			names = append(names, downNames...)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}
