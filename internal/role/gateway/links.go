package gateway

import (
	"cmp"
	"fmt"
	"net/http"
	"time"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/role/gateway/auth"
)

const defaultLinkLifetime = time.Hour

func (s *server) addLinkRoutes() {
	addRoute(s, route{
		id: "create_playback_link", method: http.MethodPost, path: "/cameras/{id}/playback-links", role: auth.RoleViewer,
		summary: "Create expiring URLs for players that cannot send a token, such as VLC and ffplay",
	}, s.createPlaybackLink)
}

type playbackLinkInput struct {
	CameraPath
	Body *api.PlaybackLinkRequest
}

func (s *server) createPlaybackLink(call *request, input *playbackLinkInput) (*jsonReply[api.PlaybackLink], error) {
	body := cmp.Or(input.Body, &api.PlaybackLinkRequest{})
	now := s.env.Clock.Now()
	lifetime := cmp.Or(time.Duration(body.TTLSeconds)*time.Second, defaultLinkLifetime)
	link := api.PlaybackLink{ExpiresAt: now.Add(lifetime).Std()}
	signScope := func(interval clock.Interval) string {
		return signatureParameter + "=" + s.auth.SignLink(call.principal,
			auth.LinkScope{Camera: call.camera.ID, Interval: interval}, link.ExpiresAt)
	}
	cameraURL := call.getOrigin() + api.BasePath + "/cameras/" + call.camera.ID
	if body.Start == nil && body.End == nil {
		call.auditDetail = fmt.Sprintf("live, valid for %s", lifetime)
		// The extra second covers the difference between two gateways' clocks.
		link.HLSURL = cameraURL + "/live.m3u8?" + signScope(clock.Interval{
			Start: now.Add(-maxLiveAge - time.Second), End: clock.MaxTime,
		})
		return replyWith(link)
	}
	if body.Start == nil || body.End == nil || !body.End.After(*body.Start) {
		return nil, newFieldProblem("body.end", fmt.Sprint(body.End),
			"send a start and a later end, or neither for a live view")
	}
	interval := clock.Interval{Start: convertTime(*body.Start), End: convertTime(*body.End)}
	call.auditDetail = fmt.Sprintf("%s, valid for %s", describeInterval(interval), lifetime)
	keyframeTime, err := s.library.FindPlaylistStart(call, call.camera.ID, interval.Start)
	if err != nil {
		return nil, err
	}
	query := fmt.Sprintf("?start=%s&end=%s&%s", interval.Start, interval.End,
		signScope(clock.Interval{Start: keyframeTime, End: interval.End}))
	link.HLSURL, link.MP4URL = cameraURL+"/video.m3u8"+query, cameraURL+"/video.mp4"+query
	return replyWith(link)
}

// getOrigin returns the scheme and host by which the caller reached the gateway.
func (r *request) getOrigin() string {
	if r.isHTTPS() {
		return "https://" + r.httpRequest.Host
	}
	return "http://" + r.httpRequest.Host
}

// isHTTPS also believes a reverse proxy: a caller that forges the header affects only its own reply.
func (r *request) isHTTPS() bool {
	return r.httpRequest.TLS != nil || r.httpRequest.Header.Get("X-Forwarded-Proto") == "https"
}
