package planner

import (
	"slices"
	"time"
)

// recordLinks tells a capture node's broken links from failed record nodes, which no capture node reaches.
type recordLinks struct {
	// unreachableSince is when the node first reported each record node that it cannot reach.
	unreachableSince map[string]time.Time
	// brokenLinkCount is the number of those that the leader has heard working since.
	brokenLinkCount int
}

func (l *recordLinks) updateRecordLinks(report *Report, now time.Time) {
	previous := l.unreachableSince
	*l = recordLinks{}
	if report.Capture == nil || len(report.Capture.UnreachableRecordNodes) == 0 {
		return
	}
	l.unreachableSince = map[string]time.Time{}
	for _, record := range report.Capture.UnreachableRecordNodes {
		since, isKnown := previous[record]
		if !isKnown {
			since = report.ReceivedAt
		}
		l.unreachableSince[record] = since
		if silence, isHeard := report.RecordSilences[record]; isHeard && silence < now.Sub(since) &&
			!slices.Contains(report.DownRecordNodes, record) {
			l.brokenLinkCount++
		}
	}
}
