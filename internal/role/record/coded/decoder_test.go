package coded

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/rpc"
	"github.com/faircam/faircam/internal/media/segment"
	"github.com/faircam/faircam/internal/role/record/parity"
	"github.com/faircam/faircam/internal/testutil/clocktest"
	"github.com/faircam/faircam/internal/testutil/nodetest"
	"github.com/faircam/faircam/internal/videolog/protocol"
	"github.com/faircam/faircam/internal/videolog/transport"
)

// addressByName knows every node and no camera.
type addressByName struct{ protocol.Directory }

func (addressByName) GetNode(name string) (cluster.Node, bool) {
	return cluster.Node{Name: name, Address: name}, name != ""
}

func (addressByName) GetCamera(string) (cluster.Camera, bool) { return cluster.Camera{}, false }

// packFullStripe returns a stripe in which camera N is on node-N, and the rows are on the last two nodes.
func packFullStripe(segmentBytes uint32) (*parity.Manifest, []*parity.Node) {
	const segmentCount = 16
	survey, journal := &parity.Survey{Epochs: map[parity.EpochID]parity.Epoch{}, Required: parity.ToleratesDomain}, []parity.Entry(nil)
	for index := range parity.MaxColumnCount + parity.RowCount {
		name, id := fmt.Sprintf("node-%02d", index), parity.EpochID{Camera: fmt.Sprint(index)}
		survey.Nodes = append(survey.Nodes, &parity.Node{
			Name: name, Machine: name, Domain: name, Presence: parity.Answered,
			Data: map[parity.EpochID][]segment.Run{id: {{First: 1, Last: segmentCount}}},
		})
		survey.Epochs[id] = parity.Epoch{Nodeset: []string{name}, Acknowledged: segmentCount}
		for second := clock.Time(0); second < segmentCount && index < parity.MaxColumnCount; second++ {
			journal = append(journal, parity.Entry{StoredSize: segmentBytes, Header: segment.Header{
				Camera: id.Camera, Sequence: uint64(second + 1), Start: second * 1e9, End: (second + 1) * 1e9,
			}})
		}
	}
	return survey.Pack(parity.Group{WindowEnd: segmentCount * 1e9, RowHolders: [2]string{"node-10", "node-11"}, ColumnCount: parity.MaxColumnCount}, journal)[0], survey.Nodes
}

func TestAnyNumberOfRebuildsRequestsNoMoreThanTheLanesMemory(t *testing.T) {
	const segmentBytes, batchBytes = 500_000, 8 * 500_000
	manifest, nodes := packFullStripe(segmentBytes)
	clocktest.Run(t, func(t *testing.T) {
		network := nodetest.NewMemoryNetwork(t)
		var requestedBytes atomic.Int64
		for _, node := range nodes {
			transport.Serve(network.NewEnv(t, node.Name, cluster.RoleRecord).Server,
				func(ctx context.Context, _ rpc.Peer, request protocol.Request, reply func(protocol.Response)) {
					if request.Camera != manifest.Entries[0][0].Camera {
						requestedBytes.Add(segmentBytes)
						<-ctx.Done()
					}
					reply(protocol.Response{Status: protocol.StatusNotFound})
				})
		}
		decoder := NewDecoder(nil, "rebuilder", network.NewEnv(t, "rebuilder", cluster.RoleRecord).Client, addressByName{})
		defer decoder.Close()
		ctx, cancel := context.WithTimeout(t.Context(), 2*repairHedgeDelay)
		defer cancel()
		var rebuilds sync.WaitGroup
		for range 50 {
			rebuilds.Go(func() {
				_, err := decoder.ReadForRepair(ctx, manifest, 0, parity.Range{Size: batchBytes}, nil)
				assert.ErrorIs(t, err, context.DeadlineExceeded)
			})
		}
		time.Sleep(repairHedgeDelay / 2)
		unhedgedBytes := requestedBytes.Load()
		require.EqualValues(t, 3*(2*(parity.MaxColumnCount-1)+1)*segmentBytes, unhedgedBytes, "three decodes, with two segments of each column and one chunk")
		time.Sleep(repairHedgeDelay)
		require.Greater(t, requestedBytes.Load(), unhedgedBytes, "a slow decode reads the other row too")
		require.Less(t, requestedBytes.Load(), int64(laneMemoryBytes))
		rebuilds.Wait()
	})
}
