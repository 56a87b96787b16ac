package api

// CaseHoldRequest holds one interval of several cameras.
type CaseHoldRequest struct {
	Cameras []string `json:"cameras" minItems:"1" maxItems:"64"`
	HoldRequest
}

// Headers of a case's zip file, with which a client continues its download.
const (
	// OffsetHeader has the number of omitted bytes.
	OffsetHeader = "Faircam-Offset"
	// EndTimeHeader has the end parameter that selects the same video again.
	EndTimeHeader = "Faircam-End-Time"
)
