package rtsp

import (
	"cmp"
	"strings"
	"time"

	"github.com/bluenviron/gortsplib/v5/pkg/base"
)

// maxKeepaliveInterval sends each of the two methods within a 10 s timeout that the camera does not declare.
const maxKeepaliveInterval = 4 * time.Second

// sessionControl sends PLAY and the keepalives, whose responses arrive between the video packets.
// Cameras count OPTIONS, GET_PARAMETER or receiver reports as a keepalive, so it sends all three. Some close the
// connection on a GET_PARAMETER that they do not advertise, so that one needs forcesGetParameter.
type sessionControl struct {
	*negotiation
	forcesGetParameter bool
	playedAt           time.Time
	playHeader         base.Header // nil for live video

	method         base.Method // of the latest request
	unanswered     bool
	challengeCount int
	nextKeepalive  time.Time
}

func (c *sessionControl) startRequest(method base.Method, now time.Time) error {
	c.method, c.challengeCount = method, 0
	if method == base.Play {
		c.playedAt = now
	}
	c.nextKeepalive = now.Add(min(c.sessionTimeout/4, maxKeepaliveInterval))
	return c.sendLatestRequest()
}

func (c *sessionControl) sendLatestRequest() error {
	var header base.Header
	if c.method == base.Play {
		if header = c.playHeader; header == nil {
			header = base.Header{"Range": {"npt=0.000-"}}
		}
	}
	c.unanswered = true
	return c.sendRequest(c.method, c.controlURL, header)
}

func (c *sessionControl) sendKeepaliveIfDue(now time.Time) error {
	if now.Before(c.nextKeepalive) {
		return nil
	}
	method := base.Options
	if c.method == base.Options && (c.forcesGetParameter || strings.Contains(c.publicMethods, string(base.GetParameter))) {
		method = base.GetParameter
	}
	return cmp.Or(c.startRequest(method, now), c.sendBytes(appendInterleaved(nil, byte(c.videoChannel+1), receiverReport)))
}

// handleResponse ignores a failed keepalive: the watchdog decides whether the session is alive.
func (c *sessionControl) handleResponse(reply *response) error {
	if !c.unanswered || !c.isFinalResponse(reply) {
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

// needsGetParameter returns forcesGetParameter for the session after this one, which has ended. A session that ends
// soon after its timeout has not been kept alive, and one that ends on GET_PARAMETER does not tolerate it.
func (c *sessionControl) needsGetParameter(now time.Time) bool {
	if c.forcesGetParameter {
		return c.method != base.GetParameter || !c.unanswered
	}
	age := now.Sub(c.playedAt)
	return age > c.sessionTimeout*3/4 && age < 2*c.sessionTimeout
}
