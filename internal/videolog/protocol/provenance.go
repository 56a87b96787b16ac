package protocol

import "github.com/faircam/faircam/internal/media/segment"

// retainedProvenanceCount covers the windows of a writer and of its successor, in either of which a seal can end.
const retainedProvenanceCount = 2 * maxWindowSegments

type retainedProvenance struct {
	epoch    uint32
	sequence uint64
	segment.Provenance
}

// isFormerSource reports whether the writer of request has missed a removal or a change of the URL before its segment.
func (r *Replica) isFormerSource(request Request) bool {
	if request.Kind != KindWrite || request.Provenance.SourceStart == 0 {
		return false
	}
	camera, _ := r.config.GetCamera(request.Camera)
	return camera.IsFormerSource(request.Provenance.SourceStart, request.Segment.Start)
}

// retainProvenance lets a successor prove its join without an answer from the writer of request.
func (r *Replica) retainProvenance(request Request) {
	if request.Provenance.NextHash == 0 {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	camera := r.getCamera(request.Camera)
	if len(camera.provenances) == retainedProvenanceCount {
		camera.provenances = append(camera.provenances[:0], camera.provenances[1:]...)
	}
	camera.provenances = append(camera.provenances,
		retainedProvenance{request.Epoch, request.Segment.Sequence, request.Provenance})
}

// findProvenance returns the zero value unless the segment that request reads is among the camera's latest.
func (r *Replica) findProvenance(request Request) segment.Provenance {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, retained := range r.getCamera(request.Camera).provenances {
		if retained.epoch == request.Epoch && retained.sequence == request.Sequence {
			return retained.Provenance
		}
	}
	return segment.Provenance{}
}

// abandonFormerSource stops a writer after StatusFormerSource. It seals the epoch itself, because a recovery would
// include the refused segment if a member with an older view has stored it.
func (w *Writer) abandonFormerSource() {
	w.sealOwnEpoch()
	w.stop(ErrFenced)
}
