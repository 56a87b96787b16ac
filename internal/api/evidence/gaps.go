package evidence

import (
	"slices"
	"time"

	"github.com/faircam/faircam/internal/api"
)

// SetGaps makes Gaps the exact complement of Recorded, so that the manifest describes the file even if
// the recording changed during the export. The causes come from known, which is in time order. What
// known does not explain gets tailCause after the last video, and CauseNotExported before it.
func (m *Manifest) SetGaps(known []Gap, tailCause string) {
	m.Gaps = []Gap{}
	position := m.Start
	for index, recorded := range slices.Concat(m.Recorded, []api.Interval{{Start: m.End, End: m.End}}) {
		unexplained := Gap{Cause: CauseNotExported}
		if index == len(m.Recorded) {
			unexplained.Cause = tailCause
		}
		addGapUntil := func(end time.Time, gap Gap) {
			if end.After(recorded.Start) {
				end = recorded.Start
			}
			if position.Before(end) {
				gap.Interval, position = api.Interval{Start: position, End: end}, end
				m.Gaps = append(m.Gaps, gap)
			}
		}
		for len(known) > 0 && position.Before(recorded.Start) {
			addGapUntil(known[0].Start, unexplained)
			addGapUntil(known[0].End, known[0])
			if !known[0].End.After(position) {
				known = known[1:]
			}
		}
		addGapUntil(recorded.Start, unexplained)
		position = recorded.End
	}
}
