package cluster

// WriteCopyCount is the number of machines that have fsynced a segment when it is acknowledged. It is the same under
// every Redundancy.
const WriteCopyCount = 2

// Redundancy says how acknowledged video is stored for the rest of its retention.
type Redundancy struct {
	// DataCount machines have the video of one group, and ParityCount others have what restores it.
	DataCount, ParityCount int
}

// GetRedundancy returns that of new video, and of all video outside the stripes of coded epochs: a second whole copy.
func GetRedundancy() Redundancy { return Redundancy{DataCount: 1, ParityCount: WriteCopyCount - 1} }

// GetSpaceFactor returns the bytes on disks for each byte of video.
func (r Redundancy) GetSpaceFactor() float64 {
	return float64(r.DataCount+r.ParityCount) / float64(r.DataCount)
}

// GetMinMachineCount returns the number of record machines without which video cannot be stored.
func (r Redundancy) GetMinMachineCount() int { return max(r.DataCount+r.ParityCount, WriteCopyCount) }

// CanLoseVideo reports whether some acknowledged video may exist only on missingCount machines. Only then can they be the
// only ones that know its epoch. New video always depends on its WriteCopyCount copies.
func (r Redundancy) CanLoseVideo(missingCount int) bool {
	return missingCount >= min(r.ParityCount+1, WriteCopyCount)
}
