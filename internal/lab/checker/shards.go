package checker

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"
)

// ShardObservation describes how promptly one observer saw events. Its delay is part of every latency
// that it measured.
type ShardObservation struct {
	Index int
	// TimerDelays has the longest delay of the observer's own timer in each second, and EventDelays the
	// shortest time from a segment's acknowledgement to its event. Only a slow observer, or a slow path to
	// it, delays every event of a second.
	TimerDelays, EventDelays map[int]time.Duration
}

// ShardResult holds the figures of one observer's cameras, and of its slowest consumer.
type ShardResult struct {
	Index        int         `json:"index"`
	OnsetToAlert Percentiles `json:"onset_to_alert_ms"`
	RecordingLag Percentiles `json:"recording_lag_ms"`
	FrameAge     Percentiles `json:"frame_age_ms"`
	// ObserverDelay has one sample for each second of ShardObservation's delays.
	ObserverDelay Percentiles `json:"observer_delay_ms"`
}

type shardEvaluation struct {
	onsetToAlert, recordingLag, frameAge, observerDelay *Distribution
}

func (o *Observer) measureTimerDelay(ctx context.Context) error {
	for at := time.Duration(0); at < o.config.Duration && o.sleepUntil(ctx, at); at += frameAgePeriod {
		delay, second := o.getElapsed()-max(at, o.startedAt), int(at/time.Second)
		o.shard.TimerDelays[second] = max(o.shard.TimerDelays[second], delay)
	}
	return nil
}

// addEventDelay requires the mutex.
func (o *Observer) addEventDelay(acknowledgedAt time.Time, receivedAt time.Duration) {
	delay, second := receivedAt-o.convertClusterTime(acknowledgedAt), int(receivedAt/time.Second)
	o.shard.EventDelays[second] = min(cmp.Or(o.shard.EventDelays[second], delay), delay)
}

func (e *evaluation) getShard(index int) *shardEvaluation {
	if e.shards[index] == nil {
		get := func(name string) *Distribution {
			return e.getDistribution(distributionKey{Name: "shard." + name, Index: index})
		}
		e.shards[index] = &shardEvaluation{get("onset_to_alert"), get("recording_lag"), get("frame_age"), get("delay")}
	}
	return e.shards[index]
}

func (e *evaluation) buildShardResults() (results []ShardResult) {
	for _, observed := range e.observations.Shards {
		for at := time.Duration(0); at < e.run.End; at += time.Second {
			second := int(at / time.Second)
			e.getShard(observed.Index).observerDelay.AddSample("", at,
				max(observed.TimerDelays[second], observed.EventDelays[second]))
		}
	}
	for _, index := range slices.Sorted(maps.Keys(e.shards)) {
		shard := e.shards[index]
		results = append(results, ShardResult{
			Index: index, OnsetToAlert: shard.onsetToAlert.GetPercentiles(), RecordingLag: shard.recordingLag.GetPercentiles(),
			FrameAge: shard.frameAge.GetPercentiles(), ObserverDelay: shard.observerDelay.GetPercentiles(),
		})
	}
	return results
}
