//go:build linux

package audit

import (
	"errors"
	"slices"
	"time"
)

const (
	recordingLagLimit = 5 * time.Second
	// captureTimeTolerance bounds the difference between a stored time and the true capture time of a camera
	// without a fault.
	captureTimeTolerance = 500 * time.Millisecond
	// boundTolerance covers the error of the cluster clock, and reorderTolerance the decode times of B-frames.
	boundTolerance   = 50 * time.Millisecond
	reorderTolerance = 200 * time.Millisecond
)

// recording is one camera's final state, read after all faults.
type recording struct {
	camera
	segments []segment
	gaps     []gap
	frames   []frame
	// acknowledgedAt is when a client first saw each segment ID, in an event or a listing.
	acknowledgedAt map[string]time.Time
}

func (r *recording) isAcknowledgedBefore(segmentID string, instant time.Time) bool {
	acknowledgedAt, ok := r.acknowledgedAt[segmentID]
	return ok && acknowledgedAt.Before(instant)
}

func (a *audit) checkRecording(gateway client, cameraID string) error {
	final := &recording{acknowledgedAt: map[string]time.Time{}}
	var segmentsErr, gapsErr error
	final.segments, segmentsErr = listItems[segment](gateway, "cameras/"+cameraID+"/segments?limit=50")
	final.gaps, gapsErr = listItems[gap](gateway, "cameras/"+cameraID+"/gaps?limit=2")
	if err := errors.Join(segmentsErr, gapsErr, gateway.getJSON("cameras/"+cameraID, &final.camera)); err != nil {
		return err
	}
	for _, listed := range final.segments {
		frames, err := readSegment(gateway, listed)
		if err != nil {
			return err
		}
		if len(frames) == 0 || !listed.contains(frames[0].recordedTime) ||
			!listed.contains(frames[len(frames)-1].recordedTime) {
			a.addFinding("segment-bounds", listed.End, "%s %s %s does not bound its %d frames", cameraID, listed.ID,
				listed.interval, len(frames))
		}
		for _, stored := range frames {
			stored.timeError = time.Duration(listed.TimeErrorMillis) * time.Millisecond
			final.frames = append(final.frames, stored)
		}
	}
	a.checkFrames(final)
	a.checkDurability(final)
	a.checkSegmentEvents(final)
	a.checkSegmentLists(final)
	a.checkVideos(final)
	a.checkLiveStreams(final)
	a.checkCoverage(final)
	a.checkGapLists(final)
	return nil
}

// checkFrames compares the stored frames with those that the camera sent.
func (a *audit) checkFrames(final *recording) {
	for index, current := range final.frames {
		a.mutex.Lock()
		expected, isKnown := a.cameraFrames[final.ID][current.sequence]
		a.mutex.Unlock()
		if isKnown {
			a.addCount("compared_frames", 1)
			if current.checksum != expected {
				a.addFinding("frame-changed", current.captureTime, "%s frame %d", final.ID, current.sequence)
			}
		}
		offset := current.recordedTime.Sub(current.captureTime)
		if offset < -boundTolerance-reorderTolerance || offset > current.timeError+boundTolerance ||
			offset > captureTimeTolerance && !a.isLossPermitted(final.ID, interval{current.captureTime, current.recordedTime}) {
			a.addFinding("frame-wrong-time", current.recordedTime,
				"%s frame is stored %s after its capture time, with a time error of %s", final.ID, offset, current.timeError)
		}
		if index == 0 {
			continue
		}
		previous := final.frames[index-1]
		between := interval{previous.recordedTime, current.recordedTime}
		missingCount := int64(current.sequence-previous.sequence) - 1
		hasGap := slices.ContainsFunc(final.gaps, func(listed gap) bool { return listed.overlaps(between) })
		isUnprovedJoin := slices.ContainsFunc(final.gaps, func(listed gap) bool {
			return listed.overlaps(between) && listed.Cause == "discontinuity"
		})
		kind := ""
		switch {
		case missingCount < 0 || !between.End.After(between.Start):
			kind = "frame-order"
		case missingCount > 0 && !hasGap:
			kind = "frames-missing-without-gap"
		case hasGap && !current.keyframe:
			kind = "no-keyframe-after-gap"
		case missingCount == 0 && hasGap && !isUnprovedJoin:
			kind = "gap-without-missing-frames"
		default:
			continue
		}
		a.addFinding(kind, between.End, "%s %s: %d frames are missing", final.ID, between, missingCount)
	}
}

// checkDurability requires every segment that a client ever saw to be in the final listing, unchanged.
func (a *audit) checkDurability(final *recording) {
	segmentsByID := map[string]segment{}
	for _, listed := range final.segments {
		segmentsByID[listed.ID] = listed
	}
	checkSegment := func(seen segment, gateway string, at time.Time) {
		kept := segmentsByID[seen.ID]
		if !kept.Start.Equal(seen.Start) || !kept.End.Equal(seen.End) || kept.Size != seen.Size ||
			kept.CRC32C != seen.CRC32C {
			a.addFinding("segment-lost-or-changed", at, "%s showed %s %s %s, which is finally %s", gateway, final.ID, seen.ID,
				seen.interval, kept.interval)
		}
		if !final.isAcknowledgedBefore(seen.ID, at) {
			final.acknowledgedAt[seen.ID] = at
		}
	}
	for _, event := range filterByCamera(a.segmentEvents, final.ID) {
		a.addCount("segment_events", 1)
		if lag := event.call.End.Sub(event.value.Start); lag > recordingLagLimit &&
			!final.isAcknowledgedBefore(event.value.ID, event.call.End) &&
			!a.isLossPermitted(final.ID, interval{event.value.Start, event.call.End}) &&
			!a.hasFault(interval{event.value.Start, event.call.End}, isGatewayFault) {
			kind := "late/recording"
			if a.hasFault(interval{event.value.Start, event.call.End}, func(fault faultRecord) bool {
				return fault.delaysRecording
			}) {
				kind = "note/recording-waits-for-pair"
			}
			a.addFinding(kind, event.call.End, "%s %s has a lag of %s", final.ID, event.value.ID, lag)
		}
		checkSegment(event.value, event.gateway, event.call.End)
		if !event.value.hasTwoMachines() || a.countFailureDomains(event.value.Machines) < 2 {
			a.addFinding("segment-single-copy", event.call.End, "%s %s was acknowledged on %v", final.ID, event.value.ID,
				event.value.Machines)
		}
	}
	for _, list := range filterByCamera(a.segmentLists, final.ID) {
		for _, listed := range list.value {
			checkSegment(listed, list.gateway, list.call.End)
		}
	}
	for _, read := range filterByCamera(a.cameraReads, final.ID) {
		until := read.value.AcknowledgedUntil
		if !until.IsZero() && !slices.ContainsFunc(final.segments, func(listed segment) bool {
			return listed.End.Equal(until)
		}) {
			a.addFinding("acknowledged-until-wrong", read.call.End, "%s %s: no segment ends at %s", read.gateway, final.ID,
				formatTime(until))
		}
	}
}

// checkSegmentEvents requires an event for each stored segment. Segment events are not replayed, so the
// failure of a gateway or of the publisher can lose some, and so can a consumer's timeout.
func (a *audit) checkSegmentEvents(final *recording) {
	isAnnounced := map[string]bool{}
	for _, event := range filterByCamera(a.segmentEvents, final.ID) {
		isAnnounced[event.value.ID] = true
	}
	for _, kept := range final.segments {
		if isAnnounced[kept.ID] || !a.window.contains(kept.Start) ||
			a.hasFault(kept.interval, func(fault faultRecord) bool { return fault.stopsService || isGatewayFault(fault) }) {
			continue
		}
		a.addFinding("late/segment-event", kept.End.Add(time.Second), "no consumer received %s %s %s", final.ID, kept.ID,
			kept.interval)
	}
}

// checkSegmentLists requires each listing to be ordered, and to have all that was acknowledged before it was requested.
func (a *audit) checkSegmentLists(final *recording) {
	for _, list := range filterByCamera(a.segmentLists, final.ID) {
		a.addCount("segment_lists", 1)
		listedIDs := map[string]bool{}
		var listEnd time.Time
		for _, listed := range list.value {
			if listed.Start.Before(listEnd) || !listed.overlaps(list.query) {
				a.addFinding("list-order", list.call.End, "%s %s %s: %s %s follows %s", list.gateway, final.ID, list.query,
					listed.ID, listed.interval, formatTime(listEnd))
			}
			listedIDs[listed.ID], listEnd = true, listed.End
		}
		for _, kept := range final.segments {
			if kept.overlaps(list.query) && !listedIDs[kept.ID] && final.isAcknowledgedBefore(kept.ID, list.call.Start) {
				kind := "list-omits-newest-segments"
				if kept.Start.Before(listEnd) {
					kind = "list-omits-segment"
				}
				a.addFinding(kind, list.call.End, "%s %s %s, called %s, ends at %s and lacks %s %s, seen at %s", list.gateway,
					final.ID,
					list.query, list.call, formatTime(listEnd), kept.ID, kept.interval, formatTime(final.acknowledgedAt[kept.ID]))
				break
			}
		}
	}
}

// checkVideos requires each MP4 file to have every acknowledged frame from the keyframe at or before its start.
func (a *audit) checkVideos(final *recording) {
	checksums := map[uint64]uint32{}
	for _, stored := range final.frames {
		checksums[stored.sequence] = stored.checksum
	}
	for _, video := range filterByCamera(a.videos, final.ID) {
		a.addCount("videos", 1)
		exported := map[uint64]bool{}
		for index, current := range video.value {
			exported[current.sequence] = true
			isDecodable := current.keyframe || index > 0 && current.sequence == video.value[index-1].sequence+1
			if !isDecodable || checksums[current.sequence] != current.checksum ||
				index > 0 && current.sequence <= video.value[index-1].sequence {
				a.addFinding("mp4-wrong-frame", video.call.End, "%s %s: frame %d at %s is changed, out of order or undecodable",
					final.ID, video.query, index, formatTime(current.captureTime))
			}
		}
		for _, stored := range final.frames {
			if exported[stored.sequence] || !video.query.contains(stored.recordedTime) {
				continue
			}
			index := slices.IndexFunc(final.segments, func(listed segment) bool { return listed.contains(stored.recordedTime) })
			if index >= 0 && final.isAcknowledgedBefore(final.segments[index].ID, video.call.Start) {
				a.addFinding("mp4-omits-frames", video.call.End, "%s %s %s, called %s, has %d frames and lacks %s of segment %s",
					video.gateway,
					final.ID, video.query, video.call, len(video.value), formatTime(stored.recordedTime), final.segments[index].ID)
				break
			}
		}
	}
}
