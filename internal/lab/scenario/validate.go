package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/simulation/simulator"
)

const (
	maxFileSize    = 1 << 20
	maxCameraCount = 50_000
	maxNodeCount   = 5000
	maxCoreCount   = 1024
	maxClassCount  = 100
	maxReaderCount = 10_000
	maxEntryCount  = 2000
	maxDuration    = 6 * time.Hour
	// maxCameraSeconds bounds the checker's memory, which is about 200 bytes per camera-second.
	maxCameraSeconds = 50_000_000
)

var roles = []cluster.Role{
	cluster.RoleControl, cluster.RoleCapture, cluster.RoleRecord, cluster.RoleDetect, cluster.RoleGateway,
}

// errorList collects every problem of a scenario, so that one attempt shows them all.
type errorList []error

func (l *errorList) addf(format string, arguments ...any) {
	*l = append(*l, fmt.Errorf(format, arguments...))
}

func checkRange[T cmp.Ordered](l *errorList, field string, value, lowest, highest T) {
	if cmp.Less(value, lowest) || value > highest { // cmp.Less also rejects NaN
		l.addf("%s is %v: use a value from %v to %v", field, value, lowest, highest)
	}
}

func checkChoice[T ~string](l *errorList, field string, value T, choices ...T) {
	if !slices.Contains(choices, value) {
		l.addf("%s is %q: use one of %v", field, value, choices)
	}
}

func checkOptionalChoice[T ~string](l *errorList, field string, value T, choices ...T) {
	if value != "" {
		checkChoice(l, field, value, choices...)
	}
}

func validateScenario(s Scenario) error {
	l := &errorList{}
	checkCluster(l, "cluster.", s.Cluster, roles...)
	checkCells(l, s)
	checkRange(l, "cameras.count", s.Cameras.Count, 1, maxCameraCount)
	checkRange(l, "cameras.per_site", s.Cameras.PerSite, 1, maxCameraCount)
	checkRange(l, "the length of cameras.classes", len(s.Cameras.Classes), 1, maxClassCount)
	var classNames []string
	for index, class := range s.Cameras.Classes {
		checkClass(l, fmt.Sprintf("cameras.classes[%d].", index), class)
		classNames = append(classNames, class.Name)
	}
	checkRange(l, "readers.alert_consumers", s.Readers.AlertConsumers, 1, maxReaderCount)
	checkRange(l, "readers.playbacks", s.Readers.Playbacks, 0, maxReaderCount)
	checkRange(l, "readers.zipf_exponent", s.Readers.ZipfExponent, 1.01, 10)
	checkRange(l, "the length of timeline", len(s.Timeline), 0, maxEntryCount)
	for index, entry := range s.Timeline {
		checkEntry(l, fmt.Sprintf("timeline[%d].", index), entry, classNames)
	}
	checkRange(l, "chaos.count", s.Chaos.Count, 0, maxEntryCount)
	checkRange(l, "chaos.start", s.Chaos.Start, 0, maxDuration)
	checkRange(l, "chaos.interval", s.Chaos.Interval, 0, maxDuration)
	checkRange(l, "the length of chaos.faults", len(s.Chaos.Faults), min(1, s.Chaos.Count), maxEntryCount)
	for index, entry := range s.Chaos.Faults {
		prefix := fmt.Sprintf("chaos.faults[%d].", index)
		checkEntry(l, prefix, entry, classNames)
		checkRange(l, prefix+"duration", entry.Duration, 100*time.Millisecond, maxDuration)
	}
	return errors.Join(*l...)
}

func checkCluster(l *errorList, field string, c Cluster, requiredRoles ...cluster.Role) {
	checkRange(l, field+"cost_scale", c.CostScale, 0, 100)
	checkRange(l, field+"retention", c.Retention, 15*time.Second, 366*24*time.Hour)
	if _, err := humanize.ParseBytes(cmp.Or(c.DiskQuota, "0")); err != nil {
		l.addf("%sdisk_quota is %q: use a size such as 20GB", field, c.DiskQuota)
	}
	for role := range c.Arguments {
		checkChoice(l, "a key of "+field+"arguments", role, roles...)
	}
	roleCounts, nodeCount := map[cluster.Role]int{}, 0
	for index, group := range c.Machines {
		prefix := fmt.Sprintf("%smachines[%d].", field, index)
		checkRange(l, prefix+"count", group.Count, 1, maxNodeCount)
		checkRange(l, prefix+"cores", group.Cores, 0, maxCoreCount)
		for _, role := range group.Roles {
			checkChoice(l, prefix+"roles", role, roles...)
			roleCounts[role] += group.Count
			nodeCount += group.Count
		}
	}
	checkRange(l, "the node count of "+field+"machines", nodeCount, 1, maxNodeCount)
	for _, role := range requiredRoles {
		if roleCounts[role] == 0 {
			l.addf("%smachines has no %s node: add the role to a machine group", field, role)
		}
	}
}

func checkClass(l *errorList, prefix string, c Class) {
	checkRange(l, prefix+"share", c.Share, 0, 1e6)
	checkRange(l, prefix+"bitrate_mbps", c.BitrateMbps, minBitrateMbps, 64)
	checkRange(l, prefix+"bitrate_variation", c.BitrateVariation, 0, 0.9)
	checkRange(l, prefix+"sub_bitrate_mbps", c.SubBitrateMbps, minBitrateMbps, 16)
	checkRange(l, prefix+"fps", c.FPS, 1, 60)
	checkRange(l, prefix+"gop", c.GOP, 200*time.Millisecond, time.Minute)
	checkRange(l, prefix+"keyframe_ratio", c.KeyframeRatio, 1, 100)
	checkChoice(l, prefix+"priority", c.Priority, cluster.PriorityNormal, cluster.PriorityHigh, cluster.PriorityCritical)
	checkChoice(l, prefix+"detector", c.Detector, cluster.DetectorSynthetic, cluster.DetectorMotion, cluster.DetectorInference)
	checkRange(l, prefix+"intrusion_duration", c.IntrusionDuration, 400*time.Millisecond, time.Hour)
	checkRange(l, prefix+"intrusion_interval", c.IntrusionInterval, c.IntrusionDuration+simulator.MinIntrusionGap,
		maxDuration)
	if err := (simulator.CameraConfig{ID: "example", Behavior: c.Behavior}).Validate(); err != nil {
		l.addf("%sbehavior: %w", prefix, err)
	}
}

func checkEntry(l *errorList, prefix string, e Entry, classNames []string) {
	checkChoice(l, prefix+"fault", e.Fault, slices.Sorted(maps.Keys(categories))...)
	if !e.Fault.TargetsNodes() && (e.Nodes != NodeSelector{} || e.External) {
		l.addf("%sfault is %q, which acts on no node: remove nodes and external", prefix, e.Fault)
	}
	if e.Fault.Category() != CategoryCamera && e.Cameras != (CameraSelector{}) {
		l.addf("%sfault is %q, which acts on no camera: remove cameras", prefix, e.Fault)
	}
	if e.Consoles && (!e.Fault.IsLinkFault() || e.Nodes != NodeSelector{}) {
		l.addf("%sconsoles is true: use it only with limit_link or lossy_link, and without nodes", prefix)
	}
	if e.Silent && e.Fault != Kill && e.Fault != PowerLoss && e.Fault != Pause {
		l.addf("%ssilent is true, and fault is %q: use it only with kill, power_loss or pause", prefix, e.Fault)
	}
	if e.ExemptsNoCamera && e.Fault.Category() != CategoryMachine {
		l.addf("%sexempts_no_camera is true, and fault is %q: use it only with limit_cpu, limit_link or lossy_link", prefix,
			e.Fault)
	}
	e.setDefaults()
	if e.Fault == LossyLink {
		checkRange(l, prefix+"factor", e.Factor, 0, 1)
	}
	checkRange(l, prefix+"cores", e.Cores, 0.01, maxCoreCount)
	checkRange(l, prefix+"cameras.sites", e.Cameras.Sites, 0, maxCameraCount)
	checkRange(l, prefix+"at", e.At, 0, maxDuration)
	checkRange(l, prefix+"duration", e.Duration, 0, maxDuration)
	checkRange(l, prefix+"cooldown", e.Cooldown, 0, time.Hour)
	checkRange(l, prefix+"spread", e.Spread, 0, time.Hour)
	checkRange(l, prefix+"tolerance", e.Tolerance, 0, time.Minute)
	checkRange(l, prefix+"factor", e.Factor, 0, 100)
	maxCount := maxReaderCount
	if e.Fault == AlertBacklog {
		maxCount = maxBacklogCount
	}
	checkRange(l, prefix+"count", e.Count, 1, maxCount)
	checkRange(l, prefix+"sync_delay", e.SyncDelay, 0, time.Hour)
	checkRange(l, prefix+"mbps", e.Mbps, 1, 1_000_000)
	checkRange(l, prefix+"iops", e.IOPS, 1, 1_000_000)
	checkChoice(l, prefix+"pattern", e.Pattern, PatternConstant, PatternGradual, PatternIntermittent)
	checkChoice(l, prefix+"direction", e.Direction, DirectionBoth, DirectionInbound, DirectionOutbound)
	checkOptionalChoice(l, prefix+"cameras.class", e.Cameras.Class, classNames...)
	checkRange(l, prefix+"cameras.share", e.Cameras.Share, 0, 1)
	checkRange(l, prefix+"cameras.count", e.Cameras.Count, 0, maxCameraCount)
	checkOptionalChoice(l, prefix+"peers.role", e.Peers.Role, roles...)
	checkRange(l, prefix+"peers.share", e.Peers.Share, 0, 1)
	checkRange(l, prefix+"nodes.count", e.Nodes.Count, 1, maxNodeCount)
	checkChoice(l, prefix+"nodes.select", e.Nodes.Select,
		SelectRandom, SelectAll, SelectBusiestWriter, SelectBusiestDisk, SelectControlLeader)
	if role := e.getRequiredRole(); role != "" {
		checkChoice(l, prefix+"nodes.role", e.Nodes.Role, role)
	} else {
		checkOptionalChoice(l, prefix+"nodes.role", e.Nodes.Role, roles...)
	}
}

func validatePlan(p *Plan) error {
	l, s := &errorList{}, p.Scenario
	checkRange(l, "duration", s.Duration, time.Second, maxDuration)
	checkRange(l, "cameras.count times duration in seconds", s.Cameras.Count*int(s.Duration.Seconds()), 0,
		maxCameraSeconds)
	var names []string
	for _, step := range p.Steps {
		names = append(names, step.Name)
		if step.Cameras.SameAs != "" && len(step.CameraIndexes) == 0 {
			l.addf("cameras.same_as of timeline entry %q is %q: use the name of a camera fault above it", step.Name,
				step.Cameras.SameAs)
		}
		if step.Duration <= 0 || step.End() > s.Duration {
			l.addf("timeline entry %q at %v does not fit in the duration of %v: move it or raise duration", step.Name, step.At,
				s.Duration)
		}
	}
	for index, target := range s.Targets {
		checkOptionalChoice(l, fmt.Sprintf("targets[%d].during", index), target.During, names...)
		if target.Min == nil && target.Max == nil {
			l.addf("targets[%d] has no bound: set min or max", index)
		}
	}
	return errors.Join(*l...)
}
