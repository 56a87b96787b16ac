package checker

import (
	"cmp"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/lab/scenario"
)

// Truth is what really happened, from the simulator's log and the faults that were injected.
type Truth struct {
	Duration time.Duration
	Cameras  []CameraTruth
	Faults   []Fault
	// Machines has the machine of each node, by name.
	Machines map[string]string
	// Elections has the times at which each control node says that it became the leader. No verdict depends on them.
	Elections map[string][]time.Duration
}

// CameraTruth is the simulator's log of one camera.
type CameraTruth struct {
	ID       string
	Priority cluster.Priority
	Analyzed bool
	// HasSingleSession is true for a camera that refuses a second session, and so has a gap at each change of owner.
	HasSingleSession   bool
	LacksSenderReports bool
	// CheckedFrom is zero unless the camera was admitted during the run.
	CheckedFrom time.Duration
	// The main-stream frame with sequence OriginSequence+n was captured at Origin + n/FPS. Origin is
	// before the run.
	OriginSequence uint64
	Origin         time.Duration
	FPS            int
	GOP            time.Duration
	Intrusions     []Interval // in order
	// SimulatorDelays are the intervals, ordered by Start, in which the camera's simulator was behind its schedule.
	SimulatorDelays []Interval
}

func (c *CameraTruth) getCaptureTime(sequence uint64) time.Duration {
	return c.Origin + time.Duration(sequence-c.OriginSequence)*time.Second/time.Duration(c.FPS)
}

// findSequence returns the first frame captured at or after t.
func (c *CameraTruth) findSequence(t time.Duration) uint64 {
	return c.OriginSequence + uint64(max(0, ((t-c.Origin)*time.Duration(c.FPS)+time.Second-1)/time.Second))
}

// Fault is a timeline entry as it was performed.
type Fault struct {
	Interval
	Name string
	Type scenario.Fault
	// ExemptsNoCamera is the field of scenario.Entry.
	ExemptsNoCamera bool
	// Tolerance is how much earlier or later an external fault may have happened.
	Tolerance time.Duration
	// ObservedStart is when a node of an external fault stopped answering, or nil.
	IsExternal    bool
	ObservedStart *time.Duration
	Nodes         []Node
	// Cameras gives each camera's own interval of a camera fault.
	Cameras map[string]Interval
	// Just before the fault, Nodes owned OwnedCameras and were the standbys of StandbyCameras.
	OwnedCameras, StandbyCameras map[string]bool
}

// Node is a target of a fault.
type Node struct {
	Name    string
	Role    cluster.Role
	Machine string
	Domain  string
	APIURL  string
}

// A camera is unhealthy from a margin before a fault, for frames that were in flight, until a recovery
// time plus one GOP after it. The recovery time of a failover counts from the fault's start.
const (
	cameraFaultMargin    = 250 * time.Millisecond
	cameraRecoveryTime   = 3 * time.Second
	failoverMargin       = 2 * time.Second
	failoverRecoveryTime = 9 * time.Second
	outageRecoveryTime   = 15 * time.Second
	gatewayRecoveryTime  = 5 * time.Second
)

// Cameras lock an account after repeated failed logins, so the wait between those doubles in this range.
const (
	minLoginBackoff = 2 * time.Second
	maxLoginBackoff = time.Minute
)

// scope is a set of promises that do not apply.
type scope uint8

const (
	scopeLoss     scope = 1 << iota // frames may be missing, if a gap explains them
	scopeLag                        // recording lag is not judged
	scopeAnalysis                   // frame age and alerts are not judged
	scopeContent                    // the camera sent frames that differ from its log

	scopeUnhealthy = scopeLoss | scopeLag | scopeAnalysis
)

// exemption suspends some promises for one camera.
type exemption struct {
	Interval
	scope scope
	fault *Fault
	// causes are the right explanations of a gap in the interval.
	causes []cluster.GapCause
	// lossKind is set where a known issue loses the frames of a healthy camera. They are then a violation of that kind.
	lossKind Kind
}

type exemptions []exemption

func (list exemptions) covers(s scope, t time.Duration) bool {
	return list.overlaps(s, Interval{t, t + 1})
}

func (list exemptions) overlaps(s scope, interval Interval) bool {
	return slices.ContainsFunc(list, func(e exemption) bool { return e.scope&s != 0 && e.Overlaps(interval) })
}

// classifyLoss returns the kind of violation for a missing frame that was captured at t, or "".
func (list exemptions) classifyLoss(t time.Duration) Kind {
	kind := FramesLost
	for _, exempt := range list {
		if exempt.scope&scopeLoss != 0 && exempt.Contains(t) {
			if kind = exempt.lossKind; kind == "" {
				break
			}
		}
	}
	return kind
}

// cameraFaultCauses has an entry for each fault that makes its cameras unhealthy.
var cameraFaultCauses = map[scenario.Fault][]cluster.GapCause{
	scenario.Vanish:          {cluster.CauseCameraUnreachable, cluster.CauseCameraStalled},
	scenario.Disconnect:      {cluster.CauseCameraUnreachable},
	scenario.Reboot:          {cluster.CauseCameraUnreachable},
	scenario.FreezeVideo:     {cluster.CauseCameraStalled},
	scenario.PacketLoss:      {cluster.CauseCorruptStream},
	scenario.EndlessFrame:    {cluster.CauseCorruptStream, cluster.CauseCameraStalled},
	scenario.Flap:            {cluster.CauseCameraUnreachable},
	scenario.HangHandshake:   {cluster.CauseCameraUnreachable, cluster.CauseCameraStalled},
	scenario.Freeze:          {cluster.CauseCameraStalled},
	scenario.Trickle:         {cluster.CauseCameraStalled},
	scenario.Congest:         {cluster.CauseCameraStalled, cluster.CauseCameraUnreachable},
	scenario.SharedUplink:    {cluster.CauseCameraStalled, cluster.CauseCameraUnreachable},
	scenario.Backlog:         {cluster.CauseCameraStalled},
	scenario.Burst:           {cluster.CauseOverRate},
	scenario.Malformed:       {cluster.CauseCorruptStream},
	scenario.ResendOld:       {cluster.CauseCorruptStream, cluster.CauseCameraStalled},
	scenario.CameraClockStep: {cluster.CauseCorruptStream, cluster.CauseCameraStalled},
	scenario.RejectAuth:      {cluster.CauseAuthenticationFailed},
}

var clusterCauses = []cluster.GapCause{
	cluster.CauseCaptureFailover, cluster.CauseCaptureStalled, cluster.CauseStorageUnavailable, cluster.CauseDiscontinuity,
}

// listExemptions decides when a camera is not healthy. Sharing a slow or failed disk, detector,
// control node or gateway exempts no camera, and neither does a drain or a graceful restart. The cameras
// that a slow machine owned get the allowance of a failed one.
func listExemptions(faults []Fault, camera *CameraTruth, periods []ReportingPeriod) exemptions {
	var list exemptions
	if camera.CheckedFrom > 0 {
		list = append(list, exemption{
			Interval: Interval{0, camera.CheckedFrom}, scope: scopeLag | scopeAnalysis, fault: &Fault{},
		})
	}
	for _, faulty := range camera.listDelayedIntervals() {
		list = append(list, exemption{
			Interval: faulty, scope: scopeUnhealthy, causes: cameraFaultCauses[scenario.Backlog],
			fault: &Fault{Type: scenario.Backlog, Cameras: map[string]Interval{camera.ID: faulty}},
		})
	}
	for index := 1; camera.HasSingleSession && index < len(periods); index++ {
		// The reporting period of a lost trial lies within the owner's.
		previous := slices.MaxFunc(periods[:index], func(a, b ReportingPeriod) int { return cmp.Compare(a.End, b.End) })
		if next := periods[index]; previous.Node != next.Node {
			change := Interval{min(previous.End, next.Start) - failoverMargin, next.Start + cameraRecoveryTime + camera.GOP}
			list = append(list, exemption{
				Interval: change, scope: scopeLoss, fault: &Fault{}, causes: clusterCauses, lossKind: OneSessionMove,
			})
		}
	}
	for index := range faults {
		fault := &faults[index]
		addExemption := func(start, end time.Duration, s scope, causes []cluster.GapCause) {
			interval := Interval{start - fault.Tolerance, end + fault.Tolerance + camera.GOP}
			list = append(list, exemption{Interval: interval, scope: s, fault: fault, causes: causes})
		}
		if own, found := fault.Cameras[camera.ID]; found && cameraFaultCauses[fault.Type] != nil {
			s := scopeUnhealthy
			if fault.Type == scenario.Malformed || fault.Type == scenario.ResendOld {
				s |= scopeContent
			}
			addExemption(own.Start-cameraFaultMargin, own.End+cameraRecoveryTime, s, cameraFaultCauses[fault.Type])
			if fault.Type == scenario.RejectAuth {
				nextLogin := own.End + min(own.Length()+minLoginBackoff, maxLoginBackoff)
				addExemption(own.End+cameraRecoveryTime, nextLogin+cameraRecoveryTime, s, cameraFaultCauses[fault.Type])
				list[len(list)-1].lossKind = LoginBackoff
			}
		}
		if fault.Type == scenario.ColdRestart {
			addExemption(fault.Start-failoverMargin, fault.End+outageRecoveryTime, scopeUnhealthy, clusterCauses)
		}
		if !fault.isMachineFailure() && !fault.isSlowdown() {
			continue
		}
		if camera.Priority != cluster.PriorityCritical && fault.hitsOwner(camera.ID, periods) {
			addExemption(fault.Start-failoverMargin, fault.Start+failoverRecoveryTime, scopeUnhealthy, clusterCauses)
		}
		// Beyond one failed record machine or named failure domain, video may wait in the spool but must not be lost.
		if fault.isMachineFailure() && fault.countDomains(cluster.RoleRecord) > 1 {
			addExemption(fault.Start-failoverMargin, fault.End+outageRecoveryTime, scopeLag, nil)
		}
	}
	return list
}

func (f *Fault) isMachineFailure() bool {
	switch f.Type {
	case scenario.Kill, scenario.Pause, scenario.PowerLoss, scenario.OldDisk, scenario.EmptyDisk, scenario.Partition:
		return true
	}
	return false
}

func (f *Fault) hitsOwner(camera string, periods []ReportingPeriod) bool {
	before := Interval{f.Start - f.Tolerance - reportingTimeout, f.Start + f.Tolerance}
	return f.OwnedCameras[camera] || slices.ContainsFunc(periods, func(period ReportingPeriod) bool {
		return period.Overlaps(before) && f.hasNode(period.Node)
	})
}

func (f *Fault) countMachines(role cluster.Role) int {
	var machines []string
	for _, node := range f.Nodes {
		if node.Role == role {
			machines = append(machines, node.Machine)
		}
	}
	return countDistinct(machines)
}

func (f *Fault) countDomains(role cluster.Role) int {
	var domains []string
	for _, node := range f.Nodes {
		if node.Role == role {
			domains = append(domains, cmp.Or(node.Domain, node.Machine))
		}
	}
	return countDistinct(domains)
}

// listConsumerExemptions returns the intervals in which a consumer's own gateway had failed. The stale
// marks that it wrote may be outdated then. The alerts may be late only if the consumer has no other gateway,
// or if its gateway is partitioned and still sends keepalives. It must receive them all in any case.
func listConsumerExemptions(faults []Fault, consumer ConsumerObservation) exemptions {
	var list exemptions
	connections := consumer.Connections
	for _, fault := range faults {
		if !fault.isMachineFailure() && fault.Type != scenario.ColdRestart {
			continue
		}
		interval := Interval{fault.Start - fault.Tolerance, fault.End + fault.Tolerance + gatewayRecoveryTime}
		s := scopeContent
		if fault.Type == scenario.Partition || fault.countMachines(cluster.RoleGateway) >= consumer.GatewayCount {
			s |= scopeAnalysis
		}
		for index, connection := range connections {
			isActive := connection.Time < interval.End &&
				(index+1 == len(connections) || connections[index+1].Time > interval.Start)
			if isActive && slices.ContainsFunc(fault.Nodes, func(node Node) bool {
				return node.APIURL == connection.GatewayURL
			}) {
				list = append(list, exemption{Interval: interval, scope: s})
				break
			}
		}
	}
	return list
}
