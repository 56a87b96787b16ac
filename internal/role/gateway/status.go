package gateway

import (
	"net/http"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/cluster/node"
	"github.com/faircam/faircam/internal/role/gateway/auth"
	"github.com/faircam/faircam/internal/role/gateway/monitor"
)

// clusterService serves the cluster's status, and the administration of its nodes and its retention.
type clusterService struct {
	env        *node.Env
	control    *controlclient.Client
	cameras    *monitor.Cameras
	monitor    *monitor.Cluster
	authorizer *authorizer
	directory  *cameraDirectory
	proxy      *cellProxy
}

func (s *clusterService) addRoutes(routes *router) {
	s.addRetentionRoutes(routes)
	s.addStatusRoutes(routes)
	s.addNodeRoutes(routes)
	s.addRevocationRoutes(routes)
}

func (s *clusterService) addStatusRoutes(routes *router) {
	addRoute(routes, route{
		id: "get_status", method: http.MethodGet, path: "/status", role: auth.RoleViewer,
		summary: "Get the nodes, problems, storage and load of the cluster",
	}, s.getStatus)
	addRoute(routes, route{
		id: "get_status_history", method: http.MethodGet, path: "/status/history", role: auth.RoleViewer,
		summary: "Get the worst recording lag and frame age over the last 6 hours, as this gateway saw them",
	}, s.getStatusHistory)
	addRoute(routes, route{
		id: "get_coverage", method: http.MethodGet, path: "/coverage", role: auth.RoleViewer,
		summary: "List the cameras that are not recorded or not analyzed now, grouped by site and cause",
	}, func(call *request, _ *noInput) (*jsonReply[api.Coverage], error) {
		return replyWith(s.getCoverage(call))
	})
}

func (s *clusterService) getStatus(call *request, _ *noInput) (*jsonReply[api.Status], error) {
	status := s.monitor.GetStatus()
	status.Cell = s.directory.cellName
	status.Gateway, status.Time = s.env.Config.Name, s.env.Clock.Now().Std()
	monitor.AddCoverage(&status, s.getCoverage(call))
	return replyWith(status)
}

func (s *clusterService) getCoverage(call *request) api.Coverage {
	return s.proxy.hub.AddCoverage(s.cameras.GetCoverage(call.principal.HasSite), call.principal.Grant)
}

type statusHistoryInput struct {
	RangeQuery
	Points int `query:"points" default:"600" minimum:"1" maximum:"10000" doc:"The most samples to return. Merged samples keep the worst values."`
}

func (s *clusterService) getStatusHistory(_ *request, input *statusHistoryInput) (*jsonReply[api.Page[api.StatusSample]],
	error) {
	interval, err := input.parseInterval()
	if err != nil {
		return nil, err
	}
	return replyWith(api.Page[api.StatusSample]{Items: s.monitor.ListHistory(interval, input.Points)})
}
