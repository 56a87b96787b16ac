package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/api/apiclient"
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
)

// pieceDuration bounds what an interrupted download repeats. Pieces end at its multiples.
const pieceDuration = 10 * time.Minute

// piece is an interval of one camera, in whole seconds.
type piece struct {
	cell, camera string
	clock.Interval
}

func roundDown(instant clock.Time, unit time.Duration) clock.Time {
	return instant - instant%clock.Time(unit)
}

func roundUp(instant clock.Time, unit time.Duration) clock.Time {
	return roundDown(instant.Add(unit-1), unit)
}

func makePiece(cell, camera string, start, end time.Time) piece {
	return piece{cell, camera, clock.Interval{
		Start: roundDown(clock.FromStd(start), time.Second), End: roundUp(clock.FromStd(end), time.Second),
	}}
}

// listNeeded returns the holds, and the video around the alerts of the last alertAge. It can return both pieces and an
// error that names what they lack.
func (a *archiver) listNeeded(ctx context.Context, now time.Time, alertAge time.Duration) (needed []piece, _ error) {
	holds, err := apiclient.MergePages[api.Hold](ctx, a.client, "/holds", url.Values{"partial": {"true"}})
	failures, omittedCells := []error{err}, holds.UnreachableCells
	for _, hold := range holds.Items {
		needed = append(needed, makePiece(hold.Cell, hold.Camera, hold.Start, hold.End))
	}
	priorities := []string{"normal", "high", "critical", "none"}
	for _, priority := range priorities[slices.Index(priorities, a.AlertPriority) : len(priorities)-1] {
		query := apiclient.BuildRangeQuery(now.Add(-alertAge), time.Time{})
		query.Set("priority", priority)
		alerts, err := apiclient.MergePages[api.Alert](ctx, a.client, "/alerts", query)
		failures, omittedCells = append(failures, err), append(omittedCells, alerts.IncompleteCells...)
		for _, alert := range alerts.Items {
			margin := a.AlertMargin.Duration
			needed = append(needed, makePiece(alert.Cell, alert.Camera, alert.CaptureTime.Add(-margin), alert.CaptureTime.Add(margin)))
		}
	}
	if slices.Sort(omittedCells); len(omittedCells) > 0 {
		failures = append(failures, fmt.Errorf("the holds or alerts of the cells %q are unknown", slices.Compact(omittedCells)))
	}
	return needed, errors.Join(failures...)
}

// planPieces returns, by cell and newest first, the parts of needed that have ended at now and that no complete file has.
func planPieces(files directory, needed []piece, now clock.Time) (map[string][]piece, error) {
	byCamera := map[piece][]clock.Interval{}
	for _, part := range needed {
		if key := (piece{cell: part.cell, camera: part.camera}); cameraIDPattern.MatchString(part.camera) {
			byCamera[key] = append(byCamera[key], part.Interval)
		}
	}
	planned := map[string][]piece{}
	for key, intervals := range byCamera {
		stored, err := files.listFiles(key.camera)
		if err != nil {
			return nil, err
		}
		var covered []clock.Interval
		for _, file := range stored {
			if file.isComplete {
				covered = append(covered, file.Interval)
			}
		}
		covered = clock.MergeIntervals(covered)
		for _, interval := range clock.MergeIntervals(intervals) {
			interval.Start = max(interval.Start, now.Add(-time.Duration(cluster.MaxRetention)))
			for _, missing := range clock.SubtractIntervals(interval, covered) {
				planned[key.cell] = append(planned[key.cell], splitInterval(key, missing, now)...)
			}
		}
	}
	for _, pieces := range planned {
		slices.SortFunc(pieces, func(a, b piece) int { return cmp.Or(cmp.Compare(b.End, a.End), strings.Compare(a.camera, b.camera)) })
	}
	return planned, nil
}

func splitInterval(template piece, interval clock.Interval, now clock.Time) (pieces []piece) {
	for template.Start = interval.Start; template.Start < interval.End; template.Start = template.End {
		if template.End = min(roundUp(template.Start+1, pieceDuration), interval.End); template.End > now {
			break
		}
		pieces = append(pieces, template)
	}
	return pieces
}
