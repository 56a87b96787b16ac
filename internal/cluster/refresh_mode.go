package cluster

// RefreshMode says at which frames of a camera's streams decoding can start.
type RefreshMode uint8

// Refresh modes.
const (
	// RefreshByKeyframes starts only at keyframes and recovery points.
	RefreshByKeyframes RefreshMode = iota
	// RefreshByIntraBlocks starts at any frame, because the encoder renews the picture in cycles that it does not mark.
	RefreshByIntraBlocks
	// RefreshUndeclared is either. Video that starts without a keyframe is recorded as unverified.
	RefreshUndeclared
)

// GetRefreshMode returns the mode that Spec.IntraRefresh declares. Its default is RefreshByKeyframes, except for a camera
// that was admitted before the field existed, and may depend on being recorded without it.
func (c *Camera) GetRefreshMode() RefreshMode {
	switch declared := c.Spec.IntraRefresh; {
	case declared == nil && c.AdmissionVersion < FormatVersion3:
		return RefreshUndeclared
	case declared != nil && *declared:
		return RefreshByIntraBlocks
	}
	return RefreshByKeyframes
}
