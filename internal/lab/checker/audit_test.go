package checker

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAuditIncludesTheGapBeforeALateSegment(t *testing.T) {
	g := &mockGateway{start: time.Now().Add(-time.Minute)}
	w := newCameraWatcher(NewObserver(Config{Start: g.start, ClusterStart: g.start, Duration: time.Hour}),
		Camera{ID: testCamera}, 0)
	w.trackSegment(g.buildSegment(1, nil).Segment, 2*time.Second).needsList = false
	w.auditedUntil = 15 * time.Second
	w.addAcknowledgement(g.buildSegment(6, nil).Segment, 16*time.Second)
	from, due := w.startAudit()
	require.True(t, due)
	require.Equal(t, time.Second, from)
}
