package cameras

import (
	"context"
	"encoding/json"
	"errors"
	"image/jpeg"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/api/apiclient"
	"github.com/faircam/faircam/internal/cli/launcher"
	"github.com/faircam/faircam/internal/testutil/launchertest"
	"github.com/faircam/faircam/internal/testutil/mediatest"
)

func TestSchedulesSnapshotsAndBlindCameras(t *testing.T) {
	client, ctx := launchertest.StartCluster(t, launcher.Options{}).API, t.Context()
	// A square appears in a portrait picture for one second in every four.
	url := mediatest.ServeWithMediaMTX(t, mediatest.EncodeClip(t, "smptebars=size=180x320:duration=40,noise=c0s=8:c0f=t,"+
		"drawbox=60:100:54:54:white:fill:enable='gt(mod(t,4),3)'", mediatest.H264))
	const timeZone = "Pacific/Kiritimati" // UTC+14
	localTime := time.Now().UTC().Add(14 * time.Hour)
	makeSpec := func(scheduleOffset time.Duration) api.CameraSpec {
		period := api.ArmedPeriod{
			Start: localTime.Add(scheduleOffset - time.Hour).Format("15:04"),
			End:   localTime.Add(scheduleOffset + time.Hour).Format("15:04"),
		}
		return api.CameraSpec{
			MainURL: url, SubURL: url, BitrateMbps: 0.5, Site: "Line 1/East",
			ZoneSettings: []api.ZoneSettings{{Name: "Track", Schedule: []api.ArmedPeriod{period}}},
		}
	}
	_, err := client.PutCamera(ctx, "armed", makeSpec(0))
	require.ErrorContains(t, err, "time zone")
	sitePath := apiclient.BuildPath("sites", "Line 1/East")
	require.ErrorContains(t, client.Call(ctx, http.MethodPut, sitePath, nil, api.Site{TimeZone: "Local"}, nil), "IANA")
	require.NoError(t, client.Call(ctx, http.MethodPut, sitePath, nil, api.Site{TimeZone: timeZone}, nil))
	silent := api.CameraSpec{MainURL: url, SubURL: url + "-missing", BitrateMbps: 0.5, Site: "West"}
	for id, spec := range map[string]api.CameraSpec{
		"armed": makeSpec(0), "unarmed": makeSpec(10 * time.Hour), "silent-1": silent, "silent-2": silent,
	} {
		camera, err := client.PutCamera(ctx, id, spec)
		require.NoError(t, err)
		require.Equal(t, spec.ZoneSettings, camera.ZoneSettings)
		require.Equal(t, id == "unarmed", len(camera.UnscheduledZones) > 0)
	}
	require.Equal(t, http.StatusConflict,
		apiclient.GetStatusCode(client.Call(ctx, http.MethodDelete, sitePath, nil, nil, nil)))

	health := waitForBlindCameras(t, client)
	require.Equal(t, []any{"West", "no_substream", []string{"silent-1", "silent-2"}},
		[]any{health.Site, health.Cause, health.Cameras})
	coverage, err := client.GetCoverage(ctx)
	require.NoError(t, err)
	require.Equal(t, "no_substream", coverage.Groups[0].Cause)

	alerts, err := client.ListAlerts(ctx, "", time.Now().Add(-time.Minute), time.Now())
	require.NoError(t, err)
	require.NotEmpty(t, alerts)
	for _, alert := range alerts {
		require.Equal(t, []string{"armed", "Track", "motion"}, []string{alert.Camera, alert.ZoneName, alert.Object})
	}
	response, err := client.Open(ctx, strings.TrimPrefix(alerts[0].SnapshotURL, api.BasePath), nil)
	require.NoError(t, err)
	defer response.Body.Close()
	snapshot, err := jpeg.DecodeConfig(response.Body)
	require.NoError(t, err)
	require.Equal(t, []int{360, 640}, []int{snapshot.Width, snapshot.Height})
}

func waitForBlindCameras(t *testing.T, client *apiclient.Client) (health api.Health) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	errFound := errors.New("found")
	err := client.StreamEvents(ctx, apiclient.EventOptions{Types: []string{api.EventHealth}},
		func(event apiclient.Event) error {
			if json.Unmarshal(event.Data, &health) == nil && health.Kind == api.HealthCameraBlind {
				return errFound
			}
			return nil
		})
	require.ErrorIs(t, err, errFound)
	return health
}
