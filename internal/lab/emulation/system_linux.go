package emulation

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"runtime"
	"strconv"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// DialContext opens a connection from the machine to a numeric address.
func (m *Machine) DialContext(ctx context.Context, network, address string) (connection net.Conn, err error) {
	namespace, err := os.Open(m.getPath())
	if err != nil {
		return nil, err
	}
	defer namespace.Close()
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	original, err := os.Open("/proc/thread-self/ns/net")
	if err != nil {
		return nil, err
	}
	defer original.Close()
	if err := unix.Setns(int(namespace.Fd()), unix.CLONE_NEWNET); err != nil {
		return nil, fmt.Errorf("enter network namespace %s: %w", m.namespace, err)
	}
	connection, err = new(net.Dialer).DialContext(ctx, network, address)
	return connection, errors.Join(err, unix.Setns(int(original.Fd()), unix.CLONE_NEWNET))
}

// assignedCPUCount gives the limited machines their CPUs in turn, so that two share one only when all are taken.
var assignedCPUCount atomic.Int64

// restrictCPUs lets the processes use only count of this process's CPUs, or all when count is zero.
func restrictCPUs(processIDs []int, count int) error {
	var available, chosen unix.CPUSet
	if err := unix.SchedGetaffinity(0, &available); err != nil {
		return err
	}
	var cpus []int
	for cpu := 0; len(cpus) < available.Count(); cpu++ {
		if available.IsSet(cpu) {
			cpus = append(cpus, cpu)
		}
	}
	if count == 0 {
		count = len(cpus)
	}
	offset := int(assignedCPUCount.Add(int64(count)))
	for index := range count {
		chosen.Set(cpus[(offset+index)%len(cpus)])
	}
	for _, processID := range processIDs {
		threads, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", processID)) // another fault may have ended it
		for _, thread := range threads {
			threadID, _ := strconv.Atoi(thread.Name())
			if err := unix.SchedSetaffinity(threadID, &chosen); err != nil && !errors.Is(err, unix.ESRCH) {
				return fmt.Errorf("set the CPU affinity of thread %d: %w", threadID, err)
			}
		}
	}
	return nil
}
