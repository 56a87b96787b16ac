package cli

import (
	"testing"
	"time"
	_ "time/tzdata"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/api"
)

func TestParseTime(t *testing.T) {
	location, err := time.LoadLocation("Europe/Berlin")
	require.NoError(t, err)
	now := time.Date(2027, 1, 8, 12, 0, 0, 0, location)
	for text, expected := range map[string]string{
		"now": "2027-01-08T11:00:00Z", "90m ago": "2027-01-08T09:30:00Z", "-2d": "2027-01-06T11:00:00Z",
		"2027-01-08":       "2027-01-07T23:00:00Z",
		"2027-01-08 09:30": "2027-01-08T08:30:00Z", "2027-01-08t09:30:01.25+08:00": "2027-01-08T01:30:01.25Z",
		"2027-01-08T09:30Z": "2027-01-08T09:30:00Z",
	} {
		parsed, err := parseTime(text, now)
		require.NoError(t, err, text)
		require.Equal(t, expected, parsed.UTC().Format(time.RFC3339Nano), text)
	}
	for text, expected := range map[string]string{
		"01/02/2027": "is not a time", "10": "is not a time", "": "is not a time", "2026-10-25 02:30": "occurs twice",
	} {
		_, err := parseTime(text, now)
		require.ErrorContains(t, err, expected, text)
	}
}

func TestDescribeRepair(t *testing.T) {
	require.Equal(t, "25% done, 3.0 TB to copy at 500 MB/s, 1h40m0s left; 2.0 TB has one copy",
		describeRepair(api.Repair{
			SingleCopyBytes: 2e12, PendingBytes: 3e12, CopiedBytes: 1e12, BytesPerSecond: 5e8, RemainingSeconds: 6000,
		}))
	require.Contains(t, describeRepair(api.Repair{SingleCopyBytes: 1e6}), "time left unknown; 1.0 MB has one copy")
}
