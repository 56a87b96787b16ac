package record

import (
	"os"
	"syscall"
	"time"

	"github.com/faircam/faircam/internal/base/vfs"
	"github.com/faircam/faircam/internal/cluster/node"
)

// The faults of a record node that was started with --enable-fault-injection.
const (
	// DiskFault takes vfs.Faults. The zero value clears it.
	DiskFault = "disk"
	// FlipBitFault inverts one bit of a random stored segment.
	FlipBitFault = "flip_bit"
	// PowerLossFault tears the unsynced video writes and kills the process.
	PowerLossFault = "power_loss"
	// ScheduledPowerLossFault takes vfs.PowerLoss, and kills the process at that operation.
	ScheduledPowerLossFault = "scheduled_power_loss"
)

// powerLossExitDelay lets the reply to the injection leave. No write completes in the meantime.
const powerLossExitDelay = 50 * time.Millisecond

func (r *role) registerFaults() {
	node.RegisterFault(r.env, DiskFault, func(faults vfs.Faults) error {
		r.faulty.SetFaults(faults)
		return nil
	})
	node.RegisterFault(r.env, FlipBitFault, func(struct{}) error { return r.store.FlipBit() })
	node.RegisterFault(r.env, PowerLossFault, func(struct{}) error {
		err := r.faulty.CutPower()
		time.AfterFunc(powerLossExitDelay, func() { _ = syscall.Kill(os.Getpid(), syscall.SIGKILL) })
		return err
	})
	node.RegisterFault(r.env, ScheduledPowerLossFault, func(loss vfs.PowerLoss) error {
		r.volatile.SchedulePowerLoss(loss, func(nextChange string, err error) {
			r.env.Logger.Warn("injected a power loss", "next_change", nextChange, "undo_error", err)
			_ = syscall.Kill(os.Getpid(), syscall.SIGKILL)
		})
		return nil
	})
}

// newSyncHook returns a function that applies the injected faults to a sync in directory, or nil.
func (r *role) newSyncHook(directory string) func() error {
	if r.faulty == nil {
		return nil
	}
	return func() error { return r.faulty.Inject(directory, vfs.OperationSync) }
}
