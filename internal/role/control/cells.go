package control

import (
	"strings"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
)

// A hub routes a request by its camera's ID, so none of its own cameras may have the prefix of a cell. Both checks run in
// the transaction that adds the camera or the cell.

func (s *stateStore) checkCameraPrefix(cameraID string) *controlclient.Error {
	name := cluster.GetCellPrefix(cameraID)
	if _, isCell := s.documents[getDocumentID(&controlclient.Document{Kind: controlclient.CellKind, Key: name})]; isCell {
		return controlclient.NewCellPrefixError(name, cameraID)
	}
	return nil
}

// checkCellPrefix also counts removed cameras, whose video can still be read.
func (s *stateStore) checkCellPrefix(document *controlclient.Document) *controlclient.Error {
	if document.Kind != controlclient.CellKind {
		return nil
	}
	for id := range s.cameras {
		if cluster.GetCellPrefix(id) == document.Key {
			return controlclient.NewCellPrefixError(document.Key, id)
		}
	}
	return nil
}

// isHubWithoutCameras reports whether the cluster needs no capture or detect node.
func (s *stateStore) isHubWithoutCameras() bool {
	if len(s.cameras) > 0 {
		return false
	}
	for id := range s.documents {
		if strings.HasPrefix(id, controlclient.CellKind) {
			return true
		}
	}
	return false
}
