package transport

import (
	"bytes"
	"context"
	"encoding/binary"
	"runtime"
	"sync"

	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/cluster/rpc"
	"github.com/faircam/faircam/internal/media/segment"
)

const (
	maxQueuedMessages = 1 << 15
	batchSize         = 64 << 10
)

// outgoing is a queued message. onSent may be nil; it runs once the message is sent or dropped.
type outgoing[T any] struct {
	message message[T]
	segment segment.Segment
	onSent  func()
}

func (o *outgoing[T]) finish() {
	o.segment.Body.Release()
	if o.onSent != nil {
		o.onSent()
	}
}

// sendQueue lets any goroutine send on a connection without blocking.
type sendQueue[T any] struct {
	ready    chan struct{}
	mutex    sync.Mutex
	items    []outgoing[T]
	isClosed bool
}

func newSendQueue[T any]() *sendQueue[T] { return &sendQueue[T]{ready: make(chan struct{}, 1)} }

// tryPush returns false, and leaves item to the caller, when the queue is closed or full.
func (q *sendQueue[T]) tryPush(item outgoing[T]) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.isClosed || len(q.items) >= maxQueuedMessages {
		return false
	}
	q.items = append(q.items, item)
	concurrency.SendSignal(q.ready)
	return true
}

// sendItems writes queued items to conn until ctx ends or a write fails.
func (q *sendQueue[T]) sendItems(ctx context.Context, conn *rpc.FrameConn) (err error) {
	var batch []outgoing[T]
	var encoded bytes.Buffer
	for err == nil {
		select {
		case <-q.ready:
		case <-ctx.Done():
			return ctx.Err()
		}
		// Go runs a woken goroutine next. Yielding lets the other runnable producers join the batch.
		runtime.Gosched()
		q.mutex.Lock()
		batch, q.items = q.items, batch[:0]
		q.mutex.Unlock()
		for index := range batch {
			if err == nil {
				err = writeItem(conn, &encoded, &batch[index], index == len(batch)-1)
			}
			batch[index].finish()
		}
		if clear(batch); encoded.Cap() > batchSize {
			encoded = bytes.Buffer{}
		}
	}
	return err
}

// writeItem adds item to the frame in encoded, and sends the frame unless another item can follow.
func writeItem[T any](conn *rpc.FrameConn, encoded *bytes.Buffer, item *outgoing[T], isLast bool) error {
	if encoded.Len() == 0 {
		encoded.Write(make([]byte, sizeFieldLength))
	}
	if err := encodeMessage(encoded, &item.message); err != nil {
		return err
	}
	if item.segment.Body == nil && !isLast && encoded.Len() < batchSize {
		return nil
	}
	defer encoded.Reset()
	binary.BigEndian.PutUint32(encoded.Bytes(), uint32(encoded.Len()-sizeFieldLength))
	if item.segment.Body == nil {
		return conn.WriteFrame(frameWithoutSegment, encoded.Bytes())
	}
	payload := segment.AppendHeader(encoded.Bytes(), item.segment.Header)
	if item.segment.Encrypted {
		return conn.WriteFrameWithCiphertext(frameWithSegment, payload, item.segment.Body)
	}
	return conn.WriteFrame(frameWithSegment, payload, item.segment.Body.Bytes)
}

// close drops the queued items and refuses further ones.
func (q *sendQueue[T]) close() {
	q.mutex.Lock()
	items := q.items
	q.items, q.isClosed = nil, true
	q.mutex.Unlock()
	for index := range items {
		items[index].finish()
	}
}
