package deploy_test

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cli/launcher"
	"github.com/faircam/faircam/internal/testutil/clitest"
	"github.com/faircam/faircam/internal/testutil/mediatest"
)

func runProgram(t *testing.T, name string, arguments ...string) string {
	t.Helper()
	mediatest.RequireProgram(t, name)
	output, err := exec.Command(name, arguments...).CombinedOutput()
	require.NoError(t, err, "%s", output)
	return string(output)
}

func readFile(t *testing.T, path string) string {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return string(content)
}

func TestAlertRulesPassPromtool(t *testing.T) {
	runProgram(t, "promtool", "check", "config", "prometheus/prometheus.yaml")
	runProgram(t, "promtool", "test", "rules", "prometheus/alerts_test.yaml")
	for _, name := range regexp.MustCompile(`Faircam\w+`).FindAllString(readFile(t, "prometheus/alerts.yaml"), -1) {
		assert.Contains(t, readFile(t, "prometheus/alerts_test.yaml"), "alertname: "+name)
	}
}

func TestDashboardQueriesAreValidPromQL(t *testing.T) {
	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	require.NoError(t, json.Unmarshal([]byte(readFile(t, "grafana/faircam.json")), &dashboard))
	rules, path := []byte("groups:\n- name: dashboard\n  rules:\n"), filepath.Join(t.TempDir(), "rules.yaml")
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			rules = fmt.Appendf(rules, "  - {record: query%d, expr: %q}\n", len(rules),
				strings.ReplaceAll(target.Expr, "$__rate_interval", "1m"))
		}
	}
	require.NoError(t, os.WriteFile(path, rules, 0o600))
	require.Regexp(t, `\d\d rules found`, runProgram(t, "promtool", "check", "rules", path))
}

func TestEveryMetricInUseExistsOnARunningCluster(t *testing.T) {
	t.Parallel()
	started, admin := clitest.StartCluster(t, launcher.Options{})
	receiver := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	defer receiver.Close()
	admin.Run("output", "add", "dispatch", receiver.URL)
	admin.AddCameras("Harbor")
	admin.WaitForVideo(3 * time.Second)
	var exposed strings.Builder
	for _, node := range started.Nodes {
		response, err := http.Get(node.MetricsURL + "/metrics")
		require.NoError(t, err)
		_, err = io.Copy(&exposed, response.Body)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
	}
	names := regexp.MustCompile(`(faircam|process)_\w+[a-z]\b`).FindAllString(readFile(t, "prometheus/alerts.yaml")+
		readFile(t, "grafana/faircam.json"), -1)
	require.Greater(t, len(names), 30)
	for _, name := range names {
		assert.True(t, regexp.MustCompile(`\n`+name+`[ {]`).MatchString(exposed.String()), "no node exposes %s", name)
	}
}
