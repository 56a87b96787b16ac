package videolog

import (
	"errors"

	"github.com/faircam/faircam/internal/cluster/controlclient"
)

// isImportUnproposed reports whether this sender has opened the import and sent control no seal for it. Any other
// sender seals an import as empty, so none of its segments is visible.
func (s *Sender) isImportUnproposed(camera string, epoch uint32) bool {
	number, _ := s.unproposedImports.Load(camera)
	return number == epoch
}

// startProposal must succeed before the seal of epoch is sent to control. For an import it fails while control does
// not answer, so that readers can omit an import that finishes during an outage.
func (s *Sender) startProposal(camera string, epoch uint32) error {
	if !s.isImportUnproposed(camera, epoch) {
		return nil
	}
	if _, err := s.control.FetchCamera(s.ctx, camera); err != nil && !errors.Is(err, controlclient.ErrNotFound) {
		return err
	}
	s.unproposedImports.CompareAndDelete(camera, epoch)
	return nil
}
