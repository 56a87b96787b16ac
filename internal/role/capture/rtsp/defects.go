package rtsp

import "fmt"

// Defects counts what a camera has sent wrongly in one session.
type Defects struct {
	CorruptFrameCount, InvalidPacketCount, UnknownByteCount, IgnoredUnitCount, ForeignPacketCount int
}

// ListWarnings describes the counts that are not zero.
func (d Defects) ListWarnings() (warnings []string) {
	for _, defect := range []struct {
		count       int
		description string
	}{
		{d.CorruptFrameCount, "incomplete, malformed or oversized frames, which are listed as gaps"},
		{d.InvalidPacketCount, "packets that are not RTP"},
		{d.UnknownByteCount, "bytes between its packets"},
		{d.IgnoredUnitCount, "NAL units that are not video"},
		{d.ForeignPacketCount, "packets of a second RTP source"},
	} {
		if defect.count > 0 {
			warnings = append(warnings, fmt.Sprintf("in this session the camera has sent %d %s", defect.count,
				defect.description))
		}
	}
	return warnings
}
