package membership

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
)

const now = clock.Time(1000 * time.Hour)

func makeCandidates(count int) (candidates []Candidate) {
	for index := range count {
		name := fmt.Sprintf("record-%02d", index)
		candidates = append(candidates, Candidate{
			Node:   cluster.Node{Name: name, Machine: name, State: cluster.NodeActive},
			Report: &cluster.EventStoreReport{IsUsable: true},
		})
	}
	return candidates
}

// planUntilStable lets the running nodes copy at once.
func planUntilStable(t require.TestingT, group cluster.EventGroup, candidates []Candidate) cluster.EventGroup {
	for range 10 {
		for _, candidate := range candidates {
			if candidate.DownSince == 0 {
				candidate.Report.CopiedVersion = group.Version
			}
		}
		next, isChanged := Plan(group, candidates, now)
		if !isChanged {
			return group
		}
		require.Greater(t, next.Version, group.Version)
		group = next
	}
	require.FailNow(t, "the group keeps changing")
	return group
}

func TestGroupSurvivesAnyDomainWheneverTheLayoutAllows(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		candidates := makeCandidates(rapid.IntRange(2, 12).Draw(t, "count"))
		group, domainSizes := planUntilStable(t, cluster.EventGroup{}, candidates), map[string]int{}
		for index := range candidates {
			candidates[index].Domain = fmt.Sprint(rapid.IntRange(0, 3).Draw(t, "domain"))
			domainSizes[candidates[index].Domain]++
		}
		group = planUntilStable(t, group, candidates)
		quorum := group.Current
		require.Nil(t, group.Previous)
		require.Len(t, quorum.Members, min(len(candidates), cluster.MaxEventGroupSize))
		require.GreaterOrEqual(t, quorum.WriteCount, 2)
		require.Greater(t, quorum.WriteCount+quorum.ReadCount, len(quorum.Members))
		possibleCount := 0
		for _, size := range domainSizes {
			possibleCount += min(size, len(quorum.Members)-quorum.WriteCount)
		}
		for domain := range domainSizes {
			survivors := map[string]bool{}
			for _, candidate := range candidates {
				survivors[candidate.Name] = candidate.Domain != domain
			}
			require.True(t, group.IsStored(survivors) || possibleCount < len(quorum.Members), domain)
		}
	})
}

func TestMemberIsReplacedOnlyAfterTheDelayAndOnlyByAWorkingNode(t *testing.T) {
	candidates := makeCandidates(6)
	group := planUntilStable(t, cluster.EventGroup{}, candidates)
	var member, spare *Candidate
	for index := range candidates {
		if group.HasMember(candidates[index].Name) {
			member = &candidates[index]
		} else {
			spare = &candidates[index]
		}
	}
	member.DownSince = now.Add(-ReplacementDelay / 2)
	require.Equal(t, group, planUntilStable(t, group, candidates))
	member.DownSince, spare.Report.IsUsable = now.Add(-2*ReplacementDelay), false
	require.Equal(t, group, planUntilStable(t, group, candidates))
	spare.Report.IsUsable = true
	changing, _ := Plan(group, candidates, now)
	require.Equal(t, &group.Current, changing.GetSource())
	_, isChanged := Plan(changing, candidates, now)
	require.False(t, isChanged, "reads use the previous members until the new ones have copied them")
	group = planUntilStable(t, changing, candidates)
	require.True(t, group.HasMember(spare.Name) && !group.HasMember(member.Name))
}

func TestNodesOfOneMachineCountOnce(t *testing.T) {
	candidates := makeCandidates(4)
	candidates[1].Machine, candidates[2].Machine = candidates[0].Machine, candidates[0].Machine
	require.Zero(t, planUntilStable(t, cluster.EventGroup{}, candidates[:3]).Version)
	require.Len(t, planUntilStable(t, cluster.EventGroup{}, candidates).Current.Members, 2)
}

func TestGroupOfTwoStaysInForceUntilBothMembersKnowItsSuccessor(t *testing.T) {
	candidates := makeCandidates(3)
	group := planUntilStable(t, cluster.EventGroup{}, candidates[:2])
	candidates[0].DownSince = now
	group = planUntilStable(t, group, candidates)
	require.False(t, group.IsStored(map[string]bool{candidates[1].Name: true, candidates[2].Name: true}))
	candidates[0].DownSince = 0
	require.Nil(t, planUntilStable(t, group, candidates).Previous)
}

func TestFirstCopyNeedsEveryMachineOnceARecordNodeIsRemoved(t *testing.T) {
	for _, sharesMachine := range []bool{false, true} {
		for _, isRemovedDuringCopy := range []bool{false, true} {
			candidates, group := makeCandidates(7), cluster.EventGroup{}
			if sharesMachine {
				candidates[0].Machine = candidates[1].Machine
			}
			if isRemovedDuringCopy {
				group, _ = Plan(group, candidates, now)
			}
			candidates[0].State = cluster.NodeRemoved
			group, _ = Plan(group, candidates, now)
			require.Equal(t, 6, group.Previous.ReadCount, "sharesMachine %t, isRemovedDuringCopy %t", sharesMachine,
				isRemovedDuringCopy)
		}
	}
}
