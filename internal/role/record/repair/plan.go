package repair

import (
	"hash/crc32"
	"slices"
	"sort"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/videolog/segment"
)

// maxJobLength is the number of consecutive segments that go to one destination. It equals the length
// of a full extent in the destination's index.
const maxJobLength = 256

// span is the range of sequences [first, end).
type span struct{ first, end uint64 }

func (s span) getLength() int64 { return int64(max(s.end, s.first) - s.first) }

func (s span) intersect(other span) span {
	return span{max(s.first, other.first), min(s.end, other.end)}
}

// survey is what one round knows about an epoch. Its methods do no I/O.
type survey struct {
	camera *cluster.Camera
	epoch  cluster.Epoch
	self   string
	// lastSequence is the highest sequence known to be acknowledged.
	lastSequence uint64
	holdings     map[string]holding // of the members that answered
	// hasSilentMember means that a member neither answered nor counts as lost, and may hold any segment.
	hasSilentMember bool
}

// deficit is a range of this node's segments that needs another copy.
type deficit struct {
	span
	holders []string
	source  string // the holder that makes the copy
	isHeld  bool
}

// job is a part of a deficit with its destination.
type job struct {
	deficit
	epochID
	destination string
	start       clock.Time // estimated
}

func (s *survey) getID() epochID { return epochID{s.camera.ID, s.epoch.Number} }

// findRun returns the run that contains sequence.
func findRun(runs []segment.Run, sequence uint64) (segment.Run, bool) {
	index := sort.Search(len(runs), func(index int) bool { return runs[index].Last >= sequence })
	if index == len(runs) || runs[index].First > sequence {
		return segment.Run{}, false
	}
	return runs[index], true
}

// listDeficits returns this node's acknowledged ranges that have fewer than two copies on members that
// stay. The source is the holder that stays, or else the first holder.
func (s *survey) listDeficits() (deficits []deficit) {
	var boundaries []uint64
	for _, answer := range s.holdings {
		for _, run := range answer.Runs {
			boundaries = append(boundaries, min(run.First, s.lastSequence+1), min(run.Last, s.lastSequence)+1)
		}
	}
	slices.Sort(boundaries)
	boundaries = slices.Compact(boundaries)
	for index := 1; index < len(boundaries); index++ {
		current := deficit{span: span{boundaries[index-1], boundaries[index]}}
		var stayingHolders []string
		for _, member := range s.epoch.Nodeset {
			if _, found := findRun(s.holdings[member].Runs, current.first); found {
				current.holders = append(current.holders, member)
				if !s.holdings[member].isLeaving() {
					stayingHolders = append(stayingHolders, member)
				}
			}
		}
		if len(stayingHolders) < 2 && slices.Contains(current.holders, s.self) {
			current.source = append(stayingHolders, current.holders...)[0]
			deficits = append(deficits, current)
		}
	}
	return deficits
}

// getExpiryTime returns the time up to which video has expired on any member. Members delete at
// different moments, so a single copy before that time is normal. Deletion for lack of space is not
// expiry: it is repaired on the members that have space.
func (s *survey) getExpiryTime(retentionCutoff clock.Time) clock.Time {
	expiryTime := max(retentionCutoff, s.camera.ExpiredBefore)
	for _, answer := range s.holdings {
		if answer.HorizonCause == cluster.CauseExpired {
			expiryTime = max(expiryTime, answer.Horizon.End)
		}
	}
	return expiryTime
}

// clipDeficits keeps the parts of deficits that lie in heldSpans, which are ordered by their first
// sequence, or from firstUnexpired on.
func clipDeficits(deficits []deficit, heldSpans []span, firstUnexpired uint64) (clipped []deficit) {
	for _, remaining := range deficits {
		keep := func(bounds span, isHeld bool) {
			if part := remaining.intersect(bounds); part.getLength() > 0 {
				clipped, remaining.first = append(clipped, deficit{part, remaining.holders, remaining.source, isHeld}), part.end
			}
		}
		for _, held := range heldSpans {
			keep(span{firstUnexpired, held.first}, false)
			keep(held, true)
		}
		keep(span{firstUnexpired, remaining.end}, false)
	}
	return clipped
}

// listUnusableMembers returns the members that cannot keep a copy or take one.
func (s *survey) listUnusableMembers() []string {
	return slices.DeleteFunc(slices.Clone(s.epoch.Nodeset), func(member string) bool {
		return s.holdings[member].State == cluster.NodeActive && s.holdings[member].IsWritable
	})
}

// listJobs spreads a deficit over the members that can take it. It returns nothing when none can.
func (s *survey) listJobs(missing deficit) (jobs []job) {
	excluded := append(s.listUnusableMembers(), missing.holders...)
	destinations := slices.DeleteFunc(slices.Clone(s.epoch.Nodeset), func(member string) bool {
		return slices.Contains(excluded, member) || !missing.isHeld && !s.holdings[member].HasSpace
	})
	run, _ := findRun(s.holdings[s.self].Runs, missing.first)
	segmentDuration := (run.End - run.Start) / clock.Time(run.Last-run.First+1)
	for index := missing.first / maxJobLength; index*maxJobLength < missing.end; index++ {
		part := missing
		part.span = missing.intersect(span{index * maxJobLength, (index + 1) * maxJobLength})
		candidates := slices.DeleteFunc(slices.Clone(destinations), func(member string) bool {
			return !missing.isHeld && isBehindHorizon(run, part.first, s.holdings[member].Horizon)
		})
		if len(candidates) > 0 {
			destination := candidates[(uint64(crc32.ChecksumIEEE([]byte(s.camera.ID)))+index)%uint64(len(candidates))]
			jobs = append(jobs, job{part, s.getID(), destination, run.Start + segmentDuration*clock.Time(part.first-run.First)})
		}
	}
	return jobs
}

// isBehindHorizon reports whether a sequence of run is at or before a member's deletion horizon.
func isBehindHorizon(run segment.Run, sequence uint64, horizon segment.Run) bool {
	if run.Epoch == horizon.Epoch {
		return sequence <= horizon.Last
	}
	return run.Start < horizon.End
}
