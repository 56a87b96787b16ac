package install

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/google/renameio/v2"

	"github.com/faircam/faircam/deploy"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/enrollment"
	"github.com/faircam/faircam/internal/cluster/node"
)

const (
	packagedExecutable = "/usr/bin/faircam"
	packagedUnitPath   = "/usr/lib/systemd/system/" + unitTemplateName
	unitTemplateName   = "faircam@.service"
	unitDirectory      = "/etc/systemd/system"

	// captureOrdering makes a machine that shuts down stop its capture node first, which needs the
	// others to hand over its cameras.
	captureOrdering = "[Unit]\nAfter=faircam@control.service faircam@record.service\n"
	// hostedUnit keeps the unit of a node that runs in the capture node's process from taking that node's lock.
	hostedUnit = "[Unit]\nDescription=faircam %i node, which runs in faircam@capture.service\nRefuseManualStart=yes\n"
)

// usesSystemd makes the test that sd_booted(3) documents.
func (l Layout) usesSystemd() bool { return l.isSystem() && fileExists("/run/systemd/system") }

func getUnitName(role cluster.Role) string { return "faircam@" + string(role) + ".service" }

// buildUnitFiles returns the content of the files that belong in unitDirectory, by relative path.
func (l Layout) buildUnitFiles(executable string, hostedRoles ...cluster.Role) map[string]string {
	files := map[string]string{getUnitName(cluster.RoleCapture) + ".d/ordering.conf": captureOrdering}
	for _, role := range enrollment.AllRoles {
		files[getUnitName(role)+".d/timer-slack.conf"] = fmt.Sprintf("[Service]\nTimerSlackNSec=%d\n", node.GetTimerSlack(role))
	}
	getHostedPath := func(role cluster.Role) string { return getUnitName(role) + ".d/hosted.conf" }
	for _, role := range append(slices.Clone(node.HostedRoles), cluster.RoleCapture) {
		files[getHostedPath(role)] = ""
	}
	for _, role := range hostedRoles {
		files[getHostedPath(role)] = hostedUnit
		files[getHostedPath(cluster.RoleCapture)] = "[Service]\nEnvironment=FAIRCAM_WITH=" + l.buildWithValue(hostedRoles) + "\n"
	}
	if executable != packagedExecutable || !fileExists(packagedUnitPath) {
		quoted := strings.ReplaceAll(strconv.Quote(executable), "%", "%%")
		files[unitTemplateName] = strings.Replace(deploy.SystemdUnit, packagedExecutable, quoted, 1)
	}
	return files
}

func (l Layout) enableUnits(ctx context.Context, executable string, roles, hostedRoles []cluster.Role) error {
	for name, content := range l.buildUnitFiles(executable, hostedRoles...) {
		path := filepath.Join(unitDirectory, name)
		if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
			return err
		}
		if err := renameio.WriteFile(path, []byte(content), 0o644); err != nil {
			return err
		}
	}
	if err := runProgram(ctx, "systemctl", "daemon-reload"); err != nil {
		return err
	}
	for _, role := range hostedRoles { // It may have had its own process before.
		if err := runProgram(ctx, "systemctl", "disable", "--now", getUnitName(role)); err != nil {
			return err
		}
	}
	arguments := []string{"enable", "--now"}
	for _, role := range roles {
		arguments = append(arguments, getUnitName(role))
	}
	return runProgram(ctx, "systemctl", arguments...)
}
