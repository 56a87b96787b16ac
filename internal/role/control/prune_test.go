package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
)

func answerWithNothing(_ cluster.Node, queries []controlclient.InventoryQuery) ([]controlclient.EpochInventory, error) {
	return make([]controlclient.EpochInventory, len(queries)), nil
}

func TestEpochOfARemoteSpoolStaysWhileItsMembersMayStoreSegments(t *testing.T) {
	audit := &inventoryAudit{startTime: clock.Time(2 * minEpochLifetime), getExpiry: useExpiry(auditedExpiry{})}
	for name, test := range map[string]struct {
		inventory epochInventory
		isKept    bool
	}{
		"stored":           {epochInventory{isComplete: true, hasSegments: true}, true},
		"a member is down": {epochInventory{}, true},
		"deleted":          {epochInventory{isComplete: true}, false},
	} {
		spool := cluster.Epoch{Number: 2, Import: true, Nodeset: []string{"holder"}, Seal: &cluster.Seal{SealedAt: 1}}
		camera := &cluster.Camera{Owner: "capture-0", Epochs: []cluster.Epoch{{Number: 1}, spool}}
		audit.pruneEpochs(camera, map[uint32]*epochInventory{1: {}, 2: &test.inventory})
		// A restarted capture node has the address of a node outside its subset only through an epoch.
		assert.Equal(t, test.isKept, isInView(camera, "holder"), name)
		assert.Zero(t, camera.ExpiredBefore, name)
	}
}

func TestOnlyExpiredUnheldEpochsThatNoMemberStoresArePruned(t *testing.T) {
	atHour := func(hour int) clock.Time { return clock.Time(time.Duration(hour) * time.Hour) }
	type inputs struct {
		*cluster.Camera
		audit       *inventoryAudit
		inventories map[uint32]*epochInventory
	}
	for name, test := range map[string]struct {
		change          func(inputs)
		expectedNumbers []uint32
	}{
		"expired":           {func(inputs) {}, []uint32{4}},
		"unexpired":         {func(i inputs) { i.audit.getExpiry = useExpiry(auditedExpiry{expiryTime: atHour(25)}) }, []uint32{2, 3, 4}},
		"one member has it": {func(i inputs) { i.inventories[2].hasSegments = true }, []uint32{2, 4}},
		"a member is down":  {func(i inputs) { i.inventories[3].isComplete = false }, []uint32{3, 4}},
		"open":              {func(i inputs) { i.Epochs[1].Seal = nil }, []uint32{2, 4}},
		"provisional":       {func(i inputs) { i.Epochs[1].Seal.ExtendableUntil = 1 }, []uint32{2, 4}},
		"sealed recently":   {func(i inputs) { i.Epochs[0].Seal.SealedAt = atHour(100) }, []uint32{1, 4}},
		"removed":           {func(i inputs) { i.RemovedAt, i.Epochs[3].Seal = atHour(50), nil }, nil},
		"held": {func(i inputs) {
			i.Holds = []cluster.Hold{{Interval: clock.Interval{Start: atHour(21), End: atHour(22)}}}
		}, []uint32{2, 4}},
	} {
		given := inputs{
			&cluster.Camera{}, &inventoryAudit{startTime: atHour(100), getExpiry: useExpiry(auditedExpiry{expiryTime: atHour(90)})},
			map[uint32]*epochInventory{},
		}
		for number := 1; number <= 4; number++ {
			seal := &cluster.Seal{LastSequence: 1, End: atHour(10*number + 10), SealedAt: atHour(10*number + 10)}
			given.Epochs = append(given.Epochs, cluster.Epoch{Number: uint32(number), Seal: seal})
			given.inventories[uint32(number)] = &epochInventory{isComplete: true}
		}
		test.change(given)
		assert.True(t, given.audit.pruneEpochs(given.Camera, given.inventories), name)
		assert.NotZero(t, given.ExpiredBefore, name)
		var numbers []uint32
		for _, epoch := range given.Epochs {
			numbers = append(numbers, epoch.Number)
		}
		assert.Equal(t, test.expectedNumbers, numbers, name)
	}
}
