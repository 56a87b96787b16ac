package placement

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/cluster"
)

const (
	// With camerasPerGroup, a stripe's columns fill evenly.
	camerasPerGroup = 72
	// A machine's cameras go to up to this many groups, whose nodes rebuild it together. It bounds a writer's connections.
	maxReachedGroupCount = 100
	// With fewer groups than this, each needs every machine.
	minSparingGroupCount = 8
	// A full node counts as this many times as loaded.
	fullNodePenalty = 2
	// An encoder's journal takes at most this share of a node's bandwidth.
	maxJournalShare = 0.25
	// Cameras leave the other groups while one has less than this share of the mean.
	minGroupShare = 0.6
	// A writer's own machine takes first copies up to this multiple of its share of the video.
	maxLocalLoad = 1.02
)

// groupKey names the coded epochs whose video shares stripes.
type groupKey struct {
	encoder, partner string
	ownRetention     time.Duration
}

// groupMemberKey qualifies the node with the first copies by a group.
type groupMemberKey struct {
	groupKey
	name string
}

func getGroupKey(camera *cluster.Camera, group *cluster.ParityGroup) groupKey {
	return groupKey{group.Encoder, group.Partner, camera.Spec.Retention}
}

// addCodedLoad is addRecordLoad for a coded epoch. Its load is the space that it takes.
func (l *Load) addCodedLoad(camera *cluster.Camera, epoch *cluster.Epoch, bytes int64) {
	key, rowBytes := getGroupKey(camera, epoch.Parity), bytes/int64(epoch.Parity.ColumnCount)
	l.groupBytes.add(key, bytes)
	l.groupIndex.setBytes(key, l.groupBytes[key])
	l.groupMemberBytes.add(groupMemberKey{key, epoch.Nodeset[0]}, bytes)
	l.recordBytes.add(epoch.Nodeset[0], bytes)
	l.recordBytes.add(key.encoder, rowBytes)
	if window := epoch.Parity.Window; window < cluster.ComputeParityWindow(time.Duration(cluster.MaxRetention)) {
		l.recordBytes.add(key.encoder, int64(float64(bytes)*computeJournalShare(window*cluster.WindowsPerRetention)))
	}
	l.recordBytes.add(key.partner, rowBytes)
	for _, member := range epoch.Nodeset[min(len(epoch.Nodeset), 1+cluster.ParityRowCount):] {
		l.spareBytes.add(ownerKey{epoch.Owner, member}, bytes)
	}
}

// HasCodedEpochs reports whether any camera has one.
func (l *Load) HasCodedEpochs() bool { return l.codedEpochCount > 0 }

// GetParityWindow returns the cluster.ParityGroup.Window that a new epoch of camera should have, or zero.
func (l *Load) GetParityWindow(topology *Topology, camera *cluster.Camera, clusterRetention time.Duration) time.Duration {
	own := camera.Spec.Retention
	return topology.code.GetWindow(cmp.Or(own, clusterRetention), l.Total.getRetentionDemand(own).CameraCount)
}

// canTakeShards reports whether a node may be one of the first three members of a new coded epoch. While many nodes are full,
// those count too: two copies would keep them full.
func (t *Topology) canTakeShards(node *cluster.Node) bool {
	return node != nil && slices.ContainsFunc(t.arcsByMachine[node.Machine], func(target *arc) bool { return target.node.Name == node.Name })
}

func (l *Load) computeGroupCount(topology *Topology, ownRetention, clusterRetention time.Duration) int {
	plan := topology.code.planGroups(cmp.Or(ownRetention, clusterRetention), l.Total.getRetentionDemand(ownRetention))
	return min(plan.count, len(topology.writableNodes))
}

// listGroups returns up to count usable groups of a retention that have no row on a failing node, the largest first.
// The result is valid until the next call.
func (l *Load) listGroups(topology *Topology, ownRetention time.Duration, count int, failing map[string]bool) (groups []groupKey) {
	if l.groupIndex == nil || l.groupIndex.topology != topology {
		l.groupIndex = newGroupIndex(topology, l.groupBytes)
	}
	groups = slices.Grow(l.groupIndex.listBuffer[:0], count+1)
	l.groupIndex.listBuffer = groups
	for _, group := range l.groupIndex.listUsable() {
		if group.bytes != 0 && group.ownRetention == ownRetention && len(groups) < count && !failing[group.encoder] && !failing[group.partner] {
			groups = append(groups, group.groupKey)
		}
	}
	return groups
}

func (c Code) canPairRows(encoder, partner *cluster.Node) bool {
	return encoder.Machine != partner.Machine && (!c.sharesRowDomain || encoder.GetFailureDomain() == partner.GetFailureDomain())
}

// formGroup returns a new group of the members that have the fewest journals and rows. If it can, it puts the rows into
// different failure domains, since video returns to two copies when both are lost.
func (l *Load) formGroup(code Code, ownRetention time.Duration, members []Member) (key groupKey, found bool) {
	encodedCounts, rowCounts := map[string]float64{}, map[string]float64{}
	for other := range l.groupBytes {
		encodedCounts[other.encoder]++
		rowCounts[other.encoder]++
		rowCounts[other.partner]++
	}
	getRowLoad := func(member Member) float64 { return (rowCounts[member.Node.Name] + 0.5) / getWeight(member.Node) }
	members = slices.SortedStableFunc(slices.Values(members), func(a, b Member) int { return cmp.Compare(getRowLoad(a), getRowLoad(b)) })
	for _, encoder := range slices.SortedStableFunc(slices.Values(members), func(a, b Member) int {
		return cmp.Compare(encodedCounts[a.Node.Name], encodedCounts[b.Node.Name])
	}) {
		// A node that encodes no group yet will, so a partner is rated by its other rows.
		for _, partner := range slices.SortedStableFunc(slices.Values(members), func(a, b Member) int {
			return cmp.Compare(rowCounts[a.Node.Name]-encodedCounts[a.Node.Name], rowCounts[b.Node.Name]-encodedCounts[b.Node.Name])
		}) {
			key = groupKey{encoder.Node.Name, partner.Node.Name, ownRetention}
			if code.canPairRows(encoder.Node, partner.Node) && l.groupBytes[key] == 0 &&
				(code.sharesRowDomain || encoder.Node.GetFailureDomain() != partner.Node.GetFailureDomain()) {
				return key, true
			}
		}
	}
	return groupKey{}, false
}

// CodedRequest describes a new coded epoch.
type CodedRequest struct {
	Topology *Topology
	Camera   *cluster.Camera
	Writer   string
	// Subset is the writer's, without the nodes of Failing.
	Subset           []Member
	Failing          map[string]bool
	ClusterRetention time.Duration
	NodesetSize      int
}

// ChooseCodedNodeset returns the node for the first copies, the encoder, its partner and spares, on distinct machines. It
// returns nil if the camera is not coded, or if the nodes are too few.
func (l *Load) ChooseCodedNodeset(request CodedRequest) ([]string, *cluster.ParityGroup) {
	camera, topology := request.Camera, request.Topology
	window := l.GetParityWindow(topology, camera, request.ClusterRetention)
	if window == 0 {
		return nil, nil
	}
	l.addRecordLoad(camera, -1) // The new epoch replaces the current one.
	defer l.addRecordLoad(camera, 1)
	members := slices.DeleteFunc(slices.Clone(request.Subset), func(member Member) bool { return !topology.canTakeShards(member.Node) })
	groups := l.listCandidateGroups(request, members)
	l.sortByDataLoad(members, topology.code, GetDemand(&camera.Spec).MainBytesPerSecond)
	for _, member := range members {
		if key, found := l.chooseGroup(topology, groups, member.Node); found {
			nodeset := l.addSpares([]string{member.Node.Name, key.encoder, key.partner}, request)
			if len(nodeset) < MinNodesetSize {
				break
			}
			return nodeset, &cluster.ParityGroup{Encoder: key.encoder, Partner: key.partner, ColumnCount: topology.code.ColumnCount, Window: window}
		}
	}
	return nil, nil
}

// listCandidateGroups adds a new group while there are too few. In a large cluster it prefers the encoders in the
// writer's subset.
func (l *Load) listCandidateGroups(request CodedRequest, members []Member) []groupKey {
	ownRetention := request.Camera.Spec.Retention
	count := l.computeGroupCount(request.Topology, ownRetention, request.ClusterRetention)
	groups := l.listGroups(request.Topology, ownRetention, count, request.Failing)
	isMember := make(map[string]bool, len(members))
	for _, member := range members {
		isMember[member.Node.Name] = true
	}
	if len(groups) < count {
		if key, found := l.formGroup(request.Topology.code, ownRetention, members); found && (len(groups) == 0 ||
			!slices.ContainsFunc(groups, func(other groupKey) bool { return other.encoder == key.encoder })) {
			groups = append(groups, key)
		}
	}
	var near []groupKey
	for _, key := range groups {
		if isMember[key.encoder] {
			near = append(near, key)
		}
	}
	if len(groups) > maxReachedGroupCount && len(near) >= minColumnCount {
		return near
	}
	return groups
}

// sortByDataLoad orders the candidates for the first copies: the writer's own machine if it has the capacity, since its
// copy needs no network, and then the least loaded.
func (l *Load) sortByDataLoad(members []Member, code Code, addedBytes int64) {
	totalBytes := float64(l.Total.MainBytesPerSecond) * (1 + cluster.ParityRowCount/float64(code.ColumnCount))
	loads := make(map[*cluster.Node]float64, len(members))
	for _, member := range members {
		bytes := float64(l.recordBytes[member.Node.Name]) + float64(addedBytes)/2
		if loads[member.Node] = bytes / getWeight(member.Node); member.Node.Capacity.IsFull {
			loads[member.Node] *= fullNodePenalty
		} else if bytes <= maxLocalLoad*member.LocalCapacityShare*totalBytes {
			loads[member.Node] = -1 / loads[member.Node]
		}
	}
	slices.SortStableFunc(members, func(a, b Member) int { return cmp.Compare(loads[a.Node], loads[b.Node]) })
}

// chooseGroup returns the group with the least video, overall and from the machine and the failure domain of dataNode. A
// machine serves one column, and a domain two.
func (l *Load) chooseGroup(topology *Topology, groups []groupKey, dataNode *cluster.Node) (best groupKey, found bool) {
	domain, columnCount, bestCost := dataNode.GetFailureDomain(), float64(topology.code.ColumnCount), math.Inf(1)
	for _, key := range groups {
		cost := float64(l.groupBytes[key]) // Every further term is positive, so a group is left once it cannot win.
		if cost >= bestCost || topology.FindNode(key.encoder).GetFailureDomain() == domain ||
			topology.FindNode(key.partner).Machine == dataNode.Machine {
			continue
		}
		if len(groups) >= minSparingGroupCount && topology.isSpareDomain(key, domain) {
			cost += float64(l.Total.MainBytesPerSecond)
		}
		domainWeight := columnCount / cluster.ParityRowCount
		if topology.FindNode(key.partner).GetFailureDomain() == domain {
			domainWeight = columnCount
		}
		for _, other := range topology.recordNodesByDomain[domain] {
			if cost >= bestCost {
				break
			}
			bytes := float64(l.groupMemberBytes[groupMemberKey{key, other.Name}])
			if cost += domainWeight * bytes; other.Machine == dataNode.Machine {
				cost += columnCount * bytes
			}
		}
		if cost < bestCost {
			best, bestCost, found = key, cost, true
		}
	}
	return best, found
}

// isSpareDomain reports whether a group should take no video from a failure domain. A rebuilt row needs a machine and a domain
// with room for another shard, and the rows of a lost machine need many.
func (t *Topology) isSpareDomain(key groupKey, domain string) bool {
	const usedSlotCount = 16 // fill ten columns evenly
	count := len(t.recordDomains)
	index, _ := slices.BinarySearch(t.recordDomains, domain)
	return (index+int(hashNames(key.encoder)>>32))%count < count*(t.code.slotCount-usedSlotCount)/(2*t.code.slotCount)
}

// addSpares completes nodeset with available members in the failure domains that have the fewest.
func (l *Load) addSpares(nodeset []string, request CodedRequest) []string {
	for len(nodeset) < request.NodesetSize {
		var best string
		var bestRank memberRank
		for _, member := range request.Subset {
			node, isEligible := member.Node, member.Node.CanTakeWork()
			rank := memberRank{
				load: float64(l.spareBytes[ownerKey{request.Writer, node.Name}]) / getWeight(node), hash: hashNames(request.Camera.ID, node.Name),
			}
			for _, name := range nodeset {
				other := request.Topology.FindNode(name)
				if isEligible = isEligible && other.Machine != node.Machine; other.GetFailureDomain() == node.GetFailureDomain() {
					rank.domainMemberCount++
				}
			}
			if node.Capacity.IsFull {
				rank.spacePenalty = 1
			}
			if isEligible && (best == "" || rank.compare(bestRank) < 0) {
				best, bestRank = node.Name, rank
			}
		}
		if best == "" {
			break
		}
		nodeset = append(nodeset, best)
	}
	return nodeset
}

// GroupImbalance has the bytes per second that should leave each group.
type GroupImbalance struct {
	load        *Load
	excessBytes map[groupKey]float64
}

// GetGroupImbalance finds the groups that are unusable or too many, and the large ones while another is too small.
func (l *Load) GetGroupImbalance(topology *Topology, clusterRetention time.Duration) GroupImbalance {
	imbalance, totalBytes := GroupImbalance{l, map[groupKey]float64{}}, map[time.Duration]float64{}
	if topology.code.ColumnCount == 0 {
		return imbalance
	}
	for key, bytes := range l.groupBytes {
		imbalance.excessBytes[key] = math.Inf(1)
		totalBytes[key.ownRetention] += float64(bytes)
	}
	for ownRetention, total := range totalBytes {
		count := l.computeGroupCount(topology, ownRetention, clusterRetention)
		groups, meanBytes := l.listGroups(topology, ownRetention, count, nil), total/float64(count)
		isUneven := len(groups) < count || float64(l.groupBytes[groups[count-1]]) < minGroupShare*meanBytes
		for _, key := range groups {
			if imbalance.excessBytes[key] = float64(l.groupBytes[key]) - meanBytes; !isUneven {
				delete(imbalance.excessBytes, key)
			}
		}
	}
	return imbalance
}

// IsEmpty reports whether no camera should leave its group.
func (g GroupImbalance) IsEmpty() bool { return len(g.excessBytes) == 0 }

// HasExcess reports whether a camera may leave its current group.
func (g GroupImbalance) HasExcess(camera *cluster.Camera, current *cluster.ParityGroup) bool {
	return current != nil && g.excessBytes[getGroupKey(camera, current)] >= float64(GetDemand(&camera.Spec).MainBytesPerSecond)
}

// ApplyIfReduced reports whether moving a camera with HasExcess reduces the imbalance, and if so records the move.
func (g GroupImbalance) ApplyIfReduced(camera *cluster.Camera, current, proposed *cluster.ParityGroup) bool {
	if proposed == nil {
		return false
	}
	from, to, bytes := getGroupKey(camera, current), getGroupKey(camera, proposed), GetDemand(&camera.Spec).MainBytesPerSecond
	if from == to || !math.IsInf(g.excessBytes[from], 1) && g.load.groupBytes[to]+2*bytes > g.load.groupBytes[from] {
		return false
	}
	g.excessBytes[from] -= float64(bytes)
	return true
}
