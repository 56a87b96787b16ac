package planner

import (
	"cmp"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/role/control/placement"
)

// maxBalancedEpochCount is the number of epochs above which a camera is not moved only for the sake of balance.
const maxBalancedEpochCount = 200

// State is an index of the stored assignments, and what the planner remembers between calls: trials, backoffs and
// heartbeat gaps. That memory is volatile, so a new leader starts without it.
type State struct {
	now         time.Time
	nodes       []*node // sorted by name
	nodesByName map[string]*node
	unassigned  *node // owns the cameras that have no owner
	cameras     map[string]*camera
	sites       map[string]*site
	// criticalCameras, trialCameras, untestedCameras and failedOverCameras may have stale entries, which their readers remove.
	criticalCameras, trialCameras      []*camera
	untestedCameras, failedOverCameras []*camera
	changedCameras                     []*camera

	// waitLimit is the StorageWait above which a camera is late.
	waitLimit   time.Duration
	medianWaits recentMaximum
	// isOverloaded is true while most nodes are. Every trial and move adds work, so only the cameras of nodes that leave,
	// or send nothing at all, then get any.
	isOverloaded bool
	// hasSpareDomain is true if the usable nodes are in more than one failure domain.
	hasSpareDomain bool
	windowStart    time.Time // of every recentMaximum
	// overdueDomain is the failure domain with the most nodes whose heartbeats are overdue, or "".
	overdueDomain string
	// resumedAt is when a node last returned while all were dead. The others then get time to return too.
	resumedAt    time.Time
	rebalancedAt time.Time
}

// node is a capture node.
type node struct {
	cluster.Node
	nodeHealth
	measuredCapacity
	recordLinks
	domain  string
	cameras []*camera
	// demand is that of cameras, and reserved that of the cameras for which the node is the candidate owner.
	demand, reserved placement.Demand
	utilization      float64          // of demand and reserved
	standbyCount     int              // of the cameras for which the node stands by
	standbyDemand    placement.Demand // of those cameras
	standbyCounts    map[*node]int    // of cameras, by their standby
	// evacuationTrialCount and singleTrialCount are the trials that count against the node's two budgets.
	evacuationTrialCount, singleTrialCount int
}

// camera is an admitted camera.
type camera struct {
	id             string
	demand         placement.Demand
	weight         int
	site           *site
	owner, standby *node
	ownerIndex     int // in owner.cameras
	trial          *trial

	openEpoch cluster.Epoch // the oldest that a successor must seal, or zero
	// lackedQuorumAt is when the camera last waited for storage while no node could write or seal openEpoch.
	lackedQuorumAt time.Time
	// quorumUnknownAt is when that last depended on a record node whose next heartbeat was not yet overdue.
	quorumUnknownAt time.Time

	isCritical, usesDetectNode bool
	// hasSoleWriter is true once the owner has opened an epoch and sealed those of other nodes.
	hasSoleWriter bool
	mayRebalance  bool
	// isAtFault is true from a trial in which the candidate could not receive the camera either, until the owner can.
	// The camera's lateness then says nothing about its owner or its site.
	isAtFault                  bool
	backoff, evacuationBackoff retryBackoff
	failedCandidate            *node // of the latest trial, if it was not timely
	// wasTolerated is true if the latest trial ended only because the owner was not late enough.
	wasTolerated                   bool
	storageHistory, receiveHistory delayHistory // at the current owner
	movedAt                        time.Time
	// releasedAt is the latest move with ClosesFirst. For trialTimeout after it the camera is not late, because the
	// owner's delay includes the refusals, and a candidate could take the only session before the owner does.
	releasedAt time.Time
	// untestedFrom is the owner before a move without a won trial, until the new owner receives the camera.
	untestedFrom  *node
	returnBackoff retryBackoff // of the trials at that node
	// refusalBackoff delays the trials that replace a refused standby. A camera that allows one session fails them all, so
	// they do not extend backoff, which also delays the trials of a late owner.
	refusalBackoff retryBackoff
	// untestedBackoff delays a drain's next such move after one that was reversed.
	untestedBackoff retryBackoff

	isChanged, isListedAsCritical, isListedInTrial bool
	move                                           *cluster.Move // since the last takeChanges
}

// site is the cameras that share an uplink.
type site struct {
	name         string
	bitrate      int64
	cameraCounts map[*node]int
	// lateBitrates has the bitrate of the cameras that each owner receives late.
	lateBitrates map[*node]int64
	lateBitrate  int64
	backoff      retryBackoff
}

// NewState returns the state of a cluster without nodes and cameras.
func NewState() *State {
	return &State{
		nodesByName: map[string]*node{}, cameras: map[string]*camera{}, sites: map[string]*site{},
		unassigned: &node{nodeHealth: nodeHealth{isDead: true}, standbyCounts: map[*node]int{}},
	}
}

// SetNode adds or updates a capture node. Its DownSince counts only when it is added, because Plan decides it later.
func (s *State) SetNode(stored cluster.Node) {
	n := s.getNode(stored.Name)
	if n.Role == "" {
		n.isDead = stored.DownSince != 0
	} else if n.State != cluster.NodeActive && stored.State == cluster.NodeActive {
		n.backoff, n.isLimited = retryBackoff{}, false // The operator has put it back into service.
	}
	n.Node, n.domain = stored, stored.GetFailureDomain()
	n.isLeaving = stored.State != cluster.NodeActive || n.report.Stopping
	n.addDemand(&n.demand, placement.Demand{}, 0)
	n.rank = s.computeRank(n)
}

// getNode returns the named node. One that SetNode has not added is dead.
func (s *State) getNode(name string) *node {
	n := s.nodesByName[name]
	if n == nil {
		n = &node{Node: cluster.Node{Name: name}, standbyCounts: map[*node]int{}}
		n.isDead, n.rank = true, rankUnusable
		index, _ := slices.BinarySearchFunc(s.nodes, name, func(other *node, name string) int {
			return cmp.Compare(other.Name, name)
		})
		s.nodesByName[name], s.nodes = n, slices.Insert(s.nodes, index, n)
	}
	return n
}

// SetCamera adds or updates a camera, or forgets one that is removed.
func (s *State) SetCamera(stored *cluster.Camera) {
	c := s.cameras[stored.ID]
	if c == nil {
		c = &camera{id: stored.ID}
		s.cameras[c.id] = c
	}
	running := c.trial
	s.setTrial(c, nil)
	s.setStandby(c, nil)
	s.setOwner(c, nil)
	c.isCritical = stored.RemovedAt == 0 && stored.Spec.Priority == cluster.PriorityCritical
	if stored.RemovedAt != 0 {
		delete(s.cameras, c.id)
	} else {
		s.indexCamera(c, stored, running)
	}
	s.takeChanges()
}

func (s *State) indexCamera(c *camera, stored *cluster.Camera, running *trial) {
	if s.sites[stored.Spec.Site] == nil {
		s.sites[stored.Spec.Site] = &site{
			name: stored.Spec.Site, cameraCounts: map[*node]int{}, lateBitrates: map[*node]int64{},
		}
	}
	c.demand, c.weight, c.site = placement.GetDemand(&stored.Spec), stored.Spec.Priority.Weight(),
		s.sites[stored.Spec.Site]
	c.usesDetectNode = c.demand.LaneCount > 0 && stored.Spec.Detector != cluster.DetectorMotion
	latest, _ := stored.GetLatestEpoch()
	_, hasPredecessor := stored.FindPredecessor(stored.Owner)
	c.hasSoleWriter = len(stored.Epochs) == 0 || latest.Owner == stored.Owner && !hasPredecessor
	c.openEpoch = cluster.Epoch{}
	if index := slices.IndexFunc(stored.Epochs, func(epoch cluster.Epoch) bool {
		return epoch.Seal == nil && !epoch.Import
	}); index >= 0 {
		c.openEpoch = stored.Epochs[index]
	}
	c.mayRebalance = c.hasSoleWriter && MayRebalance(stored)
	if c.isCritical && !c.isListedAsCritical {
		c.isListedAsCritical, s.criticalCameras = true, append(s.criticalCameras, c)
	}

	owner := s.unassigned
	if stored.Owner != "" {
		owner = s.getNode(stored.Owner)
	}
	s.setOwner(c, owner)
	if stored.Standby != "" {
		s.setStandby(c, s.getNode(stored.Standby))
	}
	switch {
	case running != nil && running.node.Name == cmp.Or(stored.Candidate, stored.Standby):
		s.setTrial(c, running)
	case stored.Candidate != "": // An earlier leader started it.
		s.setTrial(c, &trial{node: s.getNode(stored.Candidate), replacesStandby: c.standby != nil})
	}
}

// MayRebalance is false for a camera that is changing its epoch, or has too many to get another only for balance.
func MayRebalance(camera *cluster.Camera) bool {
	latest, exists := camera.GetLatestEpoch()
	return exists && len(camera.Epochs) < maxBalancedEpochCount && latest.Owner == camera.Owner && latest.Seal == nil &&
		!latest.Outdated
}

func (s *State) setOwner(c *camera, owner *node) {
	standby := c.standby
	s.setStandby(c, nil)
	if previous := c.owner; previous != nil {
		last := previous.cameras[len(previous.cameras)-1]
		previous.cameras[c.ownerIndex], last.ownerIndex = last, c.ownerIndex
		previous.cameras = previous.cameras[:len(previous.cameras)-1]
		previous.addDemand(&previous.demand, c.demand, -1)
		addCount(c.site.cameraCounts, previous, -1)
		c.site.bitrate -= c.getBitrate()
	}
	c.owner = owner
	if owner != nil {
		c.ownerIndex, owner.cameras = len(owner.cameras), append(owner.cameras, c)
		owner.addDemand(&owner.demand, c.demand, 1)
		addCount(c.site.cameraCounts, owner, 1)
		c.site.bitrate += c.getBitrate()
	}
	s.setStandby(c, standby)
}

func (s *State) setStandby(c *camera, standby *node) {
	if c.standby != nil {
		c.standby.standbyCount--
		c.standby.standbyDemand = c.standby.standbyDemand.Add(c.demand.GetStandbyDemand(), -1)
		addCount(c.owner.standbyCounts, c.standby, -1)
	}
	c.standby = standby
	if standby != nil {
		standby.standbyCount++
		standby.standbyDemand = standby.standbyDemand.Add(c.demand.GetStandbyDemand(), 1)
		addCount(c.owner.standbyCounts, standby, 1)
	}
	s.markChanged(c)
}

func (s *State) setTrial(c *camera, next *trial) {
	candidate := c.getCandidate()
	if previous := c.trial; previous != nil && !previous.replacesStandby {
		previous.node.addDemand(&previous.node.reserved, c.demand, -1)
	}
	c.trial = next
	if next != nil && !next.replacesStandby {
		next.node.addDemand(&next.node.reserved, c.demand, 1)
	}
	if next != nil && !c.isListedInTrial {
		c.isListedInTrial, s.trialCameras = true, append(s.trialCameras, c)
	}
	if candidate != c.getCandidate() {
		s.markChanged(c)
	}
}

func (s *State) markChanged(c *camera) {
	if !c.isChanged {
		c.isChanged, s.changedCameras = true, append(s.changedCameras, c)
	}
}

func (s *State) takeChanges() (changes []Change) {
	for _, c := range s.changedCameras {
		changes = append(changes, Change{Camera: c.id, Assignment: c.getAssignment(), Move: c.move})
		c.isChanged, c.move = false, nil
	}
	s.changedCameras = s.changedCameras[:0]
	return changes
}

func addCount(counts map[*node]int, n *node, amount int) {
	counts[n] += amount
	if counts[n] == 0 {
		delete(counts, n)
	}
}

// addDemand adds sign*amount to sum, which is n.demand or n.reserved.
func (n *node) addDemand(sum *placement.Demand, amount placement.Demand, sign int64) {
	*sum = sum.Add(amount, sign)
	n.utilization = placement.GetUtilization(&n.Node, n.demand.Add(n.reserved, 1))
}

func (n *node) getName() string {
	if n == nil {
		return ""
	}
	return n.Name
}

func (c *camera) getBitrate() int64 { return c.demand.MainBytesPerSecond }

// getCandidate returns the node that has a session only because of a trial, or nil.
func (c *camera) getCandidate() *node {
	if c.trial == nil || c.trial.node == c.standby {
		return nil
	}
	return c.trial.node
}

func (c *camera) getAssignment() Assignment {
	return Assignment{Owner: c.owner.getName(), Standby: c.standby.getName(), Candidate: c.getCandidate().getName()}
}
