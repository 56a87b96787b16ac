//go:build linux

package audit

import (
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	// No video of a run is older than auditRetention, and most is older than mistypedRetention.
	auditRetention    = time.Hour
	mistypedRetention = 3 * time.Second
	// problemLimit is how soon the status must report a problem.
	problemLimit    = time.Minute
	removedUserPath = "users/removed"
)

// operatorFaults need a cluster from startOperatorAudit. None of them may cost any stored video.
var operatorFaults = map[string]func(a *audit, fault *faultRecord, duration time.Duration){
	"mistype/retention": (*audit).mistypeRetention,
	"step/clock":        (*audit).stepClocks,
	"boot/image":        (*audit).bootOldImages,
	"add/disk":          (*audit).addDisks,
	"move/disk":         (*audit).moveDisk,
	"fill/disk":         (*audit).fillDisks,
	"clone/machine":     (*audit).cloneMachine,
	"lose/quorum":       (*audit).loseQuorum,
	"restore/backup":    (*audit).restoreBackup,
}

// TestDeletionFaults makes the mistakes after which a record node could delete video.
func TestDeletionFaults(t *testing.T) {
	names := []string{"mistype/retention", "boot/image", "step/clock", "add/disk", "move/disk"}
	if *namespaceFlag {
		names = append(names, "fill/disk")
	}
	runOperatorAudit(t, layout{1, 1, 5, 1, 1}, nil, names...)
}

// TestRecoveryFaults fails several machines at once, in three racks, and ends with a restore.
func TestRecoveryFaults(t *testing.T) {
	runOperatorAudit(t, layout{3, 3, 6, 3, 3}, []string{"--racks=3"}, "kill/pair", "kill/rack", "clone/machine",
		"starve/capture", "lose/quorum", "restore/backup")
}

func runOperatorAudit(t *testing.T, counts layout, arguments []string, names ...string) {
	t.Parallel()
	a := startOperatorAudit(startCluster(t, getExecutable(), counts, arguments...))
	a.runFaults(func(yield func(string, time.Duration) bool) { yieldFaults(yield, names...) })
	if *namespaceFlag {
		a.finishLongAudit()
	} else {
		a.reportFindings(t, false)
	}
}

// startOperatorAudit gives each record node a disk outside its data directory. It keeps an image of those
// directories from a time with a short retention, and a backup with a user who is then removed.
func startOperatorAudit(c *cluster) *audit {
	gateway, recordNodes := c.getClients()[0], c.getNodes("record")
	c.stopNodes(syscall.SIGKILL, recordNodes...)
	for _, member := range recordNodes {
		member.setFlag("disk", member.DataDir+".disk")
	}
	c.startNodes(recordNodes...)
	require.NoError(c.t, waitUntil(processTimeout, c.checkReadiness))
	c.setRetention(mistypedRetention)
	time.Sleep(time.Second) // The nodes store the retention.
	for _, member := range recordNodes {
		c.copyWhilePaused(member, member.DataDir, member.DataDir+".image")
	}
	c.setRetention(auditRetention)
	require.NoError(c.t, gateway.sendRequest("PUT", removedUserPath, object{"role": "admin"}).decodeJSON(&object{}))
	a := startAudit(c, 6)
	c.requireCommand("backup", filepath.Join(c.directory, "backup"), "--directory",
		c.writeControlConfig(c.getNodes("control")[0]))
	require.True(c.t, gateway.sendRequest("DELETE", removedUserPath, nil).isSuccess())
	return a
}

func (c *cluster) requireCommand(arguments ...string) {
	output, err := c.runCLI(arguments...)
	require.NoError(c.t, err, "faircam %v: %s", arguments, output)
}

func (c *cluster) setRetention(retention time.Duration) {
	require.NoError(c.t, waitUntil(processTimeout, func() error {
		return c.getClients()[0].sendRequest("PUT", "retention",
			object{"retention": retention.String(), "confirm": true}).decodeJSON(&object{})
	}))
}

// writeControlConfig returns a directory in which the commands of a control machine find the node.
func (c *cluster) writeControlConfig(member *node) string {
	directory := c.t.TempDir()
	config := fmt.Sprintf("name: %s\nlisten: %s\ncredentials: %s\n", member.Name, member.Address,
		member.getFlag("credentials"))
	require.NoError(c.t, os.WriteFile(filepath.Join(directory, "control.yaml"), []byte(config), 0o600))
	return directory
}

type problem struct {
	Kind, Node, Message string
	Critical            bool
}

func (c *cluster) listProblems() ([]problem, error) {
	var status struct{ Problems []problem }
	err := c.getClients()[0].getJSON("status", &status)
	return status.Problems, err
}

// waitForProblem returns the status's first problem of kind. An empty nodeName matches any node.
func (c *cluster) waitForProblem(kind, nodeName string) (found problem, err error) {
	err = waitUntil(problemLimit, func() error {
		problems, err := c.listProblems()
		for _, found = range problems {
			if found.Kind == kind && (nodeName == "" || found.Node == nodeName) {
				return nil
			}
		}
		return errors.Join(err, fmt.Errorf("no problem %s %s among %+v", kind, nodeName, problems))
	})
	return found, err
}

func (a *audit) checkProblem(kind, nodeName string) {
	if _, err := a.waitForProblem(kind, nodeName); err != nil {
		a.addFinding("problem-not-reported", time.Now(), "%v", err)
	}
}

// checkNoLoss requires that no fault of the run has left a report of lost video.
func (a *audit) checkNoLoss() {
	if losses, err := listItems[object](a.gateways[0], "losses?"); err != nil || len(losses) > 0 {
		a.addFinding("loss-reported", time.Now(), "%v (error: %v)", losses, err)
	}
}

func (a *audit) mistypeRetention(_ *faultRecord, duration time.Duration) {
	if response := a.gateways[0].sendRequest("PUT", "retention",
		object{"retention": mistypedRetention.String()}); response.status != http.StatusConflict {
		a.addFinding("retention-not-confirmed", time.Now(), "PUT retention without confirm: %s", response)
	}
	a.restartNodesInTurn(a.getNodes("control"), func(member *node) {
		member.setFlag("retention", mistypedRetention.String())
	})
	a.checkProblem("retention_unconfirmed", "")
	time.Sleep(duration)
	a.restartNodesInTurn(a.getNodes("control"), func(member *node) {
		member.setFlag("retention", auditRetention.String())
	})
}

// setClockSkew takes effect at the node's next start.
func (c *cluster) setClockSkew(member *node, skew time.Duration) {
	member.setFlag("enable-fault-injection", "true")
	require.NoError(c.t, os.WriteFile(filepath.Join(member.DataDir, "injected-clock-skew"), []byte(skew.String()), 0o600))
}

// stepClocks restarts most machines in turn with wall clocks that are two retentions ahead, and then corrects them.
func (a *audit) stepClocks(_ *faultRecord, duration time.Duration) {
	nodes := slices.Concat(a.getNodes("control"), a.getNodes("record"))[:len(a.Nodes)/2+1]
	a.restartNodesInTurn(nodes, func(member *node) { a.setClockSkew(member, 2*auditRetention) })
	a.checkProblem("clock_step_unconfirmed", "")
	time.Sleep(duration)
	a.restartNodesInTurn(nodes, func(member *node) { a.setClockSkew(member, 0) })
}

// bootOldImages starts both holders of a segment on system disks that have the short retention, without control.
func (a *audit) bootOldImages(fault *faultRecord, duration time.Duration) {
	pair := a.pickBothHolders()
	a.failNodes("kill", a.getNodes("control"), func() {
		a.failNodes("kill", pair, func() {
			for _, member := range pair {
				require.NoError(a.t, os.RemoveAll(member.DataDir))
				a.copyDirectory(member.DataDir+".image", member.DataDir)
			}
		})
		time.Sleep(duration + mistypedRetention)
	})
	a.setUnavailableCameras(fault, pair)
}

func (a *audit) addDisks(_ *faultRecord, _ time.Duration) {
	a.restartNodesInTurn(a.pickBothHolders(), func(member *node) {
		member.Command = append(member.Command, "--disk="+member.DataDir+".added")
	})
}

// moveDisk mounts one node's disk on another node, and then returns it. The status must name both nodes.
func (a *audit) moveDisk(fault *faultRecord, duration time.Duration) {
	pair := a.pickBothHolders()
	original, moved, command := pair[0].DataDir+".disk", pair[1].DataDir+".moved", pair[1].Command
	a.failNodes("kill", pair, func() {
		require.NoError(a.t, os.Rename(original, moved))
		pair[1].Command = append(slices.Clone(command), "--disk="+moved)
	})
	a.checkProblem("storage_alarm", pair[1].Name)
	if hasOtherDisk := pair[0].getFlag("disk") != original; hasOtherDisk {
		a.checkProblem("storage_alarm", pair[0].Name)
	} else {
		a.checkProblem("node_down", pair[0].Name)
	}
	time.Sleep(duration)
	a.failNodes("kill", pair, func() {
		require.NoError(a.t, os.Rename(moved, original), "the node has created its missing mount")
		pair[1].Command = command
	})
	a.setUnavailableCameras(fault, pair)
}

// fillDisks restarts both holders of a segment with every directory on a file system that has no free block.
func (a *audit) fillDisks(fault *faultRecord, duration time.Duration) {
	pair := a.pickBothHolders()
	var directories []string
	for _, member := range pair {
		matches, _ := filepath.Glob(member.DataDir + ".[ad]*") // .added and .disk
		directories = append(append(directories, member.DataDir), matches...)
	}
	a.failNodes("kill", pair, func() {
		for _, directory := range directories {
			require.NoError(a.t, errors.Join(os.Rename(directory, directory+"-copy"), os.Mkdir(directory, 0o700),
				syscall.Mount("tmpfs", directory, "tmpfs", 0, "")))
			a.copyDirectory(directory+"-copy", directory)
			var usage syscall.Statfs_t
			require.NoError(a.t, errors.Join(os.RemoveAll(directory+"-copy"), syscall.Statfs(directory, &usage)))
			a.resizeFileSystem(directory, fmt.Sprintf("nr_blocks=%d", max(1, usage.Blocks-usage.Bfree)))
		}
	})
	for _, member := range pair {
		a.checkProblem("storage_alarm", member.Name)
	}
	time.Sleep(2 * duration)
	for _, directory := range directories {
		a.resizeFileSystem(directory, "size=8g")
		a.t.Cleanup(func() { _ = syscall.Unmount(directory, syscall.MNT_DETACH) })
	}
	a.setUnavailableCameras(fault, pair)
}

func (a *audit) resizeFileSystem(directory, option string) {
	require.NoError(a.t, syscall.Mount("", directory, "", syscall.MS_REMOUNT, option))
}

// cloneMachine runs a copy of a record node, with its name and disks, at another address.
func (a *audit) cloneMachine(fault *faultRecord, duration time.Duration) {
	original := pickRandom(a.random, a.getNodes("record"))
	fault.target = original.Name
	clone := *original
	clone.DataDir, clone.LogFile = original.DataDir+".clone", original.LogFile+".clone"
	a.copyWhilePaused(original, original.DataDir, clone.DataDir)
	a.copyWhilePaused(original, original.DataDir+".disk", clone.DataDir+".disk")
	clone.setFlag("data-dir", clone.DataDir)
	clone.setFlag("disk", clone.DataDir+".disk")
	clone.setFlag("listen", "127.0.0.1:0")
	clone.setFlag("metrics-listen", "127.0.0.1:0")
	a.startNodes(&clone)
	defer a.stopNodes(syscall.SIGKILL, &clone)
	a.checkProblem("duplicate_node", "")
	time.Sleep(duration)
}

// loseQuorum continues with one control node, and then lets the two former members return with their logs.
func (a *audit) loseQuorum(fault *faultRecord, duration time.Duration) {
	nodes := a.getNodes("control")
	a.random.Shuffle(len(nodes), func(left, right int) { nodes[left], nodes[right] = nodes[right], nodes[left] })
	fault.target = joinNodeNames(nodes[1:])
	a.failNodes("kill", nodes[1:], func() {
		time.Sleep(duration)
		a.requireCommand("recover-quorum", "--directory", a.writeControlConfig(nodes[0]))
		time.Sleep(duration)
	})
}

// restoreBackup destroys every control node and gateway, and restores the backup from before all faults at the
// address of the first control node.
func (a *audit) restoreBackup(fault *faultRecord, _ time.Duration) {
	fault.stopsService = true
	first, directory := a.getNodes("control")[0], filepath.Join(a.directory, "restored")
	destroyed := slices.Concat(a.getNodes("control"), a.getNodes("gateway"))
	a.stopNodes(syscall.SIGKILL, destroyed...)
	a.restoredAt = time.Now()
	for _, member := range destroyed {
		require.NoError(a.t, os.RemoveAll(member.DataDir))
	}
	host, port, _ := net.SplitHostPort(first.Address)
	a.t.Cleanup(func() { _ = exec.Command(getExecutable(), "stop", "--directory", directory).Run() })
	a.requireCommand("restore", filepath.Join(a.directory, "backup"), "--directory", directory, "--roles=control",
		"--machine=restored", "--address="+host, "--base-port="+port,
		"--set=metrics-listen="+first.getFlag("metrics-listen"), "--set=peer-listen="+first.getFlag("peer-listen"),
		"--set=peer-advertise="+first.getFlag("peer-listen"),
		"--set=join-listen="+a.getNodes("control")[1].getFlag("peer-listen"))
	a.Nodes = slices.DeleteFunc(a.Nodes, func(member *node) bool { return member.Role == "control" })
	a.startNodes(a.getNodes("gateway")...)
	a.checkRemovedUser()
	a.checkProblem("retention_unconfirmed", "")
	a.checkRemovedUser()
}

// checkRemovedUser requires that the first response after the restore, other than 503, does not have the user.
func (a *audit) checkRemovedUser() {
	var response reply
	for deadline := time.Now().Add(problemLimit); time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		response = a.gateways[0].sendRequest("GET", removedUserPath, nil)
		if response.status != 0 && response.status != http.StatusServiceUnavailable {
			break
		}
	}
	if response.status != http.StatusNotFound {
		a.addFinding("write-lost", time.Now(), "GET %s after the restore: %s", removedUserPath, response)
	}
}
