package main

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/cli/launcher"
	"github.com/faircam/faircam/internal/testutil/clitest"
)

func TestNodeTakesFlagsThenEnvironmentThenYAML(t *testing.T) {
	t.Parallel()
	started, admin := clitest.StartCluster(t, launcher.Options{})
	detector := started.GetNode("detect-0")
	detector.Kill()
	var environment []string
	file := "\uFEFFmachine: from-yaml\r\n"
	for _, flag := range detector.Command[2:] {
		name, value, _ := strings.Cut(strings.TrimPrefix(flag, "--"), "=")
		name = strings.ReplaceAll(name, "-", "_")
		if name != "machine" {
			environment, file = append(environment, "FAIRCAM_"+strings.ToUpper(name)+"="+value),
				file+fmt.Sprintf("%s: %q\r\n", name, value)
		}
	}
	admin.WriteFile("node.yaml", file)
	for _, test := range []struct {
		expectedMachine        string
		environment, arguments []string
	}{
		{"from-yaml", nil, []string{"node", "--config", "node.yaml"}},
		{"from-environment", append(environment, "FAIRCAM_MACHINE=from-environment"), []string{"node"}},
		{"overrides-yaml", []string{"FAIRCAM_CONFIG=node.yaml", "FAIRCAM_MACHINE=overrides-yaml"}, []string{"node"}},
		{
			"from-flag", []string{"FAIRCAM_MACHINE=ignored"}, []string{
				"node", "--config", "node.yaml", "--machine", "from-flag",
			},
		},
	} {
		stop := admin.WithEnvironment(test.environment...).Start(test.expectedMachine+".log", test.arguments...)
		waitForNode(t, admin, detector.Name, func(node api.Node) bool {
			return node.Alive && node.Machine == test.expectedMachine
		})
		stop()
	}
	admin.WriteFile("node.yaml", file+"wokers: 2\n")
	require.Regexp(t, `line \d+ has the unknown key "wokers"`, admin.RunFailing("node", "--config", "node.yaml"))
}
