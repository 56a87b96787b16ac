package launcher

import (
	"testing"

	"github.com/alecthomas/kong"
	"github.com/stretchr/testify/require"
)

func parseCounts(arguments ...string) (counts NodeCounts, err error) {
	_, err = kong.Must(&counts).Parse(arguments)
	return counts, err
}

func TestConvergedMachinesHaveOneNodeOfEachDataRoleInOneRack(t *testing.T) {
	counts, err := parseCounts("--machines=3", "--control=1", "--racks=2")
	require.NoError(t, err)
	names := map[string][]string{}
	for _, spec := range counts.BuildSpecs() {
		key := spec.Machine + "/" + spec.FailureDomain
		names[key] = append(names[key], spec.Name)
	}
	require.Equal(t, map[string][]string{
		"/rack-0":          {"control-0", "gateway-0"},
		"machine-0/rack-0": {"capture-0", "record-0", "detect-0"},
		"machine-1/rack-1": {"capture-1", "record-1", "detect-1"},
		"machine-2/rack-0": {"capture-2", "record-2", "detect-2"},
	}, names)
	require.Equal(t, 3, counts.GetRecordCount())
}

func TestMachinesFlagRejectsConflictsAndASingleMachine(t *testing.T) {
	_, err := parseCounts("--machines=3", "--record=4")
	require.ErrorContains(t, err, "--machines 3 sets the number of record nodes: omit --record")
	_, err = parseCounts("--machines=1")
	require.ErrorContains(t, err, "--machines is 1: use 2 to 500")
}
