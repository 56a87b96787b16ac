package gateway

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/cluster/rpc"
	"github.com/faircam/faircam/internal/detector"
	"github.com/faircam/faircam/internal/role/gateway/auth"
)

const (
	// modelCheckTimeout applies to each of up to modelCheckAttemptCount detect nodes.
	modelCheckTimeout      = 20 * time.Second
	modelCheckAttemptCount = 3
	// maxLabelBytes keeps the model's description within one document.
	maxLabelBytes = 32 << 10
)

// modelService stores the model of the inference detector.
type modelService struct {
	control *controlclient.Client
	client  *rpc.Client
}

func (s *modelService) addRoutes(routes *router) {
	addRoute(routes, route{
		id: "get_model", method: http.MethodGet, path: "/model", role: auth.RoleViewer, readsView: true,
		summary: "Get the model of the inference detector, and its state on each detect node",
	}, func(call *request, _ *noInput) (*jsonReply[api.Model], error) { return s.replyWithModel(call) })
	addRoute(routes, route{
		id: "set_model", method: http.MethodPut, path: "/model", role: auth.RoleAdmin, needsAllSites: true,
		maxBodyBytes: controlclient.MaxModelBytes * 3 / 2, timeout: (modelCheckAttemptCount + 1) * modelCheckTimeout,
		summary: "Give every detect node an ONNX model, once one of them has run it; new cameras then default to inference",
	}, s.setModel)
	addRoute(routes, route{
		id: "remove_model", method: http.MethodDelete, path: "/model", role: auth.RoleAdmin, needsAllSites: true,
		summary: "Return the detect nodes to the models of their own flags",
	}, s.removeModel)
}

func (s *modelService) replyWithModel(ctx context.Context) (*jsonReply[api.Model], error) {
	status, err := s.control.GetStatus(ctx)
	if err != nil {
		return nil, err
	}
	stored := s.control.GetModel()
	model := api.Model{
		Name: stored.Name, SHA256: stored.SHA256, Size: stored.Size, ModelLayout: api.ModelLayout(stored.Layout),
		Nodes: []api.NodeModel{},
	}
	for _, node := range status.Nodes {
		report := node.Report.Detect
		if report == nil || !node.Alive {
			continue
		}
		state := api.NodeModel{Node: node.Node.Name, State: api.ModelNone}
		switch {
		case report.ModelRevision != s.control.GetModelRevision():
			state.State = api.ModelLoading
		case report.ModelError != "":
			state.State, state.Message = api.ModelFailed, report.ModelError
		case stored.SHA256 != "":
			state.State = api.ModelLoaded
		case node.Node.Capacity.HasModel:
			state.State = api.ModelOwn
		}
		model.Nodes = append(model.Nodes, state)
	}
	return replyWith(model)
}

func (s *modelService) setModel(call *request, input *struct{ Body api.ModelUpload }) (*jsonReply[api.Model], error) {
	upload := &input.Body
	if size := len(upload.Data); size == 0 || size > controlclient.MaxModelBytes {
		return nil, newFieldProblem("body.data", nil, fmt.Sprintf("the file has %d bytes: use an ONNX model of up to %s, or "+
			"give a larger one to each detect node with --inference-model-file", size, humanize.IBytes(controlclient.MaxModelBytes)))
	}
	if size := len(strings.Join(upload.Labels, ",")); size > maxLabelBytes {
		return nil, newFieldProblem("body.labels", nil, fmt.Sprintf("they have %d bytes: use at most %d", size, maxLabelBytes))
	}
	if err := s.control.RequireClusterVersion(cluster.FormatVersion3, "a cluster's model"); err != nil {
		return nil, err
	}
	model := cluster.Model{
		Name: upload.Name, SHA256: controlclient.ComputeModelDigest(upload.Data), Size: len(upload.Data),
		Layout: cluster.ModelLayout(upload.ModelLayout),
	}
	call.auditDetail = fmt.Sprintf("name=%q, sha256=%s, format=%q", model.Name, model.SHA256, model.Layout.Format)
	if err := s.checkModel(call, detector.ModelCheck{Layout: model.Layout, Data: upload.Data}); err != nil {
		return nil, err
	}
	if err := s.control.SetModel(call, model, upload.Data); err != nil {
		return nil, err
	}
	return s.replyWithModel(call)
}

// checkModel lets the first detect node that answers run the model, so that a bad file replaces no working one.
func (s *modelService) checkModel(ctx context.Context, check detector.ModelCheck) error {
	problem, attemptCount := newProblem(http.StatusConflict, "no detect node is running to check the model: start one"), 0
	for _, node := range s.control.ListNodes(cluster.RoleDetect) {
		if !node.IsAvailable() || attemptCount == modelCheckAttemptCount {
			continue
		}
		attemptCount++
		attemptContext, cancel := context.WithTimeout(ctx, modelCheckTimeout)
		refusal, err := detector.CheckModel.Call(attemptContext, s.client, node.Address, check)
		cancel()
		switch {
		case err != nil:
			problem = newProblem(http.StatusServiceUnavailable, "%s cannot check the model (%v): retry", node.Name, err)
		case refusal != "":
			return newFieldProblem("body.data", nil, fmt.Sprintf("%s cannot run the model: %s", node.Name, refusal))
		default:
			return nil
		}
	}
	return problem
}

func (s *modelService) removeModel(call *request, _ *noInput) (*noContent, error) {
	if err := s.control.SyncView(call); err != nil || s.control.GetModel().SHA256 == "" {
		return nil, err
	}
	return nil, s.control.SetModel(call, cluster.Model{}, nil)
}
