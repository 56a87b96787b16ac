package output

// healthOrder keeps the order of the health events that name one camera. An event of several cameras is in none of
// their queues, where it would make their alerts wait for each other. So an event enters its queue only when the earlier
// events of its cameras are in that queue or have finished. The dispatcher's mutex guards it.
type healthOrder struct {
	// latest has the last unfinished event of each camera.
	latest  map[healthKey]*healthEntry
	enqueue func(pendingMessage)
}

// healthKey separates retried refusals from new events, which do not wait for them.
type healthKey struct {
	camera    string
	isRefusal bool
}

type healthEntry struct {
	message pendingMessage
	cameras []string
	// waitCount is the number of times that this entry is still among the successors of another.
	waitCount int
	// sameQueueSuccessors wait until this entry is in its queue, and otherQueueSuccessors until it has finished.
	sameQueueSuccessors, otherQueueSuccessors []*healthEntry
}

// addMessage calls enqueue for message now, or once it no longer waits for an event of one of cameras.
func (o *healthOrder) addMessage(message pendingMessage, cameras []string) {
	entry := &healthEntry{message: message, cameras: cameras, waitCount: 1}
	entry.message.healthEntry = entry
	for _, camera := range cameras {
		key := healthKey{camera, message.isRefusal}
		switch previous := o.latest[key]; {
		case previous == nil || previous == entry:
		case getQueueKey(previous.message.event) != getQueueKey(message.event):
			previous.otherQueueSuccessors = append(previous.otherQueueSuccessors, entry)
			entry.waitCount++
		case previous.waitCount > 0:
			previous.sameQueueSuccessors = append(previous.sameQueueSuccessors, entry)
			entry.waitCount++
		}
		o.latest[key] = entry
	}
	o.releaseEntries([]*healthEntry{entry})
}

// removeEntry is called when the message of entry has left its queue.
func (o *healthOrder) removeEntry(entry *healthEntry) {
	for _, camera := range entry.cameras {
		if key := (healthKey{camera, entry.message.isRefusal}); o.latest[key] == entry {
			delete(o.latest, key)
		}
	}
	o.releaseEntries(entry.otherQueueSuccessors)
}

func (o *healthOrder) releaseEntries(entries []*healthEntry) {
	for _, entry := range entries {
		if entry.waitCount--; entry.waitCount == 0 {
			o.enqueue(entry.message)
			o.releaseEntries(entry.sameQueueSuccessors)
		}
	}
}
