package bufferpool

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOneSizeReusesTheMemoryOfAnother(t *testing.T) {
	const usedBytes = 4 * slabSize
	var memory arena
	for _, size := range []int{32 << 10, 2 << 20, 256 << 10, 1 << 20} {
		allocations := make([]allocation, usedBytes/size)
		for index := range allocations {
			allocations[index] = memory.allocateRange(size)
		}
		require.EqualValues(t, usedBytes, memory.totalBytes.Load())
		for _, index := range rand.Perm(len(allocations)) {
			memory.releaseTail(&allocations[index], 0)
		}
	}
}

func TestRandomAllocationsNeverOverlapAndWasteLittle(t *testing.T) {
	var memory arena
	var allocations []*allocation
	var usedBytes, peakBytes int
	random, usedPages := rand.New(rand.NewPCG(1, 2)), map[*byte]bool{}
	setPages := func(data []byte, isUsed bool) {
		for page := range slices.Chunk(data, pageSize) {
			if usedPages[&page[0]] == isUsed {
				t.Fatal("a page is in two allocations")
			}
			usedPages[&page[0]] = isUsed
		}
	}
	for range 5000 {
		added := new(memory.allocateRange(roundUpToPage(MaxSmallSize << random.IntN(6) * (100 + random.IntN(100)) / 100)))
		setPages(added.getBytes(), true)
		allocations, usedBytes = append(allocations, added), usedBytes+len(added.getBytes())
		if peakBytes = max(peakBytes, usedBytes); len(allocations) <= 200 {
			continue
		}
		for isReleased := false; !isReleased; {
			index, keptSize := random.IntN(len(allocations)), random.IntN(2)*pageSize
			tail := allocations[index].getBytes()[keptSize:]
			setPages(tail, false)
			memory.releaseTail(allocations[index], keptSize)
			if usedBytes, isReleased = usedBytes-len(tail), keptSize == 0; isReleased {
				allocations = slices.Delete(allocations, index, index+1)
			}
		}
	}
	require.LessOrEqual(t, int(memory.totalBytes.Load()), peakBytes*5/4+slabSize)
	for _, used := range allocations {
		memory.releaseTail(used, 0)
	}
	require.Zero(t, memory.usedBytes.Load())
	for _, s := range memory.slabs {
		require.Equal(t, []byteRange{{0, slabSize}}, s.free)
	}
}

func TestOnlyIdleSlabsAreDropped(t *testing.T) {
	var memory arena
	held, busy, idle := memory.allocateRange(slabSize), memory.allocateRange(slabSize), memory.allocateRange(2*slabSize)
	expected := []*slab{held.slab, busy.slab}
	memory.releaseTail(&busy, 0)
	memory.releaseTail(&idle, 0)
	memory.dropIdleSlabs()
	busy = memory.allocateRange(pageSize)
	memory.releaseTail(&busy, 0)
	memory.dropIdleSlabs()
	require.True(t, slices.Equal(expected, memory.slabs))
	require.EqualValues(t, 2*slabSize, memory.totalBytes.Load())
}
