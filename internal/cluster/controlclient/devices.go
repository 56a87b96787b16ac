package controlclient

import "github.com/faircam/faircam/internal/cluster"

// GetDeviceContentions returns HeartbeatReply.Devices, which is read-only, or nil while no leader answers.
func (c *Client) GetDeviceContentions() cluster.DeviceContentions {
	if !c.IsConnected() {
		return nil
	}
	return c.lastReply.Load().Devices
}
