package output

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/testutil/clocktest"
)

const restartDuration = 10 * time.Second

// sheddingReceiver handles concurrencyLimit requests at once, and answers others with 503 after replyDelay.
type sheddingReceiver struct {
	concurrencyLimit    int
	latency, replyDelay time.Duration
	// restartTimes are when it begins to give that reply to every request, for restartDuration.
	restartTimes []time.Duration
}

// requireDelivery queues a backlog with which each camera occupies the receiver for two minutes.
func (r sheddingReceiver) requireDelivery(t *testing.T, cameraCount int) {
	clocktest.Run(t, func(t *testing.T) {
		slots, start := make(chan struct{}, r.concurrencyLimit), time.Now()
		receiver := startReceiver(t, func(context.Context, string) error {
			for _, restartTime := range r.restartTimes {
				if elapsed := time.Since(start) - restartTime; elapsed >= 0 && elapsed < restartDuration {
					return errors.New("HTTP 503")
				}
			}
			select {
			case slots <- struct{}{}:
				time.Sleep(r.latency)
				<-slots
				return nil
			default:
				time.Sleep(r.replyDelay)
				return errors.New("HTTP 503")
			}
		})
		messageCount := int(2 * time.Minute / r.latency)
		for index := range cameraCount {
			for number := range messageCount {
				receiver.addMessage(&cluster.Event{Camera: fmt.Sprint(index), ID: fmt.Sprint(number)}, func() {})
			}
			time.Sleep(time.Millisecond)
		}
		receiver.wait()
		receiver.stop()
		require.Zero(t, receiver.refusedCount, "%+v", r)
		require.Equal(t, cameraCount*messageCount, receiver.countDelivered(), "%+v", r)
	})
}

func TestBacklogOfAReceiverThatShedsLoadIsDelivered(t *testing.T) {
	for _, receiver := range []sheddingReceiver{
		{1, 500 * time.Millisecond, time.Millisecond, nil},
		{1, 1500 * time.Millisecond, time.Millisecond, nil},
		{4, 2 * time.Second, time.Millisecond, nil},
		{1, 3 * time.Second, 2 * time.Second, nil},
		{1, 1200 * time.Millisecond, time.Millisecond, []time.Duration{80 * time.Second, 110 * time.Second}},
	} {
		receiver.requireDelivery(t, 10)
	}
}
