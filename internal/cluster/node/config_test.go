package node

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSizeWithACommaIsRefused(t *testing.T) {
	var size ByteSize
	require.ErrorContains(t, size.UnmarshalText([]byte("1,5GB")), "decimal point")
	require.NoError(t, size.UnmarshalText([]byte("1.5GB")))
	require.EqualValues(t, 1_500_000_000, size)
}
