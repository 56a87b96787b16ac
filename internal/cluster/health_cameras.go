package cluster

import "encoding/json"

// ListHealthCameras returns the cameras that a health event names, and nil for another event.
func (e *Event) ListHealthCameras() []string {
	if e.Type != EventHealth {
		return nil
	} else if e.Camera != "" {
		return []string{e.Camera}
	}
	var health struct {
		Cameras []string `json:"cameras"`
	}
	_ = json.Unmarshal(e.Data, &health) // Invalid data names no camera.
	return health.Cameras
}
