package onvif

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster/captureapi"
	"github.com/faircam/faircam/internal/simulation/simulator"
)

const testUsername, testPassword = "a<b&c", `p"ss:<wörd>`

func startSimulator(t *testing.T, sensorCount int, behavior simulator.Behavior) (*simulator.Simulator, captureapi.DeviceRequest) {
	behavior.Username, behavior.Password = testUsername, testPassword
	configs := simulator.NewDemoCameras(sensorCount)
	for index := range configs {
		configs[index].Behavior, configs[index].Main.Height, configs[index].Sub.Height = behavior, 360, 180
	}
	server, err := simulator.Start(simulator.Options{ONVIFAddress: "127.0.0.1:0", Cameras: configs})
	require.NoError(t, err)
	t.Cleanup(server.Close)
	return server, captureapi.DeviceRequest{
		URL: "http://" + server.GetONVIFAddress() + "/onvif/device_service", Username: testUsername, Password: testPassword,
	}
}

func TestSensorsAreReadByEachServiceAndLogin(t *testing.T) {
	for name, behavior := range map[string]simulator.Behavior{
		"Media2, Digest":       {DigestQOP: true},
		"Media, SHA-256":       {ONVIFMedia1: true, Authentication: simulator.AuthenticationDigestSHA256},
		"token, clock ahead":   {ONVIFUsernameToken: true, ClockOffset: 7 * time.Hour},
		"token, clock at 1970": {ONVIFUsernameToken: true, ONVIFMedia1: true, ClockAt1970: true},
	} {
		t.Run(name, func(t *testing.T) {
			server, request := startSimulator(t, 12, behavior)
			var expected []captureapi.Sensor
			for _, camera := range server.ListCameras() {
				expected = append(expected, captureapi.Sensor{MainURL: camera.MainURL, SubURL: camera.SubURL, BitrateMbps: 4})
			}
			assert.Equal(t, captureapi.Device{URL: request.URL, Sensors: expected, IsFound: true}, ReadDevice(t.Context(), request))
			assert.Zero(t, server.GetStatus().AuthenticationFailures)

			request.Password = "mistyped"
			assert.Contains(t, ReadDevice(t.Context(), request).Message, "check username and password")
			request.Password, request.IsSearch = "", true
			assert.Contains(t, ReadDevice(t.Context(), request).Message, "needs a login")
			assert.EqualValues(t, 1, server.GetStatus().AuthenticationFailures)
		})
	}
}

func TestProfilesAreChosenByResolution(t *testing.T) {
	newProfile := func(encoding string, width, height int) profile {
		return profile{Token: fmt.Sprint(height), Encoder2: encoder{Encoding: encoding, Width: width, Height: height}}
	}
	main, subs := chooseProfiles([]profile{
		newProfile("H264", 176, 144), newProfile("JPEG", 4000, 3000), newProfile("H264", 1280, 720), newProfile("H265", 2560, 1440),
		newProfile("H264", 640, 480), newProfile("JPEG", 640, 360), {Token: "audio"},
	})
	assert.Equal(t, []string{"1440", "480"}, []string{main.Token, subs[0].Token})
}

// startScriptedDevice answers each operation with the content of its response.
func startScriptedDevice(t *testing.T, contents map[string]string) captureapi.DeviceRequest {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		action := strings.Trim(request.Header.Get("Content-Type"), `"`)
		_, _ = fmt.Fprintf(writer, `<?xml version="1.0" encoding="ISO-8859-1"?><Envelope><Body><Response>%s</Response></Body></Envelope>`,
			contents[action[strings.LastIndex(action, "/")+1:]])
	}))
	t.Cleanup(server.Close)
	return captureapi.DeviceRequest{URL: server.URL, Username: testUsername, Password: testPassword}
}

func TestReportedAddressesAreConfinedToTheConfiguredHost(t *testing.T) {
	var foreignCount atomic.Int32
	foreign := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { foreignCount.Add(1) }))
	defer foreign.Close()
	foreignURL := strings.Replace(foreign.URL, "127.0.0.1", "localhost", 1)
	device := ReadDevice(t.Context(), startScriptedDevice(t, map[string]string{
		"GetCapabilities": "<Capabilities><Media><XAddr>" + foreignURL + "/media</XAddr></Media></Capabilities>",
		"GetProfiles":     `<Profiles token="a"><VideoEncoderConfiguration><Encoding>H264</Encoding></VideoEncoderConfiguration></Profiles>`,
		"GetStreamUri":    "<MediaUri><Uri> rtsp://root:secret@private.test:8554/live?channel=1&subtype=0&amp;a=b </Uri></MediaUri>",
	}))
	assert.Equal(t, []captureapi.Sensor{{MainURL: "rtsp://127.0.0.1:8554/live?channel=1&subtype=0&a=b"}}, device.Sensors, device.Message)

	redirector := httptest.NewServer(http.RedirectHandler(foreignURL, http.StatusTemporaryRedirect))
	defer redirector.Close()
	assert.Contains(t, ReadDevice(t.Context(), captureapi.DeviceRequest{URL: redirector.URL}).Message, "307")
	assert.Zero(t, foreignCount.Load())

	secure := &client{deviceURL: &url.URL{Scheme: "https", Host: "camera.test"}}
	assert.Equal(t, "https://camera.test/media", secure.confineServiceURL(&url.URL{Scheme: "http", Host: "camera.test:80", Path: "/media"}).String())
}

func TestSearchSendsNoCredentialsToAnotherKindOfServer(t *testing.T) {
	for _, body := range []string{"<html/>", "<Envelope/>"} {
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			assert.Empty(t, request.Header.Get("Authorization"))
			writer.Header().Set("WWW-Authenticate", "Basic realm=printer")
			http.Error(writer, body, http.StatusUnauthorized)
		}))
		defer server.Close()
		device := ReadDevice(t.Context(), captureapi.DeviceRequest{URL: server.URL, Username: "user", Password: "secret", IsSearch: true})
		assert.Equal(t, body == "<Envelope/>", device.IsFound)
	}
}

func TestRepliesAreBounded(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body)
		for err := error(nil); err == nil && request.URL.Path == "/endless"; {
			_, err = io.WriteString(writer, strings.Repeat("<a>", 1000))
		}
		<-request.Context().Done()
	}))
	defer server.Close()
	assert.Contains(t, ReadDevice(t.Context(), captureapi.DeviceRequest{URL: server.URL + "/endless"}).Message, "exceeds 4 MiB")
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	assert.Contains(t, ReadDevice(ctx, captureapi.DeviceRequest{URL: server.URL}).Message, "did not answer in time")
}

func TestUntrustedCertificateIsNamedAndCanBePinned(t *testing.T) {
	server := httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(writer, "<Envelope><Body><Response/></Body></Envelope>")
	}))
	defer server.Close()
	_, fingerprint, isNamed := strings.Cut(ReadDevice(t.Context(), captureapi.DeviceRequest{URL: server.URL}).Message, "tls_fingerprint to ")
	require.True(t, isNamed)
	assert.True(t, ReadDevice(t.Context(), captureapi.DeviceRequest{URL: server.URL, TLSFingerprint: fingerprint}).IsFound)
}
