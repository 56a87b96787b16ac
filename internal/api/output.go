package api

import (
	"encoding/json"
	"time"
)

// OutputSpec is the body of PUT /outputs/{name}.
type OutputSpec struct {
	URL           string   `json:"url" maxLength:"2048" doc:"http:// or https:// for a webhook; mqtt:// or mqtts:// for a broker, with the topic prefix as its path."`
	Types         []string `json:"types,omitempty" maxItems:"5" doc:"From alert, alert_update, escalation, gap and health. Default: alert."`
	Sites         []string `json:"sites,omitempty" maxItems:"250" doc:"Default: every site."`
	Username      string   `json:"username,omitempty" maxLength:"256" doc:"For the broker, or for HTTP Basic authentication."`
	Password      *string  `json:"password,omitempty" maxLength:"4096" writeOnly:"true" doc:"When omitted, the stored one is kept for the same username, scheme and host."`
	Secret        string   `json:"secret,omitempty" maxLength:"128" doc:"A webhook's signing secret: whsec_ and base64. Default: the stored one, or a new one, which only that reply has."`
	CACertificate string   `json:"ca_certificate,omitempty" maxLength:"16384" doc:"PEM certificates to trust instead of the system's."`
}

// Output is a receiver of events, with the state of its deliveries.
type Output struct {
	Name string `json:"name"`
	ETag string `json:"etag" doc:"The value for If-Match."`
	OutputSpec
	OutputStatus
}

// OutputStatus describes the deliveries of one output.
type OutputStatus struct {
	Gateway         string     `json:"gateway" doc:"The node that delivers." cbor:"gateway"`
	DeliveredCount  uint64     `json:"delivered_count" cbor:"delivered_count"`
	RejectedCount   uint64     `json:"rejected_count" doc:"All refusals since the output was created." cbor:"rejected_count"`
	RefusedCount    uint64     `json:"refused_count" doc:"Refused events that wait to be retried or dismissed." cbor:"refused_count"`
	PendingCount    int        `json:"pending_count" doc:"Events that are being sent, or wait for a first attempt or a retry." cbor:"pending_count"`
	Protocol        string     `json:"protocol,omitempty" doc:"MQTT 5 or MQTT 3.1.1. Only the former reports a denied topic." cbor:"protocol,omitempty"`
	LastDeliveredAt *time.Time `json:"last_delivered_at" cbor:"last_delivered_at"`
	FailingSince    *time.Time `json:"failing_since" doc:"Null unless deliveries are being retried." cbor:"failing_since"`
	LastError       string     `json:"last_error,omitempty" cbor:"last_error,omitempty"`
}

// OutputRefusal is an event that an output's receiver did not accept.
type OutputRefusal struct {
	ID        string    `json:"id" doc:"The ID of the message."`
	Type      string    `json:"type"`
	Camera    string    `json:"camera,omitempty"`
	EventTime time.Time `json:"event_time"`
	RefusedAt time.Time `json:"refused_at"`
	Error     string    `json:"error"`
}

// OutputMessage is the body of a webhook request and the payload of an MQTT message.
type OutputMessage struct {
	// ID is the same in every delivery of an event, from every gateway.
	ID   string    `json:"id"`
	Type string    `json:"type"`
	Time time.Time `json:"timestamp"`
	// Data is what GET /events sends for Type.
	Data json.RawMessage `json:"data"`
}
