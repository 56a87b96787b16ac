package publisher

import (
	"context"

	"github.com/cenkalti/backoff/v5"

	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/eventlog"
)

// writerCount batches are in flight at most, so an event rarely waits for the fsync of an earlier one.
const writerCount = 4

func newBackOff() *backoff.ExponentialBackOff {
	policy := backoff.NewExponentialBackOff()
	policy.InitialInterval, policy.MaxInterval = eventlog.RetryInterval, eventlog.HeartbeatInterval
	return policy
}

// runWriter puts a failed batch behind the newer events. Without a quorum every event therefore still reaches the
// members that are up, where a read can find it.
func (p *Publisher) runWriter() {
	for policy := newBackOff(); ; {
		select {
		case <-p.ctx.Done():
			return
		case <-p.writeReady:
		}
		entries, records := p.takeBatch()
		if len(entries) == 0 {
			continue
		}
		if p.client.Write(p.ctx, records) == nil {
			p.markStored(entries)
			policy.Reset()
			continue
		}
		concurrency.Sleep(p.ctx, policy.NextBackOff())
		p.mutex.Lock()
		p.unsent = append(p.unsent, entries...)
		p.mutex.Unlock()
		concurrency.SendSignal(p.writeReady)
	}
}

func (p *Publisher) takeBatch() (entries []*pendingEvent, records []eventlog.Record) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for size := 0; len(p.unsent) > 0 && size < eventlog.MaxBatchSize; {
		entry := p.unsent[0]
		p.unsent[0], p.unsent = nil, p.unsent[1:]
		for _, event := range entry.related {
			records = append(records, eventlog.Record{Event: event})
		}
		entries, records = append(entries, entry), append(records, entry.record)
		size += entry.record.EstimateSize()
	}
	if len(p.unsent) > 0 {
		concurrency.SendSignal(p.writeReady)
	}
	return entries, records
}

func (p *Publisher) markStored(entries []*pendingEvent) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, entry := range entries {
		close(entry.stored)
	}
	concurrency.SendSignal(p.outbox.changed)
	for len(p.pending) > 0 && p.pending[0].isStored() {
		oldest := &p.pending[0].record
		if oldest.Event.Type.IsResumable() {
			p.streamStart = oldest.Position
		}
		p.pendingSize -= oldest.EstimateSize()
		p.pendingGauge.Dec()
		p.pending[0], p.pending = nil, p.pending[1:]
	}
}

// detachSnapshot removes the snapshot from event and stores it in the background. It closes the returned channel
// when one record node has the snapshot, or at once when there is none or too many are pending.
func (p *Publisher) detachSnapshot(event *cluster.Event) <-chan struct{} {
	stored, size := make(chan struct{}), int64(len(event.Snapshot))
	if event.Alert == nil || size == 0 {
		close(stored)
		return stored
	}
	alert := *event.Alert
	event.Alert = &alert
	if p.pendingSnapshotSize.Add(size) > maxPendingSize {
		p.pendingSnapshotSize.Add(-size)
		alert.HasSnapshot, event.Snapshot = false, nil
		close(stored)
		return stored
	}
	alert.SnapshotNodes = p.client.ChooseSnapshotNodes()
	records := []eventlog.Record{{Event: *event}}
	event.Snapshot = nil
	go func() {
		defer p.pendingSnapshotSize.Add(-size)
		if p.writeSnapshot(p.ctx, alert.SnapshotNodes, records) {
			close(stored)
		}
	}()
	return stored
}

func (p *Publisher) writeSnapshot(ctx context.Context, names []string, records []eventlog.Record) bool {
	for policy := newBackOff(); p.client.WriteSnapshots(ctx, names, 1, records) != nil; {
		if !concurrency.Sleep(ctx, policy.NextBackOff()) {
			return false
		}
		names = p.client.ChooseSnapshotNodes()
	}
	return true
}
