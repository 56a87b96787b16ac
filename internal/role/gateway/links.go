package gateway

import (
	"cmp"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/role/gateway/auth"
)

const (
	defaultLinkLifetime   = time.Hour
	unlimitedLinkLifetime = 100 * 365 * 24 * time.Hour
)

func (s *playbackService) addLinkRoutes(routes *router) {
	addRoute(routes, route{
		id: "create_playback_link", method: http.MethodPost, path: "/cameras/{id}/playback-links", role: auth.RoleViewer,
		servesRecordings: true, servedBy: servedByHub,
		summary: "Create expiring URLs for players that cannot send a token, such as VLC and ffplay",
	}, s.createPlaybackLink)
}

type playbackLinkInput struct {
	CameraPath
	Body *api.PlaybackLinkRequest
}

func (s *playbackService) createPlaybackLink(call *request, input *playbackLinkInput) (*jsonReply[api.PlaybackLink], error) {
	body := cmp.Or(input.Body, &api.PlaybackLinkRequest{})
	now := s.env.Clock.Now()
	lifetime := cmp.Or(time.Duration(body.TTLSeconds)*time.Second, defaultLinkLifetime)
	if body.UntilRevoked {
		if body.Start != nil || body.TTLSeconds != 0 || call.principal.GetTokenID() == "" {
			return nil, newFieldProblem("body.until_revoked", true,
				"send it without start, end and ttl_seconds, and with an API token, whose deletion revokes the link")
		}
		lifetime = unlimitedLinkLifetime
	}
	link := api.PlaybackLink{ExpiresAt: now.Add(lifetime).Std()}
	signScope := func(interval clock.Interval) string {
		return signatureParameter + "=" + s.auth.SignLink(call.principal,
			auth.LinkScope{Camera: call.camera.ID, Interval: interval}, link.ExpiresAt)
	}
	cameraURL := call.getPublicURL() + api.BasePath + "/cameras/" + call.camera.ID
	if body.Start == nil && body.End == nil {
		if !call.principal.HasSite(call.getSite()) {
			return nil, newSiteProblem(call.principal, call.camera.ID)
		}
		call.auditDetail = fmt.Sprintf("live, valid for %s", lifetime)
		// The extra second covers the difference between two gateways' clocks.
		query := signScope(clock.Interval{
			Start: s.proxy.hub.GetCellTime(call.cell).Add(-maxLiveAge - time.Second), End: clock.MaxTime,
		})
		link.HLSURL, link.LiveMP4URL = cameraURL+"/live.m3u8?"+query, cameraURL+"/live.mp4?"+query
		link.RTSPURL = s.live.buildRTSPURL(call, query)
		return replyWith(link)
	}
	if body.Start == nil || body.End == nil || !body.End.After(*body.Start) {
		return nil, newFieldProblem("body.end", fmt.Sprint(body.End),
			"send a start and a later end, or neither for a live view")
	}
	played, readable, err := s.findLinkIntervals(call, body)
	if err != nil {
		return nil, err
	}
	call.auditDetail = fmt.Sprintf("%s, valid for %s", describeInterval(played), lifetime)
	call.receipt.Played, call.receipt.Readable = played, readable
	query := fmt.Sprintf("?start=%s&end=%s&%s", played.Start, played.End, signScope(readable))
	link.HLSURL, link.MP4URL = cameraURL+"/video.m3u8"+query, cameraURL+"/video.mp4"+query
	return replyWith(link)
}

// findLinkIntervals returns the part of the requested interval that is in the caller's sites, and the same from its
// keyframe. A hub asks the camera's cell, and signs the link itself, so that its revocations end it.
func (s *playbackService) findLinkIntervals(call *request, body *api.PlaybackLinkRequest) (played, readable clock.Interval,
	err error) {
	if call.cell != "" {
		_, receipt, err := repeatInCell[api.PlaybackLink](s.proxy, call, body)
		return receipt.Played, receipt.Readable, err
	}
	played, err = s.limitVideoToSites(call, clock.Interval{Start: convertTime(*body.Start), End: convertTime(*body.End)})
	if readable = played; err == nil {
		readable.Start, err = s.library.FindPlaylistStart(call, call.camera.ID, played.Start, call.earliestVideoTime)
	}
	return played, readable, err
}

// getOrigin returns the scheme and host by which the caller reached the gateway.
func (r *request) getOrigin() string {
	host := cmp.Or(r.getForwardedHeader("X-Forwarded-Host"), r.httpRequest.Host)
	if r.isHTTPS() {
		return "https://" + host
	}
	return "http://" + host
}

// getPublicURL returns the URL under which the caller reaches the gateway's root.
func (r *request) getPublicURL() string {
	forwarded := r.getOrigin() + r.getForwardedHeader("X-Forwarded-Prefix")
	return strings.TrimRight(cmp.Or(r.publicURL, forwarded), "/")
}

func checkPublicURL(text string) error {
	parsed, err := url.Parse(text)
	if text != "" && (err != nil || parsed.Scheme != "http" && parsed.Scheme != "https" || parsed.Host == "" ||
		parsed.RawQuery != "") {
		return fmt.Errorf("--public-url is %q: use http(s)://HOST[:PORT][/PREFIX]", text)
	}
	return nil
}

// getForwardedHeader returns the value that the proxy nearest to the client has set.
func (r *request) getForwardedHeader(name string) string {
	value, _, _ := strings.Cut(r.httpRequest.Header.Get(name), ",")
	return strings.TrimSpace(value)
}

// isHTTPS also believes a reverse proxy: a caller that forges the header affects only its own reply.
func (r *request) isHTTPS() bool {
	return r.httpRequest.TLS != nil || r.httpRequest.Header.Get("X-Forwarded-Proto") == "https"
}
