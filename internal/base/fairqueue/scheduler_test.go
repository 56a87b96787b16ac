package fairqueue

import (
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// Backlogged flows are compared with the share of a fluid server, over every interval, while other
// flows arrive at arbitrary times.
func TestBackloggedFlowsStayWithinFairnessBound(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		quantum := rapid.Int64Range(1, 100).Draw(t, "quantum")
		maxCost := rapid.Int64Range(1, 300).Draw(t, "maxCost")
		weights := rapid.SliceOfN(rapid.IntRange(1, 4), 2, 8).Draw(t, "weights")
		costs := rapid.Int64Range(1, maxCost)
		s := NewScheduler[int](Config{Quantum: quantum})
		weightSum := 0
		for index, weight := range weights {
			s.Configure(strconv.Itoa(index), FlowConfig{Weight: weight})
			for range rapid.IntRange(1, 3).Draw(t, "depth") {
				s.TryPush(strconv.Itoa(index), index, costs.Draw(t, "cost"))
			}
			weightSum += weight
		}
		served, minLead, maxLead := make([]float64, len(weights)), make([]float64, len(weights)),
			make([]float64, len(weights))
		fluidService := 0.0 // per unit of weight
		for range 1500 {
			if other := rapid.IntRange(0, 9).Draw(t, "other"); other < 3 {
				s.TryPush(fmt.Sprint("other-", other), -1, costs.Draw(t, "cost"))
			}
			ticket, ok := s.TryPop()
			require.True(t, ok)
			s.Done(ticket, ticket.Cost)
			if ticket.Item < 0 {
				continue
			}
			s.TryPush(ticket.Key, ticket.Item, costs.Draw(t, "cost"))
			served[ticket.Item] += float64(ticket.Cost) / float64(weights[ticket.Item])
			fluidService += float64(ticket.Cost) / float64(weightSum)
			for index := range weights {
				minLead[index] = min(minLead[index], served[index]-fluidService)
				maxLead[index] = max(maxLead[index], served[index]-fluidService)
			}
		}
		for index := range weights {
			require.LessOrEqual(t, maxLead[index]-minLead[index], float64(3*quantum+2*maxCost))
		}
	})
}

// countService refills each flow as soon as it is served, and charges actualCosts at completion.
func countService(s *Scheduler[int], actualCosts map[string]int64) map[string]int {
	counts := map[string]int{}
	for key := range actualCosts {
		s.TryPush(key, 0, 1)
	}
	for range 7000 {
		ticket, _ := s.TryPop()
		counts[ticket.Key]++
		s.TryPush(ticket.Key, 0, 1)
		s.Done(ticket, actualCosts[ticket.Key])
	}
	return counts
}

func popKeys(s *Scheduler[int]) (keys []string) {
	for ticket, ok := s.TryPop(); ok; ticket, ok = s.TryPop() {
		keys = append(keys, ticket.Key)
	}
	return keys
}

func pushKeys(s *Scheduler[int], keys ...string) {
	for index, key := range keys {
		s.TryPush(key, index, 1)
	}
}

func TestMailboxesAreServedByWeight(t *testing.T) {
	s := NewScheduler[int](Config{})
	for key, weight := range map[string]int{"normal": 1, "high": 2, "critical": 4} {
		s.Configure(key, FlowConfig{Weight: weight, MaxItems: 1, MaxInFlight: 1})
	}
	counts := countService(s, map[string]int64{"normal": 1, "high": 1, "critical": 1})
	require.InDeltaMapValues(t, map[string]int{"normal": 1000, "high": 2000, "critical": 4000}, counts, 8)
}

func TestCompletionCorrectsTheEstimate(t *testing.T) {
	counts := countService(NewScheduler[int](Config{}), map[string]int64{"accurate": 1, "underestimated": 6})
	require.InDeltaMapValues(t, map[string]int{"accurate": 6000, "underestimated": 1000}, counts, 8)
}

func TestSparseFlowPassesBackloggedFlows(t *testing.T) {
	s := NewScheduler[int](Config{})
	pushKeys(s, slices.Repeat([]string{"a", "b", "c"}, 10)...)
	for range 7 {
		s.TryPop()
	}
	pushKeys(s, "sparse")
	require.Equal(t, "sparse", popKeys(s)[0])
}

func TestStuckJobHoldsOneSlot(t *testing.T) {
	s := NewScheduler[int](Config{Flow: FlowConfig{MaxInFlight: 1}})
	pushKeys(s, "stuck", "stuck", "other")
	stuck, _ := s.TryPop()
	require.Equal(t, []string{"other"}, popKeys(s))
	s.Done(stuck, 1)
	require.Equal(t, []string{"stuck"}, popKeys(s))
}

func TestStatsDescribeOneFlow(t *testing.T) {
	now := time.Duration(0)
	s := NewScheduler[int](Config{Flow: FlowConfig{MaxItems: 1}, Now: func() time.Duration { return now }})
	require.True(t, s.TryPush("a", 1, 1))
	require.True(t, s.TryPush("b", 2, 1))
	require.False(t, s.TryPush("a", 3, 1))
	now = time.Second
	require.Equal(t, Stats{QueuedItems: 1, QueuedCost: 1, Wait: time.Second}, s.Stats("a"))
	ticket, _ := s.TryPop()
	require.Equal(t, 1, ticket.Item)
}

func TestExpediteAndRemove(t *testing.T) {
	s := NewScheduler[int](Config{})
	pushKeys(s, "a", "b", "c", "b")
	s.Expedite("c")
	require.Equal(t, []int{1, 3}, s.Remove("b"))
	require.Equal(t, []string{"c", "a"}, popKeys(s))
	require.Zero(t, s.Len())
}

func TestFIFOChangesOnlyTheOrder(t *testing.T) {
	s := NewScheduler[int](Config{Policy: FIFO, Flow: FlowConfig{MaxItems: 4}})
	pushKeys(s, "a", "a", "a", "b", "a")
	require.False(t, s.TryPush("a", 0, 1), "MaxItems applies")
	require.Equal(t, []string{"a", "a", "a", "b", "a"}, popKeys(s))

	s.Configure("c", FlowConfig{MaxInFlight: 1})
	pushKeys(s, "c", "c", "b")
	first, _ := s.TryPop()
	second, _ := s.TryPop()
	require.Equal(t, []string{"c", "b"}, []string{first.Key, second.Key}, "MaxInFlight applies")
}

func newBackloggedScheduler(flowCount int) (serveOne func()) {
	s := NewScheduler[int](Config{Quantum: 1000})
	for index := range 2 * flowCount {
		s.TryPush(fmt.Sprint("camera-", index/2), index, int64(500+index%1000))
	}
	return func() {
		ticket, _ := s.TryPop()
		s.Done(ticket, ticket.Cost)
		s.TryPush(ticket.Key, ticket.Item, ticket.Cost)
	}
}

func TestSteadyStateDoesNotAllocate(t *testing.T) {
	require.Zero(t, testing.AllocsPerRun(1000, newBackloggedScheduler(100)))
}

func BenchmarkPushPopDone(b *testing.B) {
	for _, flowCount := range []int{10, 100, 1000, 6000, 24000} {
		b.Run(fmt.Sprint("flows=", flowCount), func(b *testing.B) {
			serveOne := newBackloggedScheduler(flowCount)
			b.ReportAllocs()
			for b.Loop() {
				serveOne()
			}
		})
	}
}
