package emulation

import (
	"fmt"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestMain(m *testing.M) {
	if err := Isolate(); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
	os.Exit(m.Run())
}

func TestDisconnectedMachineSendsNoFINAndNoReset(t *testing.T) {
	network, err := NewNetwork("")
	require.NoError(t, err)
	machine, err := network.AddMachine(t.Name())
	require.NoError(t, err)
	listener, err := net.Listen("tcp", RouterHost+":0")
	require.NoError(t, err)
	defer listener.Close()
	inner, err := machine.DialContext(t.Context(), "tcp", listener.Addr().String())
	require.NoError(t, err)
	outer, err := listener.Accept()
	require.NoError(t, err)
	defer outer.Close()
	dialClosedPort := func(port string, timeout time.Duration) error {
		_, err := net.DialTimeout("tcp", machine.Host+":"+port, timeout)
		return err
	}
	const silence = 300 * time.Millisecond

	require.NoError(t, machine.Disconnect([]string{machine.Host + ":2"}))
	require.NoError(t, inner.Close())
	require.NoError(t, outer.SetReadDeadline(time.Now().Add(silence)))
	_, err = outer.Read(make([]byte, 1))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	require.ErrorContains(t, dialClosedPort("1", silence), "timeout")
	require.ErrorContains(t, dialClosedPort("2", time.Minute), "refused")

	require.NoError(t, machine.Reconnect())
	require.ErrorContains(t, dialClosedPort("1", time.Minute), "refused")
}
