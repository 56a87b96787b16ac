//go:build linux

package audit

import (
	"encoding/json"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/bluenviron/gortsplib/v5"
	"github.com/bluenviron/gortsplib/v5/pkg/base"
	"github.com/bluenviron/gortsplib/v5/pkg/format"
	"github.com/pion/rtp"
	"github.com/stretchr/testify/require"
)

const (
	cameraUsername = "recorder"
	cameraPassword = "Secret4f9Xq27"
)

type object = map[string]any

// simulator is one `faircam simulate`.
type simulator struct {
	ControlURL  string `json:"control_url"`
	RTSPAddress string `json:"rtsp_address"`
	cameraIDs   []string
	// specs has the body of each camera's PUT request.
	specs map[string]object
}

// startSimulator serves uneven cameras: every seventh has 8 times the bitrate, and every third is critical.
func startSimulator(t *testing.T, cameraCount int, bitrateMbps float64) *simulator {
	s := &simulator{specs: map[string]object{}}
	var configurations []object
	for index := range cameraCount {
		id, bitrate := fmt.Sprintf("cam-%03d", index), bitrateMbps
		if index%7 == 4 {
			bitrate *= 8
		}
		s.cameraIDs = append(s.cameraIDs, id)
		s.specs[id] = object{
			"username": cameraUsername, "password": cameraPassword, "bitrate_mbps": bitrate,
			"detector": "synthetic", "priority": []string{"critical", "normal", "high"}[index%3],
		}
		configurations = append(configurations, object{
			"id": id, "main": object{"bitrate_mbps": bitrate, "bitrate_variation": 0.3}, "sub": object{"bitrate_mbps": 0.1},
			"intrusions": object{"mean_interval": "12s", "duration": "3s"},
			"behavior": object{
				"username": cameraUsername, "password": cameraPassword, "wrap_timestamp": index%2 == 0,
				"session_start": []string{"next_frame", "next_keyframe", "next_frame", "last_keyframe"}[index%4],
			},
		})
	}
	directory := t.TempDir()
	data, err := json.Marshal(configurations)
	require.NoError(t, err)
	cameraFile, readyFile := filepath.Join(directory, "cameras.yaml"), filepath.Join(directory, "ready.json")
	require.NoError(t, os.WriteFile(cameraFile, data, 0o600))
	pid := startProcess(t, filepath.Join(directory, "log"), 0, []string{
		getExecutable(), "simulate", "--listen", "127.0.0.1:0", "--camera-file", cameraFile,
		"--ready-file", readyFile, "--seed", fmt.Sprint(*seedFlag),
	})
	t.Cleanup(func() { sendSignal(pid, syscall.SIGKILL) })
	require.NoError(t, waitUntil(processTimeout, func() error { return readJSONFile(readyFile, s) }))
	for id, spec := range s.specs {
		spec["main_url"] = "rtsp://" + s.RTSPAddress + "/" + id + "/main"
		spec["sub_url"] = "rtsp://" + s.RTSPAddress + "/" + id + "/sub"
	}
	return s
}

func (s *simulator) admitCameras(t *testing.T, gateway client) {
	for _, id := range s.cameraIDs {
		response := gateway.sendRequest("PUT", "cameras/"+id, s.specs[id])
		require.True(t, response.isSuccess(), "PUT %s: %s", id, response)
	}
}

func (s *simulator) isCritical(cameraID string) bool {
	return s.specs[cameraID]["priority"] == "critical"
}

func (s *simulator) injectFault(t *testing.T, kind string, duration time.Duration, cameraIDs []string) {
	response := client{url: s.ControlURL}.sendRequest("POST", "/v1/faults", object{
		"kind": kind, "duration": duration, "cameras": cameraIDs,
	})
	require.True(t, response.isSuccess(), "inject %s: %s", kind, response)
}

// listIntrusions returns each camera's intrusions from the simulator's log.
func (s *simulator) listIntrusions(t *testing.T) map[string][]interval {
	intrusions := map[string][]interval{}
	for cursor := 0; ; {
		var page struct {
			Entries []struct {
				Type, Camera string
				Start, End   int64
			}
			NextCursor int  `json:"next_cursor"`
			HasMore    bool `json:"has_more"`
		}
		require.NoError(t, client{url: s.ControlURL}.getJSON(fmt.Sprint("/v1/log?cursor=", cursor), &page))
		for _, entry := range page.Entries {
			if entry.Type == "intrusion" {
				intrusions[entry.Camera] = append(intrusions[entry.Camera],
					interval{time.Unix(0, entry.Start), time.Unix(0, entry.End)})
			}
		}
		cursor = page.NextCursor
		if !page.HasMore {
			return intrusions
		}
	}
}

// pullCamera passes each frame of the camera's main stream to onFrame until the test ends.
func (s *simulator) pullCamera(t *testing.T, cameraID string, onFrame func(frame)) {
	address, err := base.ParseURL(s.specs[cameraID]["main_url"].(string))
	require.NoError(t, err)
	address.User = url.UserPassword(cameraUsername, cameraPassword)
	protocol := gortsplib.ProtocolTCP
	session := &gortsplib.Client{Scheme: address.Scheme, Host: address.Host, Protocol: &protocol, ReadTimeout: time.Minute}
	require.NoError(t, session.Start())
	t.Cleanup(session.Close)
	description, _, err := session.Describe(address)
	require.NoError(t, err)
	var h264 *format.H264
	media := description.FindFormat(&h264)
	require.NotNil(t, media)
	decoder, err := h264.CreateDecoder()
	require.NoError(t, err)
	_, err = session.Setup(description.BaseURL, media, 0, 0)
	require.NoError(t, err)
	session.OnPacketRTP(media, h264, func(packet *rtp.Packet) {
		nalUnits, _ := decoder.Decode(packet)
		for _, received := range parseFrames(nalUnits) {
			onFrame(received)
		}
	})
	_, err = session.Play(nil)
	require.NoError(t, err)
}
