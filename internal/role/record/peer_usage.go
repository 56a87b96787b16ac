package record

import (
	"context"
	"sync"
	"time"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/cluster/rpc"
	"github.com/faircam/faircam/internal/role/record/volume"
)

const (
	listUsageMethod rpc.Method[usageQuery, usageReply] = "record.v1/ListUsageRuns"

	usageQueryTimeout = 2 * time.Second
)

type usageQuery struct {
	Cameras []string `cbor:"Cameras"`
}

type usageReply struct {
	Usage map[string][]volume.UsageRun `cbor:"Usage"`
}

func (r *role) listUsage(_ context.Context, query usageQuery) (usageReply, error) {
	return usageReply{r.store.ListUsageRuns(query.Cameras)}, nil
}

// queryPeerUsage returns the answers of the other record nodes. One of an earlier release gives none.
func (r *role) queryPeerUsage(ctx context.Context, control *controlclient.Client,
	cameras []string) []map[string][]volume.UsageRun {
	ctx, cancel := context.WithTimeout(ctx, usageQueryTimeout)
	defer cancel()
	peers := control.ListNodes(cluster.RoleRecord)
	answers := make([]map[string][]volume.UsageRun, len(peers))
	var calls sync.WaitGroup
	for index, peer := range peers {
		if peer.Name != r.env.Config.Name && peer.DownSince == 0 && peer.State != cluster.NodeRemoved {
			calls.Go(func() {
				if reply, err := listUsageMethod.Call(ctx, r.env.Client, peer.Address, usageQuery{cameras}); err == nil {
					answers[index] = reply.Usage
				}
			})
		}
	}
	calls.Wait()
	return answers
}
