package api

// CaseHoldRequest holds one interval of several cameras.
type CaseHoldRequest struct {
	Cameras []string `json:"cameras" minItems:"1" maxItems:"64"`
	HoldRequest
}
