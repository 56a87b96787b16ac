package api

import "time"

// KeepaliveInterval is the longest that a working gateway leaves an event stream silent.
const KeepaliveInterval = 250 * time.Millisecond

// GatewayHeader names the gateway that serves an event stream, so that a client behind a load balancer can follow two.
const GatewayHeader = "Faircam-Gateway"

// EventState is the type of the events that carry a FeedState. A stream has them only with the parameter state=true.
const EventState = "state"

// FeedState describes an event stream from its position onward.
type FeedState struct {
	// Complete is false while the gateway may lack stored events. They follow on the same stream.
	Complete bool   `json:"complete"`
	Role     string `json:"role"`
	// Sites is the stream's filter. It is empty for all sites.
	Sites []string `json:"sites"`
	// IncompleteCells are the cells of a hub that are unreachable or catching up. They do not affect Complete.
	IncompleteCells []string `json:"incomplete_cells,omitempty"`
}
