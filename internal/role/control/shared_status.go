package control

import (
	"context"
	"sync"
	"time"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/cluster/rpc"
)

// maxSharedStatusRate bounds the entries of nodes per second that the writer builds for the polls of any number of gateways.
const maxSharedStatusRate = 1500

// sharedStatus is the latest answer to controlclient.Request.AcceptsSharedStatus.
type sharedStatus struct {
	mutex     sync.Mutex
	encoded   []byte
	expiresAt time.Time
}

func (l *leader) getSharedStatus(ctx context.Context, request *controlclient.Request) controlclient.Response {
	return l.sharedStatus.getResponse(func() controlclient.Response {
		return l.waitForBatch(&pendingRequest{ctx: ctx, request: request})
	})
}

func (s *sharedStatus) getResponse(readStatus func() controlclient.Response) controlclient.Response {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !time.Now().Before(s.expiresAt) {
		response := readStatus()
		if response.Err != nil {
			return response
		}
		for index := range response.Status.Nodes {
			omitPlanningInput(&response.Status.Nodes[index].Report)
		}
		response.Status.IsShared = true
		var err error
		if s.encoded, err = rpc.EncodeCompressed(response.Status); err != nil {
			return response
		}
		s.expiresAt = time.Now().Add(time.Duration(len(response.Status.Nodes)) * time.Second / maxSharedStatusRate)
	}
	return controlclient.Response{SharedStatus: s.encoded}
}

// omitPlanningInput removes the lists that only the leader reads. The monitor still has the parts of report.
func omitPlanningInput(report *cluster.NodeReport) {
	if report.Record != nil {
		report.Record = new(*report.Record)
		report.Record.Usage = nil
	}
	if report.Capture != nil {
		report.Capture = new(*report.Capture)
		report.Capture.Sessions, report.Capture.Devices = nil, nil
	}
}
