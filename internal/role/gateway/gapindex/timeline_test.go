package gapindex

import (
	"cmp"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/media/segment"
)

const admission = clock.Time(1e18)

func toTime(seconds float64) clock.Time { return admission + clock.Time(seconds*1e9) }

func newInterval(start, end float64) clock.Interval {
	return clock.Interval{Start: toTime(start), End: toTime(end)}
}

func newRun(epoch uint32, firstSequence uint64, start, end float64) segment.Run {
	return segment.Run{Epoch: epoch, First: firstSequence, Last: firstSequence, Start: toTime(start), End: toTime(end)}
}

func newEvent(start float64, cause cluster.GapCause, end clock.Time) Event {
	return Event{Time: toTime(start), Gap: &cluster.Gap{Cause: cause, End: end}}
}

func newNodeEvent(node string, start float64, cause cluster.GapCause) Event {
	event := newEvent(start, cause, 0)
	event.Node = node
	return event
}

func newConfirmedEvent(node string, start float64, cause cluster.GapCause) Event {
	event := newNodeEvent(node, start, cause)
	event.Gap.IsConfirmed = true
	return event
}

func formatGaps(gaps []Gap) []string {
	var lines []string
	for _, gap := range gaps {
		end := fmt.Sprint(gap.End.Sub(admission).Seconds())
		if gap.IsOpen() {
			end = "open"
		}
		lines = append(lines, fmt.Sprint(gap.Start.Sub(admission).Seconds(), "-", end, " ", gap.Cause))
	}
	return lines
}

func completeFacts(facts Facts) Facts {
	facts.Camera.AdmittedAt = admission
	if facts.Camera.Epochs == nil {
		facts.Camera.Epochs = []cluster.Epoch{{Number: 1, Owner: "capture-0"}, {Number: 2, Owner: "capture-1"}}
	}
	facts.Log.Window = cmp.Or(facts.Log.Window, clock.Interval{End: clock.MaxTime})
	facts.Now = cmp.Or(facts.Now, toTime(100))
	eventInterval, _ := FindEventInterval(facts, facts.Log.Window)
	facts.Events = selectEvents(facts.Events, eventInterval)
	return facts
}

func TestFindGaps(t *testing.T) {
	recording := &cluster.CameraStatus{State: cluster.CameraRecording, Since: admission, ReceivedUntil: toTime(100)}
	untilTen := Log{Runs: []segment.Run{newRun(1, 1, 0, 10)}}
	oneEpoch := Log{Runs: []segment.Run{newRun(1, 1, 0, 10), newRun(1, 11, 50, 99)}}
	shortFailover := Log{Runs: []segment.Run{newRun(1, 1, 0, 10), newRun(2, 1, 13, 99)}}
	slowOwner := cluster.Camera{Epochs: []cluster.Epoch{
		{Number: 1, Owner: "capture-0"}, {Number: 2, Owner: "capture-1", OpenedAt: toTime(17), MoveReason: cluster.MoveOwnerFailing},
	}}
	for name, test := range map[string]struct {
		facts    Facts
		expected []string
	}{
		"the wait for the first keyframe": {
			Facts{Log: Log{Runs: []segment.Run{newRun(1, 1, 2, 99)}}}, []string{"0-2 starting"},
		},
		"video in flight": {Facts{Log: untilTen, Status: recording}, nil},
		"a new owner's first segment in flight": {Facts{Log: untilTen, Status: &cluster.CameraStatus{
			State: cluster.CameraConnecting, ReceivedUntil: toTime(11),
		}}, nil},
		"restarted owner before its first segment": {Facts{Log: untilTen, Status: &cluster.CameraStatus{
			State: cluster.CameraConnecting, Since: toTime(99), ReceivedUntil: toTime(100),
		}}, []string{"10-99 capture_failover"}},
		"a restarted owner that spools, with a later outage": {Facts{
			Log: untilTen, Events: []Event{newEvent(40, cluster.CauseCameraStalled, toTime(50))},
			Status: &cluster.CameraStatus{
				State: cluster.CameraSpooling, ReceivedUntil: toTime(100),
				DiscardedIntervals: []clock.Interval{{End: toTime(22)}, newInterval(40, 50)},
			},
		}, []string{"10-22 capture_failover", "40-50 camera_stalled"}},
		"a stalled writer whose successor has video": {Facts{
			Camera: cluster.Camera{Owner: "capture-1", Epochs: []cluster.Epoch{{Number: 1, Owner: "capture-0"}}},
			Log:    untilTen, Status: &cluster.CameraStatus{State: cluster.CameraConnecting, ReceivedUntil: toTime(100)},
		}, []string{"10-open capture_failover"}},
		"spooled video with an outage in it": {Facts{
			Log: untilTen, Status: &cluster.CameraStatus{State: cluster.CameraSpooling, ReceivedUntil: toTime(100)},
			Events: []Event{
				newEvent(20, cluster.CauseCameraStalled, 0), newEvent(20, cluster.CauseCameraStalled, toTime(30)),
			},
		}, []string{"20-30 camera_stalled"}},
		"spooled video that resumed without a loss": {Facts{
			Log: untilTen, Status: &cluster.CameraStatus{State: cluster.CameraSpooling, ReceivedUntil: toTime(100)},
			Events: []Event{newEvent(20, cluster.CauseStorageUnavailable, toTime(20)+1)},
		}, nil},
		"an outage after video in flight": {Facts{Log: untilTen, Status: &cluster.CameraStatus{
			State: cluster.CameraOffline, Cause: cluster.CauseCameraUnreachable, Since: toTime(14), ReceivedUntil: toTime(12),
		}}, []string{"12-open camera_unreachable"}},
		"a silent owner before the timeout": {Facts{Log: untilTen, Now: toTime(14)}, nil},
		"a silent owner after the timeout":  {Facts{Log: untilTen, Now: toTime(14.5)}, []string{"10-open capture_failover"}},
		"a successor that cannot reach the camera": {Facts{Log: untilTen, Status: &cluster.CameraStatus{
			State: cluster.CameraOffline, Cause: cluster.CauseCameraUnreachable, Since: toTime(13),
		}}, []string{"10-13 capture_failover", "13-open camera_unreachable"}},
		"a wrong password from the start": {Facts{Now: toTime(1), Status: &cluster.CameraStatus{
			State: cluster.CameraOffline, Cause: cluster.CauseAuthenticationFailed, Since: toTime(0.5),
		}}, []string{"0-open authentication_failed"}},
		"a cause that changes": {Facts{Log: oneEpoch, Events: []Event{
			newEvent(5, cluster.CauseOverRate, 0), newEvent(10, cluster.CauseCameraStalled, 0),
			newEvent(20, cluster.CauseCameraUnreachable, 0),
		}}, []string{"10-20 camera_stalled", "20-50 camera_unreachable"}},
		"a gap that an import partly fills": {Facts{
			Camera: cluster.Camera{
				Epochs: []cluster.Epoch{{Number: 1, Owner: "capture-0"}, {Number: 2, Owner: "capture-1", Import: true}},
			},
			Log:    Log{Runs: []segment.Run{newRun(1, 1, 0, 10), newRun(2, 1, 10, 12), newRun(1, 2, 13, 99)}},
			Events: []Event{newEvent(10, cluster.CauseCameraStalled, toTime(13))},
		}, []string{"12-13 camera_stalled"}},
		"a page that ends with an import": {Facts{
			Camera: cluster.Camera{
				Epochs: []cluster.Epoch{{Number: 1, Owner: "capture-0"}, {Number: 2, Owner: "capture-1", Import: true}},
			},
			Log:    Log{Runs: []segment.Run{newRun(1, 1, 0, 10), newRun(2, 1, 12, 99)}},
			Events: []Event{newEvent(10, cluster.CauseCameraStalled, 0)},
		}, []string{"10-12 camera_stalled"}},
		"a stall during a drain": {Facts{
			Camera: cluster.Camera{
				Epochs: []cluster.Epoch{{Number: 1, Owner: "capture-0"}, {Number: 2, Owner: "capture-1", IsPlanned: true}},
			},
			Log: shortFailover, Events: []Event{newEvent(10, cluster.CauseCameraStalled, 0)},
		}, []string{"10-13 camera_stalled"}},
		"a stall one frame after a splice from an earlier session clock": {Facts{
			Log:    Log{Runs: []segment.Run{newRun(1, 1, 0, 9.999), newRun(2, 1, 9.999, 10), newRun(2, 2, 16, 99)}},
			Events: []Event{newEvent(9.97, cluster.CauseCameraStalled, toTime(16))},
		}, []string{"10-16 camera_stalled"}},
		"a lost event":    {Facts{Log: oneEpoch}, []string{"10-50 capture_stalled"}},
		"a crashed owner": {Facts{Log: shortFailover}, []string{"10-13 capture_failover"}},
		"an owner cut off from the cameras": {
			Facts{Log: shortFailover, Events: []Event{newEvent(10, cluster.CauseCameraUnreachable, 0)}},
			[]string{"10-13 capture_failover"},
		},
		"an owner that dies in a short outage, which its successor sees too": {Facts{Log: shortFailover, Events: []Event{
			newNodeEvent("capture-0", 10, cluster.CauseCameraUnreachable), newEvent(10, cluster.CauseCaptureFailover, toTime(13)),
			newNodeEvent("capture-1", 12, cluster.CauseCameraUnreachable),
		}}, []string{"10-13 camera_unreachable"}},
		"a crashed owner whose successor's first attempt fails": {Facts{
			Log: shortFailover, Events: []Event{newNodeEvent("capture-1", 12, cluster.CauseCameraUnreachable)},
		}, []string{"10-13 capture_failover"}},
		"a stall that ended before its owner was cut off, and one that ended afterwards": {Facts{
			Camera: cluster.Camera{Epochs: []cluster.Epoch{
				{Number: 1, Owner: "capture-0"}, {Number: 2, Owner: "capture-1", OpenedAt: toTime(15)},
				{Number: 3, Owner: "capture-0", Import: true},
			}},
			Log: Log{Runs: []segment.Run{newRun(1, 1, 0, 10), newRun(3, 1, 12, 14), newRun(2, 1, 17, 99)}},
			Events: []Event{
				newNodeEvent("capture-0", 10, cluster.CauseCameraStalled), newNodeEvent("capture-0", 14, cluster.CauseCameraStalled),
			},
		}, []string{"10-12 camera_stalled", "14-17 capture_failover"}},
		"a stall of the writer's session while a former owner was slow": {Facts{Log: oneEpoch, Events: []Event{
			newNodeEvent("capture-0", 10, cluster.CauseCameraStalled), newNodeEvent("capture-1", 10, cluster.CauseCaptureStalled),
		}}, []string{"10-50 camera_stalled"}},
		"a restart between spooled and live video, and a later hole without an event": {Facts{
			Camera: cluster.Camera{Epochs: []cluster.Epoch{{Number: 1, Owner: "capture-0", OpenedAt: toTime(12)}}},
			Log:    Log{Runs: []segment.Run{newRun(1, 1, 0, 10), newRun(1, 11, 13, 20), newRun(1, 18, 25, 99)}},
		}, []string{"10-13 capture_failover", "20-25 capture_stalled"}},
		"a slow writer": {Facts{Log: oneEpoch, Events: []Event{
			newNodeEvent("capture-0", 10, cluster.CauseCameraStalled), newNodeEvent("capture-0", 10, cluster.CauseCaptureStalled),
		}}, []string{"10-50 capture_stalled"}},
		"two nodes that are cut off from the cameras": {Facts{Log: shortFailover, Events: []Event{
			newNodeEvent("capture-0", 10, cluster.CauseCameraUnreachable),
			newNodeEvent("capture-2", 12, cluster.CauseCameraUnreachable),
		}}, []string{"10-13 capture_failover"}},
		"an owner that dies in an outage and has no successor": {Facts{
			Log: untilTen, OwnerDownSince: toTime(40), Events: []Event{newEvent(10, cluster.CauseCameraUnreachable, 0)},
		}, []string{"10-40 camera_unreachable", "40-open capture_failover"}},
		"a cut-off owner of a camera with a long GOP": {Facts{
			Camera: cluster.Camera{Epochs: []cluster.Epoch{
				{Number: 1, Owner: "capture-0"}, {Number: 2, Owner: "capture-1", OpenedAt: toTime(12)},
			}},
			Log: Log{Runs: []segment.Run{newRun(1, 1, 0, 10), newRun(2, 1, 40, 99)}},
			Events: ConvertEvents([]cluster.Event{
				{ID: "1@capture-0", Time: toTime(10), Gap: &cluster.Gap{Cause: cluster.CauseCameraUnreachable}},
			}),
		}, []string{"10-40 capture_failover"}},
		"a cut-off owner whose successor stored nothing before a planned move": {Facts{
			Camera: cluster.Camera{Epochs: []cluster.Epoch{
				{Number: 1, Owner: "capture-0"}, {Number: 2, Owner: "capture-1", OpenedAt: toTime(12)},
				{Number: 3, Owner: "capture-2", IsPlanned: true},
			}},
			Log:    Log{Runs: []segment.Run{newRun(1, 1, 0, 10), newRun(3, 1, 15, 99)}},
			Events: []Event{newEvent(10, cluster.CauseCameraUnreachable, 0)},
		}, []string{"10-15 capture_failover"}},
		"an outage that the owner shared with its peers, and reconnected too slowly from": {Facts{
			Camera: slowOwner, Log: shortFailover, Events: []Event{newConfirmedEvent("capture-0", 10, cluster.CauseCameraUnreachable)},
		}, []string{"10-13 camera_unreachable"}},
		"stalls at an owner that was later than its peers and lost the camera, and an earlier one": {Facts{
			Camera: slowOwner, Log: Log{Runs: []segment.Run{newRun(1, 1, 0, 1), newRun(1, 2, 2, 7), newRun(1, 3, 8, 10), newRun(2, 1, 13, 99)}},
			Events: []Event{
				newNodeEvent("capture-0", 1, cluster.CauseCameraStalled), newNodeEvent("capture-0", 7, cluster.CauseCameraStalled),
				newNodeEvent("capture-0", 10, cluster.CauseCameraStalled),
			},
		}, []string{"1-2 camera_stalled", "7-8 capture_stalled", "10-13 capture_stalled"}},
		"a reboot during which two new owners take the refusals for another node's session": {Facts{
			Camera: slowOwner, Log: Log{Runs: []segment.Run{newRun(1, 1, 0, 10), newRun(2, 1, 18, 99)}},
			Events: []Event{
				newConfirmedEvent("capture-0", 10, cluster.CauseCameraUnreachable), newEvent(10, cluster.CauseCaptureFailover, toTime(18)),
				newNodeEvent("capture-2", 11, cluster.CauseCaptureFailover), newNodeEvent("capture-1", 14, cluster.CauseDiscontinuity),
			},
		}, []string{"10-18 camera_unreachable"}},
		"a stall shortly before its owner died": {Facts{
			Camera: cluster.Camera{Epochs: []cluster.Epoch{
				{Number: 1, Owner: "capture-0"}, {Number: 2, Owner: "capture-1", OpenedAt: toTime(12), MoveReason: cluster.MoveOwnerDead},
			}},
			Log:    Log{Runs: []segment.Run{newRun(1, 1, 0, 7), newRun(1, 3, 8, 10), newRun(2, 1, 13, 99)}},
			Events: []Event{newNodeEvent("capture-0", 7, cluster.CauseCameraStalled)},
		}, []string{"7-8 camera_stalled", "10-13 capture_failover"}},
		"an outage before the expiry time, between stored video": {Facts{
			Log: Log{Runs: []segment.Run{newRun(1, 1, 1, 10), newRun(1, 11, 50, 99)}}, ExpiryTime: toTime(60),
			Events: []Event{newEvent(10, cluster.CauseCameraUnreachable, 0)},
		}, []string{"0-1 starting", "10-50 camera_unreachable"}},
		"a failover during a long camera outage": {Facts{
			Log: Log{Runs: []segment.Run{newRun(1, 1, 0, 10), newRun(2, 1, 80, 99)}},
			Events: []Event{
				newEvent(10, cluster.CauseCameraUnreachable, 0), newEvent(10, cluster.CauseCaptureFailover, toTime(80)),
			},
		}, []string{"10-80 camera_unreachable"}},
		"unreadable video": {Facts{Log: Log{Runs: []segment.Run{newRun(1, 31, 30, 99)}, Unreadable: []Gap{
			{Interval: clock.Interval{End: toTime(10)}, Cause: cluster.CauseExpired},
			{Interval: newInterval(10, 20), Cause: cluster.CauseDataLost},
			{Interval: newInterval(20, 30), Cause: cluster.CauseUnavailable},
		}}}, []string{"0-10 expired", "10-20 data_lost", "20-30 unavailable"}},
		"pruned epochs": {
			Facts{Camera: cluster.Camera{ExpiredBefore: toTime(10)}, Log: Log{Runs: []segment.Run{newRun(2, 1, 13, 99)}}},
			[]string{"0-10 expired", "10-13 capture_failover"},
		},
		"a removed camera": {Facts{Log: untilTen, Now: toTime(11), Camera: cluster.Camera{
			RemovedAt: toTime(10.5), Epochs: []cluster.Epoch{{Number: 1, Seal: &cluster.Seal{End: toTime(10)}}},
		}}, []string{"10-open camera_removed"}},
		"a camera that was admitted again": {
			Facts{Log: oneEpoch, Camera: cluster.Camera{Removals: []clock.Interval{newInterval(9.5, 49)}}},
			[]string{"10-49 camera_removed", "49-50 starting"},
		},
	} {
		t.Run(name, func(t *testing.T) {
			require.Equal(t, test.expected, formatGaps(FindGaps(completeFacts(test.facts))))
		})
	}
}

func TestGapsAreTheExactComplementOfRuns(t *testing.T) {
	causes := rapid.SampledFrom([]cluster.GapCause{
		cluster.CauseCameraStalled, cluster.CauseStorageUnavailable, cluster.CauseStarting,
	})
	rapid.Check(t, func(t *rapid.T) {
		slots := rapid.SliceOfN(rapid.SampledFrom([]string{"video", "hole", "lost"}), 1, 50).Draw(t, "slots")
		var facts Facts
		hasCameraEvent := false
		for index, kind := range slots {
			second := float64(index)
			switch kind {
			case "video":
				facts.Log.Runs = append(facts.Log.Runs, newRun(uint32(1+index/25), uint64(1+index%25), second, second+1))
			case "lost":
				facts.Log.Unreadable = append(facts.Log.Unreadable, Gap{
					Interval: newInterval(second, second+1), Cause: cluster.CauseDataLost,
				})
			}
			if rapid.IntRange(0, 4).Draw(t, "event") == 0 {
				event := newEvent(second+rapid.Float64Range(0, 0.99).Draw(t, "offset"), causes.Draw(t, "cause"), 0)
				facts.Events, hasCameraEvent = append(facts.Events, event), hasCameraEvent || event.Gap.Cause.IsCameraFault()
			}
		}
		var intervals []clock.Interval
		for _, gap := range FindGaps(completeFacts(facts)) {
			require.NotEmpty(t, gap.Cause)
			require.True(t, hasCameraEvent || !gap.Cause.IsCameraFault(), "the camera is blamed without evidence")
			intervals = append(intervals, gap.Interval)
		}
		for _, run := range facts.Log.Runs {
			intervals = append(intervals, run.Interval())
		}
		slices.SortFunc(intervals, func(a, b clock.Interval) int { return cmp.Compare(a.Start, b.Start) })
		position := admission
		for _, interval := range intervals {
			require.Equal(t, position, interval.Start)
			require.Less(t, interval.Start, interval.End)
			position = interval.End
		}
		require.Equal(t, clock.MaxTime, position)
	})
}
