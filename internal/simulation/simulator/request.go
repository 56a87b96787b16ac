package simulator

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"net/url"
	"strconv"
	"strings"

	"github.com/bluenviron/gortsplib/v5/pkg/base"
	"github.com/bluenviron/gortsplib/v5/pkg/headers"
)

// maxSessionCount limits the playing sessions of one camera.
const maxSessionCount = 64

// hangMethods are the requests at which successive connections hang. Empty means the first request.
var hangMethods = [...]base.Method{"", base.Describe, base.Setup, base.Play}

// newResponse builds a response from alternating header names and values.
func newResponse(status base.StatusCode, headerFields ...string) *base.Response {
	response := &base.Response{StatusCode: status, Header: base.Header{}}
	for index := 0; index < len(headerFields); index += 2 {
		response.Header[headerFields[index]] = base.HeaderValue{headerFields[index+1]}
	}
	return response
}

func getHeader(request *base.Request, name string) string {
	return strings.Join(request.Header[name], ", ")
}

// splitPath returns the parts of /CAMERA/STREAM/TRACK. Missing parts are empty.
func splitPath(requestURL *base.URL) (cameraID string, stream Stream, trackName string) {
	if requestURL == nil {
		return "", "", ""
	}
	parts := append(strings.Split(strings.Trim(requestURL.Path, "/"), "/"), "", "")
	return parts[0], Stream(parts[1]), parts[2]
}

// handleRequest answers request. An error ends the connection.
func (c *connection) handleRequest(request *base.Request) error {
	response := newResponse(base.StatusNotFound)
	if c.bindStream(request.URL) {
		state, err := c.waitForAvailability(request.Method)
		if err != nil {
			return err
		}
		c.congestion.fault = state.findFault(state.now, FaultCongest, FaultSharedUplink)
		response = c.buildResponse(request, &state)
		c.addCommonHeaders(response, &state)
	} else if request.Method == base.Options {
		response = newOptionsResponse()
	}
	response.Header["CSeq"] = request.Header["CSeq"]
	encoded, err := response.Marshal()
	if err == nil {
		err = c.writeBytes(encoded)
	}
	if request.Method == base.Teardown {
		return errTeardown
	}
	return err
}

// bindStream binds the connection to the stream that its first valid URL names, and reports whether
// requestURL refers to that stream.
func (c *connection) bindStream(requestURL *base.URL) bool {
	cameraID, streamName, _ := splitPath(requestURL)
	if c.stream != nil {
		return cameraID == "" || cameraID == c.stream.camera.config.ID && streamName == c.streamName
	}
	target := c.simulator.findCamera(cameraID)
	if target == nil || streamName != MainStream && streamName != Substream && (streamName != cardStream || !target.config.Behavior.SDCard) {
		return false
	}
	c.stream, c.streamName, c.behavior = target.streams[0], streamName, &target.config.Behavior
	if streamName == Substream {
		c.stream = target.streams[1]
	}
	c.authenticator.behavior = c.behavior
	connectionIndex := target.connectionCount.Add(1) - 1
	c.hangMethod = hangMethods[connectionIndex%uint64(len(hangMethods))]
	c.congestion.random = rand.New(rand.NewPCG(math.Float64bits(target.getRandom(randomCongestion, connectionIndex)),
		connectionIndex))
	stopWatch := context.AfterFunc(target.ctx, func() { c.cancel(errCameraRemoved) })
	context.AfterFunc(c.ctx, func() { stopWatch() })
	return true
}

// waitForAvailability applies the outage faults to a request: it delays it, or ends the connection.
func (c *connection) waitForAvailability(method base.Method) (timeline, error) {
	for {
		state := c.stream.getTimeline()
		if c.session != nil && c.session.isPlaying {
			return state, c.session.checkOutage(&state)
		}
		fault := state.findOutage(state.now)
		if fault == nil || fault.Kind == FaultRejectAuth ||
			fault.Kind == FaultHangHandshake && method != base.Play && method != cmp.Or(c.hangMethod, method) {
			return state, nil
		}
		if fault.Kind != FaultVanish && fault.Kind != FaultHangHandshake {
			return state, faultError{fault}
		}
		if _, err := c.waitUntil(fault.end, nil); err != nil {
			return state, err
		}
	}
}

func newOptionsResponse() *base.Response {
	return newResponse(base.StatusOK, "Public", "OPTIONS, DESCRIBE, SETUP, PLAY, GET_PARAMETER, TEARDOWN")
}

func (c *connection) buildResponse(request *base.Request, state *timeline) *base.Response {
	if challenge := c.authenticateRequest(request, state); challenge != nil {
		return challenge
	}
	switch request.Method {
	case base.Options:
		return c.handleKeepalive(KeepaliveOptions, newOptionsResponse(), state)
	case base.GetParameter:
		return c.handleKeepalive(KeepaliveGetParameter, newResponse(base.StatusOK), state)
	case base.SetParameter:
		return c.handleKeepalive(KeepaliveAny, newResponse(base.StatusOK), state)
	case base.Describe:
		return c.handleDescribe(request, state)
	case base.Setup:
		return c.handleSetup(request)
	case base.Play:
		return c.handlePlay(request, state)
	case base.Teardown:
		return newResponse(base.StatusOK)
	}
	return newResponse(base.StatusNotImplemented)
}

// authenticateRequest returns a 401 response, or nil if the request may proceed.
func (c *connection) authenticateRequest(request *base.Request, state *timeline) *base.Response {
	header := getHeader(request, "Authorization")
	result := c.authenticator.checkCredentials(request.Method, header, state.now)
	if state.findFault(state.now, FaultRejectAuth) != nil {
		result = credentialsRejected
	} else if header == "" && request.Method == base.Options && c.session == nil {
		return nil
	}
	if header != "" {
		c.simulator.counters.credentialsReceived.Add(1)
		if result == credentialsRejected {
			c.simulator.counters.authenticationFailures.Add(1)
		}
	}
	if result == credentialsAccepted {
		return nil
	}
	return newResponse(base.StatusUnauthorized, "WWW-Authenticate", c.authenticator.buildChallenge(result, state.now))
}

func (c *connection) handleKeepalive(kind KeepaliveMode, response *base.Response, state *timeline) *base.Response {
	switch {
	case c.session == nil:
	case c.behavior.Keepalive == KeepaliveAny || c.behavior.Keepalive == kind:
		c.session.lastKeepalive = state.now
	case c.behavior.RejectOtherKeepalive:
		return newResponse(base.StatusNotImplemented)
	}
	return response
}

// getStreamURL returns the stream's URL with the scheme and host that the client used.
func (c *connection) getStreamURL(request *base.Request) string {
	return fmt.Sprintf("%s://%s/%s/%s", request.URL.Scheme, request.URL.Host, c.stream.camera.config.ID, c.streamName)
}

func (c *connection) handleDescribe(request *base.Request, state *timeline) *base.Response {
	if request.URL == nil || c.isTLS != c.behavior.TLS {
		return newResponse(base.StatusBadRequest)
	}
	if c.behavior.RedirectURL != "" {
		return newResponse(base.StatusFound, "Location", c.behavior.RedirectURL)
	}
	if hopCount, _ := strconv.Atoi((*url.URL)(request.URL).Query().Get("hop")); hopCount < c.behavior.RedirectCount {
		return newResponse(base.StatusFound, "Location", fmt.Sprintf("%s?hop=%d", c.getStreamURL(request), hopCount+1))
	}
	c.describedChangedFormat = state.findFault(state.now, FaultResolution) != nil
	response := newResponse(base.StatusOK, "Content-Type", "application/sdp", "Content-Base", c.getStreamURL(request)+"/")
	response.Body = c.buildSDP()
	return response
}

// parseChannel returns the first channel of the first TCP transport that the request offers.
func parseChannel(request *base.Request, defaultChannel int) (channel int, ok bool) {
	var transports headers.Transports
	if transports.Unmarshal(request.Header["Transport"]) != nil {
		return 0, false
	}
	for _, transport := range transports {
		if transport.Protocol == headers.TransportProtocolTCP && transport.Profile == headers.TransportProfileAVP {
			channel = cmp.Or(transport.InterleavedIDs, &[2]int{defaultChannel})[0]
			return channel, channel >= 0 && channel < 255
		}
	}
	return 0, false
}

func (c *connection) handleSetup(request *base.Request) *base.Response {
	_, _, trackName := splitPath(request.URL)
	kind, exists := c.behavior.findTrack(trackName)
	channel, isTCP := parseChannel(request, 2*int(kind))
	switch {
	case c.isTLS != c.behavior.TLS:
		return newResponse(base.StatusBadRequest)
	case !exists:
		return newResponse(base.StatusNotFound)
	case !isTCP:
		return newResponse(base.StatusUnsupportedTransport)
	case c.session == nil && c.stream.isReserved.Load():
		return newResponse(base.StatusNotEnoughBandwidth)
	case c.session == nil:
		c.session = &session{connection: c, id: c.simulator.lastSessionID.Add(1)}
	case c.session.isPlaying:
		return newResponse(base.StatusMethodNotValidInThisState)
	}
	track := c.session.addTrack(kind, byte(channel))
	format := "RTP/AVP/TCP;unicast;interleaved=%d-%d;ssrc=%08X"
	if c.behavior.MalformedHeaders {
		format = "RTP/AVP/TCP;unicast;interleaved=%d-%d;ssrc= 0x%016x;mode=;"
	}
	return newResponse(base.StatusOK, "Transport", fmt.Sprintf(format, channel, channel+1, track.SSRC))
}

func (c *connection) handlePlay(request *base.Request, state *timeline) *base.Response {
	sessionName, _, _ := strings.Cut(getHeader(request, "Session"), ";")
	switch {
	case request.URL == nil:
		return newResponse(base.StatusBadRequest)
	case c.session == nil || strings.TrimSpace(sessionName) != c.session.getName():
		return newResponse(base.StatusSessionNotFound)
	case c.session.isPlaying:
		return newResponse(base.StatusOK)
	case c.session.tracks[videoTrack] == nil:
		return newResponse(base.StatusMethodNotValidInThisState)
	case c.streamName == cardStream:
		return c.session.startReplay(request, state)
	case c.stream.camera.sessionCount.Load() >= maxSessionCount,
		c.behavior.SingleSession && !c.stream.isReserved.CompareAndSwap(false, true):
		return newResponse(base.StatusNotEnoughBandwidth)
	}
	c.session.startPlaying(state)
	return newResponse(base.StatusOK, "Range", "npt=0.000-", "RTP-Info", fmt.Sprintf("url=%s/%s;seq=%d;rtptime=%d",
		c.getStreamURL(request), trackFormats[videoTrack].name, c.session.tracks[videoTrack].SequenceNumber,
		c.session.getTimestamp(state, c.session.timestampOrigin, videoTrack)))
}

func (c *connection) addCommonHeaders(response *base.Response, state *timeline) {
	sessionFormat, date := "%s;timeout=%d", c.stream.camera.getWallTime(state).Format(http.TimeFormat)
	if c.behavior.MalformedHeaders {
		sessionFormat, date = "%s ; timeout = %d;", "Thu, Jan 00 1970 25:61:00"
		if response.Header["RTP-Info"] != nil {
			response.Header["RTP-Info"], response.Header["Range"] = base.HeaderValue{"url=;seq=-1;rtptime=,"},
				base.HeaderValue{"npt=now--"}
		}
	}
	response.Header["Date"] = base.HeaderValue{date}
	if c.session != nil {
		response.Header["Session"] = base.HeaderValue{
			fmt.Sprintf(sessionFormat, c.session.getName(), int(c.behavior.SessionTimeout.Seconds())),
		}
	}
}
