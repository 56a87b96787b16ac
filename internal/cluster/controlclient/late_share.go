package controlclient

// GetMedianLateShare returns HeartbeatReply.MedianLateShare, or zero while no leader answers.
func (c *Client) GetMedianLateShare() float64 {
	if !c.IsConnected() {
		return 0
	}
	return c.lastReply.Load().MedianLateShare
}
