package controlclient

import "github.com/faircam/faircam/internal/cluster"

// GetDeviceContentions returns HeartbeatReply.Devices, which is read-only, or nil while no leader answers.
func (r *leaderReplies) GetDeviceContentions() cluster.DeviceContentions {
	if !r.IsConnected() {
		return nil
	}
	return r.lastReply.Load().Devices
}
