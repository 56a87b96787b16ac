package control

import (
	"cmp"
	"slices"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/role/control/placement"
)

// domainBucket is video on the record nodes of one failure domain.
type domainBucket struct {
	cluster.UsageBucket
	domain string
}

// computeBudgetExpiry returns the expiry time of a cluster without a retention: the earliest after which the held and
// unexpired video fits the cluster's limit, or fits one failure domain's limit without its third copies. The other
// domains never get more than one copy's share of the cluster's limit, so they have space for their copy of new video.
func (e *spaceEstimator) computeBudgetExpiry() (expiryTime clock.Time) {
	limit := int64(e.computeDiskSpaceLimit())
	if limit == 0 {
		return 0
	}
	var buckets []domainBucket
	var totalBytes int64
	domainBytes := map[string]int64{}
	addBytes := func(domain string, bytes int64) {
		totalBytes, domainBytes[domain] = totalBytes+bytes, domainBytes[domain]+bytes
	}
	for name, report := range e.listRecordReports() {
		addBytes(e.store.nodes[name].GetFailureDomain(), report.HeldBytes)
	}
	for name, report := range e.listStayingReports() {
		domain := e.store.nodes[name].GetFailureDomain()
		for _, bucket := range e.listUsage(map[string]*cluster.RecordReport{name: report}, e.store.header.Settings.ExpiryTime) {
			if bucket.OwnRetention == 0 {
				buckets = append(buckets, domainBucket{bucket.UsageBucket, domain})
			}
			addBytes(domain, bucket.Bytes)
		}
	}
	slices.SortFunc(buckets, func(a, b domainBucket) int { return cmp.Compare(a.End, b.End) })
	domainLimits := computeDomainLimits(e.store.listPermanentNodes())
	fitsOneDomain := func() bool {
		for domain, domainLimit := range domainLimits {
			// Video outside the domain is a second or third copy, so two copies of all take at least the greater of these.
			twiceOutsideBytes := cluster.WriteCopyCount * (totalBytes - domainBytes[domain])
			if max(domainBytes[domain], twiceOutsideBytes) <= int64(domainLimit) && twiceOutsideBytes <= limit {
				return true
			}
		}
		return false
	}
	for ; len(buckets) > 0 && totalBytes > limit && !fitsOneDomain(); buckets = buckets[1:] {
		expiryTime = buckets[0].End
		addBytes(buckets[0].domain, -buckets[0].Bytes)
	}
	return expiryTime
}

// computeDomainLimits returns the disk space limit that each failure domain would have alone.
func computeDomainLimits(nodes map[string]cluster.Node) map[string]float64 {
	domains := map[string]map[string]cluster.Node{}
	for name, node := range nodes {
		if domain := node.GetFailureDomain(); node.Role == cluster.RoleRecord && !node.Capacity.IsWitness {
			if domains[domain] == nil {
				domains[domain] = map[string]cluster.Node{}
			}
			domains[domain][name] = node
		}
	}
	limits := map[string]float64{}
	for domain, members := range domains {
		limits[domain] = computeSubsetLimit(members)
	}
	return limits
}

// computeSubsetLimit returns admission's disk space limit, unless the reserve that starts at a third machine lowers it.
func computeSubsetLimit(nodes map[string]cluster.Node) float64 {
	space := findDiskSpaceLimit(placement.NewTopology(nodes).ComputeLimits(0))
	return max(space.MachineAmount, space.MinimalAmount)
}

// computeDiskSpaceLimit returns the space that admission allows. Like a node that is down, a failed or missing disk
// first takes the space that is in reserve, because the expiry time cannot move back when it returns.
func (e *spaceEstimator) computeDiskSpaceLimit() float64 {
	var workingBytes float64
	hasFailedDisk := false
	for _, node := range e.store.getLayout().ListNodes(cluster.RoleRecord) {
		if !node.IsLeaving() {
			workingBytes += float64(node.Capacity.DiskBytes)
			hasFailedDisk = hasFailedDisk || node.Capacity.HasFailedDisk
		}
	}
	limit := computeSubsetLimit(e.store.listPermanentNodes())
	if hasFailedDisk {
		return max(limit, min(e.store.header.Retention.DiskSpaceLimit, workingBytes))
	}
	return limit
}
