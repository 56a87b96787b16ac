//go:build linux

package audit

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/stretchr/testify/assert"
)

// checkSecrets searches replies, logs and command lines for credentials, and logs for panics.
func (c *cluster) checkSecrets() {
	texts := map[string]string{}
	gateway := c.getClients()[0]
	for _, path := range []string{
		"cameras?include_removed=true&stages=true", "status", "coverage", "audit", "alerts", "tokens",
	} {
		response := gateway.sendRequest("GET", path, nil)
		assert.True(c.t, response.isSuccess(), "GET %s: %s", path, response)
		texts[path] = string(response.body)
	}
	paths, _ := filepath.Glob(filepath.Join(c.directory, "logs", "*"))
	for _, member := range c.Nodes {
		paths = append(paths, fmt.Sprintf("/proc/%d/cmdline", member.PID))
		texts[member.Name+" /metrics"] = string(client{url: member.MetricsURL}.sendRequest("GET", "/metrics", nil).body)
	}
	for _, path := range paths {
		data, _ := os.ReadFile(path)
		texts[path] = string(data)
	}
	for source, text := range texts {
		assert.False(c.t, strings.Contains(text, cameraPassword), "%s contains a camera password", source)
		assert.False(c.t, strings.Contains(text, "\ngoroutine "), "%s contains a stack trace", source)
		// `faircam up` prints the token for its user.
		assert.False(c.t, strings.Contains(text, c.Token) && filepath.Base(source) != "up.log", "%s contains the admin token",
			source)
	}
}
