package analysis

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/detector"
)

func TestLocalDetectorIsPreferredWhileItIsAsFast(t *testing.T) {
	now, credit := time.Now(), detector.Reply{Window: 1, WorkerCount: 1}
	local := &connection{isLocal: true, credit: credit, latency: 22 * time.Millisecond, sentAt: now}
	remote := &connection{credit: credit, latency: 20 * time.Millisecond, sentAt: now.Add(-time.Second)}
	p := &pool{connections: []*connection{remote, local}}
	require.Same(t, local, p.chooseConnection(now, nil))

	local.sentAt = now.Add(time.Minute)
	require.Same(t, remote, p.chooseConnection(local.sentAt, nil), "an old measurement is renewed")

	local.sentAt, local.latency = now, 30*time.Millisecond
	require.Same(t, remote, p.chooseConnection(now, nil), "the local detector is slower")

	local.latency, local.outstanding = time.Millisecond, []*request{{sentAt: now}}
	require.Same(t, remote, p.chooseConnection(now, nil), "the local detector has no credit")
}
