package gapindex

import (
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
)

// ApplyLosses corrects the causes that record nodes give for deleted video, since each knows only its own copy. Video
// in losses has the cause that control has stored, and any other video up to expiryTime has expired.
func ApplyLosses(unreadable []Gap, losses []cluster.Loss, expiryTime clock.Time) (corrected []Gap) {
	for _, gap := range unreadable {
		parts := []Gap{gap}
		if gap.Cause == cluster.CauseExpired || gap.Cause == cluster.CauseDiskFull || gap.Cause == cluster.CauseDataLost {
			parts = overlayCause(parts, clock.Interval{End: expiryTime}, cluster.CauseExpired)
			for _, loss := range losses {
				if loss.Interval.Overlaps(gap.Interval) {
					parts = overlayCause(parts, loss.Interval, loss.Cause)
				}
			}
		}
		corrected = append(corrected, parts...)
	}
	return corrected
}
