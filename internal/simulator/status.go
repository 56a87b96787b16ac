package simulator

import (
	"time"

	"github.com/faircam/faircam/internal/clock"
)

// CameraInfo describes a camera that is being served.
type CameraInfo struct {
	ID string `json:"id"`
	// MainURL and SubURL are rtsp://HOST:PORT/ID/main and /ID/sub, without credentials.
	MainURL      string   `json:"main_url"`
	SubURL       string   `json:"sub_url"`
	MainSchedule Schedule `json:"main_schedule"`
	SubSchedule  Schedule `json:"sub_schedule"`
	// Config has every default filled in, and no password.
	Config CameraConfig `json:"config"`
}

// Status holds a simulator's counters since its start.
type Status struct {
	Seed         uint64     `json:"seed"`
	StartedAt    clock.Time `json:"started_at"`
	Time         clock.Time `json:"time"`
	CameraCount  int        `json:"camera_count"`
	SessionCount int64      `json:"session_count"` // sessions that are playing now
	// ConnectionsAccepted counts TCP connections.
	ConnectionsAccepted uint64 `json:"connections_accepted"`
	// CredentialsReceived counts requests with an Authorization header, and AuthenticationFailures
	// those among them whose credentials were wrong.
	CredentialsReceived    uint64 `json:"credentials_received"`
	AuthenticationFailures uint64 `json:"authentication_failures"`
	FramesSent             uint64 `json:"frames_sent"`
	FramesDiscarded        uint64 `json:"frames_discarded"`
	BytesSent              uint64 `json:"bytes_sent"`
	// MaxLateness is the longest delay between a frame's due time and the start of its transmission
	// that the simulator caused. Time blocked on a client's socket is excluded.
	MaxLateness time.Duration `json:"max_lateness"`
	// FellBehind is true when MaxLateness exceeds Options.LatenessLimit. EntryBehind says when.
	FellBehind bool `json:"fell_behind"`
	// CPUTime is the user and system time of the whole process.
	CPUTime time.Duration `json:"cpu_time"`
	// CertificatePEM is the self-signed RTSPS certificate, and CertificateSHA256 its fingerprint in
	// hexadecimal. Each start generates a new one.
	CertificatePEM    string `json:"certificate_pem"`
	CertificateSHA256 string `json:"certificate_sha256"`
}
