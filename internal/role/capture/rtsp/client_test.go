package rtsp

import (
	"context"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/media"
	"github.com/faircam/faircam/internal/simulation/simulator"
	"github.com/faircam/faircam/internal/testutil/clocktest"
	"github.com/faircam/faircam/internal/testutil/memorynet"
)

func TestWrongPasswordBacksOffAndIsNotDisclosed(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		server, options := startCamera(t, stream{}, behavior{Username: "operator", Password: "correct"})
		options.Password, options.URL = "secret", options.URL+"?token=secret"
		client := NewClient(options)
		defer client.Close()
		for rejectedCount := 0; rejectedCount < 20; {
			_, err := client.Dial(t.Context())
			require.Error(t, err)
			require.NotContains(t, err.Error(), "secret")
			if GetCause(err) != cluster.CauseCameraUnreachable {
				require.Equal(t, cluster.CauseAuthenticationFailed, GetCause(err))
				rejectedCount++
			}
		}
		require.LessOrEqual(t, server.GetStatus().AuthenticationFailures, uint64(2))
	})
}

func TestRedirectToAnotherHostCarriesNoCredentials(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		other, target := startCamera(t, stream{}, behavior{Username: "operator", Password: specialPassword})
		_, options := startCamera(t, stream{}, behavior{
			Username: "operator", Password: specialPassword, RedirectURL: target.URL,
		})
		_, err := Probe(t.Context(), options)
		require.Equal(t, cluster.CauseAuthenticationFailed, GetCause(err))
		require.NotZero(t, other.GetStatus().ConnectionsAccepted)
		require.Zero(t, other.GetStatus().CredentialsReceived)
	})
}

func TestHandshakeErrorsNameTheFix(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		_, secured := startCamera(t, stream{}, behavior{TLS: true})
		_, redirecting := startCamera(t, stream{}, behavior{RedirectCount: 10})
		for expected, options := range map[string]Options{
			"set tls_fingerprint to " + secured.TLSFingerprint: {URL: secured.URL},
			"not tls_fingerprint 00":                           {URL: secured.URL, TLSFingerprint: "00"},
			"redirects more than 3 times":                      redirecting,
			"check the path": {
				URL: strings.Replace(redirecting.URL, testCameraID, "other", 1),
			},
			"use rtsp://HOST": {URL: "camera/stream"},
		} {
			options.DialSocket = dialMemory
			_, err := Probe(t.Context(), options)
			require.ErrorContains(t, err, expected)
		}
	})
}

func TestProbeMeasuresStream(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		_, options := startCamera(t, stream{Height: 90, FPS: 20, BitrateMbps: 0.5}, behavior{})
		info, err := Probe(t.Context(), options)
		require.NoError(t, err)
		require.Equal(t, []any{media.H264, 160, 90}, []any{info.Codec, info.Width, info.Height})
		require.InEpsilon(t, 20, info.FramesPerSecond, 0.2)
		require.InEpsilon(t, 0.5, info.BitrateMbps, 0.2)
	})
}

func TestBlockedHandlerDoesNotTriggerWatchdog(t *testing.T) {
	runInVirtualTime(t, readModes, func(t *testing.T, setMode func(*Options)) {
		_, options := startCamera(t, stream{}, behavior{BufferDuration: 10 * time.Second})
		setMode(&options)
		result := recordCamera(t, options, 4*time.Second, func() { time.Sleep(3 * time.Second) })
		require.Empty(t, result.failures)
		require.Empty(t, result.losses)
	})
}

func TestCameraSlowerThanDialTimeoutConnects(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		server, options := startCamera(t, stream{}, behavior{})
		options.URL = strings.Replace(options.URL, server.GetAddress(),
			startProxy(t, server.GetAddress(), 3*DialTimeout, func() {}), 1)
		result := recordFrames(t, options, 0, func() {})
		require.NotEmpty(t, result.frames)
		require.NotEmpty(t, result.startFailures)
		require.Less(t, result.timeError, maxTimeError)
	})
}

func TestCongestionCostsFramesButNotCorrectness(t *testing.T) {
	runInVirtualTime(t, readModes, func(t *testing.T, setMode func(*Options)) {
		server, options := startCamera(t, stream{Height: 90, BitrateMbps: 2},
			behavior{ClockOffset: -time.Hour, BufferDuration: time.Second})
		setMode(&options)
		var congested atomic.Bool
		var chunkCount atomic.Int64
		options.URL = strings.Replace(options.URL, server.GetAddress(), startProxy(t, server.GetAddress(), 0, func() {
			if congested.Load() { // 0.8 Mbit/s, with stalls that exceed the watchdog's timeout
				time.Sleep(40 * time.Millisecond)
				if chunkCount.Add(1)%100 == 0 {
					time.Sleep(2500 * time.Millisecond)
				}
			}
		}), 1)
		result := recordCamera(t, options, 20*time.Second, func() {
			congested.Store(true)
			time.AfterFunc(18*time.Second, func() { congested.Store(false) })
			_, err := server.InjectFault(fault{Kind: simulator.FaultDisconnect, Start: server.Now().Add(6 * time.Second)},
				testCameraID)
			require.NoError(t, err)
		})
		require.NotEmpty(t, result.losses)
		require.Greater(t, result.maxAge, 2*time.Second)
	})
}

func TestFramesBufferedUntilSessionEndCloseTheSuspendedSession(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		_, options := startCamera(t, stream{}, behavior{})
		client := NewClient(options)
		defer client.Close()
		openReceiver := func() *receiver {
			negotiated, err := negotiateStream(t.Context(), newHandshake(client.options, nil))
			require.NoError(t, err)
			return client.createReceiver(negotiated)
		}
		client.suspended, client.suspendedAt = openReceiver(), time.Now()
		active := openReceiver()
		active.pipeline.handleUnit(&accessUnit{data: media.AppendNALUnit(nil, []byte(testIDR)), arrival: active.arrival})
		require.Len(t, active.pipeline.buffered, 1)
		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		require.ErrorIs(t, client.runReceiver(ctx, active, func(media.Frame, cluster.GapCause) error { return nil }),
			context.Canceled)
		require.Equal(t, 1, active.pipeline.deliveredCount)
		require.True(t, client.suspended == nil, "the suspended session could deliver older frames")
	})
}

// startProxy forwards each connection after delay, calls beforeChunk before it forwards up to 4 KiB, and
// returns its own address.
func startProxy(t *testing.T, target string, delay time.Duration, beforeChunk func()) string {
	listener := memorynet.Listen()
	context.AfterFunc(t.Context(), func() { _ = listener.Close() })
	var group sync.WaitGroup
	t.Cleanup(group.Wait)
	forwardBytes := func(destination, source net.Conn) {
		chunk := make([]byte, 4096)
		for size, err := source.Read(chunk); err == nil; size, err = source.Read(chunk) {
			beforeChunk()
			_, _ = destination.Write(chunk[:size])
		}
		_ = destination.Close()
	}
	group.Go(func() {
		for downstream, err := listener.Accept(); err == nil; downstream, err = listener.Accept() {
			context.AfterFunc(t.Context(), func() { _ = downstream.Close() }) // A failed test leaves it open.
			group.Go(func() {
				time.Sleep(delay)
				if upstream, err := memorynet.DialContext(t.Context(), "tcp", target); err == nil {
					group.Go(func() { forwardBytes(upstream, downstream) })
					forwardBytes(downstream, upstream)
				}
			})
		}
	})
	return listener.Addr().String()
}
