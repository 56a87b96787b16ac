package gateway

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"net/url"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster/captureapi"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/cluster/node"
	"github.com/faircam/faircam/internal/media"
	"github.com/faircam/faircam/internal/media/livefeed"
	"github.com/faircam/faircam/internal/media/mp4mux"
	"github.com/faircam/faircam/internal/role/gateway/auth"
	"github.com/faircam/faircam/internal/role/gateway/federation"
	"github.com/faircam/faircam/internal/role/gateway/federation/hub"
	"github.com/faircam/faircam/internal/role/gateway/live"
)

const (
	substreamName = "sub"
	// liveFrameDuration is declared for each frame of live.mp4, which is sent before the next one is known.
	// Each fragment carries its own time.
	liveFrameDuration = 40 * time.Millisecond
)

// liveRoute also authorizes and audits the streams of the WebSocket and of RTSP.
var liveRoute = route{
	id: "view_live_stream", method: http.MethodGet, path: "/cameras/{id}/live.mp4", role: auth.RoleViewer,
	acceptsLink: true, servedBy: servedByHub,
	auditsView: true, summary: "Stream live video as fragmented MP4, frame by frame",
}

// liveService serves live video over HTTP, WebSocket and RTSP.
type liveService struct {
	env          *node.Env
	config       Config
	control      *controlclient.Client
	directory    *cameraDirectory
	hub          *hub.Service
	relays       *live.Relays
	authorizer   *authorizer
	auditor      *auditor
	streams      *streamSender
	requestSlots *slotLimit
	// rtspAddress has an empty Host without --rtsp-listen.
	rtspAddress url.URL
}

// newLiveRelays returns the relays that read each live stream from its camera's owner, or from its cell.
func newLiveRelays(env *node.Env, control *controlclient.Client, cells *hub.Service) *live.Relays {
	receiveFromOwner := live.ReceiveFromOwner(env.Client, func(cameraID string) string {
		camera, _ := control.GetCamera(cameraID)
		owner, _ := control.GetNode(camera.Owner)
		return owner.Address
	})
	return live.NewRelays(func(ctx context.Context, stream captureapi.LiveStream, handle func(media.Frame),
		observeOmission func()) error {
		if cells.FindCell(stream.Camera) != "" {
			return cells.ReceiveLive(ctx, stream, handle)
		}
		return receiveFromOwner(ctx, stream, handle, observeOmission)
	})
}

func (s *liveService) addRoutes(routes *router) {
	addStreamRoute(routes, liveRoute, "video/mp4", s.writeLiveVideo)
	addStreamRoute(routes, route{
		id: "open_live_socket", method: http.MethodGet, path: "/live", role: auth.RoleViewer, servedBy: servedByHub,
		summary: "Receive up to 64 live streams over one WebSocket",
	}, "application/octet-stream", s.serveLiveSocket)
	if s.env.Credentials.GetCellName() != "" {
		addStreamRoute(routes, route{
			id: "relay_live_stream", method: http.MethodGet, path: cameraPathPrefix + federation.LiveFramesSuffix,
			role: auth.RoleViewer, auditsView: true, isHidden: true,
		}, "application/octet-stream", s.writeLiveFrames)
	}
}

// liveViewer is one authorized view of a live stream.
type liveViewer struct {
	isSub bool
	*livefeed.Viewer
	service     *liveService
	call        *request
	closeViewer func()
	checkedAt   time.Time
	// earliestStart is when the camera entered the caller's sites, until a later keyframe has been found.
	earliestStart clock.Time
}

// openLiveViewer takes an authorized call for a camera. The caller calls closeViewer.
func (s *liveService) openLiveViewer(call *request, streamName string, wakeup chan<- struct{}) (*liveViewer, error) {
	viewer := &liveViewer{service: s, call: call}
	if err := viewer.checkAccess(); err != nil {
		return nil, err
	}
	if call.cell != "" {
		if err := s.hub.CheckReachable(call.cell); err != nil {
			return nil, err
		}
	}
	if err := call.checkLinkScope(clock.Interval{Start: s.hub.GetCellTime(call.cell), End: clock.MaxTime}); err != nil {
		return nil, err
	}
	periods, err := call.listReadablePeriods(clock.Interval{Start: clock.MaxTime - 1, End: clock.MaxTime})
	if err != nil {
		return nil, err
	}
	if len(periods) == 0 {
		return nil, newFormerSourceProblem(call.camera.ID)
	} else if periods[len(periods)-1].Start > call.camera.AdmittedAt {
		viewer.earliestStart = periods[len(periods)-1].Start
	}
	viewer.isSub = streamName == substreamName && call.camera.Spec.SubURL != ""
	stream := captureapi.LiveStream{Camera: call.camera.ID, IsSub: viewer.isSub}
	viewer.Viewer, viewer.closeViewer = s.relays.OpenViewer(stream, wakeup)
	return viewer, nil
}

// PopFrame omits the retained GOP if that began in another site.
func (v *liveViewer) PopFrame() (livefeed.Frame, bool) {
	frame, found := v.Viewer.PopFrame()
	for ; found && v.earliestStart != 0; frame, found = v.Viewer.PopFrame() {
		if frame.Keyframe && frame.Time >= v.earliestStart {
			v.earliestStart = 0
			break
		}
		frame.Release()
	}
	return frame, found
}

// checkAccess fails once the credential is revoked, the camera or the viewed substream is removed, or the camera leaves
// the caller's sites.
func (v *liveViewer) checkAccess() error {
	if time.Since(v.checkedAt) < principalRefreshInterval {
		return nil
	}
	camera, found := v.service.directory.getCamera(v.call.camera.ID)
	if !found || camera.RemovedAt != 0 {
		return newProblem(http.StatusNotFound, "camera %q has been removed, so it has no live video", v.call.camera.ID)
	}
	if v.isSub && camera.Spec.SubURL == "" {
		return newProblem(http.StatusConflict, "camera %q no longer has a sub_url: open the view again for its main stream", camera.ID)
	}
	v.call.camera, v.checkedAt = camera, time.Now()
	return v.service.authorizer.refreshPrincipal(v.call)
}

// newStallProblem explains why a viewer has had no frame for livefeed.MaxSilence.
func newStallProblem(cameraID string, isSourceSilent bool) error {
	if !isSourceSilent {
		return newProblem(http.StatusServiceUnavailable, "camera %q is sending video, and this view continues at its "+
			"next keyframe: shorten its keyframe interval to wait less", cameraID)
	}
	return newProblem(http.StatusServiceUnavailable, "no decodable frame of camera %q has arrived for %s: "+
		"check its state and its keyframe interval, and retry", cameraID, livefeed.MaxSilence)
}

// sendFrames calls send with each frame until it fails or the call ends. Only the first frame has a timeout, so
// a view outlasts a failover or a camera's outage.
func (s *liveService) sendFrames(ctx context.Context, call *request, streamName string, send func(media.Frame) error) error {
	wakeup, checks, firstFrameTimeout := make(chan struct{}, 1), time.Tick(principalRefreshInterval),
		time.After(livefeed.MaxSilence)
	viewer, err := s.openLiveViewer(call, streamName, wakeup)
	if err != nil {
		return err
	}
	defer viewer.closeViewer()
	for ; err == nil; err = cmp.Or(err, viewer.checkAccess()) {
		if frame, found := viewer.PopFrame(); found {
			err, firstFrameTimeout = send(frame.Frame), nil
			frame.Release()
			continue
		}
		select {
		case <-wakeup:
		case <-checks:
		case <-firstFrameTimeout:
			return newStallProblem(call.camera.ID, viewer.IsSourceSilent())
		case <-ctx.Done():
			return ctx.Err()
		case <-s.streams.stopping:
			return nil
		}
	}
	return err
}

type liveVideoInput struct {
	CameraPath
	LinkQuery
	Stream string `query:"stream" enum:"main,sub" default:"main" doc:"A camera without a substream sends its main stream."`
}

func (s *liveService) writeLiveVideo(call *request, input *liveVideoInput) error {
	call.writer.Header().Set("X-Accel-Buffering", "no")
	return s.streams.streamVideo(call, clock.Interval{}, func(output *bulkWriter) error {
		var first media.Frame
		var filter mp4mux.StartFilter
		var fragmentCount uint32
		return s.sendFrames(call, call, input.Stream, func(frame media.Frame) error {
			if filter.RejectFrame(frame) {
				return nil
			}
			if fragmentCount == 0 {
				first = frame
				call.writer.Header().Set("Faircam-Start-Time", frame.Time.String())
				if err := mp4mux.WriteInit(output, frame.Parameters); err != nil {
					return err
				}
			}
			if frame.Parameters.Codec != first.Parameters.Codec {
				return fmt.Errorf("%w: reconnect for the new codec, %v", mp4mux.ErrCodecChanged, frame.Parameters.Codec)
			}
			fragmentCount++
			return mp4mux.WriteFragment(output, mp4mux.Fragment{
				Sequence: fragmentCount, Origin: first.Time, End: frame.Time.Add(liveFrameDuration), Frames: []media.Frame{frame},
			})
		})
	})
}

// writeLiveFrames serves the relay of a hub's gateway.
func (s *liveService) writeLiveFrames(call *request, input *liveVideoInput) error {
	return s.streams.streamVideo(call, clock.Interval{}, func(output *bulkWriter) error {
		var sent *media.Parameters
		return s.sendFrames(call, call, input.Stream, func(frame media.Frame) (err error) {
			_, err = output.Write(federation.EncodeLiveFrame(frame, sent))
			sent = frame.Parameters
			return err
		})
	})
}

// authorizeLiveView checks and audits a view of one camera with the credentials of httpRequest.
func (s *liveService) authorizeLiveView(httpRequest *http.Request, cameraID string) (*request, error) {
	call := &request{
		Context: httpRequest.Context(), route: &liveRoute, httpRequest: httpRequest.Clone(httpRequest.Context()),
	}
	call.httpRequest.SetPathValue("id", cameraID)
	err, status := s.authorizer.authorizeCall(call), http.StatusOK
	if err != nil {
		status = convertError(err).Status
	}
	s.auditor.recordCall(call, status)
	return call, err
}
