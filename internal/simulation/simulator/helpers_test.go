package simulator

import (
	"bufio"
	"cmp"
	"errors"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/bluenviron/gortsplib/v5/pkg/base"
	"github.com/bluenviron/gortsplib/v5/pkg/conn"
	"github.com/bluenviron/gortsplib/v5/pkg/format/rtph264"
	"github.com/pion/rtcp"
	"github.com/pion/rtp"
	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/media"
	"github.com/faircam/faircam/internal/simulation/marker"
	"github.com/faircam/faircam/internal/testutil/memorynet"
)

const (
	testSeed     = 42
	testCameraID = "test"
	testTimeout  = 30 * time.Second
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// newTestConfig gives config low bitrates, and a buffer that a loaded test machine does not overflow.
func newTestConfig(config CameraConfig) CameraConfig {
	config.ID = cmp.Or(config.ID, testCameraID)
	config.Main.BitrateMbps, config.Sub.BitrateMbps = cmp.Or(config.Main.BitrateMbps, 0.1), 0.03
	config.Main.Height = 90
	config.Main.GOP = cmp.Or(config.Main.GOP, 400*time.Millisecond)
	config.Behavior.BufferDuration = cmp.Or(config.Behavior.BufferDuration, time.Minute)
	return config
}

func startSimulator(t testing.TB, options Options) *Simulator {
	options.Seed = testSeed
	simulator, err := Start(options)
	require.NoError(t, err)
	t.Cleanup(simulator.Close)
	return simulator
}

// startCamera serves a camera over in-memory connections, for a test on the virtual clock.
func startCamera(t *testing.T, config CameraConfig) (*Simulator, CameraInfo) {
	simulator := startSimulator(t, Options{Listener: memorynet.Listen(), Cameras: []CameraConfig{newTestConfig(config)}})
	return simulator, simulator.ListCameras()[0]
}

func startTCPCamera(t *testing.T, config CameraConfig) (*Simulator, CameraInfo) {
	t.Parallel()
	simulator := startSimulator(t, Options{Cameras: []CameraConfig{newTestConfig(config)}})
	return simulator, simulator.ListCameras()[0]
}

func injectFault(t *testing.T, simulator *Simulator, fault Fault) Entry {
	entries, err := simulator.InjectFault(fault, testCameraID)
	require.NoError(t, err)
	time.Sleep(time.Nanosecond) // A fault starts at the next instant, and the virtual clock does not advance by itself.
	return entries[0]
}

func listEntries(t *testing.T, simulator *Simulator, entryType EntryType) (entries []Entry) {
	page, err := simulator.ReadLog(0)
	require.NoError(t, err)
	for _, entry := range page.Entries {
		if entry.Type == entryType {
			entries = append(entries, entry)
		}
	}
	return entries
}

func waitForEntry(t *testing.T, simulator *Simulator, entryType EntryType) Entry {
	require.Eventually(t, func() bool {
		return len(listEntries(t, simulator, entryType)) > 0
	}, testTimeout, 10*time.Millisecond)
	return listEntries(t, simulator, entryType)[0]
}

// testClient is a synchronous RTSP client made of third-party parsers.
type testClient struct {
	t       testing.TB
	url     string
	socket  net.Conn
	parser  *conn.Conn
	session base.HeaderValue
	sdp     string
	decoder rtph264.Decoder
	reports []*rtcp.SenderReport
	// packetCounts counts interleaved packets by channel.
	packetCounts map[int]int
}

type testFrame struct {
	marker.Marker
	data    []byte
	packets []*rtp.Packet
}

func dialStream(t testing.TB, streamURL string) *testClient {
	parsed, err := base.ParseURL(streamURL)
	require.NoError(t, err)
	dial := new(net.Dialer).DialContext
	if parsed.Hostname() == memorynet.Host {
		dial = memorynet.DialContext
	}
	socket, err := dial(t.Context(), "tcp", parsed.Host)
	require.NoError(t, err)
	t.Cleanup(func() { socket.Close() })
	require.NoError(t, socket.SetDeadline(time.Now().Add(testTimeout)))
	client := &testClient{
		t: t, url: streamURL, socket: socket, parser: conn.NewConn(bufio.NewReader(socket), socket),
		packetCounts: map[int]int{},
	}
	client.decoder.PacketizationMode = 1
	require.NoError(t, client.decoder.Init())
	return client
}

func playStream(t testing.TB, streamURL string) *testClient {
	client := dialStream(t, streamURL)
	require.NoError(t, client.startPlaying())
	return client
}

func (c *testClient) startPlaying() error {
	for _, method := range []base.Method{base.Options, base.Describe, base.Setup, base.Play} {
		response, err := c.callMethod(method, base.Header{})
		if err != nil {
			return err
		}
		if response.StatusCode != base.StatusOK {
			return errors.New(response.StatusMessage)
		}
		c.session, c.sdp = response.Header["Session"], c.sdp+string(response.Body)
	}
	return nil
}

// callMethod sends a request and discards packets until its response.
func (c *testClient) callMethod(method base.Method, header base.Header) (*base.Response, error) {
	requestURL, err := base.ParseURL(c.url)
	require.NoError(c.t, err)
	header["CSeq"] = base.HeaderValue{"1"}
	if c.session != nil {
		header["Session"] = strings.Split(c.session[0], ";")[:1]
	}
	if method == base.Setup {
		requestURL.Path += "/trackID=0"
		header["Transport"] = base.HeaderValue{"RTP/AVP/TCP;unicast;interleaved=0-1"}
	}
	for err = c.parser.WriteRequest(&base.Request{Method: method, URL: requestURL, Header: header}); err == nil; {
		var message any
		message, err = c.parser.Read()
		if response, ok := message.(*base.Response); ok {
			return response, err
		}
	}
	return nil, err
}

// readVideoPacket returns the next packet of channel 0, and collects the video's sender reports.
func (c *testClient) readVideoPacket() []byte {
	for {
		interleaved, err := c.parser.ReadInterleavedFrame()
		require.NoError(c.t, err)
		c.packetCounts[interleaved.Channel]++
		switch interleaved.Channel {
		case 0:
			return interleaved.Payload
		case 1:
			packets, err := rtcp.Unmarshal(interleaved.Payload)
			require.NoError(c.t, err)
			require.NoError(c.t, rtcp.CompoundPacket(packets).Validate())
			c.reports = append(c.reports, packets[0].(*rtcp.SenderReport))
		}
	}
}

func (c *testClient) readPacket() *rtp.Packet {
	var packet rtp.Packet
	require.NoError(c.t, packet.Unmarshal(c.readVideoPacket()))
	return &packet
}

// readFrame returns the next frame after verifying its bytes.
func (c *testClient) readFrame() (frame testFrame) {
	for {
		packet := c.readPacket()
		frame.packets = append(frame.packets, packet)
		nalUnits, err := c.decoder.Decode(packet)
		if errors.Is(err, rtph264.ErrMorePacketsNeeded) {
			continue
		}
		require.NoError(c.t, err)
		for _, nalUnit := range nalUnits {
			frame.data = media.AppendNALUnit(frame.data, nalUnit)
		}
		frame.Marker, err = NewVerifier(testSeed).VerifyFrame(testCameraID, frame.data)
		require.NoError(c.t, err)
		return frame
	}
}

// readUntil returns the frames up to the first one captured at or after end.
func (c *testClient) readUntil(end clock.Time) (frames []testFrame) {
	for len(frames) == 0 || frames[len(frames)-1].CaptureTime < end {
		frames = append(frames, c.readFrame())
	}
	return frames
}

// listJumps returns the index of each frame whose sequence does not follow that of the previous one.
func listJumps(frames []testFrame) (indexes []int) {
	for index := 1; index < len(frames); index++ {
		if frames[index].Sequence != frames[index-1].Sequence+1 {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// requireLoggedDiscards checks that frames has holes, each logged with cause and ended by a keyframe.
func requireLoggedDiscards(t *testing.T, simulator *Simulator, frames []testFrame, cause FaultKind) {
	jumps, discards := listJumps(frames), listEntries(t, simulator, EntryDiscard)
	require.NotEmpty(t, jumps)
	require.Equal(t, cause, discards[0].Fault)
	for _, index := range jumps {
		sequence := frames[index-1].Sequence + 1
		for _, discard := range discards {
			if discard.FirstSequence == sequence {
				sequence = discard.EndSequence
			}
		}
		require.Equal(t, frames[index].Sequence, sequence)
		require.True(t, frames[index].Keyframe)
	}
}
