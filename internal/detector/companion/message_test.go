package companion

import (
	"bytes"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/faircam/faircam/internal/base/subprocess"
)

func connectEndpoints(t *testing.T) (node, companion *endpoint) {
	memory, err := subprocess.CreateMemoryFile(2 * maxPartSize)
	require.NoError(t, err)
	defer memory.Close()
	node, companion = &endpoint{}, &endpoint{}
	for sender, receiver := range map[*endpoint]*endpoint{node: companion, companion: node} {
		receiver.input, sender.output, err = os.Pipe()
		require.NoError(t, err)
		require.NoError(t, sender.mapMemory(int(memory.Fd()), sender == companion))
		t.Cleanup(func() { _, _, _ = receiver.input.Close(), sender.output.Close(), unix.Munmap(sender.memory) })
	}
	return node, companion
}

func TestMessagesOfAnySizeArriveInBothDirections(t *testing.T) {
	sender, receiver := connectEndpoints(t)
	// The largest header exceeds a pipe's capacity.
	for index, size := range []int{0, 1, 300_000, 7, 300_000, 5000} {
		header, payload := strings.Repeat("h", size), bytes.Repeat([]byte{byte(index)}, 3*size)
		var writing errgroup.Group
		writing.Go(func() error { return sender.writeMessage(header, payload) })
		var receivedHeader string
		receivedPayload, err := receiver.readMessage(&receivedHeader)
		require.NoError(t, err)
		require.NoError(t, writing.Wait())
		require.Equal(t, header, receivedHeader)
		require.True(t, bytes.Equal(payload, receivedPayload), "message %d", index)
		sender, receiver = receiver, sender
	}
}

func TestInvalidMessageIsRefused(t *testing.T) {
	node, companion := connectEndpoints(t)
	require.ErrorContains(t, node.writeMessage("", make([]byte, maxPartSize+1)), "payload has 33554433 bytes")
	for _, prefix := range [][]byte{
		{0, 0, 0, protocolVersion + 1, 0, 0, 0, 0, 0, 0, 0, 0},
		{0, 0, 0, protocolVersion, 0, 0, 0, 0, 0xff, 0, 0, 0},
	} {
		_, err := companion.output.Write(prefix)
		require.NoError(t, err)
		_, err = node.readMessage(new(string))
		require.ErrorContains(t, err, "of one release")
	}
}
