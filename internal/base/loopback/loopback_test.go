package loopback

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

func reserveAddress(t *testing.T, preferred string) (string, *Reservations) {
	reservations := &Reservations{}
	t.Cleanup(reservations.Release)
	address, err := reservations.Reserve(preferred)
	require.NoError(t, err)
	return address, reservations
}

func TestAddressIsExclusiveUntilReleased(t *testing.T) {
	reserved, reservations := reserveAddress(t, "")
	address, _ := reserveAddress(t, reserved)
	require.NotEqual(t, reserved, address)

	reservations.Release()
	address, _ = reserveAddress(t, reserved)
	require.Equal(t, reserved, address)
}

func TestAddressWithListenerIsNotReserved(t *testing.T) {
	bound, reservations := reserveAddress(t, "")
	listener, err := net.Listen("tcp", bound)
	require.NoError(t, err)
	defer listener.Close()
	reservations.Release()

	address, _ := reserveAddress(t, bound)
	require.NotEqual(t, bound, address)
}
