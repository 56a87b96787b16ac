package emulation

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/testutil/clocktest"
)

// startDirection returns the two ends of one direction of a connection over link.
func startDirection(t *testing.T, link *WideAreaLink) (sender, receiver net.Conn) {
	sender, input := net.Pipe()
	output, receiver := net.Pipe()
	go link.relayBytes(0, input, output)
	t.Cleanup(func() {
		link.Close()
		_, _ = sender.Close(), receiver.Close()
	})
	return sender, receiver
}

func timeTransfer(t *testing.T, sender, receiver net.Conn, size int) time.Duration {
	startTime := time.Now()
	go func() { _, _ = sender.Write(make([]byte, size)) }()
	_, err := io.ReadFull(receiver, make([]byte, size))
	require.NoError(t, err)
	return time.Since(startTime)
}

func TestLinkAddsItsDelayOnceAndSharesItsRate(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		link := NewWideAreaLink(20*time.Millisecond, 100)
		link.SetRate("thin", 8)
		bulkSender, bulkReceiver := startDirection(t, link)
		sender, receiver := startDirection(t, link)
		require.InDelta(t, 1.02, timeTransfer(t, bulkSender, bulkReceiver, 1e6).Seconds(), 0.001)

		bulkTimes := make(chan time.Duration)
		go func() { bulkTimes <- timeTransfer(t, bulkSender, bulkReceiver, 1e6) }()
		require.InDelta(t, 0.22, timeTransfer(t, sender, receiver, 1e5).Seconds(), 0.005)
		require.InDelta(t, 1.12, (<-bulkTimes).Seconds(), 0.001)
	})
}

func TestCutHoldsBytesAndACloseUntilARetransmission(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		link := NewWideAreaLink(20*time.Millisecond, 0)
		sender, receiver := startDirection(t, link)
		time.AfterFunc(2*time.Second, link.Cut())
		require.Equal(t, (200+400+800+1600+20)*time.Millisecond, timeTransfer(t, sender, receiver, 1))

		time.AfterFunc(time.Second, link.Cut())
		closedAt := time.Now()
		require.NoError(t, sender.Close())
		_, err := receiver.Read(make([]byte, 1))
		require.ErrorIs(t, err, io.EOF)
		require.Greater(t, time.Since(closedAt), time.Second)
	})
}
