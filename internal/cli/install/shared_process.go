package install

import (
	"path/filepath"
	"slices"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/node"
)

// withFlag is the key of a capture node's configuration that lists the configurations of the nodes in its process.
const withFlag = "with"

// chooseHostedRoles returns the roles that a new capture node runs in its process. Installed nodes keep their processes.
func (o *MachineOptions) chooseHostedRoles() []cluster.Role {
	isNew := func(role cluster.Role) bool {
		return slices.Contains(o.roles, role) && !fileExists(o.getConfigPath(role))
	}
	if o.SeparateProcesses || !isNew(cluster.RoleCapture) || !isNew(cluster.RoleRecord) {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(node.HostedRoles), func(role cluster.Role) bool { return !isNew(role) })
}

// getProcessRole returns the role whose unit or background process runs the node of role.
func (l Layout) getProcessRole(role cluster.Role) cluster.Role {
	capture, _ := loadNodeConfig(l.getConfigPath(cluster.RoleCapture)) // It hosts nothing if it cannot start.
	if slices.ContainsFunc(capture.listValues(withFlag), func(path string) bool {
		return filepath.Base(path) == filepath.Base(l.getConfigPath(role))
	}) {
		return cluster.RoleCapture
	}
	return role
}

// groupByProcess maps the role of each process to those of roles that it runs.
func (l Layout) groupByProcess(roles []cluster.Role) map[cluster.Role][]cluster.Role {
	groups := map[cluster.Role][]cluster.Role{}
	for _, role := range roles {
		processRole := l.getProcessRole(role)
		groups[processRole] = append(groups[processRole], role)
	}
	return groups
}

// findProcess returns the PID of the process that is configured to run role, or zero. Its nodes release their locks one by one.
func (l Layout) findProcess(role cluster.Role) int {
	for _, member := range l.groupByProcess(l.listRoles())[l.getProcessRole(role)] {
		if config, err := loadNodeConfig(l.getConfigPath(member)); err == nil {
			if pid := config.findProcess(); pid != 0 {
				return pid
			}
		}
	}
	return 0
}
