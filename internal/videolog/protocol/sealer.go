package protocol

import (
	"errors"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/cluster"
)

// sealer brings one epoch to a final stored seal.
type sealer struct {
	sender *Sender
	camera string
	epoch  cluster.Epoch
	// successor is the epoch that waits for this seal, or zero.
	successor cluster.Epoch

	recovery     *recovery     // nil when the seal was known from the start
	proposal     *cluster.Seal // nil until the recovery has decided
	isCommitting bool
	nextCommit   time.Duration
	waiters      []func(cluster.Seal, error) // called with uniqueSeal or the first stored seal, even a provisional one
	isFinished   bool
	// uniqueSeal is set if every final seal of the epoch equals it. A finished job keeps it until retainedUntil, for a
	// successor whose view lacks the stored seal.
	uniqueSeal    *cluster.Seal
	retainedUntil time.Duration
}

func (s *Sender) findSealer(camera string, epoch uint32) *sealer {
	index := slices.IndexFunc(s.sealers, func(job *sealer) bool {
		return job.epoch.Number == epoch && job.camera == camera && !job.isFinished
	})
	if index < 0 {
		return nil
	}
	return s.sealers[index]
}

// commitKnownSeal seals an epoch without a recovery.
func (s *Sender) commitKnownSeal(camera string, epoch cluster.Epoch, seal cluster.Seal) *sealer {
	job := &sealer{sender: s, camera: camera, epoch: epoch}
	s.sealers = append(s.sealers, job)
	job.proposeSeal(seal)
	return job
}

// sealForeignEpoch seals an epoch whose watermark this sender does not know, or completes its
// provisional seal. An unfinished import is sealed as empty, and its writer starts again.
func (s *Sender) sealForeignEpoch(camera string, epoch, successor cluster.Epoch, requestsYield bool) *sealer {
	if job := s.findSealer(camera, epoch.Number); job != nil {
		if successor.Number != 0 {
			job.successor = successor
		}
		return job
	}
	if epoch.Import {
		return s.commitKnownSeal(camera, epoch, cluster.Seal{})
	}
	job := &sealer{sender: s, camera: camera, epoch: epoch, successor: successor}
	s.sealers = append(s.sealers, job)
	job.recovery = newRecovery(job)
	job.recovery.yield.isEnabled = requestsYield
	job.recovery.tick()
	return job
}

func (j *sealer) addWaiter(waiter func(cluster.Seal, error)) {
	if j.epoch.Seal != nil {
		waiter(*j.epoch.Seal, nil)
	} else if j.uniqueSeal != nil {
		waiter(*j.uniqueSeal, nil)
	} else {
		j.waiters = append(j.waiters, waiter)
	}
}

func (j *sealer) tick() {
	if j.isFinished || j.isCommitting {
		return
	}
	camera, _ := j.sender.runtime.GetCamera(j.camera)
	epoch, _ := camera.GetEpoch(j.epoch.Number)
	switch {
	case epoch.Seal != nil && (j.epoch.Seal == nil || epoch.Seal.ExtendableUntil == 0):
		j.applyStoredSeal(*epoch.Seal, nil)
	case j.proposal != nil:
		j.commitProposal()
	case j.sender.writersByCamera[j.camera] == nil && camera.RemovedAt == 0:
		j.isFinished = true // the camera's next writer continues
	default:
		j.recovery.tick()
	}
}

func (j *sealer) proposeSeal(seal cluster.Seal) {
	j.proposal = &seal
	j.commitProposal()
}

func (j *sealer) proposeUniqueSeal(seal cluster.Seal) {
	j.uniqueSeal = &seal
	j.proposeSeal(seal)
	j.notifyWaiters(seal, nil)
}

func (j *sealer) commitProposal() {
	runtime := j.sender.runtime
	if runtime.GetUptime() < j.nextCommit {
		return
	}
	j.isCommitting = true
	runtime.CommitSeal(j.camera, j.epoch.Number, *j.proposal, func(stored cluster.Seal, err error) {
		j.isCommitting, j.nextCommit = false, runtime.GetUptime()+retryInterval
		if err == nil || errors.Is(err, ErrRejected) {
			j.applyStoredSeal(stored, err)
		}
	})
}

func (j *sealer) applyStoredSeal(stored cluster.Seal, err error) {
	j.epoch.Seal = &stored
	if stored.ExtendableUntil == 0 {
		j.isFinished = true
		if j.uniqueSeal != nil {
			j.retainedUntil = j.sender.runtime.GetUptime() + maxViewDelay
		}
	} else {
		j.sender.counters.ProvisionalSeals++
		j.proposal, j.recovery = nil, newRecovery(j)
	}
	j.notifyWaiters(stored, err)
}

func (j *sealer) notifyWaiters(seal cluster.Seal, err error) {
	waiters := j.waiters
	j.waiters = nil
	for _, waiter := range waiters {
		waiter(seal, err)
	}
}
