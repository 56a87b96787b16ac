package rtsp

import (
	"net/http"
	"time"
)

// dateLayouts are the standard format of the Date header, and the one that many cameras' servers use.
var dateLayouts = []string{http.TimeFormat, "Mon, Jan 02 2006 15:04:05 GMT"}

// responseDate pairs the Date header of a response with its arrival. cameraTime is zero without a valid one.
type responseDate struct{ cameraTime, arrival time.Time }

func parseResponseDate(reply *response, arrival time.Time) responseDate {
	for _, layout := range dateLayouts {
		if cameraTime, err := time.Parse(layout, reply.header.Get("Date")); err == nil {
			return responseDate{cameraTime, arrival}
		}
	}
	return responseDate{arrival: arrival}
}

// estimateTransitDelay returns how much longer the response was in transit than an earlier one. Without
// usable headers, the camera is assumed to answer at once.
// The header has whole seconds, so the error is below 1 s. The camera's clock need not be set.
func (d responseDate) estimateTransitDelay(earlier responseDate) time.Duration {
	if earlier.cameraTime.IsZero() || d.cameraTime.Before(earlier.cameraTime) {
		return d.arrival.Sub(earlier.arrival)
	}
	return max(d.arrival.Sub(earlier.arrival)-d.cameraTime.Sub(earlier.cameraTime), 0)
}
