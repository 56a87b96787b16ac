package launcher

import (
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/alecthomas/kong"
)

// planSharedProcesses writes the flags of each hosted node to a file, and gives it the command and the process of its
// host. The file is outside the data directories, so the command works after those are deleted.
func (c *Cluster) planSharedProcesses() error {
	var hosted []*Node
	for index, member := range c.Nodes {
		spec := c.options.Nodes[index]
		if spec.HostName == "" {
			continue
		}
		path := filepath.Join(c.options.DataDir, "config", member.Name+".yaml")
		flags := member.Command[len(spec.CommandPrefix)+2:] // after the executable and "node"
		if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
			return err
		}
		if err := writePrivateJSON(path, convertFlags(flags)); err != nil { // JSON is YAML.
			return err
		}
		member.host, hosted = c.GetNode(spec.HostName), append(hosted, member)
		member.host.isHost = true
		member.host.Command = append(member.host.Command, "--with="+kong.JoinEscaped([]string{path}, ','))
	}
	for _, member := range hosted {
		host := member.host
		member.Command, member.LogPath, member.environment = slices.Clone(host.Command), host.LogPath, host.environment
		member.process = host.process
	}
	return nil
}

// convertFlags returns the --config document of flags. As on a command line, the last value of a flag counts.
func convertFlags(flags []string) map[string]string {
	document := map[string]string{}
	for _, flag := range flags {
		name, value, hasValue := strings.Cut(strings.TrimPrefix(flag, "--"), "=")
		if !hasValue {
			value = "true"
		}
		document[name] = value
	}
	return document
}
