package rtsp

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"crypto/rsa"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"math/big"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/media"
	"github.com/faircam/faircam/internal/testutil/memorynet"
)

// recordScript returns the indexes of the frames before endIndex that are missing. Each loss must be reported, and
// each frame must have its true distance from the previous one.
func recordScript(t *testing.T, camera *scriptedCamera, listener net.Listener, options Options,
	endIndex int) (missing []int) {
	served := make(chan struct{})
	go func() {
		defer close(served)
		camera.serve(listener)
	}()
	defer func() { <-served }()
	defer listener.Close()
	options.URL = cmp.Or(options.URL, "rtsp://"+listener.Addr().String()+"/video")
	options.Username, options.Password = "user", "secret"
	var previous media.Frame
	var failures []error
	next := 0
	require.NoError(t, receiveUntilCanceled(t.Context(), NewClient(options), &failures,
		func(frame media.Frame, lossBefore cluster.GapCause) error {
			index := int(binary.BigEndian.Uint32(frame.Data[len(frame.Data)-4:]))
			require.True(t, index >= next && index < 2*endIndex, "frame %d follows %d", index, next-1)
			require.Equal(t, index > next && next > 0, lossBefore != "", "loss before frame %d", index)
			if index == next && next > 0 && options.DialSocket != nil {
				require.InDelta(t, scriptedFrameInterval, frame.Time.Sub(previous.Time), float64(scriptedFrameInterval/2),
					"frame %d", index)
			}
			for ; next < index; next++ {
				missing = append(missing, next)
			}
			previous, next = frame, index+1
			if next >= endIndex {
				return context.Canceled
			}
			return nil
		}))
	if options.DialSocket != nil { // A busy host can delay a real socket's handshake past its timeout.
		require.Equal(t, camera.describeDelay > 0, len(failures) > 0, "%v", failures)
	}
	require.EqualValues(t, 1, camera.sessionCount.Load())
	return missing
}

func sendEvery(period int, send func(*scriptedSession, int)) func(*scriptedSession, int) {
	return func(session *scriptedSession, index int) {
		if index%period == period-1 {
			send(session, index)
		}
	}
}

func writeEvery(period int, data string) func(*scriptedSession, int) {
	return sendEvery(period, func(session *scriptedSession, _ int) { _, _ = session.conn.Write([]byte(data)) })
}

func sendForeignFrame(session *scriptedSession, index int) {
	_, _ = session.conn.Write(encodePacket(0x999, uint16(30000+index), uint32(index)*3600+77777, true,
		buildSlice(1<<20, 0x41)))
}

func newScriptedCameras() map[string]*scriptedCamera {
	return map[string]*scriptedCamera{
		"unit_of_type_31": {afterFrame: sendEvery(5, func(session *scriptedSession, index int) {
			session.sendPacket(index, true, slices.Repeat([]byte{0x1f}, 33))
		})},
		"unknown_unit_in_aggregation": {buildUnits: func(index int) [][]byte {
			packet := []byte{24, 0, 2, 0x1e, 7}
			for _, unit := range buildH264Units(index) {
				packet = append(append(packet, 0, byte(len(unit))), unit...)
			}
			return [][]byte{packet}
		}},
		"bytes_between_packets":   {afterFrame: writeEvery(100, "\x80\x0a")},
		"letters_between_packets": {afterFrame: writeEvery(30, "\x80$\xffOK RT")},
		"packet_that_is_not_rtp":  {afterFrame: writeEvery(30, "$\x00\x00\x03abc")},
		"unsolicited_response":    {afterFrame: writeEvery(30, "RTSP/1.0 454 X\r\nCSeq: 2\r\n\r\n")},
		"slow_describe":           {describeDelay: 20 * time.Second},
		"only_md5_is_accepted": {
			challenge: `Digest realm="r", nonce="n", algorithm=SHA-256` + "\r\nWWW-Authenticate: " +
				`Digest realm="r", nonce="n", algorithm=MD5`,
		},
		"two_schemes_in_one_header": {challenge: `Basic realm="b", Digest realm="r", nonce="n", algorithm="MD5"`},
		"closes_on_get_parameter":   {closesOnGetParameter: true},
		"needs_receiver_reports":    {needsReports: true},
		"declared_clock_rate":       {encoding: "H264/1000", ticksPerFrame: 40},
		"second_source":             {afterFrame: sendForeignFrame},
		"misreported_source":        {transport: ";ssrc=ABCDEF01", afterFrame: sendEvery(3, sendForeignFrame)},
		"changing_source":           {afterFrame: sendEvery(7, func(session *scriptedSession, _ int) { session.ssrc++ })},
	}
}

func TestScriptedCamerasLoseNoFrame(t *testing.T) {
	runConcurrently(t, readModes, func(t *testing.T, setMode func(*Options)) {
		runInVirtualTime(t, newScriptedCameras(), func(t *testing.T, camera *scriptedCamera) {
			options := Options{DialSocket: dialMemory}
			setMode(&options)
			require.Empty(t, recordScript(t, camera, memorynet.Listen(), options, 550))
		})
	})
}

func TestH265IntraRefreshIsRecordedFromItsFirstRepeatedParameterSets(t *testing.T) {
	runInVirtualTime(t, readModes, func(t *testing.T, setMode func(*Options)) {
		camera := &scriptedCamera{encoding: "H265/90000", buildUnits: func(index int) (units [][]byte) {
			if index%25 == 0 {
				units = slices.Clone(scriptedH265Sets)
			}
			return append(units, buildSlice(index, 0x02, 1))
		}}
		options := Options{DialSocket: dialMemory, IsRecording: true}
		options.GetRefreshMode = func() cluster.RefreshMode { return cluster.RefreshByIntraBlocks }
		setMode(&options)
		require.Empty(t, recordScript(t, camera, memorynet.Listen(), options, 550))
	})
}

func TestRequestsOfTheCameraAreAnsweredAndLossesAroundASourceChangeListed(t *testing.T) {
	camera := &scriptedCamera{afterFrame: sendEvery(40, func(session *scriptedSession, index int) {
		_, _ = session.conn.Write([]byte("OPTIONS * RTSP/1.0\r\nCSeq: 9\r\n\r\n"))
		if index == 39 {
			session.ssrc, session.sequence = 7, 20000
		}
	})}
	runInVirtualTime(t, map[string]*scriptedCamera{"camera": camera}, func(t *testing.T, camera *scriptedCamera) {
		missing := recordScript(t, camera, memorynet.Listen(), Options{DialSocket: dialMemory}, 150)
		require.Equal(t, []int{40, 41, 42, 43, 44, 45, 46, 47, 48, 49}, missing)
		require.EqualValues(t, 3, camera.answerCount.Load())
	})
}

func listenOnLoopback(t *testing.T) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	return listener
}

func TestCameraThatRefusesTCPIsRecordedOverUDPWithItsLossesListed(t *testing.T) {
	runConcurrently(t, readModes, func(t *testing.T, setMode func(*Options)) {
		var options Options
		setMode(&options)
		const sequenceOfFrame45 = 45 + 1 + 2*2
		camera := &scriptedCamera{refusesTCP: true, dropPacket: func(sequence uint16) bool {
			return sequence == sequenceOfFrame45
		}}
		require.Equal(t, []int{45, 46, 47, 48, 49}, recordScript(t, camera, listenOnLoopback(t), options, 80))
	})
}

func TestPinnedCameraMayHaveOnlyRSAKeyExchangeAndANegativeSerialNumber(t *testing.T) {
	key, err := rsa.GenerateKey(rand.Reader, 2048)
	require.NoError(t, err)
	template := &x509.Certificate{SerialNumber: big.NewInt(0x7abcdef1)}
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	require.NoError(t, err)
	encoded = bytes.Replace(encoded, []byte{0x7a, 0xbc, 0xde, 0xf1}, []byte{0x8a, 0xbc, 0xde, 0xf1}, 1)
	listener := tls.NewListener(listenOnLoopback(t), &tls.Config{
		Certificates: []tls.Certificate{{Certificate: [][]byte{encoded}, PrivateKey: key}},
		MaxVersion:   tls.VersionTLS12, CipherSuites: []uint16{tls.TLS_RSA_WITH_AES_128_CBC_SHA},
	})
	options := Options{URL: "rtsps://" + listener.Addr().String() + "/video"}
	go (&scriptedCamera{}).serveOnce(listener)
	_, err = Probe(t.Context(), options)
	require.ErrorContains(t, err, "RSA key exchange")
	options.TLSFingerprint = computeCertificateFingerprint(&x509.Certificate{Raw: encoded})
	require.Empty(t, recordScript(t, &scriptedCamera{}, listener, options, 10))
}

func (c *scriptedCamera) serveOnce(listener net.Listener) {
	if conn, err := listener.Accept(); err == nil {
		(&scriptedSession{scriptedCamera: c, conn: conn}).serveRequests()
	}
}
