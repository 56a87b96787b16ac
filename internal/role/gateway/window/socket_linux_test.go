package window

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStalledClientLeavesLittleInTheSocket(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	client, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer client.Close()
	server, err := listener.Accept()
	require.NoError(t, err)
	defer server.Close()

	flow, writtenSize := NewSender().OpenFlow(server), 0
	defer flow.Close()
	for isBlocked := false; !isBlocked; {
		request := flow.Request(ChunkSize)
		select {
		case <-request.Granted:
			_, err := server.Write(make([]byte, request.Size))
			require.NoError(t, err)
			request.Finish()
			writtenSize += request.Size
		case <-time.After(5 * probeInterval):
			isBlocked = true
		}
	}
	state := newSocket(server).GetState()
	require.EqualValues(t, writtenSize, state.AcknowledgedSize+state.InFlightSize+state.UnsentSize)
	require.LessOrEqual(t, state.UnsentSize, int64(ChunkSize), "an alert would wait behind these bytes")
}
