package plan

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/alecthomas/kong"
	"github.com/stretchr/testify/require"
)

func parseCommand(t *testing.T, arguments string) *Command {
	command := &Command{}
	_, err := kong.Must(command).Parse(strings.Fields(arguments))
	require.NoError(t, err)
	return command
}

func computePlan(t *testing.T, arguments string) Result {
	result, err := parseCommand(t, arguments).computeResult()
	require.NoError(t, err, arguments)
	return result
}

// The bounds use only the documented rules: two shards in each remaining rack, a margin of 2.5%, a quota of 90%, and 95%
// of that without the largest rack.
func TestRecordMachinesHoldVideoAndParityWithoutTheLargestRack(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 4 {
		counts, days, racks := [2]int{3000 + random.IntN(6000), 50 + random.IntN(500)}, 7+random.IntN(24), 4+random.IntN(10)
		arguments := fmt.Sprintf("--cameras %d,%d --retention %dd,90d --racks %d", counts[0], counts[1], days, racks)
		machines := computePlan(t, arguments).RecordMachines
		factor := 1.025 + 2/float64(min(10, 2*(racks-1)-2))
		neededBytes := factor * 500e3 * (24 * time.Hour).Seconds() * float64(counts[0]*days+counts[1]*90)
		getUsableBytes := func(count int) float64 { return float64(count-(count+racks-1)/racks) * 12 * 7.6e12 * 0.9 * 0.95 }
		require.GreaterOrEqual(t, getUsableBytes(machines), neededBytes, arguments)
		require.Less(t, getUsableBytes(machines-1), 1.02*neededBytes, arguments)
	}
}

func TestParityCutsTheMetroTo65MachinesUnlessItHasThreeRacks(t *testing.T) {
	require.Equal(t, 65, computePlan(t, "--cameras 6000 --retention 14d --racks 12").RecordMachines)
	require.Equal(t, 144, computePlan(t, "--cameras 6000 --retention 14d --racks 3").RecordMachines, "two racks need two copies")
}

func TestTotalHasEnoughCoresWithoutTheLargestRack(t *testing.T) {
	for _, camerasPerCore := range []float64{4, 8.5, 18, 40} {
		result := computePlan(t, fmt.Sprint("--cameras 6000 --retention 14d --racks 12 --cameras-per-core ", camerasPerCore))
		getCameraCapacity := func(count int) float64 { return float64(count-(count+11)/12) * 8 * camerasPerCore }
		require.GreaterOrEqual(t, getCameraCapacity(result.DetectMachines), 6000.0)
		require.Less(t, getCameraCapacity(result.DetectMachines-1), 6000.0)
		require.Equal(t, max(result.DetectMachines, result.RecordMachines)+3, result.Machines)
	}
}

func TestSmallPlanSurvivesAFailure(t *testing.T) {
	require.Equal(t, 3, computePlan(t, "--cameras 1 --retention 1d").RecordMachines)
	require.Equal(t, 4, computePlan(t, "--cameras 1 --retention 1d --racks 2").RecordMachines)
	result := computePlan(t, "--cameras 3000 --retention 1h --disks 1 --cores 5")
	require.Equal(t, "disk_bandwidth", result.Roles[0].Resource)
	require.Equal(t, 35, result.DetectMachines)
}

func TestInvalidPlanNamesItsFlag(t *testing.T) {
	for arguments, expected := range map[string]string{
		"--cameras 0 --retention 1d":                         "--cameras is 0",
		"--cameras 40000,40000 --retention 1d":               "the sum of --cameras is 80000",
		"--cameras 1,2,3 --retention 1d,2d":                  "--retention has 2 values",
		"--cameras 5,700 --retention 14d":                    "thousands separator",
		"--cameras 100 --retention 1d --network-mbps 1":      "exceeds the capture_network",
		"--cameras 1 --retention 1d --cameras-per-core 0":    "--cameras-per-core is 0",
		"--cameras 1 --retention 0":                          "give a duration",
		"--cameras 1 --retention 1d --bitrate-mbps NaN":      "--bitrate-mbps is NaN",
		"--cameras 50000 --retention 3000d --disk-size 10GB": "disk_space needs more than",
	} {
		_, err := parseCommand(t, arguments).computeResult()
		require.ErrorContains(t, err, expected, arguments)
	}
}
