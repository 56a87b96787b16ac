package analysis

import (
	"github.com/faircam/faircam/internal/base/bufferpool"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/detector"
	"github.com/faircam/faircam/internal/media"
)

// outgoingAlert is an alert that waits for its snapshot.
type outgoingAlert struct {
	known *alert
	event cluster.Event
	frame analysisFrame
}

// sendAlert queues a known alert, under the dispatcher's mutex. Gateways and the event group keep one event of each ID.
func (l *Lane) sendAlert(known *alert) {
	outgoing := outgoingAlert{known, known.event, known.frame}
	outgoing.event.Alert, known.frame, known.isSent = new(*known.event.Alert), analysisFrame{}, true
	l.outbox = append(l.outbox, outgoing)
	if !l.isSending {
		l.isSending = true
		l.dispatcher.group.Go(func() {
			l.dispatcher.mutex.Lock()
			defer l.dispatcher.mutex.Unlock()
			l.flushOutbox()
		})
	}
}

// flushOutbox is called by whoever has set l.isSending, under the dispatcher's mutex. It releases that mutex while it
// publishes.
func (l *Lane) flushOutbox() {
	d := l.dispatcher
	for len(l.outbox) > 0 {
		batch := l.outbox
		l.outbox = nil
		d.mutex.Unlock()
		d.publishAlerts(batch, l.subParameters.Load(), l.mainParameters.Load())
		position := d.publisher.GetPosition()
		d.mutex.Lock()
		for _, sent := range batch {
			sent.known.position = position
		}
	}
	l.isSending = false
}

// publishAlerts encodes one snapshot for all alerts of a frame.
func (d *Dispatcher) publishAlerts(batch []outgoingAlert, sub, main *media.Parameters) {
	snapshots := map[*bufferpool.Buffer][]byte{}
	for _, next := range batch {
		data := next.frame.data
		if next.frame.isPicture && snapshots[data] == nil {
			picture, _ := detector.ParsePicture(data.Bytes) // Picture.Encode has made it.
			snapshots[data] = picture.RotateInto(new([]byte), next.event.Alert.Rotation).EncodeSnapshot(sub, main)
		}
		next.event.Snapshot = snapshots[data]
		data.Release()
		d.publisher.Publish(next.event)
	}
}
