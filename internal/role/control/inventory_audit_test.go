package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/media/segment"
)

// useExpiry returns an inventoryAudit.getExpiry that gives every camera expiry, and 5 as its expiry time at any instant.
func useExpiry(expiry auditedExpiry) func(*cluster.Camera) auditedExpiry {
	expiry.getExpiryAt = func(clock.Time) clock.Time { return 5 }
	return func(*cluster.Camera) auditedExpiry { return expiry }
}

func TestAuditFindsExactlyTheLostVideo(t *testing.T) {
	const now, expiryTime = clock.Time(time.Hour), 25
	type answers = map[uint32]controlclient.EpochInventory
	open := cluster.Epoch{Number: 1}
	imported := cluster.Epoch{Number: 2, Import: true, Seal: &cluster.Seal{LastSequence: 1, Start: 20, End: 30}}
	laterRuns := []segment.Run{{Epoch: 1, First: 5, Last: 9, Start: 50, End: 90}}
	for name, test := range map[string]struct {
		epochs    []cluster.Epoch
		holds     []cluster.Hold
		answers   answers
		downSince map[string]clock.Time
		expected  []clock.Interval
	}{
		"last segment of an offline camera": {
			epochs: []cluster.Epoch{open}, expected: []clock.Interval{{Start: 90, End: 100}},
			answers: answers{1: {Runs: laterRuns, ExpiredSequence: 4, Watermark: 8, Announced: segment.Run{Last: 10, End: 100}}},
		},
		"expiry time in an outage": {
			epochs: []cluster.Epoch{open}, answers: answers{1: {Runs: laterRuns, ExpiredSequence: 4, Watermark: 8}},
		},
		"held import before expired video": {
			epochs: []cluster.Epoch{open, imported}, holds: []cluster.Hold{{Stored: clock.Interval{Start: 20, End: 30}}},
			answers: answers{
				1: {Runs: laterRuns, ExpiredSequence: 4, Watermark: 8},
				2: {Runs: []segment.Run{{Epoch: 2, First: 1, Last: 1, Start: 20, End: 30}}},
			},
		},
		"lost import within a stored run": {
			epochs: []cluster.Epoch{open, imported}, expected: []clock.Interval{{Start: expiryTime, End: 30}},
			answers: answers{1: {Runs: []segment.Run{{Epoch: 1, First: 1, Last: 9, Start: 10, End: 90}}}},
		},
		"a member is restarting": {
			epochs: []cluster.Epoch{open}, downSince: map[string]clock.Time{"a": now},
			answers: answers{1: {Runs: laterRuns, Watermark: 8}},
		},
		"a write quorum stays down": {
			epochs: []cluster.Epoch{open}, downSince: map[string]clock.Time{"a": 1, "b": 1},
			answers: answers{1: {Runs: laterRuns, Watermark: 8}},
		},
		"one member stays down": {
			epochs: []cluster.Epoch{open}, downSince: map[string]clock.Time{"a": 1},
			answers: answers{1: {Runs: laterRuns, Watermark: 8}}, expected: []clock.Interval{{Start: expiryTime, End: 50}},
		},
		"eviction of video that is unexpired again": {
			epochs: []cluster.Epoch{open}, expected: []clock.Interval{{Start: 12, End: 20}},
			answers: answers{1: {Runs: laterRuns, ExpiredSequence: 4, Watermark: 8, EvictedFrom: 12, EvictedUntil: 20}},
		},
		"eviction while members are down": {
			epochs: []cluster.Epoch{open}, downSince: map[string]clock.Time{"a": now, "b": now},
			answers:  answers{1: {Runs: laterRuns, Watermark: 8, EvictedUntil: 40}},
			expected: []clock.Interval{{Start: expiryTime, End: 40}},
		},
	} {
		camera, nodes := &cluster.Camera{Epochs: test.epochs, Holds: test.holds}, map[string]cluster.Node{}
		for _, member := range []string{"a", "b", "c"} {
			nodes[member] = cluster.Node{DownSince: test.downSince[member]}
			for index := range camera.Epochs {
				camera.Epochs[index].Nodeset = append(camera.Epochs[index].Nodeset, member)
			}
		}
		for range 2 {
			audit := &inventoryAudit{
				cameras: []*cluster.Camera{camera}, nodes: nodes, startTime: now, done: make(chan struct{}),
				getExpiry: useExpiry(auditedExpiry{obeyedExpiry: expiryTime, budgetExpiryTime: expiryTime}),
				fetch: func(_ cluster.Node, queries []controlclient.InventoryQuery) (list []controlclient.EpochInventory, _ error) {
					for _, query := range queries {
						list = append(list, test.answers[query.Epoch])
					}
					return list, nil
				},
			}
			if audit.run(); len(audit.revised) > 0 {
				camera = &audit.revised[0]
			}
			var actual []clock.Interval
			for _, loss := range camera.Losses {
				actual = append(actual, loss.Interval)
			}
			assert.Equal(t, test.expected, actual, name)
		}
	}
}

func TestStoredPartOfAHoldIsKnownBeforeItsConfirmationAndAfterAMerge(t *testing.T) {
	interval := clock.Interval{Start: 20, End: 30}
	pending := &cluster.Camera{
		Epochs: []cluster.Epoch{{Number: 1}}, Holds: []cluster.Hold{{ID: "hold", Interval: interval, IsPending: true}},
	}
	audited := &cluster.Camera{Holds: (&inventoryAudit{getExpiry: useExpiry(auditedExpiry{obeyedExpiry: 10})}).extendStoredIntervals(pending,
		map[uint32]*epochInventory{1: {held: map[clock.Interval]clock.Interval{interval: interval}}})}
	assert.Equal(t, interval, audited.Holds[0].Stored)
	var merged cluster.Camera
	mergeHoldsAndLosses(&merged, pending, audited)
	assert.Equal(t, interval, merged.Holds[0].Stored)
}

func TestHoldIsEmptyOnlyOnceEveryMemberLacksVideoOfItsWholeInterval(t *testing.T) {
	interval := clock.Interval{Start: 20, End: 30}
	camera := &cluster.Camera{Epochs: []cluster.Epoch{{Number: 1}}, Holds: []cluster.Hold{{ID: "hold", Interval: interval}}}
	auditHold := func(startTime clock.Time, inventory epochInventory) bool {
		audit := &inventoryAudit{startTime: startTime, getExpiry: useExpiry(auditedExpiry{})}
		camera.Holds = audit.extendStoredIntervals(camera, map[uint32]*epochInventory{1: &inventory})
		return camera.Holds[0].IsEmpty
	}
	assert.False(t, auditHold(25, epochInventory{isComplete: true}), "the interval has not passed")
	assert.False(t, auditHold(40, epochInventory{}), "a member is silent")
	assert.True(t, auditHold(40, epochInventory{isComplete: true}))
	assert.True(t, auditHold(50, epochInventory{}), "a member is silent since the complete audit")
	assert.False(t, auditHold(60, epochInventory{held: map[clock.Interval]clock.Interval{interval: interval}}), "video has arrived")
	assert.False(t, auditHold(70, epochInventory{isComplete: true}), "that video is lost")
}

func TestEvictionIsNoLossWithoutARetention(t *testing.T) {
	camera := &cluster.Camera{Epochs: []cluster.Epoch{{Number: 1, Nodeset: []string{"a", "b", "c"}}}}
	remaining := controlclient.EpochInventory{Runs: []segment.Run{{Epoch: 1, First: 5, Last: 9, Start: 50, End: 90}}, Watermark: 8}
	evicted := remaining // The camera sent nothing from 40 to 50.
	evicted.Deleted, evicted.DeletedCause = segment.Run{Epoch: 1, First: 1, Last: 4, End: 40}, cluster.CauseDiskFull
	for name, test := range map[string]struct {
		answers                []controlclient.EpochInventory
		hasRetention, isListed bool
	}{
		"both copies are evicted":     {answers: []controlclient.EpochInventory{evicted, evicted, remaining}},
		"the other holder is down":    {answers: []controlclient.EpochInventory{evicted, remaining}},
		"the other copy is destroyed": {answers: []controlclient.EpochInventory{evicted, remaining, remaining}, isListed: true},
		"the cluster has a retention": {answers: []controlclient.EpochInventory{evicted, evicted, remaining}, hasRetention: true, isListed: true},
	} {
		inventory := &epochInventory{isComplete: true}
		for _, answer := range test.answers {
			inventory.addAnswer(controlclient.InventoryQuery{}, answer)
		}
		if len(test.answers) < len(camera.Epochs[0].Nodeset) {
			inventory.addSilence("c", true)
		}
		audit := &inventoryAudit{getExpiry: useExpiry(auditedExpiry{keepsWhatFits: !test.hasRetention})}
		losses := audit.findLosses(camera, map[uint32]*epochInventory{1: inventory})
		assert.Equal(t, test.isListed, len(losses) > 0, name)
	}
}
