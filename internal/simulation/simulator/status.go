package simulator

import (
	"sync/atomic"

	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/base/measure"
)

// CameraInfo describes a camera that is being served.
type CameraInfo struct {
	ID string `json:"id"`
	// MainURL and SubURL are rtsp://HOST:PORT/ID/main and /ID/sub, without credentials.
	MainURL string `json:"main_url"`
	SubURL  string `json:"sub_url"`
	// ONVIFURL is the camera's own device service. It is empty without Options.ONVIFAddress.
	ONVIFURL     string   `json:"onvif_url,omitempty"`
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
	// ErrorCount counts the simulator's own failures, such as running out of file descriptors.
	ErrorCount uint64 `json:"error_count"`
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

type counters struct {
	sessions                                                         atomic.Int64
	connectionsAccepted, credentialsReceived, authenticationFailures atomic.Uint64
	framesSent, framesDiscarded, bytesSent, errors                   atomic.Uint64
}

// GetStatus returns the current counters.
func (s *Simulator) GetStatus() Status {
	maxLateness := time.Duration(s.lateness.maximum.Load())
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return Status{
		Seed:                   s.seed,
		StartedAt:              clock.FromStd(s.startedAt),
		Time:                   s.Now(),
		CameraCount:            len(s.cameras),
		SessionCount:           s.counters.sessions.Load(),
		ConnectionsAccepted:    s.counters.connectionsAccepted.Load(),
		CredentialsReceived:    s.counters.credentialsReceived.Load(),
		AuthenticationFailures: s.counters.authenticationFailures.Load(),
		FramesSent:             s.counters.framesSent.Load(),
		FramesDiscarded:        s.counters.framesDiscarded.Load(),
		BytesSent:              s.counters.bytesSent.Load(),
		ErrorCount:             s.counters.errors.Load(),
		MaxLateness:            maxLateness,
		FellBehind:             maxLateness > s.lateness.limit,
		CPUTime:                measure.GetOwnCPUTime(),
		CertificatePEM:         s.certificate.encodedPEM,
		CertificateSHA256:      s.certificate.fingerprint,
	}
}
