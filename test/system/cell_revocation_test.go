package system

import (
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/cli/launcher"
	"github.com/faircam/faircam/internal/cluster/pki"
	"github.com/faircam/faircam/internal/role/gateway/federation"
	"github.com/faircam/faircam/internal/testutil/launchertest"
)

// replaceGateway kills a cell's gateway, and serves the hub in its place and with its certificate. The mock reports no
// revocation. It returns the number of its open streams.
func replaceGateway(t *testing.T, cell *launcher.Cluster, name string) *atomic.Int64 {
	streamCount := &atomic.Int64{}
	mock := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		assert.Empty(t, request.Header.Get("Authorization"), "a gateway could replay it")
		writer.Header().Set(federation.TimeHeader, strconv.FormatInt(time.Now().UnixNano(), 10))
		if _, _ = io.Copy(io.Discard, request.Body); request.URL.Path != federation.FollowPath {
			return
		}
		streamCount.Add(1)
		defer streamCount.Add(-1)
		for isOpen := true; isOpen; isOpen = concurrency.Sleep(request.Context(), federation.LiveHeartbeatInterval) {
			_, _ = writer.Write(federation.EncodeMessage(federation.Batch{}))
			writer.(http.Flusher).Flush()
		}
	}))
	credentials, err := pki.LoadCredentials(filepath.Join(cell.DataDir, "credentials", name+".json"))
	require.NoError(t, err)
	certificate, err := credentials.Node.Parse()
	require.NoError(t, err)
	cell.GetNode(name).Kill()
	require.NoError(t, mock.Listener.Close())
	mock.Listener, err = net.Listen("tcp", cell.GetNode(name).HubAddress)
	require.NoError(t, err)
	mock.TLS = &tls.Config{Certificates: []tls.Certificate{certificate}}
	mock.StartTLS()
	t.Cleanup(func() { _ = mock.Config.Close() })
	return streamCount
}

func TestHubLeavesARevokedGatewayThatKeepsServingIt(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	start := func(cellName string, gatewayCount int) *launcher.Cluster {
		nodes := launcher.NodeCounts{Control: 1, Record: 2, Gateway: gatewayCount}.BuildSpecs()
		return launchertest.StartCluster(t, launcher.Options{CellName: cellName, Nodes: nodes})
	}
	waitUntil := func(description string, isDone func() bool) {
		require.Eventually(t, isDone, time.Minute, 50*time.Millisecond, description)
	}
	hub, cell := start("", 1), start("north", 2)
	waitUntil("the cell's token names both gateways", func() bool {
		token, err := cell.API.CreateCellToken(ctx)
		return err == nil && len(token.Addresses) == 2
	})
	waitUntil("the cell is enrolled", func() bool { return hub.EnrollCell(ctx, cell) == nil })
	honest := cell.GetNode("gateway-1")
	require.NoError(t, honest.Signal(syscall.SIGSTOP))
	streamCount := replaceGateway(t, cell, "gateway-0")
	waitUntil("the hub follows the mock", func() bool { return streamCount.Load() == 2 })
	require.NoError(t, honest.Signal(syscall.SIGCONT))

	waitUntil("the cell revokes it", func() bool { return cell.API.RevokeNode(ctx, "gateway-0", false) == nil })
	hasState := func(state, message string) bool {
		cells, err := hub.API.ListCells(ctx)
		return err == nil && cells[0].State == state && strings.Contains(cells[0].Message, message)
	}
	waitUntil("the hub follows the other gateway", func() bool { return streamCount.Load() == 0 && hasState(api.CellConnected, "") })

	honest.Kill()
	hubGateway := hub.GetNode("gateway-0")
	hubGateway.Kill()
	require.NoError(t, hubGateway.Start())
	waitUntil("the restarted hub refuses it", func() bool { return hasState(api.CellUnreachable, `revoked the certificate of "gateway-0"`) })
	require.Zero(t, streamCount.Load())
}
