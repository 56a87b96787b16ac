package capture

import "time"

// intake takes the segments that the segmenter finishes, and passes them through the encoder into the backlog.
type intake struct {
	*services
	assignment *assignment
	local      *localWriter
	backlog    *backlog
	contract   rateContract

	wasSynchronizedAtStart bool
	sourceStart            atomicTime // see backlogSegment; it changes only after a former URL's last segment
}

// setDeclaredRate takes the camera's bitrate_mbps.
func (i *intake) setDeclaredRate(mbps float64) {
	bytesPerSecond := mbps * 1e6 / 8
	i.contract.setRate(bytesPerSecond)
	i.backlog.creditLimit.Store(int64(computeBurstBytes(bytesPerSecond)))
}

func (i *intake) submitSegment(entry *backlogSegment) {
	i.counters.ingestBytes.Add(uint64(entry.Size))
	entry.isOverRate, entry.finishedAt = !i.contract.chargeSegment(entry.Header), i.env.Clock.Now()
	writer := i.local.getState()
	// A fenced owner's view can still show it as the owner.
	entry.isAfterFence = writer.takeoverStart == 0 && writer.acknowledgedUntil != 0 && !i.assignment.isStandby()
	entry.isRing = i.assignment.isAssigned() && writer.takeoverStart == 0 && !entry.isAfterFence
	entry.isUnsynchronized = !i.wasSynchronizedAtStart && !i.hasClusterTimes() && entry.clockStepCount == 0
	entry.sourceStart = i.sourceStart.load()
	start := entry.Start
	i.backlog.push(entry)
	i.encoder.submitSegment(entry.Header, i.assignment.getCamera().Spec.BitrateMbps*1e6/8, func() time.Duration {
		defer i.backlog.markEncoded(entry)
		i.gate.waitIfOverdue()
		body := i.backlog.retainBody(entry)
		defer body.Release()
		// A slot never waits for the spool. A node that has lost the camera, perhaps for lack of CPU, stores only the
		// part of its video that the successor lacks. A deferred segment waits for a whole round again, so that part is not deferred.
		if body == nil || !i.assignment.mustStoreFrom(start) {
			entry.isEncodingDeferred.Store(true)
			return 0
		}
		return i.encoder.encodeBody(body.Bytes)
	})
}
