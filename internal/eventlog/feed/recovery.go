package feed

import (
	"context"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/eventlog"
)

const (
	// silenceThreshold is the silence after which a source's events are read from the record nodes.
	silenceThreshold = 2*eventlog.HeartbeatInterval + 100*time.Millisecond
	pollInterval     = 200 * time.Millisecond
	// A source that control has reported as down for idlePollDelay is polled at idlePollInterval.
	idlePollDelay    = 30 * time.Second
	idlePollInterval = 2 * time.Second
	// writeBackDelay is how long a connected publisher has to confirm that an event is stored.
	writeBackDelay = time.Second
	// settleDuration lets other gateways write back the last events of a restarted publisher.
	settleDuration   = 3 * time.Second
	maxWriteBackSize = 512 // records per write
)

type unconfirmedRecord struct {
	record     eventlog.Record
	receivedAt time.Time
}

// runBackfill reads from the record nodes the events that streams have not carried: those of a dead
// or unreachable publisher, and those from before a reconnect.
func (f *Feed) runBackfill() {
	for concurrency.Sleep(f.ctx, pollInterval) {
		request, streamStarts := f.planBackfill()
		var err error
		if len(request.Sources) > 0 {
			err = f.client.Replay(f.ctx, &request, f.receiveBackfill)
		}
		f.finishBackfill(request, streamStarts, err)
	}
}

func (f *Feed) finishBackfill(request eventlog.ReplayRequest, streamStarts map[*source]clock.Time, err error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.hasBackfillFailed = err != nil; err != nil {
		return
	}
	for name, positions := range request.Sources {
		if source := f.sources[name]; positions.After < positions.Through {
			source.coveredAt = time.Now()
			source.isRetired = source.wasListed && !source.listed && time.Since(source.receivedAt) > idlePollDelay
		}
	}
	for source, streamStart := range streamStarts {
		source.watermark = max(source.watermark, streamStart)
		if source.watermark >= source.streamStart {
			source.watermark = max(source.watermark, source.streamEnd)
		}
	}
}

// planBackfill also returns, by source, the position up to which a complete answer has every event.
func (f *Feed) planBackfill() (eventlog.ReplayRequest, map[*source]clock.Time) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	now := time.Now()
	request, streamStarts := eventlog.ReplayRequest{Sources: map[string]eventlog.PositionRange{}}, map[*source]clock.Time{}
	isViewCurrent := f.membership.IsConnected()
	if !isViewCurrent { // Publishers may have joined since.
		request.Others = eventlog.PositionRange{After: f.startTime, Through: clock.MaxTime}
	}
	for name, source := range f.sources {
		if !isViewCurrent {
			request.Sources[name] = eventlog.PositionRange{} // excludes it from Others
		}
		if source.isRetired {
			continue
		}
		idle := !source.listed && (source.wasListed || isViewCurrent) ||
			source.node.DownSince != 0 && f.env.Clock.Now().Sub(source.node.DownSince) > idlePollDelay
		if source.watermark < source.streamStart || source.isSilent(now) &&
			(!idle || now.Sub(source.polledAt) > idlePollInterval) {
			source.polledAt = now
			request.Sources[name] = eventlog.PositionRange{After: source.watermark, Through: clock.MaxTime}
			if source.isSettled() {
				streamStarts[source] = source.streamStart
			}
		}
	}
	return request, streamStarts
}

// receiveBackfill delivers records even from an incomplete answer.
func (f *Feed) receiveBackfill(records []eventlog.Record, _ bool) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, found := range records {
		source := f.getSource(found.Source)
		source.advanceChain(found)
		f.deliverRecord(source, found)
	}
	return true
}

// runWriteBack stores delivered events whose publisher died or cannot reach the record nodes, so
// that the history has every event that a consumer has seen.
func (f *Feed) runWriteBack() {
	ticker := time.NewTicker(eventlog.HeartbeatInterval)
	defer ticker.Stop()
	for {
		select {
		case <-f.ctx.Done():
			return
		case <-ticker.C:
		case <-f.writeBackReady:
		}
		f.writeBack(f.ctx, writeBackDelay)
	}
}

func (f *Feed) writeBack(ctx context.Context, minAge time.Duration) {
	for {
		records := f.listUnconfirmed(minAge)
		if len(records) == 0 || f.client.Write(ctx, records) != nil {
			return // The next heartbeat repeats a failed write.
		}
		f.mutex.Lock()
		for _, stored := range records {
			delete(f.getSource(stored.Source).unconfirmed, stored.Position)
		}
		f.mutex.Unlock()
	}
}

func (f *Feed) listUnconfirmed(minAge time.Duration) (records []eventlog.Record) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, source := range f.sources {
		for _, entry := range source.unconfirmed {
			if !source.connected || time.Since(entry.receivedAt) >= minAge {
				records = append(records, entry.record)
				if len(records) == maxWriteBackSize {
					return records
				}
			}
		}
	}
	return records
}
