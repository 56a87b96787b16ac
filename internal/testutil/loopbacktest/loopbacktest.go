// Package loopbacktest reserves loopback addresses for tests.
package loopbacktest

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/loopback"
)

// ReserveAddress returns a free loopback address that stays reserved until the test ends.
func ReserveAddress(t testing.TB) string {
	t.Helper()
	reservations := &loopback.Reservations{}
	t.Cleanup(reservations.Release)
	address, err := reservations.Reserve("")
	require.NoError(t, err)
	return address
}
