package api

// UnreachableVideo lists the recorded intervals of one camera that cannot be read, because the record nodes of both
// copies are down.
type UnreachableVideo struct {
	Camera    string     `json:"camera"`
	Intervals []Interval `json:"intervals"`
	Nodes     []string   `json:"nodes" doc:"The record nodes that are down and may hold the video."`
}
