package simulator

import (
	"crypto/md5"
	"crypto/tls"
	"crypto/x509"
	"encoding/base64"
	"fmt"
	"net/url"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/bluenviron/gortsplib/v5"
	"github.com/bluenviron/gortsplib/v5/pkg/base"
	"github.com/bluenviron/gortsplib/v5/pkg/ntp"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/testutil/clocktest"
)

func parseHeight(t *testing.T, encodedSPS []byte) int {
	var sps h264.SPS
	require.NoError(t, sps.Unmarshal(encodedSPS))
	return sps.Height()
}

func TestPacketization(t *testing.T) {
	for name, behavior := range map[string]Behavior{
		"small":            {PacketSize: 100},
		"large":            {PacketSize: 65535},
		"aggregated":       {PacketSize: 1400, AggregateNALUnits: true},
		"packet at a time": {PacketSize: 1400, PacketAtATime: true},
	} {
		t.Run(name, func(t *testing.T) {
			clocktest.Run(t, func(t *testing.T) {
				simulator, info := startCamera(t, CameraConfig{
					Main: StreamConfig{BitrateMbps: 3, SliceCount: 20}, Behavior: behavior,
				})
				largestSize := 0
				for _, frame := range playStream(t, info.MainURL).readUntil(simulator.Now().Add(500 * time.Millisecond)) {
					require.Equal(t, behavior.AggregateNALUnits, frame.packets[0].Payload[0]&0x1f == 24)
					for _, packet := range frame.packets {
						largestSize = max(largestSize, packet.MarshalSize())
					}
				}
				require.Equal(t, behavior.PacketSize, largestSize)
			})
		})
	}
}

func TestMarkerBits(t *testing.T) {
	// A keyframe is the SPS, the PPS, the marker, two fragments of padding and a slice.
	for mode, expected := range map[MarkerBitMode]string{
		MarkerBitsCorrect: "000001", MarkerBitsMissing: "000000", MarkerBitsEveryNALUnit: "111011",
		MarkerBitsEveryPacket: "111111",
	} {
		t.Run(string(mode), func(t *testing.T) {
			clocktest.Run(t, func(t *testing.T) {
				_, info := startCamera(t, CameraConfig{
					Main:     StreamConfig{BitrateMbps: 0.2},
					Behavior: Behavior{MarkerBits: mode, PacketSize: 3000, SessionStart: StartAtLastKeyframe},
				})
				client := playStream(t, info.MainURL)
				for index, bit := range expected {
					require.Equal(t, bit == '1', client.readPacket().Marker, "packet %d", index)
				}
			})
		})
	}
}

func TestParameterSetModes(t *testing.T) {
	for mode, expectedHeights := range map[ParameterSetMode][2]int{
		ParameterSetsBoth: {90, 90}, ParameterSetsSDPOnly: {90, 0}, ParameterSetsStreamOnly: {0, 90},
		ParameterSetsWrongSDP: {180, 90},
	} {
		t.Run(string(mode), func(t *testing.T) {
			clocktest.Run(t, func(t *testing.T) {
				_, info := startCamera(t, CameraConfig{Behavior: Behavior{ParameterSets: mode, SessionStart: StartAtNextKeyframe}})
				client, heights := playStream(t, info.MainURL), [2]int{}
				if match := regexp.MustCompile(`sprop-parameter-sets=([^,]+)`).FindStringSubmatch(client.sdp); match != nil {
					sps, err := base64.StdEncoding.DecodeString(match[1])
					require.NoError(t, err)
					heights[0] = parseHeight(t, sps)
				}
				if payload := client.readFrame().packets[0].Payload; payload[0]&0x1f == 7 {
					heights[1] = parseHeight(t, payload)
				}
				require.Equal(t, expectedHeights, heights)
			})
		})
	}
}

func TestTimestampAndSequenceWrap(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		simulator, info := startCamera(t, CameraConfig{
			Behavior: Behavior{WrapTimestamp: true, WrapSequence: true, DriftPPM: 1000},
		})
		frames := playStream(t, info.MainURL).readUntil(simulator.Now().Add(2500 * time.Millisecond))
		first, last := frames[0].packets[0], frames[60].packets[0]
		require.Less(t, last.Timestamp, first.Timestamp)
		require.Less(t, last.SequenceNumber, first.SequenceNumber)
		require.EqualValues(t, 60*3600+216, last.Timestamp-first.Timestamp)
	})
}

func TestSenderReportsFollowTheCameraClock(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		simulator, info := startCamera(t, CameraConfig{Behavior: Behavior{ClockOffset: time.Minute}})
		requireClockError := func(expected time.Duration) {
			client := playStream(t, info.MainURL)
			frame := client.readFrame()
			report := client.reports[0]
			mapped := ntp.Decode(report.NTPTime).Add(
				time.Duration(int32(frame.packets[0].Timestamp-report.RTPTime)) * time.Second / 90000)
			require.WithinDuration(t, frame.CaptureTime.Std().Add(expected), mapped, 20*time.Microsecond)
		}
		requireClockError(time.Minute)
		injectFault(t, simulator, Fault{Kind: FaultClockStep, Clock: ClockRTP})
		requireClockError(time.Minute)
		injectFault(t, simulator, Fault{Kind: FaultClockStep, Clock: ClockWall, Offset: -time.Minute})
		requireClockError(0)
		reboot := injectFault(t, simulator, Fault{Kind: FaultReboot, Duration: time.Millisecond})
		time.Sleep(2 * time.Millisecond)
		requireClockError(clock.Time(0).Sub(reboot.End))

		_, err := simulator.PutCameras([]CameraConfig{newTestConfig(CameraConfig{Behavior: Behavior{ClockAt1970: true}})})
		require.NoError(t, err)
		requireClockError(clock.Time(0).Sub(simulator.findCamera(testCameraID).addedAt))
	})
}

func TestExtraTracksAndMalformedHeaders(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		simulator, info := startCamera(t, CameraConfig{Behavior: Behavior{
			AudioTrack: true, MetadataTrack: true, UnsolicitedTracks: true, NoSenderReports: true, MalformedHeaders: true,
		}})
		client := playStream(t, info.MainURL)
		require.Empty(t, listJumps(client.readUntil(simulator.Now().Add(600*time.Millisecond))))
		require.Regexp(t, `(?s)t=now-.*m=audio.*m=application.*m=video`, client.sdp)
		require.Contains(t, client.session[0], " ; timeout = 60;")
		require.GreaterOrEqual(t, client.packetCounts[2], 15)
		require.GreaterOrEqual(t, client.packetCounts[4], 2)
		require.Len(t, client.packetCounts, 3)
	})
}

func TestOnlyTheHonoredKeepaliveExtendsTheSession(t *testing.T) {
	for mode, methods := range map[KeepaliveMode][2]base.Method{
		KeepaliveOptions: {base.Options, base.GetParameter}, KeepaliveGetParameter: {base.GetParameter, base.Options},
	} {
		t.Run(string(mode), func(t *testing.T) {
			clocktest.Run(t, func(t *testing.T) {
				simulator, info := startCamera(t, CameraConfig{
					Behavior: Behavior{Keepalive: mode, SessionTimeout: 2 * time.Second},
				})
				honored, ignored := playStream(t, info.MainURL), playStream(t, info.SubURL)
				for failureCount := 0; failureCount < 5; time.Sleep(50 * time.Millisecond) {
					if _, err := ignored.callMethod(methods[1], base.Header{}); err != nil {
						failureCount++
					}
					_, err := honored.callMethod(methods[0], base.Header{})
					require.NoError(t, err)
				}
				require.Equal(t, errSessionTimeout.Error(), waitForEntry(t, simulator, EntrySessionEnd).Reason)
			})
		})
	}
}

// playWithLibrary completes the handshake with the gortsplib client.
func playWithLibrary(t *testing.T, simulator *Simulator, password string) error {
	streamURL, err := base.ParseURL(simulator.ListCameras()[0].MainURL)
	require.NoError(t, err)
	streamURL.User = url.UserPassword("operator", password)
	roots := x509.NewCertPool()
	require.True(t, roots.AppendCertsFromPEM([]byte(simulator.GetStatus().CertificatePEM)))
	client := gortsplib.Client{
		Scheme: streamURL.Scheme, Host: streamURL.Host, TLSConfig: &tls.Config{RootCAs: roots},
		Protocol: new(gortsplib.ProtocolTCP),
	}
	require.NoError(t, client.Start())
	defer client.Close()
	description, _, err := client.Describe(streamURL)
	if err != nil {
		return err
	}
	require.NoError(t, client.SetupAll(description.BaseURL, description.Medias))
	_, err = client.Play(nil)
	return err
}

func TestAuthenticationWithTLSAndRedirects(t *testing.T) {
	const password = `p #@:/%^"`
	for _, scheme := range []Authentication{AuthenticationBasic, AuthenticationDigestMD5, AuthenticationDigestSHA256} {
		t.Run(string(scheme), func(t *testing.T) {
			simulator, info := startTCPCamera(t, CameraConfig{Behavior: Behavior{
				Authentication: scheme, Username: "operator", Password: password, TLS: true, RedirectCount: 2,
			}})
			require.Empty(t, info.Config.Behavior.Password)
			require.NoError(t, playWithLibrary(t, simulator, password))
			require.Zero(t, simulator.GetStatus().AuthenticationFailures)
			require.EqualValues(t, 3, simulator.GetStatus().ConnectionsAccepted)
			require.ErrorContains(t, playWithLibrary(t, simulator, "wrong"), "401")
			require.EqualValues(t, 1, simulator.GetStatus().AuthenticationFailures)
		})
	}
}

func TestDescribeRefusals(t *testing.T) {
	simulator := startSimulator(t, Options{Cameras: []CameraConfig{
		newTestConfig(CameraConfig{ID: "tls", Behavior: Behavior{TLS: true}}),
		newTestConfig(CameraConfig{ID: "moved", Behavior: Behavior{RedirectURL: "rtsp://camera.invalid/"}}),
	}})
	for path, expectedError := range map[string]string{
		"/tls/main": "Bad Request", "/moved/main": "Found", "/moved/third": "Not Found", "/absent/main": "Not Found",
	} {
		require.EqualError(t, dialStream(t, "rtsp://"+simulator.GetAddress()+path).startPlaying(), expectedError)
	}
}

func TestDigestNonceCountAndExpiry(t *testing.T) {
	checker := authenticator{behavior: &Behavior{
		Authentication: AuthenticationDigestMD5, Username: "a", Password: "b", DigestQOP: true, NonceLifetime: 100,
	}}
	require.Contains(t, checker.buildChallenge(credentialsRejected, 0), `qop="auth"`)
	buildHeader := func(nonceCount int) string {
		response := md5.Sum(fmt.Appendf(nil, "%x:%s:%08x:c:auth:%x",
			md5.Sum([]byte("a:"+authenticationRealm+":b")), checker.nonce, nonceCount, md5.Sum([]byte("PLAY:/x"))))
		return fmt.Sprintf(`Digest username="a", nonce="%s", uri="/x", qop=auth, nc=%08x, cnonce="c", response="%x"`,
			checker.nonce, nonceCount, response)
	}
	require.Equal(t, credentialsAccepted, checker.checkCredentials(base.Play, buildHeader(1), 1))
	require.Equal(t, credentialsRejected, checker.checkCredentials(base.Play, buildHeader(1), 2))
	require.Equal(t, credentialsAccepted, checker.checkCredentials(base.Play, buildHeader(2), 99))
	require.Equal(t, nonceStale, checker.checkCredentials(base.Play, buildHeader(3), 100))
	require.Contains(t, checker.buildChallenge(nonceStale, 100), "stale=true")
	require.Equal(t, credentialsAccepted, checker.checkCredentials(base.Play, buildHeader(1), 101))
}

func FuzzParseDigestParameters(f *testing.F) {
	f.Add(`a", nonce="\`)
	f.Fuzz(func(t *testing.T, text string) {
		parseDigestParameters("Digest " + text)
		quoted := strings.NewReplacer(`\`, `\\`, `"`, `\"`).Replace(text)
		require.Equal(t, map[string]string{"username": text, "nc": "1"},
			parseDigestParameters(`Digest username="`+quoted+`", NC=1`))
	})
}
