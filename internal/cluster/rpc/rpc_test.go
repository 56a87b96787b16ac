package rpc

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"encoding/binary"
	"net"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/faircam/faircam/internal/base/bufferpool"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/pki"
)

const (
	getCaller    Method[Empty, string] = "test.v1/GetCaller"
	countTo      Stream[int, int]      = "test.v1/CountTo"
	echoProtocol Protocol              = "echo/1"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func newTLSConfig(t testing.TB) *tls.Config {
	authority, _, err := pki.NewAuthority()
	require.NoError(t, err)
	credentials, err := authority.IssueCredentials("capture-0", cluster.RoleCapture)
	require.NoError(t, err)
	config, err := credentials.NewTLSConfig()
	require.NoError(t, err)
	return config
}

func startServer(t testing.TB, partition *Partition) (*Server, *Client) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	config := newTLSConfig(t)
	server, client := NewServer(listener, config, partition), NewClient(config, nil)
	t.Cleanup(server.Close)
	t.Cleanup(client.Close)
	getCaller.Handle(server, FromAnyRole, func(ctx context.Context, _ Empty) (string, error) {
		return GetPeer(ctx).Name + " " + string(GetPeer(ctx).Role), nil
	})
	return server, client
}

func TestCallIdentifiesTheCaller(t *testing.T) {
	server, client := startServer(t, nil)
	caller, err := getCaller.Call(t.Context(), client, server.Address(), Empty{})
	require.NoError(t, err)
	require.Equal(t, "capture-0 capture", caller)
}

func TestStreamIsUnavailableUntilHandled(t *testing.T) {
	server, client := startServer(t, nil)
	var items []int
	receive := func() error {
		return countTo.Receive(t.Context(), client, server.Address(), 3, func(item int) error {
			items = append(items, item)
			return nil
		})
	}
	require.Equal(t, codes.Unavailable, status.Code(receive()))
	countTo.Handle(server, FromAnyRole, func(_ context.Context, count int, send func(int) error) (err error) {
		for item := range count {
			err = send(item)
		}
		return err
	})
	require.NoError(t, receive())
	require.Equal(t, []int{0, 1, 2}, items)
}

func TestCertificateOfAnotherClusterIsRefused(t *testing.T) {
	server, client := startServer(t, nil)
	foreign := newTLSConfig(t)
	foreign.RootCAs = client.tlsConfig.RootCAs
	foreignClient := NewClient(foreign, nil)
	defer foreignClient.Close()
	_, err := getCaller.Call(t.Context(), foreignClient, server.Address(), Empty{})
	require.Equal(t, codes.Unavailable, status.Code(err))
}

// runOnBothTransports runs test over the network and within the process.
func runOnBothTransports(t *testing.T, test func(*testing.T, *Server, *Client)) {
	for name, isLocal := range map[string]bool{"network": false, "local": true} {
		t.Run(name, func(t *testing.T) {
			server, client := startServer(t, &Partition{})
			if isLocal {
				client.LocalServers = &LocalServers{}
				client.LocalServers.Add(server.Address(), server)
			}
			test(t, server, client)
		})
	}
}

func TestFramesRoundTrip(t *testing.T) { runOnBothTransports(t, checkFramesRoundTrip) }

func checkFramesRoundTrip(t *testing.T, server *Server, client *Client) {
	echoProtocol.Handle(server, FromAnyRole, func(_ context.Context, conn *FrameConn) {
		for kind, payload, err := conn.ReadFrame(); err == nil; kind, payload, err = conn.ReadFrame() {
			_ = conn.WriteFrame(kind, payload.Bytes)
		}
	})
	conn, err := echoProtocol.Dial(t.Context(), client, server.Address())
	require.NoError(t, err)
	defer conn.Close()
	for _, size := range []int{0, 100, smallFrameSize, 3 * writeBatchSize} {
		body := bytes.Repeat([]byte{7}, size)
		require.NoError(t, conn.WriteFrame(9, []byte("header"), body))
		kind, payload, err := conn.ReadFrame()
		require.NoError(t, err)
		require.Equal(t, byte(9), kind)
		require.Equal(t, append([]byte("header"), body...), payload.Bytes)
	}
	require.ErrorContains(t, conn.WriteFrame(0, make([]byte, MaxFrameSize+1)), "exceeds the limit")
}

func TestCiphertextInterleavesWithFrames(t *testing.T) {
	runOnBothTransports(t, checkCiphertextInterleaving)
}

func checkCiphertextInterleaving(t *testing.T, server *Server, client *Client) {
	sizes := []int{1, 0, 4, 5, 100, readBufferSize - 30, readBufferSize, smallFrameSize - 30, smallFrameSize, 1 << 20, 3}
	echoProtocol.Handle(server, FromAnyRole, func(_ context.Context, conn *FrameConn) {
		for kind, payload, err := conn.ReadFrame(); err == nil; kind, payload, err = conn.ReadFrame() {
			if ciphertext, err := conn.ReadCiphertext(sizes[kind]); err == nil {
				_ = conn.WriteFrameWithCiphertext(kind, payload.Bytes, ciphertext)
			}
		}
	})
	conn, err := echoProtocol.Dial(t.Context(), client, server.Address())
	require.NoError(t, err)
	defer conn.Close()
	// 21 is the type of a TLS alert, which crypto/tls reads ahead for.
	data := bytes.Repeat([]byte{21, 3, 3, 0, 2}, 1<<18)
	go func() {
		for index, size := range sizes {
			_ = conn.WriteFrameWithCiphertext(byte(index), data[:index*5000], bufferpool.Copy(data[:size]))
		}
	}()
	for index, size := range sizes {
		_, payload, err := conn.ReadFrame()
		require.NoError(t, err)
		require.Equal(t, data[:index*5000], payload.Bytes)
		ciphertext, err := conn.ReadCiphertext(size)
		require.NoError(t, err)
		require.Equal(t, data[:size], ciphertext.Bytes)
	}
	_, err = conn.ReadCiphertext(MaxFrameSize + 1)
	require.ErrorContains(t, err, "exceeds the limit")
}

func TestFrameConnectionObeysRolesPartitionsAndRevocations(t *testing.T) {
	runOnBothTransports(t, func(t *testing.T, server *Server, client *Client) {
		greet := func(_ context.Context, conn *FrameConn) {
			for err := error(nil); err == nil; _, _, err = conn.ReadFrame() {
				_ = conn.WriteFrame(0, []byte(conn.Peer().Name))
			}
		}
		dial := func(protocol Protocol, callers Callers) *FrameConn {
			protocol.Handle(server, callers, greet)
			conn, err := protocol.Dial(t.Context(), client, server.Address())
			require.NoError(t, err)
			t.Cleanup(func() { _ = conn.Close() })
			return conn
		}
		_, _, err := dial("gateways/1", FromGateway).ReadFrame()
		require.Error(t, err)

		conn := dial(echoProtocol, FromCapture)
		_, payload, err := conn.ReadFrame()
		require.NoError(t, err)
		require.Equal(t, "capture-0", string(payload.Bytes))

		server.partition.SetRules(PartitionRules{BlockTo: []string{"capture-0"}})
		blocked := dial(echoProtocol, FromCapture)
		require.NoError(t, blocked.SetReadDeadline(time.Now().Add(30*time.Millisecond)))
		_, _, err = blocked.ReadFrame()
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)

		server.Revocations.Revoke("capture-0", pki.NewCredentialVersion(time.Now().Add(time.Hour)))
		_, _, err = conn.ReadFrame()
		require.Error(t, err)
	})
}

func FuzzRecordReader(f *testing.F) {
	f.Add([]byte("record"), []byte("ciphertext"), uint8(3))
	f.Fuzz(func(t *testing.T, content, following []byte, readSize uint8) {
		content = content[:uint16(len(content))]
		expected := append(binary.BigEndian.AppendUint16([]byte{23, 3, 3}, uint16(len(content))), content...)
		reader := recordReader{input: bufio.NewReaderSize(bytes.NewReader(slices.Concat(expected, following)), 16)}
		var actual []byte
		for output := make([]byte, int(readSize)+1); len(actual) < len(expected); {
			count, err := reader.Read(output)
			require.NoError(t, err)
			actual = append(actual, output[:count]...)
		}
		require.Equal(t, expected, actual)
	})
}

func TestOneWayPartitionSilencesCallsUntilHealed(t *testing.T) {
	partition := &Partition{}
	server, client := startServer(t, partition)
	for _, rules := range []PartitionRules{{BlockFrom: []string{"capture-0"}}, {BlockTo: []string{"capture-0"}}} {
		partition.SetRules(rules)
		ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
		_, err := getCaller.Call(ctx, client, server.Address(), Empty{})
		cancel()
		require.Equal(t, codes.DeadlineExceeded, status.Code(err))

		partition.SetRules(PartitionRules{})
		_, err = getCaller.Call(t.Context(), client, server.Address(), Empty{})
		require.NoError(t, err)
	}
}

func FuzzReadFrame(f *testing.F) {
	f.Add([]byte{0, 0, 0, 2, 1, 5, 6})
	f.Fuzz(func(t *testing.T, data []byte) {
		if _, payload, err := readFrame(bytes.NewReader(data), new([frameHeaderSize]byte)); err == nil {
			require.True(t, bytes.HasPrefix(data[frameHeaderSize:], payload.Bytes))
			payload.Release()
		}
	})
}
