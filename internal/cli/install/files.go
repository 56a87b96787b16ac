package install

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/user"
	"syscall"

	"github.com/google/renameio/v2"

	"github.com/faircam/faircam/internal/base/vfs"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/enrollment"
	"github.com/faircam/faircam/internal/cluster/node"
)

const (
	serviceUser = node.ServiceUser
	caFileName  = "ca.pem"
	// The service's user must enter the directories that root creates. Files with secrets set their own mode.
	installUmask = 0o022
)

// account is the owner of a node's files.
type account struct{ userID, groupID int }

// getAccount returns the user that runs the nodes. For a system installation it creates that user.
func (l Layout) getAccount(ctx context.Context) (account, error) {
	if !l.isSystem() {
		return account{os.Geteuid(), os.Getegid()}, nil
	}
	if _, err := user.Lookup(serviceUser); err != nil {
		if err := runProgram(ctx, "useradd", "--system", "--user-group", "--no-create-home", "--home-dir",
			systemDataDirectory, "--shell", "/usr/sbin/nologin", serviceUser); err != nil {
			return account{}, fmt.Errorf("create the user %q, or give --directory: %w", serviceUser, err)
		}
	}
	userID, groupID, err := node.LookupAccount(serviceUser)
	return account{userID, groupID}, err
}

func runProgram(ctx context.Context, name string, arguments ...string) error {
	command := exec.CommandContext(ctx, name, arguments...)
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", command, err, output)
	}
	return nil
}

// checkCluster refuses an installation whose root certificate is not root.
func (o *MachineOptions) checkCluster(root string) error {
	if installed, err := os.ReadFile(o.getPath(caFileName)); err == nil && string(installed) != root &&
		len(o.listRoles()) > 0 {
		return fmt.Errorf("%s belongs to another cluster: stop its nodes and move their configuration and data away, or "+
			"give another --directory", o.getPath(""))
	}
	return nil
}

func (l Layout) createDirectories() error {
	defer syscall.Umask(syscall.Umask(installUmask))
	return errors.Join(os.MkdirAll(l.getPath(""), 0o755), os.MkdirAll(l.getDataRoot(), 0o755))
}

// installNodes writes the files of the machine's roles.
func (o *MachineOptions) installNodes(ctx context.Context, membership enrollment.Membership) error {
	root := membership.Credentials[o.roles[0]].RootCertificate
	if err := o.checkCluster(root); err != nil {
		return err
	}
	defer syscall.Umask(syscall.Umask(installUmask))
	owner, err := o.getAccount(ctx)
	if err != nil {
		return err
	}
	if err := o.createDirectories(); err != nil {
		return err
	}
	if err := renameio.WriteFile(o.getPath(caFileName), []byte(root), 0o644); err != nil {
		return err
	}
	if err := o.writeHostedRoles(); err != nil {
		return err
	}
	for _, role := range o.roles {
		if err := o.writeNodeFiles(role, membership, owner); err != nil {
			return fmt.Errorf("install the %s node: %w", role, err)
		}
	}
	return errors.Join(vfs.OS{}.SyncDirectory(o.getPath("")), vfs.OS{}.SyncDirectory(o.getDataRoot()))
}

func (o *MachineOptions) startInstalledNodes(ctx context.Context) error {
	if o.NoStart {
		return nil
	}
	return o.startNodes(ctx, o.roles, o.Timeout)
}

// writeNodeFiles keeps an existing configuration, because a new one without its disks would hide video.
func (o *MachineOptions) writeNodeFiles(role cluster.Role, membership enrollment.Membership, owner account) error {
	configPath, credentialsPath := o.getConfigPath(role), o.getCredentialsPath(role)
	if err := membership.Credentials[role].Save(credentialsPath); err != nil {
		return err
	}
	if err := os.Chown(credentialsPath, owner.userID, owner.groupID); err != nil {
		return err
	}
	if fileExists(configPath) {
		fmt.Fprintf(os.Stderr,
			"Keeping %s except for its control addresses. To change it, edit it, or delete it and repeat this command.\n",
			configPath)
		content, err := replaceValues(configPath, o.selectUpdatedValues(role, membership))
		if err != nil {
			return err
		}
		installed, _ := loadNodeConfig(configPath) // replaceValues has read it
		if o.isSystem() {
			transferInstalledDisks(installed, owner)
		}
		return errors.Join(o.createNodeDirectories(owner, installed.getValue("data-dir")),
			writeConfigFile(configPath, content, owner))
	}
	config := o.buildConfig(role, membership)
	disks, _ := config["disk"].([]string)
	content, err := config.encode()
	if err = errors.Join(err, o.createNodeDirectories(owner, config.getValue("data-dir"), disks...)); err != nil {
		return err
	}
	return writeConfigFile(configPath, content, owner)
}

// transferInstalledDisks gives owner the disks of a kept configuration. A disk without a lock file may be an empty mount
// point, and stays as it is. A failure is no error, because a node runs with a failed disk.
func transferInstalledDisks(installed nodeConfig, owner account) {
	for _, disk := range installed.listValues("disk") {
		if !node.HasLockFile(disk) {
			continue
		}
		if err := node.TransferDirectory(disk, owner.userID, owner.groupID); err != nil {
			fmt.Fprintf(os.Stderr, "The disk %s cannot be given to the user %q: %v\n", disk, serviceUser, err)
		}
	}
}

func (o *MachineOptions) createNodeDirectories(owner account, dataDirectory string, disks ...string) error {
	for _, directory := range append([]string{dataDirectory}, disks...) {
		if err := os.MkdirAll(directory, 0o755); err != nil {
			return err
		}
		if o.isSystem() {
			if err := node.TransferDirectory(directory, owner.userID, owner.groupID); err != nil {
				return err
			}
		}
	}
	return os.Chmod(dataDirectory, 0o700)
}

func writeConfigFile(configPath string, content []byte, owner account) error {
	if err := renameio.WriteFile(configPath, content, 0o640, renameio.IgnoreUmask()); err != nil {
		return err
	}
	return os.Chown(configPath, -1, owner.groupID)
}
