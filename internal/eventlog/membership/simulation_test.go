package membership

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
)

// simulatedStore learns a version only from requests, as a store does that is cut off from control.
type simulatedStore struct {
	version int64
	events  map[int]bool
	// sources are the members that it has copied under sourceVersion.
	sources       map[string]bool
	sourceVersion int64
}

type simulatedWrite struct {
	id           int
	group        cluster.EventGroup
	acknowledged map[string]bool
}

// simulation runs the real planning and quorum rules. Each step reaches one member, and clients have old views.
type simulation struct {
	random     *rand.Rand
	candidates []Candidate
	groups     []cluster.EventGroup
	stores     map[string]*simulatedStore
	writes     []*simulatedWrite
	storedIDs  []int
}

func (s *simulation) getView() cluster.EventGroup {
	return s.groups[max(len(s.groups)-1-s.random.IntN(4), 0)]
}

func (s *simulation) chooseMember(members []cluster.EventMember) string {
	return members[s.random.IntN(len(members))].Name
}

func (s *simulation) advanceWrite() {
	index := s.random.IntN(len(s.writes))
	write := s.writes[index]
	name := s.chooseMember(write.group.ListMembers())
	if target := s.stores[name]; target.version > write.group.Version {
		write.group, write.acknowledged = s.getView(), map[string]bool{}
	} else {
		target.version, target.events[write.id], write.acknowledged[name] = write.group.Version, true, true
	}
	if write.group.IsStored(write.acknowledged) {
		s.storedIDs, s.writes = append(s.storedIDs, write.id), slices.Delete(s.writes, index, index+1)
	}
}

func (s *simulation) advanceCopy() {
	group := s.groups[len(s.groups)-1]
	name, sourceName := s.chooseMember(group.Current.Members), s.chooseMember(group.GetSource().Members)
	target, source := s.stores[name], s.stores[sourceName]
	if target.sourceVersion != group.Version {
		target.sourceVersion, target.sources = group.Version, map[string]bool{}
	}
	target.version, source.version, target.sources[sourceName] = group.Version, group.Version, true
	maps.Copy(target.events, source.events)
	if group.GetSource().HasReadQuorum(target.sources) {
		index := slices.IndexFunc(s.candidates, func(candidate Candidate) bool { return candidate.Name == name })
		s.candidates[index].Report.CopiedVersion = group.Version
	}
}

// changeMembers leaves three or more nodes active.
func (s *simulation) changeMembers() {
	activeCount := 3 + s.random.IntN(4)
	for rank, index := range s.random.Perm(len(s.candidates)) {
		if s.candidates[index].State = cluster.NodeDecommissioning; rank < activeCount {
			s.candidates[index].State = cluster.NodeActive
		}
	}
}

// read returns nil if a member rejects the reader's version.
func (s *simulation) read() map[int]bool {
	group, events, answered := s.getView(), map[int]bool{}, map[string]bool{}
	for !group.IsRead(answered) {
		name := s.chooseMember(group.ListMembers())
		if s.stores[name].version > group.Version {
			return nil
		}
		maps.Copy(events, s.stores[name].events)
		answered[name] = true
	}
	return events
}

func TestReaderWithAnOldViewIsRejectedOrGetsEveryStoredEvent(t *testing.T) {
	readCount, changeCount := 0, 0
	for seed := range uint64(100) {
		s := &simulation{
			random: rand.New(rand.NewPCG(seed, 0)), candidates: makeCandidates(9), stores: map[string]*simulatedStore{},
		}
		s.groups = []cluster.EventGroup{planUntilStable(t, cluster.EventGroup{}, s.candidates)}
		for _, candidate := range s.candidates {
			s.stores[candidate.Name] = &simulatedStore{events: map[int]bool{}}
		}
		for step := range 1000 {
			switch choice := s.random.IntN(120); {
			case choice == 0:
				s.changeMembers()
			case choice < 8:
				s.writes = append(s.writes, &simulatedWrite{step, s.getView(), map[string]bool{}})
			case choice < 60 && len(s.writes) > 0:
				s.advanceWrite()
			case choice < 90 && s.groups[len(s.groups)-1].Previous != nil:
				s.advanceCopy()
			default:
				if events := s.read(); events != nil {
					readCount++
					require.False(t, slices.ContainsFunc(s.storedIDs, func(id int) bool { return !events[id] }), "seed %d", seed)
				}
			}
			if next, isChanged := Plan(s.groups[len(s.groups)-1], s.candidates, now); isChanged {
				s.groups = append(s.groups, next)
			}
		}
		changeCount += len(s.groups)
	}
	require.Greater(t, readCount, 3000)
	require.Greater(t, changeCount, 600)
}
