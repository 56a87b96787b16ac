package placement

import (
	"maps"
	"math"
	"time"

	"github.com/faircam/faircam/internal/cluster"
)

const (
	// A substream is assumed to have a quarter of the main stream's bitrate, up to 1 Mbit/s.
	substreamDivisor           = 4
	maxSubstreamBytesPerSecond = 125_000
)

// Demand is what cameras consume. Its fields are integers, so sums are exact.
type Demand struct {
	CameraCount        int64
	MainBytesPerSecond int64
	SubBytesPerSecond  int64
	LaneCount          int64 // cameras that detect nodes analyze
	DecoderCount       int64 // cameras whose substream ffmpeg decodes
	// StandbyBytesPerSecond is the video that standbys encode and do not store.
	StandbyBytesPerSecond int64
	// SegmentOverheadBytes is what one segment of each camera adds to its video on a disk.
	SegmentOverheadBytes int64
	// OwnRetentions has the video that does not follow the cluster's retention. It is read-only, and set only in totals.
	OwnRetentions []RetentionDemand
}

// GetTotalDemand returns the demand of one camera and its standby.
func GetTotalDemand(spec *cluster.CameraSpec) Demand {
	demand := GetDemand(spec)
	if spec.Retention != 0 {
		demand.OwnRetentions = []RetentionDemand{{spec.Retention, 1, demand.MainBytesPerSecond, demand.SegmentOverheadBytes}}
	}
	if spec.Priority == cluster.PriorityCritical {
		return demand.Add(demand.GetStandbyDemand(), 1)
	}
	return demand
}

// GetStandbyDemand returns the demand of the standby of a camera whose owner has d.
func (d Demand) GetStandbyDemand() Demand {
	return Demand{StandbyBytesPerSecond: d.MainBytesPerSecond, DecoderCount: d.DecoderCount}
}

// GetDemand returns the demand of one camera without its standby.
func GetDemand(spec *cluster.CameraSpec) Demand {
	demand := Demand{CameraCount: 1, MainBytesPerSecond: max(1, int64(math.Round(spec.BitrateMbps*1e6/8)))}
	demand.SegmentOverheadBytes = min(segmentOverheadBytes, demand.MainBytesPerSecond)
	if spec.SubURL != "" {
		if spec.Detector.UsesDetectNode() {
			demand.LaneCount = 1
		}
		demand.SubBytesPerSecond = min(demand.MainBytesPerSecond/substreamDivisor, maxSubstreamBytesPerSecond)
		if spec.Detector != cluster.DetectorSynthetic {
			demand.DecoderCount = 1
		}
	}
	return demand
}

// Add returns d + factor*other.
func (d Demand) Add(other Demand, factor int64) Demand {
	d.CameraCount += factor * other.CameraCount
	d.MainBytesPerSecond += factor * other.MainBytesPerSecond
	d.SubBytesPerSecond += factor * other.SubBytesPerSecond
	d.StandbyBytesPerSecond += factor * other.StandbyBytesPerSecond
	d.SegmentOverheadBytes += factor * other.SegmentOverheadBytes
	d.OwnRetentions = addRetentionDemands(d.OwnRetentions, other.OwnRetentions, factor)
	d.LaneCount += factor * other.LaneCount
	d.DecoderCount += factor * other.DecoderCount
	return d
}

// counter is a map of sums that holds no zero.
type counter[Key comparable] map[Key]int64

func (c counter[Key]) add(key Key, amount int64) {
	c[key] += amount
	if c[key] == 0 {
		delete(c, key)
	}
}

// ownerKey qualifies a record node by a capture node.
type ownerKey struct{ owner, name string }

// Load is the sum of the cameras' demand, in total and by node.
type Load struct {
	Total Demand

	owned              map[string]Demand
	cameraCounts       counter[string]
	epochCounts        counter[string]
	ownRetentionCounts counter[time.Duration]
	recordBytes        counter[string]                         // per second, as one of the first cluster.WriteCopyCount members of a nodeset
	pairBytes          counter[ownerKey]                       // the same by writer
	spareBytes         counter[ownerKey]                       // as a later member
	partnerBytes       counter[[cluster.WriteCopyCount]string] // by the first two members, in both orders

	groupBytes       counter[groupKey]
	groupMemberBytes counter[groupMemberKey]
	codedEpochCount  int64
	// groupIndex follows groupBytes once listGroups has built it. A clone has none.
	groupIndex *groupIndex
}

// NewLoad returns the load of no cameras.
func NewLoad() *Load {
	return &Load{
		owned: map[string]Demand{}, ownRetentionCounts: counter[time.Duration]{},
		groupBytes: counter[groupKey]{}, groupMemberBytes: counter[groupMemberKey]{},
		cameraCounts: counter[string]{}, epochCounts: counter[string]{}, recordBytes: counter[string]{},
		pairBytes: counter[ownerKey]{}, spareBytes: counter[ownerKey]{}, partnerBytes: counter[[cluster.WriteCopyCount]string]{},
	}
}

// Clone returns an independent copy.
func (l *Load) Clone() *Load {
	return &Load{
		Total: l.Total, owned: maps.Clone(l.owned), ownRetentionCounts: maps.Clone(l.ownRetentionCounts),
		cameraCounts: maps.Clone(l.cameraCounts), epochCounts: maps.Clone(l.epochCounts), recordBytes: maps.Clone(l.recordBytes),
		pairBytes: maps.Clone(l.pairBytes), spareBytes: maps.Clone(l.spareBytes), partnerBytes: maps.Clone(l.partnerBytes),
		groupBytes: maps.Clone(l.groupBytes), groupMemberBytes: maps.Clone(l.groupMemberBytes), codedEpochCount: l.codedEpochCount,
	}
}

// ReplaceCamera accounts for a change from previous to next. Either may be nil.
func (l *Load) ReplaceCamera(previous, next *cluster.Camera) {
	var keptCount int
	if previous != nil && next != nil {
		keptCount = cluster.CountEqualEpochs(previous.Epochs, next.Epochs)
	}
	l.addCamera(previous, keptCount, -1)
	l.addCamera(next, keptCount, 1)
}

// GetOwnedCount returns the number of admitted cameras whose Owner is name.
func (l *Load) GetOwnedCount(name string) int { return int(l.owned[name].CameraCount) }

// GetCameraCount returns the number of admitted cameras that a capture node owns or still writes, or
// whose current epoch includes a record node.
func (l *Load) GetCameraCount(name string) int { return int(l.cameraCounts[name]) }

// IsOnlySpare reports whether no current epoch prefers a record node for its copies.
func (l *Load) IsOnlySpare(name string) bool { return l.recordBytes[name] == 0 }

// GetEpochCount returns the number of epochs whose nodeset includes a record node.
func (l *Load) GetEpochCount(name string) int { return int(l.epochCounts[name]) }

// addCamera leaves the first keptCount epochs out of epochCounts.
func (l *Load) addCamera(camera *cluster.Camera, keptCount int, sign int64) {
	if camera == nil {
		return
	}
	if camera.Spec.Retention != 0 {
		l.ownRetentionCounts.add(camera.Spec.Retention, sign)
	}
	dependencies := map[string]bool{camera.Owner: true}
	for index := range camera.Epochs {
		epoch := &camera.Epochs[index]
		if index >= keptCount && epoch.Parity != nil {
			l.codedEpochCount += sign
		}
		for _, member := range epoch.Nodeset {
			if index >= keptCount {
				l.epochCounts.add(member, sign)
			}
			if epoch.Seal == nil && !epoch.Import {
				dependencies[member], dependencies[epoch.Owner] = true, true
			}
		}
	}
	if camera.RemovedAt != 0 {
		return
	}
	for name := range dependencies {
		l.cameraCounts.add(name, sign)
	}
	demand := GetDemand(&camera.Spec)
	l.Total = l.Total.Add(GetTotalDemand(&camera.Spec), sign)
	if l.owned[camera.Owner] = l.owned[camera.Owner].Add(demand, sign); l.owned[camera.Owner].CameraCount == 0 {
		delete(l.owned, camera.Owner)
	}
	l.addRecordLoad(camera, sign)
}

func (l *Load) addRecordLoad(camera *cluster.Camera, sign int64) {
	epoch, _ := camera.GetLatestEpoch()
	if camera.RemovedAt != 0 || epoch.Seal != nil {
		return
	}
	bytes := sign * GetDemand(&camera.Spec).MainBytesPerSecond
	if epoch.Parity != nil {
		l.addCodedLoad(camera, &epoch, bytes)
		return
	}
	for index, member := range epoch.Nodeset {
		if index < cluster.WriteCopyCount {
			if len(epoch.Nodeset) >= cluster.WriteCopyCount {
				l.partnerBytes.add([cluster.WriteCopyCount]string{member, epoch.Nodeset[1-index]}, bytes)
			}
			l.recordBytes.add(member, bytes)
			l.pairBytes.add(ownerKey{epoch.Owner, member}, bytes)
		} else {
			l.spareBytes.add(ownerKey{epoch.Owner, member}, bytes)
		}
	}
}
