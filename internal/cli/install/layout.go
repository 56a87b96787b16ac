// Package install sets up a real machine: `faircam init`, `join` and the commands that act on the
// files which they write. It writes one credentials file and one YAML configuration per role, and
// runs `faircam node --config` for each under systemd or in the background.
package install

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/enrollment"
	"github.com/faircam/faircam/internal/cluster/pki"
)

const (
	systemConfigDirectory = "/etc/faircam"
	systemDataDirectory   = "/var/lib/faircam"
)

// Layout says where a machine's files are.
type Layout struct {
	Directory string `type:"path" placeholder:"DIR" help:"Keep the configuration, data and logs in DIR and run the nodes in the background, which needs neither root nor systemd. Default: /etc/faircam and /var/lib/faircam, with systemd units."`
}

func (l Layout) isSystem() bool { return l.Directory == "" }

// getPath returns the path of a file in the configuration directory.
func (l Layout) getPath(name string) string {
	if l.isSystem() {
		return filepath.Join(systemConfigDirectory, name)
	}
	return filepath.Join(l.Directory, name)
}

func (l Layout) getDataRoot() string {
	if l.isSystem() {
		return systemDataDirectory
	}
	return l.Directory
}

func (l Layout) getConfigPath(role cluster.Role) string { return l.getPath(string(role) + ".yaml") }

func (l Layout) getCredentialsPath(role cluster.Role) string {
	return l.getPath(string(role) + ".credentials.json")
}

func (l Layout) getLogPath(role cluster.Role) string {
	return filepath.Join(l.getDataRoot(), string(l.getProcessRole(role))+".log")
}

// listRoles returns the roles that have a configuration, in start order.
func (l Layout) listRoles() []cluster.Role {
	return slices.DeleteFunc(slices.Clone(enrollment.AllRoles), func(role cluster.Role) bool {
		return !fileExists(l.getConfigPath(role))
	})
}

// selectRoles returns the requested roles in start order, or all installed ones when none is requested.
func (l Layout) selectRoles(requested []cluster.Role) ([]cluster.Role, error) {
	installed := l.listRoles()
	if len(installed) == 0 {
		return nil, fmt.Errorf(
			"%s has no node configuration: run `faircam init` or `faircam join` first, or give their --directory", l.getPath(""))
	}
	for _, role := range requested {
		if !slices.Contains(installed, role) {
			return nil, fmt.Errorf("role %q is not installed in %s: choose from %v", role, l.getPath(""), installed)
		}
	}
	return slices.DeleteFunc(installed, func(role cluster.Role) bool {
		return len(requested) > 0 && !slices.Contains(requested, role)
	}), nil
}

// loadControlNode returns the configuration and the credentials of this machine's control node.
func (l Layout) loadControlNode() (nodeConfig, *pki.Credentials, error) {
	config, err := loadNodeConfig(l.getConfigPath(cluster.RoleControl))
	if err != nil {
		return nil, nil, fmt.Errorf("run this command on a control machine, as root or with its --directory: %w", err)
	}
	credentials, err := pki.LoadCredentials(config.getValue("credentials"))
	if err == nil && credentials.Authority == nil {
		err = fmt.Errorf("%s are not the credentials of a control node", config.getValue("credentials"))
	}
	return config, credentials, err
}

func fileExists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}
