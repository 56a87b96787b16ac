package cameraspec

import (
	"fmt"
	"net/url"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/cluster"
)

const plainURL = "rtsp://127.0.0.1:554/main"

func parseSpec(spec api.CameraSpec, stored cluster.CameraSpec) (cluster.CameraSpec, []api.FieldError) {
	return Parse(api.CameraInput{ID: "camera-1", CameraSpec: spec}, stored)
}

func TestDefaults(t *testing.T) {
	spec, fieldErrors := parseSpec(api.CameraSpec{MainURL: " RTSP://127.0.0.1:554/main ", Priority: "High"},
		cluster.CameraSpec{})
	require.Empty(t, fieldErrors)
	require.Equal(t, cluster.CameraSpec{MainURL: plainURL, BitrateMbps: 4, Priority: cluster.PriorityHigh,
		Detector: cluster.DetectorMotion}, spec)
}

func TestCredentialsMoveOutOfURLs(t *testing.T) {
	for _, password := range []string{"plain", `a#b@c:d/e%f^g"h i`, "12/34", "p@ss/word", "100%", "what?"} {
		for _, userInfo := range []string{"admin:" + password, url.UserPassword("admin", password).String()} {
			text := "rtsp://" + userInfo + "@127.0.0.1:554/main"
			spec, fieldErrors := parseSpec(api.CameraSpec{MainURL: text, SubURL: text}, cluster.CameraSpec{})
			require.Empty(t, fieldErrors, text)
			require.Equal(t, []string{plainURL, plainURL, "admin", password}, []string{
				spec.MainURL, spec.SubURL, spec.Username, spec.Password,
			})
		}
	}
}

func TestReplyRoundTripsWithoutSecrets(t *testing.T) {
	stored, fieldErrors := parseSpec(api.CameraSpec{
		MainURL: "rtsp://admin:hunter2@127.0.0.1/user=admin&password=hunter2&channel=1",
		Zones:   []api.Zone{{{0, 0}, {1, 1}, {1, 0}, {0, 1}}},
	}, cluster.CameraSpec{})
	require.Empty(t, fieldErrors)
	public := Format(stored)
	require.NotContains(t, fmt.Sprint(public, DescribeChange(cluster.CameraSpec{}, stored)), "hunter2")
	parsed, fieldErrors := parseSpec(public, stored)
	require.Empty(t, fieldErrors)
	require.Equal(t, stored, parsed)

	public.SubURL = "rtsp://127.0.0.2/sub"
	_, fieldErrors = parseSpec(public, stored)
	require.Len(t, fieldErrors, 1)
	require.Equal(t, "body.password", fieldErrors[0].Location, "the stored password must not go to a new host")
}

func TestErrorsNameTheFieldAndNoPassword(t *testing.T) {
	for _, test := range []struct {
		spec     api.CameraSpec
		location string
	}{
		{api.CameraSpec{}, "body.main_url"},
		{api.CameraSpec{MainURL: "http://admin:hunter2@127.0.0.1/"}, "body.main_url"},
		{api.CameraSpec{MainURL: "admin:hunter2@127.0.0.1/main"}, "body.main_url"},
		{api.CameraSpec{MainURL: "rtsp://admin:hunter2@127.0.0.1:99999/"}, "body.main_url"},
		{api.CameraSpec{MainURL: "rtsp://admin:hunter2@127.0.0.1/a@b"}, "body.main_url"},
		{api.CameraSpec{MainURL: "rtsp://admin:hunter2"}, "body.main_url"},
		{api.CameraSpec{MainURL: "rtsp://127.0.0.1/?password=REDACTED"}, "body.main_url"},
		{api.CameraSpec{MainURL: "rtsp://a:hunter2@127.0.0.1/", SubURL: "rtsp://a:hunter22@127.0.0.1/"}, "body.sub_url"},
		{api.CameraSpec{MainURL: plainURL, Username: "a", Password: new("hunter2\r\nCSeq: 1")}, "body.password"},
		{api.CameraSpec{MainURL: plainURL, Password: new("hunter2")}, "body.username"},
		{api.CameraSpec{MainURL: plainURL, Name: strings.Repeat("x", MaxTextLength+1)}, "body.name"},
		{api.CameraSpec{MainURL: plainURL, Priority: "urgent"}, "body.priority"},
		{api.CameraSpec{MainURL: plainURL, BitrateMbps: -4}, "body.bitrate_mbps"},
		{api.CameraSpec{MainURL: plainURL, TLSFingerprint: "ab:cd"}, "body.tls_fingerprint"},
		{api.CameraSpec{MainURL: plainURL, Zones: []api.Zone{{{0, 0}, {1, 1}}}}, "body.zones[0]"},
		{api.CameraSpec{MainURL: plainURL, Zones: []api.Zone{{{0, 0}, {0.5, 0.5}, {1, 1}}}}, "body.zones[0]"},
		{api.CameraSpec{MainURL: plainURL, Zones: []api.Zone{{{0, 0}, {640, 0}, {0, 1}}}}, "body.zones[0][1]"},
	} {
		_, fieldErrors := parseSpec(test.spec, cluster.CameraSpec{})
		require.Len(t, fieldErrors, 1, test.spec)
		require.Equal(t, test.location, fieldErrors[0].Location)
		require.NotContains(t, fieldErrors[0].Error(), "hunter2")
	}
}

func FuzzPasswordInURLIsNeverShown(f *testing.F) {
	f.Add("", "")
	f.Add("a@b.c/", "?pwd=")
	f.Add("554/", "@@#%zz")
	f.Fuzz(func(t *testing.T, prefix, suffix string) {
		spec, fieldErrors := parseSpec(api.CameraSpec{MainURL: "rtsp://admin:" + prefix + "hunter2" + suffix +
			"@127.0.0.1:554/main"}, cluster.CameraSpec{})
		require.NotContains(t, fmt.Sprint(Format(spec), fieldErrors), "hunter2")
		if len(fieldErrors) == 0 {
			require.Equal(t, plainURL, spec.MainURL)
		}
	})
}

func TestRemovingASpaceFromTheUsernameKeepsThePassword(t *testing.T) {
	spec, fieldErrors := parseSpec(api.CameraSpec{MainURL: plainURL, Username: "admin"},
		cluster.CameraSpec{MainURL: plainURL, Username: "admin ", Password: "hunter2"})
	require.Empty(t, fieldErrors)
	require.Equal(t, []string{"admin", "hunter2"}, []string{spec.Username, spec.Password})
}
