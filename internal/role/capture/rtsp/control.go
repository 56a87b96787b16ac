package rtsp

import (
	"strings"
	"time"

	"github.com/bluenviron/gortsplib/v5/pkg/base"
)

// maxKeepaliveInterval sends each of the two methods within a 10 s timeout that the camera does not declare.
const maxKeepaliveInterval = 4 * time.Second

// sessionControl sends PLAY and the keepalives, whose responses arrive between the video packets.
// Cameras count either OPTIONS or GET_PARAMETER as a keepalive, whatever they advertise or answer, so
// it alternates between them.
type sessionControl struct {
	*negotiation
	optionsOnly bool

	method         base.Method // of the latest request
	unanswered     bool
	challengeCount int
	nextKeepalive  time.Time
}

func (c *sessionControl) startRequest(method base.Method, now time.Time) error {
	c.method, c.challengeCount = method, 0
	c.nextKeepalive = now.Add(min(c.sessionTimeout/4, maxKeepaliveInterval))
	return c.sendLatestRequest()
}

func (c *sessionControl) sendLatestRequest() error {
	var header base.Header
	if c.method == base.Play {
		header = base.Header{"Range": {"npt=0.000-"}}
	}
	c.unanswered = true
	return c.sendRequest(c.method, c.controlURL, header)
}

func (c *sessionControl) sendKeepaliveIfDue(now time.Time) error {
	switch {
	case now.Before(c.nextKeepalive):
		return nil
	case c.method == base.Options && !c.optionsOnly:
		return c.startRequest(base.GetParameter, now)
	default:
		return c.startRequest(base.Options, now)
	}
}

// handleResponse ignores a failed keepalive: the watchdog decides whether the session is alive.
func (c *sessionControl) handleResponse(reply *response) error {
	if !c.unanswered {
		return nil
	}
	if c.acceptChallenge(reply, c.challengeCount) {
		c.challengeCount++
		return c.sendLatestRequest()
	}
	c.unanswered = false
	if c.method == base.Play {
		return checkStatus(base.Play, reply)
	}
	return nil
}

// isGetParameterSuspect reports whether the session may have ended because of a GET_PARAMETER request
// that the camera does not advertise.
func (c *sessionControl) isGetParameterSuspect() bool {
	return c.method == base.GetParameter && !strings.Contains(c.publicMethods, string(base.GetParameter))
}
