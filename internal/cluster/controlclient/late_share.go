package controlclient

// GetMedianLateShare returns HeartbeatReply.MedianLateShare, or zero while no leader answers.
func (r *leaderReplies) GetMedianLateShare() float64 {
	if !r.IsConnected() {
		return 0
	}
	return r.lastReply.Load().MedianLateShare
}
