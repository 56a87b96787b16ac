package rpc

import (
	"context"
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/mem"

	"github.com/faircam/faircam/internal/base/bufferpool"
	"github.com/faircam/faircam/internal/cluster/pki"
	"github.com/faircam/faircam/internal/media/segment"
)

const benchmarkSegmentSize = 500_000

// passthroughCodec is gRPC's best case: it neither encodes nor copies.
type passthroughCodec struct{}

func (passthroughCodec) Name() string { return "passthrough" }
func (passthroughCodec) Marshal(value any) (mem.BufferSlice, error) {
	return mem.BufferSlice{mem.SliceBuffer(value.([]byte))}, nil
}
func (passthroughCodec) Unmarshal(mem.BufferSlice, any) error { return nil }

// BenchmarkSegmentTransport sends each segment twice and waits for both answers. Its CPU time includes
// both ends, and all encryption and authentication.
func BenchmarkSegmentTransport(b *testing.B) {
	body := make([]byte, benchmarkSegmentSize)
	b.Run("grpc_cbor", func(b *testing.B) {
		const writeSegment Method[[]byte, Empty] = "test.v1/WriteSegment"
		server, client := startServer(b, nil)
		writeSegment.Handle(server, FromAnyRole, func(context.Context, []byte) (Empty, error) { return Empty{}, nil })
		measureTransport(b, func() {}, func() error {
			_, err := writeSegment.Call(b.Context(), client, server.Address(), body)
			return err
		})
	})
	b.Run("grpc_stream", func(b *testing.B) {
		stream := openPassthroughStream(b)
		measureTransport(b, func() {}, func() error {
			require.NoError(b, stream.SendMsg(body))
			return stream.RecvMsg(nil)
		})
	})
	b.Run("frames_tls", func(b *testing.B) {
		conn := openAnsweredConnection(b, func(*FrameConn) error { return nil })
		measureTransport(b, func() {}, func() error { return readAnswer(conn, conn.WriteFrame(0, body)) })
	})
	b.Run("frames_encrypt_once", func(b *testing.B) {
		cipher, _ := segment.NewCipher(make([]byte, segment.KeySize))
		header := segment.Header{Size: benchmarkSegmentSize, Encrypted: true}
		conn := openAnsweredConnection(b, func(conn *FrameConn) error {
			received, err := conn.ReadCiphertext(benchmarkSegmentSize + segment.CipherOverhead)
			if err != nil {
				return err
			}
			defer received.Release()
			return cipher.Verify(segment.Segment{Header: header, Body: received})
		})
		sealed := segment.Segment{Header: header, Body: bufferpool.Copy(body)}
		measureTransport(b, func() {
			sealed.Body.Bytes = sealed.Body.Bytes[:benchmarkSegmentSize]
			cipher.Encrypt(&sealed)
		}, func() error { return readAnswer(conn, conn.WriteFrameWithCiphertext(0, nil, sealed.Body)) })
	})
}

func measureTransport(b *testing.B, prepareSegment func(), sendCopy func() error) {
	getCPUTime := func() time.Duration {
		var usage syscall.Rusage
		require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	}
	b.ReportAllocs()
	start := getCPUTime()
	for b.Loop() {
		prepareSegment()
		require.NoError(b, sendCopy())
		require.NoError(b, sendCopy())
	}
	b.ReportMetric(float64((getCPUTime()-start).Microseconds())/float64(b.N), "CPU-µs/op")
}

func openAnsweredConnection(b *testing.B, afterFrame func(*FrameConn) error) *FrameConn {
	server, client := startServer(b, nil)
	echoProtocol.Handle(server, FromAnyRole, func(_ context.Context, conn *FrameConn) {
		for err := error(nil); readAnswer(conn, err) == nil && afterFrame(conn) == nil; {
			err = conn.WriteFrame(0)
		}
	})
	conn, err := echoProtocol.Dial(b.Context(), client, server.Address())
	require.NoError(b, err)
	b.Cleanup(func() { _ = conn.Close() })
	return conn
}

// readAnswer reads and discards a frame, unless the preceding write has failed.
func readAnswer(conn *FrameConn, writeErr error) error {
	if writeErr != nil {
		return writeErr
	}
	_, payload, err := conn.ReadFrame()
	payload.Release()
	return err
}

func openPassthroughStream(b *testing.B) grpc.ClientStream {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(b, err)
	secured := credentials.NewTLS(newTLSConfig(b))
	server := grpc.NewServer(grpc.Creds(secured), grpc.ForceServerCodecV2(passthroughCodec{}),
		grpc.StaticStreamWindowSize(MaxFrameSize), grpc.StaticConnWindowSize(MaxFrameSize),
		grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) (err error) {
			for err == nil && stream.RecvMsg(nil) == nil {
				err = stream.SendMsg([]byte{0})
			}
			return err
		}))
	go func() { _ = server.Serve(listener) }()
	b.Cleanup(server.Stop)
	channel, err := grpc.NewClient("passthrough:///"+pki.ServerName, grpc.WithTransportCredentials(secured),
		grpc.WithContextDialer(func(context.Context, string) (net.Conn, error) {
			return net.Dial("tcp", listener.Addr().String())
		}))
	require.NoError(b, err)
	b.Cleanup(func() { _ = channel.Close() })
	stream, err := channel.NewStream(b.Context(), &grpc.StreamDesc{ClientStreams: true, ServerStreams: true},
		"/test.v1/Write", grpc.ForceCodecV2(passthroughCodec{}))
	require.NoError(b, err)
	return stream
}
