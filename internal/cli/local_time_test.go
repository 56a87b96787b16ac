package cli

import (
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLocalTimeMustExistExactlyOnce(t *testing.T) {
	for _, test := range []struct{ zone, text, expected string }{
		{"Europe/Berlin", "2027-03-28 02:30", "does not exist"},
		{"America/New_York", "2027-03-14 02:30", "does not exist"},
		{"America/Havana", "2027-03-14", "does not exist"},
		{"Australia/Lord_Howe", "2027-04-04 01:45", "occurs twice"},
		{"Antarctica/Troll", "2027-10-31 01:30", "occurs twice"},
	} {
		location, err := time.LoadLocation(test.zone)
		require.NoError(t, err)
		_, err = parseTime(test.text, time.Now().In(location))
		require.ErrorContains(t, err, test.expected, test.zone)
		parsed, err := parseTime(test.text[:len(time.DateOnly)]+" 12:00", time.Now().In(location))
		require.NoError(t, err)
		require.Equal(t, 12, parsed.In(location).Hour())
	}
}

// The process reads TZ once, so the test repeats itself in a child process.
func TestUnknownTimeZoneIsRefused(t *testing.T) {
	if os.Getenv("TZ") == "JST-9" {
		_, err := parseTime("2027-01-08 09:30", time.Now())
		require.ErrorContains(t, err, `TZ="JST-9"`)
		return
	}
	child := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), "TZ=JST-9")
	output, err := child.CombinedOutput()
	require.NoError(t, err, "%s", output)
}
