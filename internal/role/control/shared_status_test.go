package control

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/cluster/rpc"
	"github.com/faircam/faircam/internal/testutil/clocktest"
)

func TestPollsOfManyGatewaysShareOneSmallStatus(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		var shared sharedStatus
		report, readCount := &cluster.RecordReport{UsedBytes: 7, Usage: make([]cluster.UsageBucket, 32)}, 0
		readStatus := func() controlclient.Response {
			if readCount++; readCount == 3 {
				return controlclient.Response{Err: controlclient.ErrUnavailable}
			}
			status := &controlclient.Status{}
			for index := range maxSharedStatusRate {
				status.Nodes = append(status.Nodes, controlclient.NodeStatus{
					Node: cluster.Node{Name: fmt.Sprint("record-", index)}, Report: cluster.NodeReport{Record: report},
				})
			}
			return controlclient.Response{Status: status}
		}
		var response controlclient.Response
		for range 100 {
			response = shared.getResponse(readStatus)
			time.Sleep(20 * time.Millisecond)
		}
		require.Equal(t, 2, readCount)
		require.Less(t, len(response.SharedStatus), 20*maxSharedStatusRate)
		var status controlclient.Status
		require.NoError(t, rpc.DecodeCompressed(response.SharedStatus, &status))
		require.Equal(t, &cluster.RecordReport{UsedBytes: 7}, status.Nodes[0].Report.Record)
		require.Len(t, report.Usage, 32)
		require.NotNil(t, shared.getResponse(readStatus).Err, "a deposed leader does not repeat an expired status")
	})
}

func TestRecordNodesOfALargeClusterShareTheRepairTargets(t *testing.T) {
	for targetCount, expectedReadCount := range map[int]int{minSharedTargetCount - 1: 100, minSharedTargetCount: 2} {
		clocktest.Run(t, func(t *testing.T) {
			var shared sharedRepairTargets
			readCount := 0
			for range 100 {
				require.Len(t, shared.getResponse(func() controlclient.Response {
					readCount++
					return controlclient.Response{RepairTargets: make([]cluster.RepairTarget, targetCount)}
				}).RepairTargets, targetCount)
				time.Sleep(10 * time.Millisecond)
			}
			require.Equal(t, expectedReadCount, readCount)
		})
	}
}
