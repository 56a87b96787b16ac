package install

import (
	"os"
	"slices"
	"strings"

	"github.com/alecthomas/kong"
	"github.com/google/renameio/v2"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/node"
)

// hostedRolesFileName lists the roles that `faircam start` runs in the capture node's process. That is not part of
// capture.yaml, so each ROLE.yaml also runs by itself under another supervisor.
const hostedRolesFileName = "hosted-roles"

// writeHostedRoles precedes the configurations. Installed nodes keep their processes.
func (o *MachineOptions) writeHostedRoles() error {
	isNew := func(role cluster.Role) bool {
		return slices.Contains(o.roles, role) && !fileExists(o.getConfigPath(role))
	}
	if !isNew(cluster.RoleCapture) || !isNew(cluster.RoleRecord) {
		return nil
	}
	var content []byte
	for _, role := range node.HostedRoles {
		if isNew(role) && !o.SeparateProcesses {
			content = append(content, role+"\n"...)
		}
	}
	return renameio.WriteFile(o.getPath(hostedRolesFileName), content, 0o644)
}

// listHostedRoles omits the roles whose configuration has been deleted.
func (l Layout) listHostedRoles() []cluster.Role {
	content, _ := os.ReadFile(l.getPath(hostedRolesFileName)) // Without it, each node has its own process.
	return slices.DeleteFunc(slices.Clone(node.HostedRoles), func(role cluster.Role) bool {
		return !slices.Contains(strings.Fields(string(content)), string(role)) || !fileExists(l.getConfigPath(role)) ||
			!fileExists(l.getConfigPath(cluster.RoleCapture))
	})
}

// buildWithValue returns the value of the capture node's --with.
func (l Layout) buildWithValue(hostedRoles []cluster.Role) string {
	var paths []string
	for _, role := range hostedRoles {
		paths = append(paths, l.getConfigPath(role))
	}
	return kong.JoinEscaped(paths, ',')
}

// getProcessRole returns the role whose unit or log is that of the node of role.
func (l Layout) getProcessRole(role cluster.Role) cluster.Role {
	if slices.Contains(l.listHostedRoles(), role) {
		return cluster.RoleCapture
	}
	return role
}

// listSharedProcessIDs returns the PIDs of the running nodes among those that are configured to share a process.
func (l Layout) listSharedProcessIDs() (processIDs []int) {
	for _, role := range append(l.listHostedRoles(), cluster.RoleCapture) {
		if config, err := loadNodeConfig(l.getConfigPath(role)); err == nil {
			if pid := config.findProcess(); pid != 0 {
				processIDs = append(processIDs, pid)
			}
		}
	}
	return processIDs
}

// planProcesses maps the role of each process to start to those of roles that it runs, and returns the hosted roles.
// Without systemd, nodes start separately while one of them is already running, as under another supervisor.
func (l Layout) planProcesses(roles []cluster.Role) (processes map[cluster.Role][]cluster.Role, hostedRoles []cluster.Role) {
	if l.usesSystemd() || len(l.listSharedProcessIDs()) == 0 {
		hostedRoles = l.listHostedRoles()
	}
	processes = map[cluster.Role][]cluster.Role{}
	for _, role := range roles {
		processRole := role
		if slices.Contains(hostedRoles, role) {
			processRole = cluster.RoleCapture
		}
		processes[processRole] = append(processes[processRole], role)
	}
	return processes, hostedRoles
}
