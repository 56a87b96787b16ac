package videolog

import (
	"errors"
	"fmt"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/videolog/protocol"
)

// isImportUnproposed reports whether this sender has opened the import and sent control no seal for it. Any other
// sender seals an import as empty, so none of its segments is visible.
func (s *Sender) isImportUnproposed(camera string, epoch uint32) bool {
	number, _ := s.unproposedImports.Load(camera)
	return number == epoch
}

// markUnproposed notes a new import here and on its members, which answer readers if this node fails. A member that
// misses the mark reports its copies as before.
func (s *Sender) markUnproposed(camera string, epoch cluster.Epoch) {
	s.unproposedImports.Store(camera, epoch.Number)
	request := protocol.Request{
		Kind: protocol.KindGetFence, Camera: camera, Epoch: epoch.Number, ImportMark: protocol.MarkUnproposed,
	}
	for _, name := range protocol.ListMembers(s.control, epoch) {
		s.reader.client.Call(name, request, func(protocol.Response) {})
	}
}

// startProposal must succeed before the seal of epoch is sent to control. For an import it fails while control does
// not answer, so that readers can omit an import that finishes during an outage.
func (s *Sender) startProposal(cameraID string, number uint32, seal cluster.Seal) error {
	if !s.isImportUnproposed(cameraID, number) {
		return nil
	}
	camera, err := s.control.FetchCamera(s.ctx, cameraID)
	if err != nil && !errors.Is(err, controlclient.ErrNotFound) {
		return err
	}
	if epoch, found := camera.GetEpoch(number); found && epoch.Seal == nil && seal.LastSequence > 0 {
		if err := s.markProposed(cameraID, epoch, seal); err != nil {
			return err
		}
	}
	s.unproposedImports.CompareAndDelete(cameraID, number)
	return nil
}

// markProposed returns nil once a write quorum has the mark.
func (s *Sender) markProposed(camera string, epoch cluster.Epoch, seal cluster.Seal) error {
	request := protocol.Request{
		Kind: protocol.KindGetFence, Camera: camera, Epoch: epoch.Number, ImportMark: protocol.MarkProposed,
		Interval: clock.Interval{Start: seal.Start, End: seal.End},
	}
	members := protocol.ListMembers(s.control, epoch)
	var marked []string
	s.reader.queryNodes(s.ctx, members, request, requiredAnswerTimeout, func(received answer) time.Duration {
		if received.HasImportMark {
			if marked = append(marked, received.node); epoch.HasWriteQuorum(marked) {
				return 0
			}
		}
		return requiredAnswerTimeout
	})
	if !epoch.HasWriteQuorum(marked) {
		return fmt.Errorf("only %d of the record nodes %q took the mark of import epoch %d: %w", len(marked), members, epoch.Number,
			ErrUnavailable)
	}
	return nil
}
