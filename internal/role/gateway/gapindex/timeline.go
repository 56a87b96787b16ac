// Package gapindex computes a camera's gaps. A gap is never stored: it is the complement of the
// stored video since admission, so a silent hole cannot be represented. Stored gap events only
// supply causes. Where they are missing or ambiguous, the cause is put on the cluster's side.
package gapindex

import (
	"cmp"
	"slices"
	"sort"
	"strings"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/gapcause"
	"github.com/faircam/faircam/internal/media/segment"
)

// Gap is an interval without readable video. End is clock.MaxTime while the gap is open.
type Gap struct {
	clock.Interval
	Cause   cluster.GapCause
	Message string
}

// IsOpen reports whether recording has not resumed.
func (g Gap) IsOpen() bool { return g.End == clock.MaxTime }

// Log is what the record nodes hold of a camera in Window.
type Log struct {
	Window clock.Interval
	// Runs overlap Window and are in time order.
	Runs []segment.Run
	// Unreadable is acknowledged video in Window that has expired, is lost or cannot be reached.
	Unreadable []Gap
	// AcknowledgedUntil is the end of the camera's newest visible segment, even outside Window.
	AcknowledgedUntil clock.Time
}

// Event is the part of a stored gap event that gives a cause.
type Event = gapcause.Observation

// ConvertEvents returns the gap events of capture nodes. A gateway cannot tell a dead owner from a cut-off one.
func ConvertEvents(events []cluster.Event) []Event {
	converted := make([]Event, 0, len(events))
	for index := range events {
		event := &events[index]
		if _, node, _ := strings.Cut(event.ID, cluster.GapNodeSeparator); event.Gap != nil && node != cluster.GatewayGapNode {
			converted = append(converted, Event{Time: event.Time, Gap: event.Gap, Node: node})
		}
	}
	return converted
}

// Facts is everything that is known about a camera in Log.Window.
type Facts struct {
	Camera cluster.Camera
	Log    Log
	// Events are the camera's gap events in FindEventInterval, in time order.
	Events []Event
	// Status is the report of the camera's capture node, or nil when that node did not answer.
	Status *cluster.CameraStatus
	// OwnerDownSince is the DownSince of that node.
	OwnerDownSince clock.Time
	// ExpiryTime is that of cluster.Settings.
	ExpiryTime clock.Time
	// Now is a time before Log was read, so that a slow read does not look like missing video.
	Now clock.Time
}

// hole is an interval in which nothing was acknowledged, with the runs that touch it.
type hole struct {
	clock.Interval
	before, after *segment.Run
	// importedLength is how much earlier the hole began before imports filled its start.
	importedLength time.Duration
}

// getEventStart returns the earliest time of an event that can explain the hole.
func (h hole) getEventStart() clock.Time { return h.Start.Add(-h.importedLength - eventTolerance) }

// FindGaps returns the gaps in facts.Log.Window, in time order. Adjacent gaps have different causes.
func FindGaps(facts Facts) []Gap {
	holes := findHoles(facts.Camera, facts.Log)
	gaps := slices.Grow([]Gap(nil), len(facts.Log.Unreadable)+len(holes))
	for _, gap := range facts.Log.Unreadable {
		gap.Start = max(gap.Start, facts.Camera.AdmittedAt)
		if gap.Start < gap.End {
			gaps = append(gaps, gap)
		}
	}
	for _, hole := range holes {
		gaps = append(gaps, explainHole(facts, hole)...)
	}
	for _, hole := range findTailHoles(facts) {
		if hole.Overlaps(facts.Log.Window) {
			gaps = append(gaps, explainHole(facts, hole)...)
		}
	}
	slices.SortFunc(gaps, func(a, b Gap) int { return cmp.Compare(a.Start, b.Start) })
	return mergeGaps(gaps)
}

// FindEventInterval returns the times of the gap events that the gaps in interval depend on, and
// false when they depend on none. facts.Events is not read.
func FindEventInterval(facts Facts, interval clock.Interval) (clock.Interval, bool) {
	holes := findHoles(facts.Camera, facts.Log)
	if logEnd := facts.Log.getEnd(facts.Camera); !isUninterruptedSince(facts.Status, logEnd) {
		holes = append(holes, hole{Interval: clock.Interval{Start: logEnd, End: clock.MaxTime}})
	}
	holes = slices.DeleteFunc(holes, func(h hole) bool { return !h.Overlaps(interval) })
	if len(holes) == 0 {
		return clock.Interval{}, false
	}
	return clock.Interval{Start: holes[0].getEventStart(), End: holes[len(holes)-1].End}, true
}

// FindCutEdges reports whether a gap that overlaps interval may continue beyond the start or the end
// of Window. The caller then reads a wider window, since a cause is found at its gap's true start.
func (l Log) FindCutEdges(camera cluster.Camera, interval clock.Interval) (startIsCut, endIsCut bool) {
	startIsCut = l.Window.Start > camera.AdmittedAt && (len(l.Runs) == 0 || l.Runs[0].Start > interval.Start)
	endIsCut = l.Window.End < clock.MaxTime && (len(l.Runs) == 0 || l.Runs[len(l.Runs)-1].End < interval.End)
	return startIsCut, endIsCut
}

// getEnd returns the time after which nothing is known to be acknowledged.
func (l Log) getEnd(camera cluster.Camera) clock.Time {
	end := max(l.AcknowledgedUntil, camera.AdmittedAt, camera.ExpiredBefore)
	if len(l.Runs) > 0 {
		end = max(end, l.Runs[len(l.Runs)-1].End)
	}
	if len(l.Unreadable) > 0 {
		end = max(end, l.Unreadable[len(l.Unreadable)-1].End)
	}
	return end
}

// findHoles returns the holes between the camera's admission and the end of its log.
func findHoles(camera cluster.Camera, log Log) []hole {
	type span struct {
		clock.Interval
		run *segment.Run
	}
	end := min(log.getEnd(camera), log.Window.End)
	spans := make([]span, 0, len(log.Runs)+len(log.Unreadable)+1)
	for index, run := range log.Runs {
		spans = append(spans, span{run.Interval(), &log.Runs[index]})
	}
	for _, gap := range log.Unreadable {
		spans = append(spans, span{Interval: gap.Interval})
	}
	slices.SortFunc(spans, func(a, b span) int { return cmp.Compare(a.Start, b.Start) })

	holes := make([]hole, 0, len(spans)+1)
	hasImports := slices.ContainsFunc(camera.Epochs, func(epoch cluster.Epoch) bool { return epoch.Import })
	var listedSince clock.Time
	previous := span{Interval: clock.Interval{End: max(camera.AdmittedAt, log.Window.Start)}}
	for _, next := range append(spans, span{Interval: clock.Interval{Start: end, End: end}}) {
		if previous.End < next.Start {
			found := hole{Interval: clock.Interval{Start: previous.End, End: next.Start}, before: previous.run, after: next.run}
			listedSince = cmp.Or(listedSince, found.Start)
			if hasImports || found.before == nil || found.after == nil {
				found = skipImports(camera, log.Runs, listedSince, found)
			}
			holes = append(holes, found)
		}
		if next.End > previous.End {
			previous = next
		}
	}
	return holes
}

// isContinuation reports whether after follows before without a failure of the writer.
func isContinuation(camera cluster.Camera, before, after *segment.Run) bool {
	if before.Epoch == after.Epoch {
		return before.Last+1 == after.First
	}
	next, _ := camera.GetEpoch(after.Epoch)
	return next.IsPlanned && after.First == 1
}

// followsLateSession reports whether run begins an epoch whose predecessor was running and received the camera late.
func followsLateSession(camera cluster.Camera, run *segment.Run) bool {
	epoch, _ := camera.GetEpoch(run.Epoch)
	return run.First == 1 && epoch.MoveReason.IsLateSession()
}

// skipImports gives the remainder of a partly imported gap the writer's runs as its neighbors, so that
// it keeps the cause of the whole gap. listedSince is the start of the first hole.
func skipImports(camera cluster.Camera, runs []segment.Run, listedSince clock.Time, h hole) hole {
	findOwnerRun := func(index, step int) *segment.Run {
		for ; index >= 0 && index < len(runs); index += step {
			if epoch, _ := camera.GetEpoch(runs[index].Epoch); !epoch.Import {
				return &runs[index]
			}
		}
		return nil
	}
	nextIndex := sort.Search(len(runs), func(index int) bool { return runs[index].Start >= h.End })
	before, after := findOwnerRun(nextIndex-1, -1), findOwnerRun(nextIndex, 1)
	if before == nil && after != nil && after.First > 1 && h.before != nil { // The writer's run is not listed.
		before = &segment.Run{Epoch: after.Epoch, Last: after.First - 1, End: listedSince}
	}
	if after == nil && before != nil && h.after != nil {
		after = predictNextRun(camera, before)
	}
	switch {
	case before == nil || after == nil:
	case isContinuation(camera, before, after):
		h.before, h.after, h.importedLength = before, after, h.Start.Sub(before.End)
	case followsLateSession(camera, after):
		h.importedLength = h.Start.Sub(before.End)
	}
	return h
}

// predictNextRun returns the epoch and the first sequence of the writers' run that follows before, or nil.
func predictNextRun(camera cluster.Camera, before *segment.Run) *segment.Run {
	for _, epoch := range camera.Epochs {
		next := segment.Run{Epoch: epoch.Number, First: 1}
		if epoch.Number == before.Epoch {
			next.First = before.Last + 1
		}
		if epoch.Number >= before.Epoch && !epoch.Import && (epoch.Seal == nil || epoch.Seal.LastSequence >= next.First) {
			return &next
		}
	}
	return nil
}

func mergeGaps(gaps []Gap) []Gap {
	merged := gaps[:0]
	for _, gap := range gaps {
		if last := len(merged) - 1; last >= 0 && merged[last].End == gap.Start && merged[last].Cause == gap.Cause {
			merged[last].End, merged[last].Message = gap.End, cmp.Or(gap.Message, merged[last].Message)
		} else {
			merged = append(merged, gap)
		}
	}
	return merged
}
