package control

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
)

// While the leader is silent, each running capture node retries its heartbeat at every control node. A follower that wins the
// election has therefore watched them for some time, and the timeout of one that made no attempt need not start anew. Any
// heartbeat of that node registers it, which gives it the usual grace period.
const (
	// maxAttemptGap is the silence that ends a series of attempts. It is several times their interval.
	maxAttemptGap = 2 * time.Second
	// maxEarlySilence leaves a node that reaches only another follower half of the shortest timeout to be relayed.
	maxEarlySilence = 500 * time.Millisecond
)

// heartbeatAttempts has the heartbeats of capture nodes that this node has received as a follower. The zero value is empty.
type heartbeatAttempts struct {
	mutex  sync.Mutex
	series map[string]attemptSeries // by node name
}

type attemptSeries struct{ firstAt, lastAt time.Time }

func (a *heartbeatAttempts) recordAttempt(heartbeat *controlclient.Heartbeat) {
	if heartbeat.CallerRole != cluster.RoleCapture {
		return
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.series == nil {
		a.series = map[string]attemptSeries{}
	}
	series, now := a.series[heartbeat.Name], time.Now()
	if now.Sub(series.lastAt) > maxAttemptGap {
		series.firstAt = now
	}
	series.lastAt = now
	a.series[heartbeat.Name] = series
}

// findSilentNodes returns, for each of captureNodes without a recent attempt, the time from which its silence counts: that by
// which half of them had begun theirs. It returns nothing if fewer have made one, as after an orderly change of leader.
func (a *heartbeatAttempts) findSilentNodes(captureNodes []cluster.Node) map[string]time.Time {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	now := time.Now()
	var firstTimes []time.Time
	var silentNames []string
	for index := range captureNodes {
		if node := &captureNodes[index]; node.DownSince != 0 {
			continue
		} else if series := a.series[node.Name]; now.Sub(series.lastAt) <= maxAttemptGap {
			firstTimes = append(firstTimes, series.firstAt)
		} else {
			silentNames = append(silentNames, node.Name)
		}
	}
	if len(silentNames) == 0 || len(firstTimes) < len(silentNames) {
		return nil
	}
	slices.SortFunc(firstTimes, time.Time.Compare)
	start := now.Add(-min(now.Sub(firstTimes[(len(firstTimes)+len(silentNames)-1)/2]), maxEarlySilence))
	starts := make(map[string]time.Time, len(silentNames))
	for _, name := range silentNames {
		starts[name] = start
	}
	return starts
}

// startEarlySilences runs before the monitor does. It calls each silent node, because one that the deposed leader still
// answers makes no attempt either.
func (l *leader) startEarlySilences(ctx context.Context, captureNodes []cluster.Node) {
	starts := l.attempts.findSilentNodes(captureNodes)
	l.monitor.earlySilences = maps.Clone(starts)
	for _, node := range captureNodes {
		if _, isSilent := starts[node.Name]; !isSilent {
			continue
		}
		l.group.Go(func() {
			client := l.env.Client.Clone() // without a reconnection backoff
			defer client.Close()
			ctx, cancel := context.WithTimeout(ctx, announcementInterval)
			defer cancel()
			announcement := controlclient.LeaderAnnouncement{Recipient: node.Name, LeaderAddress: l.env.Config.Advertise}
			if _, err := controlclient.AnnounceLeaderMethod.Call(ctx, client, node.Address, announcement); err == nil {
				l.monitor.cancelEarlySilence(node.Name)
			}
		})
	}
}

// cancelEarlySilence gives a node the usual grace period.
func (m *monitor) cancelEarlySilence(name string) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if health := m.nodes[name]; health != nil && health.timeoutStart.Before(m.getGracePeriodEnd()) {
		health.timeoutStart = m.getGracePeriodEnd()
	}
	delete(m.earlySilences, name)
}
