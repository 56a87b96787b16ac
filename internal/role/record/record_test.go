package record

import (
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/alecthomas/kong"
	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/role/record/volume"
	"github.com/faircam/faircam/internal/testutil/nodetest"
)

func parseFlags(t *testing.T, arguments ...string) (config Config) {
	_, err := kong.Must(&config).Parse(arguments)
	require.NoError(t, err)
	return config
}

func TestFlagDefaultsEqualThePackageDefaults(t *testing.T) {
	config := parseFlags(t)
	require.NoError(t, config.validate())
	require.Equal(t, volume.DefaultCommitInterval, config.CommitInterval)
}

func TestInvalidFlagsAreNamedInTheError(t *testing.T) {
	env, regularFile := nodetest.NewEnv(t, "record-0", cluster.RoleRecord), filepath.Join(t.TempDir(), "file")
	require.NoError(t, os.WriteFile(regularFile, nil, 0o600))
	for flag, value := range map[string]string{
		"--disk": regularFile, "--disk-quota": "40kB", "--commit-interval": "1s",
		"--scrub-period": "1ms", "--repair-delay": "-1s", "--repair-rate": "50kB",
	} {
		require.ErrorContains(t, Run(t.Context(), env, parseFlags(t, flag+"="+value)), flag+" ")
	}
}

func TestReportSumsDisksAndRaisesOneAlarmPerCondition(t *testing.T) {
	report := summarizeDisks([]volume.DiskStatus{
		{Directory: "/a", UsedBytes: 1, LimitBytes: 10, OldestVideo: 7, CommitLatency: time.Millisecond},
		{
			Directory: "/b", UsedBytes: 2, LimitBytes: 10, IsSlow: true,
			Failure: &fs.PathError{Op: "sync", Path: "/b/1.volume", Err: syscall.EIO},
		},
		{Directory: "/c", UsedBytes: 4, LimitBytes: 10, OldestVideo: 5, HeldBytes: 3, CommitLatency: time.Second},
	})
	require.Equal(t, cluster.RecordReport{
		UsedBytes: 7, CapacityBytes: 30, HeldBytes: 3, OldestVideo: 5, SyncLatency: time.Second,
		Alarms: []string{"disk /b has failed (input/output error): check or replace the disk"},
	}, report)
}
