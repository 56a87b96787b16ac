package gateway

import (
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/captureapi"
	"github.com/faircam/faircam/internal/role/gateway/auth"
	"github.com/faircam/faircam/internal/role/gateway/cameraspec"
)

const probeTimeout = 30 * time.Second

type probeReply = jsonReply[api.Page[api.ProbeResult]]

func (s *cameraService) addProbeRoutes(routes *router) {
	addRoute(routes, route{
		id: "probe_camera", method: http.MethodPost, path: "/cameras/{id}/probe", role: auth.RoleOperator,
		timeout: probeTimeout,
		summary: "Connect to a camera's streams from a capture node, and say why they do not work",
	}, func(call *request, _ *CameraPath) (*probeReply, error) { return s.probeStreams(call, call.camera.Spec) })
	addRoute(routes, route{
		id: "probe_spec", method: http.MethodPost, path: "/probe", role: auth.RoleAdmin, servedBy: servedByQueriedCell, timeout: probeTimeout,
		summary: "Probe the streams of a declaration that is not saved",
	}, s.probeSpec)
}

type probeSpecInput struct {
	Camera string `query:"camera" doc:"The camera that is being edited. An omitted password is taken from it, as in PUT."`
	Body   api.CameraSpec
}

func (s *cameraService) probeSpec(call *request, input *probeSpecInput) (*probeReply, error) {
	if input.Camera != "" {
		var err error
		if call.camera, err = s.authorizer.findCamera(call, input.Camera); err != nil {
			return nil, err
		}
	}
	spec, fieldErrors := cameraspec.Parse(api.CameraInput{ID: "probe", CameraSpec: input.Body}, call.camera.Spec)
	if len(fieldErrors) > 0 {
		return nil, newFieldsProblem(http.StatusUnprocessableEntity, fieldErrors)
	}
	if _, err := s.readStreams(call, &spec); err != nil {
		return nil, err
	}
	return s.probeStreams(call, spec)
}

// chooseCaptureNode returns the node preferredName if it is up, and otherwise a random one that is.
func (s *cameraService) chooseCaptureNode(preferredName string) (cluster.Node, error) {
	nodes := slices.DeleteFunc(s.control.ListNodes(cluster.RoleCapture), func(node cluster.Node) bool {
		return node.DownSince != 0
	})
	if len(nodes) == 0 {
		return cluster.Node{}, newProblem(http.StatusServiceUnavailable, "no capture node is up: start one, then try again")
	}
	if index := slices.IndexFunc(nodes, func(node cluster.Node) bool { return node.Name == preferredName }); index >= 0 {
		return nodes[index], nil
	}
	return nodes[rand.N(len(nodes))], nil
}

func (s *cameraService) probeStreams(call *request, spec cluster.CameraSpec) (*probeReply, error) {
	call.auditDetail = cameraspec.RedactURL(spec.MainURL)
	node, err := s.chooseCaptureNode(call.camera.Owner)
	if err != nil {
		return nil, err
	}
	results := []api.ProbeResult{{Stream: "main", URL: spec.MainURL}}
	if spec.SubURL != "" {
		results = append(results, api.ProbeResult{Stream: "sub", URL: spec.SubURL})
	}
	probed := cluster.Camera{Spec: spec, AdmissionVersion: cluster.FormatVersion}
	if call.camera.ID != "" {
		probed.AdmissionVersion = call.camera.AdmissionVersion
	}
	group, ctx := errgroup.WithContext(call)
	for index, stream := range results {
		group.Go(func() error {
			result, err := captureapi.Probe.Call(ctx, s.env.Client, node.Address, captureapi.ProbeRequest{
				URL: stream.URL, Username: spec.Username, Password: spec.Password, TLSFingerprint: spec.TLSFingerprint,
				RefreshMode: probed.GetRefreshMode(),
			})
			results[index] = api.ProbeResult{
				Stream: stream.Stream, URL: cameraspec.RedactURL(stream.URL), Node: node.Name,
				OK: result.OK, Cause: string(result.Cause), Message: result.Message,
				Codec: result.Codec, Width: result.Width, Height: result.Height, FPS: result.FPS,
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		s.env.Logger.Warn("Probe failed", "node", node.Name, "error", err)
		return nil, newProblem(http.StatusServiceUnavailable, "capture node %s did not complete the probe: retry", node.Name)
	}
	return replyWith(api.Page[api.ProbeResult]{Items: results})
}
