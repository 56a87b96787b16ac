package rtsp

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"net/url"
	"strings"
	"time"

	"github.com/bluenviron/gortsplib/v5/pkg/base"
	"github.com/bluenviron/gortsplib/v5/pkg/description"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/role/capture/httpauth"
)

const (
	maxRedirectCount             = 3
	defaultSessionTimeoutSeconds = 60
)

// negotiation is a connection whose video track is set up and not yet playing.
type negotiation struct {
	*connection
	track          track
	controlURL     *base.URL
	videoChannel   int
	sessionTimeout time.Duration
	publicMethods  string
	// transport is the Transport header of the response to SETUP.
	transport      string
	hasOtherTracks bool // that are set up
}

// negotiateStream runs the handshake up to SETUP. Credentials go only to the configured host and port.
func negotiateStream(ctx context.Context, attempt *handshake) (*negotiation, error) {
	configured, err := base.ParseURL(attempt.URL)
	if err != nil || configured.Hostname() == "" { // err would quote the URL, which may hold a secret.
		return nil, newError(cluster.CauseUnsupportedStream,
			"stream URL is invalid: use rtsp://HOST[:PORT]/PATH or rtsps://HOST[:PORT]/PATH")
	}
	target := configured.CloneWithoutCredentials()
	for range maxRedirectCount + 1 {
		var credentials httpauth.Authenticator
		if strings.EqualFold(getAddress(target), getAddress(configured)) {
			credentials = httpauth.New(attempt.Username, attempt.Password)
		}
		result, location, err := negotiateWithHost(ctx, target, credentials, attempt)
		if location == "" {
			return result, err
		}
		next := resolveURL(target, location)
		if next == nil || target.Scheme == "rtsps" && next.Scheme != "rtsps" {
			return nil, newError(cluster.CauseUnsupportedStream,
				"camera redirects to an invalid or unencrypted URL: configure the final URL")
		}
		target = next
	}
	return nil, newError(cluster.CauseUnsupportedStream, "camera redirects more than %d times: configure the final URL",
		maxRedirectCount)
}

// negotiateWithHost returns either a result, the location of a redirect, or an error.
func negotiateWithHost(ctx context.Context, target *base.URL, credentials httpauth.Authenticator, attempt *handshake) (*negotiation,
	string, error) {
	socket, err := attempt.dialSocket(ctx, getAddress(target))
	if err != nil {
		return nil, "", err
	}
	attempt.isConnected.Store(true)
	stopClosing := context.AfterFunc(ctx, func() { _ = socket.Close() })
	result := &negotiation{connection: &connection{socket: socket, conn: socket, authenticator: credentials}}
	result.observeResponse = attempt.observeResponse
	result.beginLogin = func() (func(error), error) { return attempt.beginLogin(ctx) }
	if target.Scheme == "rtsps" {
		result.conn, err = StartTLS(ctx, socket, target.Hostname(), attempt.TLSFingerprint)
	}
	var location string
	if err == nil {
		location, err = result.exchangeRequests(target)
	}
	if err == nil && attempt.setsUpAllTracks {
		err = result.setUpOtherTracks()
	}
	if !stopClosing() {
		location, err = "", newError(cluster.CauseCameraUnreachable, "camera at %s did not finish the handshake: %w",
			target.Host, ctx.Err())
	}
	if err != nil || location != "" {
		result.close()
		return nil, location, err
	}
	return result, "", nil
}

func (n *negotiation) exchangeRequests(target *base.URL) (location string, err error) {
	reply, err := n.roundTrip(base.Options, target, nil)
	if err != nil {
		return "", err
	}
	n.publicMethods = reply.header.Get("Public")
	// A camera that does not implement OPTIONS can still play.
	if reply.status != base.StatusUnauthorized && getRedirectLocation(reply) == "" {
		if reply, err = n.roundTrip(base.Describe, target, base.Header{"Accept": {"application/sdp"}}); err != nil {
			return "", err
		}
	}
	if err := checkStatus(base.Describe, reply); err != nil {
		return getRedirectLocation(reply), err
	}
	if n.track, err = findVideoTrack(reply.body); err != nil {
		return "", err
	}
	n.controlURL = findControlURL(target, reply, n.track)
	return "", n.setUpTrack()
}

func (n *negotiation) buildTrackURL(control string) *base.URL {
	if trackURL, err := (description.Media{Control: control}).URL(n.controlURL); err == nil && trackURL != nil {
		return trackURL
	}
	return n.controlURL
}

// setUpOtherTracks is for a server that plays nothing unless its audio or metadata is set up too. The receiver discards
// their packets. A refusal is no error, since the video may play without that track.
func (n *negotiation) setUpOtherTracks() error {
	if _, isUDP := n.conn.(*udpSocket); isUDP {
		return nil
	}
	for index, control := range n.track.otherControls {
		channel := n.videoChannel + 2*(index+1)
		if _, err := n.roundTrip(base.Setup, n.buildTrackURL(control), base.Header{
			"Transport": {fmt.Sprintf("RTP/AVP/TCP;unicast;interleaved=%d-%d", channel, channel+1)},
		}); err != nil {
			return err
		}
		n.hasOtherTracks = true
	}
	return nil
}

func (n *negotiation) setUpTrack() error {
	trackURL := n.buildTrackURL(n.track.control)
	reply, err := n.roundTrip(base.Setup, trackURL, base.Header{"Transport": {"RTP/AVP/TCP;unicast;interleaved=0-1"}})
	// UDP would bypass TLS.
	if err == nil && reply.status == base.StatusUnsupportedTransport && trackURL.Scheme == "rtsp" {
		reply, err = n.setUpUDP(trackURL)
	}
	if err != nil {
		return err
	}
	session := reply.header.Get("Session")
	sessionID, _, _ := strings.Cut(session, ";")
	n.sessionID = strings.TrimSpace(sessionID)
	n.sessionTimeout = time.Duration(cmp.Or(parseLeadingInteger(findParameter(session, "timeout"), 0),
		defaultSessionTimeoutSeconds)) * time.Second
	n.transport = reply.header.Get("Transport")
	n.videoChannel = parseLeadingInteger(findParameter(n.transport, "interleaved"), 0)
	return checkStatus(base.Setup, reply)
}

func (n *negotiation) setUpUDP(trackURL *base.URL) (*response, error) {
	datagrams, err := listenUDP(n.socket)
	if err != nil {
		return nil, newError(cluster.CauseUnsupportedStream,
			"camera refuses RTP over TCP, and no UDP port could be opened: %w", err)
	}
	n.socket = datagrams // Closing the connection closes the ports.
	port := datagrams.getPort()
	reply, err := n.roundTrip(base.Setup, trackURL, base.Header{
		"Transport": {fmt.Sprintf("RTP/AVP;unicast;client_port=%d-%d", port, port+udpControlOffset)},
	})
	if err == nil {
		datagrams.startReaders(parseLeadingInteger(findParameter(reply.header.Get("Transport"), "server_port"), 0), n.unread)
		n.conn, n.unread = datagrams, nil
	}
	return reply, err
}

// tearDown ends the session without waiting for the response, and closes the connection.
func (n *negotiation) tearDown() {
	_ = n.sendRequest(base.Teardown, n.controlURL, nil)
	n.close()
}

// findControlURL follows RFC 2326 appendix C.1.1. A camera behind NAT names its private address, so the
// host always stays that of the request.
func findControlURL(target *base.URL, reply *response, video track) *base.URL {
	reference := cmp.Or(reply.header.Get("Content-Base"), reply.header.Get("Content-Location"))
	if strings.Contains(video.sessionControl, "://") {
		reference = video.sessionControl
	}
	control := resolveURL(target, reference)
	if control == nil || !strings.Contains(reference, "://") && !strings.HasPrefix(reference, "/") {
		return target
	}
	control.Scheme, control.Host = target.Scheme, target.Host
	return control
}

// resolveURL returns the RTSP URL that reference names, without credentials, or nil.
func resolveURL(origin *base.URL, reference string) *base.URL {
	resolved, err := (*url.URL)(origin).Parse(reference)
	if err != nil || resolved.Hostname() == "" || resolved.Scheme != "rtsp" && resolved.Scheme != "rtsps" {
		return nil
	}
	return (*base.URL)(resolved).CloneWithoutCredentials()
}

// GetDeviceAddress returns the host and port of a stream URL in lower case, or "" if it is invalid.
func GetDeviceAddress(streamURL string) string {
	parsed, err := base.ParseURL(streamURL)
	if err != nil {
		return ""
	}
	return strings.ToLower(getAddress(parsed))
}

func getAddress(target *base.URL) string {
	defaultPort := "554"
	if target.Scheme == "rtsps" {
		defaultPort = "322"
	}
	return net.JoinHostPort(target.Hostname(), cmp.Or(target.Port(), defaultPort))
}

func getRedirectLocation(reply *response) string {
	if reply.status/100 != 3 {
		return ""
	}
	return reply.header.Get("Location")
}

// checkStatus never quotes the camera's text, which could echo a credential.
func checkStatus(method base.Method, reply *response) error {
	const prefix = "camera answered %s with %d %s: "
	status, text := reply.status, base.StatusMessages[reply.status]
	switch {
	case status/100 == 2:
		return nil
	case status == base.StatusUnauthorized || status == base.StatusForbidden:
		return newError(cluster.CauseAuthenticationFailed,
			prefix+"check username and password, which are sent only to the host and port of the URL", method, status, text)
	case status == base.StatusNotEnoughBandwidth || status == base.StatusServiceUnavailable ||
		status == base.StatusInternalServerError:
		return newError(cluster.CauseCameraUnreachable, prefix+"%w", method, status, text, errSessionLimit)
	case status == base.StatusUnsupportedTransport:
		return newError(cluster.CauseUnsupportedStream, prefix+"enable unicast RTP over TCP on the camera", method, status,
			text)
	default:
		return newError(cluster.CauseUnsupportedStream, prefix+"check the path of the stream URL", method, status, text)
	}
}
