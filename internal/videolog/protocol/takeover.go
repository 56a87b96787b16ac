package protocol

import (
	"errors"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
)

const (
	// drainTimeout bounds how long a rollover waits for the old epoch's writes.
	drainTimeout = 500 * time.Millisecond
	// maxViewDelay is how long after a takeover an open epoch in the view is taken for a late view and not for a lost seal.
	maxViewDelay = 5 * time.Second
)

// transition is the state of a writer on its way into an epoch, by takeover or by rollover.
type transition struct {
	isRolloverDue bool
	isOpening     bool
	nextOpen      time.Duration
	deadline      time.Duration // of the drain
	enteredAt     time.Duration // the current epoch

	newestEpoch   cluster.Epoch
	earlierEpochs []cluster.Epoch // of the same kind as newestEpoch, as of its opening, and with the seals decided since
	// earlierImports are those before a newestEpoch that is no import. They can end after every other epoch.
	earlierImports []cluster.Epoch
}

func (w *Writer) advanceTransition() {
	switch {
	case w.state == stateOpening, w.state == stateActive && w.isRolloverDue:
		w.openEpoch()
	case w.state == stateDraining:
		w.finishRollover()
	}
}

// pollView stops a writer whose newest epoch is sealed, and opens another when control asks for it.
func (w *Writer) pollView() {
	if w.state != stateActive && w.state != stateSealing {
		return
	}
	camera, _ := w.sender.runtime.GetCamera(w.camera)
	epoch, found := camera.GetEpoch(w.newestEpoch.Number)
	latest, _ := camera.GetLatestEpoch()
	w.isRolloverDue = !w.options.Import && camera.Owner == w.sender.config.Name &&
		(epoch.Outdated || latest.Number > w.newestEpoch.Number)
	if epoch.Seal != nil || !found && camera.LastEpoch >= w.newestEpoch.Number {
		w.stop(ErrFenced)
	} else if w.state == stateSealing && w.isRolloverDue {
		w.sender.commitKnownSeal(w.camera, w.newestEpoch, cluster.Seal{})
		w.state = stateOpening
	}
}

func (w *Writer) openEpoch() {
	runtime := w.sender.runtime
	if w.isOpening || runtime.GetUptime() < w.nextOpen {
		return
	}
	w.isOpening = true
	runtime.OpenEpoch(w.camera, w.options.Import, func(camera cluster.Camera, epoch cluster.Epoch, err error) {
		w.isOpening, w.isRolloverDue, w.nextOpen = false, false, runtime.GetUptime()+retryInterval
		switch {
		case err == nil && w.state == stateStopped:
			w.sender.commitKnownSeal(w.camera, epoch, cluster.Seal{})
		case err == nil:
			w.beginTransition(camera, epoch)
		case errors.Is(err, ErrRejected) && w.state == stateOpening:
			w.stop(err)
		}
	})
}

func (w *Writer) beginTransition(camera cluster.Camera, next cluster.Epoch) {
	w.newestEpoch, w.earlierEpochs, w.earlierImports = next, nil, nil
	for _, epoch := range camera.Epochs {
		switch {
		case epoch.Number >= next.Number:
		case epoch.Import == next.Import:
			w.earlierEpochs = append(w.earlierEpochs, epoch)
		case epoch.Import:
			w.earlierImports = append(w.earlierImports, epoch)
		}
	}
	for _, name := range next.Nodeset {
		w.sender.getConnection(name) // connects while the earlier epochs are sealed
	}
	if w.state == stateOpening {
		w.sealEarlierEpochs()
		return
	}
	w.state, w.deadline = stateDraining, w.sender.runtime.GetUptime()+drainTimeout
	w.advance()
}

// finishRollover seals the writer's own epoch at its watermark, beyond which no reader has seen.
func (w *Writer) finishRollover() {
	isDrained := w.isDrained()
	if !isDrained && w.sender.runtime.GetUptime() < w.deadline {
		return
	}
	w.sender.counters.Rollovers++
	w.sealOwnEpoch()
	w.leaveEpoch()
	if isDrained && w.followsOwnEpoch() {
		w.earlierEpochs[len(w.earlierEpochs)-1].Seal = new(w.watermark.toSeal())
		// Any recovery would reach the same seal, so recording need not wait for control.
		w.enterEpoch(w.newestEpoch)
	} else {
		w.sealEarlierEpochs()
	}
}

// followsOwnEpoch reports whether no other writer has opened an epoch between the writer's own and newestEpoch,
// and control has recovered no earlier one that is open.
func (w *Writer) followsOwnEpoch() bool {
	count := len(w.earlierEpochs)
	return count > 0 && w.earlierEpochs[count-1].Number == w.epoch.Number &&
		!slices.ContainsFunc(w.earlierEpochs, func(epoch cluster.Epoch) bool {
			return epoch.Seal == nil && !epoch.Import && epoch.Owner != w.sender.config.Name
		})
}

// hasJustSealed reports whether the writer's latest transition, within maxViewDelay, has dealt with an earlier epoch.
func (w *Writer) hasJustSealed(number uint32) bool {
	return w.sender.runtime.GetUptime()-w.enteredAt < maxViewDelay &&
		slices.ContainsFunc(w.earlierEpochs, func(epoch cluster.Epoch) bool { return epoch.Number == number })
}

// isDrained reports whether every numbered segment is acknowledged.
func (w *Writer) isDrained() bool { return len(w.window) == 0 || w.window[0].Sequence == 0 }

func (w *Writer) sealOwnEpoch() *sealer {
	job := w.sender.commitKnownSeal(w.camera, w.epoch, w.watermark.toSeal())
	if w.isDrained() && !w.options.Import { // The next import seals an unfinished one as empty.
		job.uniqueSeal = job.proposal
	}
	return job
}

// sealEarlierEpochs enters newestEpoch once every earlier epoch has a stored or unique seal.
func (w *Writer) sealEarlierEpochs() {
	w.state = stateSealing
	var imports []cluster.Epoch
	if !w.followsOwnEpoch() { // Otherwise only importFloor lets an import pass the end of the log.
		imports = w.earlierImports
	}
	// The seal of an import needs control, so the previous writer continues until that is stored.
	w.sealEpochs(imports, 0, 0, func(sealedEnd, closedEnd clock.Time) {
		w.sealEpochs(w.earlierEpochs, sealedEnd, closedEnd, w.finishSealing)
	})
}

// sealEpochs passes done the maxima of its arguments and the seals' ends, unless the writer has left this transition.
// closedEnd includes the range of a provisional seal.
func (w *Writer) sealEpochs(epochs []cluster.Epoch, sealedEnd, closedEnd clock.Time, done func(sealedEnd, closedEnd clock.Time)) {
	number, pendingCount := w.newestEpoch.Number, len(epochs)+1
	onSealed := func(seal cluster.Seal, err error) {
		if err != nil {
			w.stop(err)
		}
		sealedEnd, closedEnd = max(sealedEnd, seal.End), max(closedEnd, seal.End, seal.ExtendableUntil)
		pendingCount--
		if pendingCount == 0 && w.state == stateSealing && w.newestEpoch.Number == number {
			done(sealedEnd, closedEnd)
		}
	}
	for index, epoch := range epochs {
		if epoch.Seal == nil {
			job := w.sender.sealForeignEpoch(w.camera, epoch, w.newestEpoch, w.options.RequestsYield)
			job.addWaiter(func(seal cluster.Seal, err error) {
				epochs[index].Seal = &seal
				onSealed(seal, err)
			})
			continue
		}
		if epoch.Seal.ExtendableUntil != 0 {
			w.sender.sealForeignEpoch(w.camera, epoch, w.newestEpoch, false)
		}
		onSealed(*epoch.Seal, nil)
	}
	onSealed(cluster.Seal{}, nil)
}

func (w *Writer) finishSealing(sealedEnd, closedEnd clock.Time) {
	for w.hasCommittedEntry() {
		w.acknowledgeOldestEntry() // the stored seal has published it
	}
	switch {
	case w.options.Import:
	case !w.IsReady():
		w.previousEnd, w.acknowledgedEnd, w.idleSince = closedEnd, sealedEnd, w.sender.runtime.GetUptime()
	case closedEnd > max(w.previousEnd, w.acknowledgedEnd, w.importFloor):
		w.stop(ErrFenced) // another node has extended the log during the rollover
		return
	}
	w.enterEpoch(w.newestEpoch)
	w.advance()
}

// ListKnownEpochs returns the camera's epochs as of the latest transition, and the writer's own with its acknowledged
// prefix as the Seal.
func (w *Writer) ListKnownEpochs() []cluster.Epoch {
	own := w.epoch
	own.Seal = new(w.acknowledged.toSeal())
	return slices.Concat(w.earlierEpochs, w.earlierImports, []cluster.Epoch{own})
}
