package system

import (
	"context"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/faircam/faircam/internal/cli/launcher"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/pki"
	"github.com/faircam/faircam/internal/cluster/rpc"
	"github.com/faircam/faircam/internal/testutil/clitest"
)

var (
	callDeclaration = regexp.MustCompile(`rpc\.(Method|Stream|Protocol)\b[^=\n]*=\s*"([^"]+)"`)
	// detectCalls are all that a detect node needs. Control checks each operation and each view itself.
	detectCalls = []string{"control.v1/Execute", "control.v1/Heartbeat", "control.v1/Watch", "control.v1/SyncWatch", "heartbeat/1"}
)

// listCalls returns the kind of every call that the source declares, by name.
func listCalls(t *testing.T) map[string]string {
	kinds := map[string]string{}
	require.NoError(t, filepath.WalkDir("../../internal", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") {
			return err
		}
		source, err := os.ReadFile(path)
		for _, match := range callDeclaration.FindAllStringSubmatch(string(source), -1) {
			kinds[match[2]] = match[1]
		}
		return err
	}))
	return kinds
}

func TestDetectNodeIsRefusedEveryCallThatItDoesNotNeed(t *testing.T) {
	t.Parallel()
	started, _ := clitest.StartCluster(t, launcher.Options{})
	command := started.GetNode("detect-0").Command
	credentials,
		err := pki.LoadCredentials(strings.TrimPrefix(command[slices.IndexFunc(command, func(argument string) bool {
		return strings.HasSuffix(argument, ".json")
	})], "--credentials="))
	require.NoError(t, err)
	tlsConfig, err := credentials.NewTLSConfig()
	require.NoError(t, err)
	client := rpc.NewClient(tlsConfig, nil)
	defer client.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	refused := map[string]bool{}
	for name, kind := range listCalls(t) {
		for _, node := range started.Nodes {
			if node.Role == cluster.RoleControl && slices.Contains(detectCalls, name) {
				continue
			} else if kind == "Protocol" {
				conn, err := rpc.Protocol(name).Dial(ctx, client, node.Address)
				require.NoError(t, err)
				_ = conn.SetReadDeadline(time.Now().Add(10 * time.Second))
				_, _, err = conn.ReadFrame()
				assert.True(t, err != nil && !os.IsTimeout(err), "%s keeps %s open", node.Name, name)
				_ = conn.Close()
			} else {
				_, err := rpc.Method[any, any](name).Call(ctx, client, node.Address, nil)
				assert.Contains(t, []codes.Code{codes.PermissionDenied, codes.Unavailable}, status.Code(err), "%s on %s", name,
					node.Name)
				refused[name] = refused[name] || status.Code(err) == codes.PermissionDenied
			}
		}
	}
	require.Greater(t, len(refused), 15)
	require.True(t, refused["capture.v1/Probe"])
}
