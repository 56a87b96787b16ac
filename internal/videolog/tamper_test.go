package videolog_test

import (
	"bytes"
	"io"
	"net"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/media/segment"
	"github.com/faircam/faircam/internal/testutil/videologtest"
	"github.com/faircam/faircam/internal/videolog"
)

// The first segment of a connection contains this offset, and the handshake and the pings end before it.
const tamperedOffset, tamperedSegmentSize = 400_000, 500_000

// tamperingWriter inverts the byte at tamperedOffset of a stream, and keeps the stream.
type tamperingWriter struct {
	output io.Writer
	stream []byte
}

func (w *tamperingWriter) Write(data []byte) (int, error) {
	start := len(w.stream)
	w.stream = append(w.stream, data...)
	if start <= tamperedOffset && tamperedOffset < len(w.stream) {
		w.stream[tamperedOffset] ^= 0xff
	}
	return w.output.Write(w.stream[start:])
}

// startTamperingProxy routes a record node's traffic, in both directions, through tamperingWriters.
// At the end of the test it checks that one changed a byte and that none saw secret.
func (c *testCluster) startTamperingProxy(record *recordNode, secret []byte) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(c.t, err)
	c.mutex.Lock()
	registration := c.nodes[record.env.Config.Name]
	registration.Address = listener.Addr().String()
	c.nodes[registration.Name] = registration
	c.mutex.Unlock()

	var group sync.WaitGroup
	var writers []*tamperingWriter
	group.Go(func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			server, err := net.Dial("tcp", record.env.Config.Advertise)
			if err != nil {
				_ = client.Close()
				continue
			}
			for source, destination := range map[net.Conn]net.Conn{client: server, server: client} {
				writer := &tamperingWriter{output: destination}
				writers = append(writers, writer)
				group.Go(func() {
					_, _ = io.Copy(writer, source)
					_ = destination.Close()
				})
			}
		}
	})
	c.t.Cleanup(func() {
		_ = listener.Close()
		record.env.Close()
		group.Wait()
		longestSize := 0
		for _, writer := range writers {
			require.False(c.t, bytes.Contains(writer.stream, secret), "the network carried plaintext")
			longestSize = max(longestSize, len(writer.stream))
		}
		require.Greater(c.t, longestSize, tamperedOffset, "no segment crossed the proxy")
	})
}

func TestSegmentTamperedInTransitIsNeitherStoredNorAcknowledged(t *testing.T) {
	c := startCluster(t, 2)
	source := buildSecond(cameraID, 0, tamperedSegmentSize)
	expected := bytes.Clone(source.Body.Bytes)
	c.startTamperingProxy(c.records[0], expected[1000:1032])
	acknowledged := make(chan struct{})
	writer, err := c.startCapture(videolog.SenderConfig{}).TakeOver(t.Context(), cameraID, videolog.TakeoverOptions{
		OnAcknowledge: func(segment.Header, []string) { close(acknowledged) },
	})
	require.NoError(t, err)
	require.NoError(t, writer.Append(t.Context(), source))
	<-acknowledged // after a second, unchanged transmission to the first node
	for _, record := range c.records {
		stored, err := record.Read(t.Context(), cameraID, 1, 1)
		require.NoError(t, err)
		require.NoError(t, record.env.Cipher.Decrypt(&stored))
		require.Equal(t, expected, stored.Body.Bytes)
	}
}

func TestSegmentTamperedInTransitIsNeverReturnedToAReader(t *testing.T) {
	c := startCluster(t, 2)
	source := buildSecond(cameraID, 0, tamperedSegmentSize)
	secret := bytes.Clone(source.Body.Bytes[1000:1032])
	writer := c.startCapture(videolog.SenderConfig{}).recordSeconds()
	require.NoError(t, writer.Append(t.Context(), source))
	require.NoError(t, writer.Flush(t.Context()))
	c.startTamperingProxy(c.records[0], secret)
	c.startTamperingProxy(c.records[1], []byte(cameraID))
	_, err := c.readFirstSegment()
	require.ErrorContains(t, err, "valid copy")
}

func TestUntamperedSegmentCrossesTCPUnchanged(t *testing.T) {
	c := startCluster(t, 2)
	writer := c.startCapture(videolog.SenderConfig{}).recordSeconds()
	require.NoError(t, writer.Append(t.Context(), buildSecond(cameraID, 0, tamperedSegmentSize)))
	require.NoError(t, writer.Flush(t.Context()))
	stored, err := c.readFirstSegment()
	require.NoError(t, err)
	require.Equal(t, buildSecond(cameraID, 0, tamperedSegmentSize).Body.Bytes, stored.Body.Bytes)
}

// readFirstSegment announces the segment to the reader, whose watermark query could time out on a slow host.
func (c *testCluster) readFirstSegment() (segment.Segment, error) {
	stored, err := c.records[0].Read(c.t.Context(), cameraID, 1, 1)
	require.NoError(c.t, err)
	c.reader.RecordAcknowledgement(stored.Header)
	return c.reader.ReadSegment(c.t.Context(), cameraID, 1, 1)
}

func TestUnencryptedCopyIsReadOnlyFromAPlaintextEpoch(t *testing.T) {
	runCluster(t, 2, func(t *testing.T, c *testCluster) {
		c.startCapture(videolog.SenderConfig{}).recordSeconds(0)
		substitute := func(record *recordNode) {
			forged := buildSecond(cameraID, 1, 40_000)
			forged.Epoch, forged.Sequence, forged.Start, forged.End = 1, 1, toTime(0), toTime(1)
			record.DeleteSegments(func(segment.Header) bool { return true })
			record.Insert(forged)
		}
		substitute(c.records[0])
		stored, err := c.reader.ReadSegment(t.Context(), cameraID, 1, 1)
		require.NoError(t, err)
		require.Equal(t, buildSecond(cameraID, 0, 40_000).Body.Bytes, stored.Body.Bytes, "the genuine copy is read")

		substitute(c.records[1])
		c.reader.AcceptsUndeclaredPlaintext = true
		_, err = c.reader.ReadSegment(t.Context(), cameraID, 1, 1)
		require.ErrorIs(t, err, videolog.ErrDataLost)

		c.mutex.Lock()
		c.cameras[cameraID] = videologtest.UpdateEpoch(c.cameras[cameraID], 1, func(e *cluster.Epoch) {
			e.Format = cluster.FormatUndeclared
		})
		c.mutex.Unlock()
		_, err = c.reader.ReadSegment(t.Context(), cameraID, 1, 1)
		require.NoError(t, err)
		c.reader.AcceptsUndeclaredPlaintext = false
		_, err = c.reader.ReadSegment(t.Context(), cameraID, 1, 1)
		require.ErrorContains(t, err, "--read-plaintext")
	})
}
