package activity

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/rpc"
)

const (
	// hintTimeout is how long only the nodes that had a camera's day before are asked for it.
	hintTimeout = 100 * time.Millisecond
	// Two machines have each block, so the last silent one gets only lastMachineTimeout more.
	lastMachineTimeout = 250 * time.Millisecond
	// readTimeout allows for a queue of other searches on a hard disk.
	readTimeout = 10 * time.Second
	// storageDelay is the age from which a second is expected on the record nodes.
	storageDelay = FlushInterval + 2*maxSampleGap
	hintCount    = 16384
)

// Reader searches the index. It needs no directory of the blocks: it asks every record node unless those that had the same
// days before give a complete answer.
type Reader struct {
	client     *rpc.Client
	clock      *clock.Clock
	membership Membership
	hints      *lru.Cache[Key, []string] // node names by the key of a day
}

// NewReader returns a reader, which is safe for concurrent use.
func NewReader(client *rpc.Client, clock *clock.Clock, membership Membership) *Reader {
	hints, _ := lru.New[Key, []string](hintCount) // fails only for a size below 1
	return &Reader{client, clock, membership, hints}
}

// Result has ordered, disjoint intervals within the query's.
type Result struct {
	Matches []clock.Interval
	Decided []clock.Interval // contains Matches; see DayResult
	// UnreachableNodes can have both copies of a part that is not decided.
	UnreachableNodes []string
}

// Search answers a query of up to MaxSearchDuration.
func (r *Reader) Search(ctx context.Context, query Query) (result Result) {
	days := map[clock.Time]DayResult{}
	listIntervals := func(getBitmap func(DayResult) []byte) (intervals []clock.Interval) {
		for _, start := range slices.Sorted(maps.Keys(days)) {
			intervals = appendIntervals(intervals, start, getBitmap(days[start]))
		}
		return ClipIntervals(intervals, query.Interval)
	}
	expected := clock.Interval{Start: query.Interval.Start, End: min(query.Interval.End, r.clock.Now().Add(-storageDelay))}
	result.UnreachableNodes = askNodes(ctx, r, SearchMethod, query, ListKeys(query.Camera, KindSeconds, query.Interval),
		func(name string, answer []DayResult) (isComplete bool) {
			for _, found := range answer {
				if _, exists := days[found.Start]; !exists {
					days[found.Start] = NewDayResult(found.Start)
				}
				days[found.Start].addResult(found)
				r.addHint(MakeKey(query.Camera, KindSeconds, found.Start), name)
			}
			if len(answer) == 0 {
				return false
			}
			result.Decided = listIntervals(func(day DayResult) []byte { return day.Decided })
			return len(result.Decided) > 0 && len(clock.SubtractIntervals(expected, result.Decided)) == 0
		})
	result.Matches = listIntervals(func(day DayResult) []byte { return day.Matches })
	return result
}

// FindThumbnail returns the first thumbnail that a node finds. unreachableNodes are those of Result.
func (r *Reader) FindThumbnail(ctx context.Context, query ThumbnailQuery) (found Thumbnail, unreachableNodes []string) {
	key := MakeKey(query.Camera, KindSeconds, query.Time)
	unreachableNodes = askNodes(ctx, r, FindThumbnailMethod, query, []Key{key}, func(name string, answer Thumbnail) bool {
		if found = answer; found.JPEG != nil {
			r.addHint(key, name)
		}
		return found.JPEG != nil
	})
	return found, unreachableNodes
}

func (r *Reader) addHint(key Key, name string) {
	if names, _ := r.hints.Get(key); !slices.Contains(names, name) {
		r.hints.Add(key, append(slices.Clone(names), name))
	}
}

// askNodes passes each record node's answer to receive, until that reports a complete result. It returns the nodes that have
// not answered, if they are on more than one machine.
func askNodes[Request, Response any](ctx context.Context, r *Reader, method rpc.Method[Request, Response], request Request,
	days []Key, receive func(name string, answer Response) (isComplete bool)) (unreachableNodes []string) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	type reply struct {
		name   string
		answer Response
		err    error
	}
	silentMachines, unasked := map[string]string{}, map[string]cluster.Node{} // by node name
	for _, node := range r.membership.ListSubset(cluster.RoleRecord) {
		if !node.Capacity.IsWitness && !node.IsDeclaredDead() {
			if silentMachines[node.Name] = node.Machine; node.DownSince == 0 {
				unasked[node.Name] = node
			}
		}
	}
	hasEveryBlock := func() bool {
		first := ""
		for _, machine := range silentMachines {
			if first = cmp.Or(first, machine); machine != first {
				return false
			}
		}
		return true
	}
	replies, pendingCount := make(chan reply, len(unasked)), 0
	startCalls := func(names []string) {
		for _, name := range names {
			if node, found := unasked[name]; found {
				delete(unasked, name)
				pendingCount++
				go func() {
					answer, err := method.Call(ctx, r.client, node.Address, request)
					replies <- reply{name, answer, err}
				}()
			}
		}
	}
	for _, key := range days {
		names, _ := r.hints.Get(key)
		startCalls(names)
	}
	hintsExpired := time.After(hintTimeout)
	var lastMachineExpired <-chan time.Time
	for pendingCount > 0 || len(unasked) > 0 {
		if pendingCount == 0 {
			startCalls(slices.Collect(maps.Keys(unasked)))
		}
		select {
		case <-hintsExpired:
			startCalls(slices.Collect(maps.Keys(unasked)))
		case <-lastMachineExpired:
			return nil
		case next := <-replies: // The timeout of ctx ends every call.
			if pendingCount--; next.err != nil {
				continue
			}
			if delete(silentMachines, next.name); receive(next.name, next.answer) {
				return nil
			}
			if lastMachineExpired == nil && hasEveryBlock() {
				lastMachineExpired = time.After(lastMachineTimeout)
			}
		}
	}
	if hasEveryBlock() {
		return nil
	}
	return slices.Sorted(maps.Keys(silentMachines))
}
