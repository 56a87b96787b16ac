package onvif

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
)

const (
	recordingNamespace = "http://www.onvif.org/ver10/recording/wsdl"
	replayNamespace    = "http://www.onvif.org/ver10/replay/wsdl"
)

// GetDeviceTime returns the device's clock, to about a second.
func (s *Sensor) GetDeviceTime() time.Time { return time.Now().Add(s.clockOffset + time.Second/2) }

// ListRecordings returns the tokens of the device's recordings that may be the sensor's. Few devices name their sources.
func (s *Sensor) ListRecordings(ctx context.Context) (tokens []string, err error) {
	var reply struct {
		RecordingItem []struct {
			RecordingToken string
			Source         string   `xml:"Configuration>Source>VideoSourceToken"`
			TrackTypes     []string `xml:"Tracks>Track>Configuration>TrackType"`
		}
	}
	if err := s.callService(ctx, recordingNamespace, "its recordings", "GetRecordings", "", &reply); err != nil {
		return nil, err
	}
	ownSource := strings.TrimSpace(cmp.Or(s.profiles[0].Source2, s.profiles[0].Source1))
	for _, item := range reply.RecordingItem {
		if cmp.Or(strings.TrimSpace(item.Source), ownSource) == ownSource && len(tokens) < maxSensorCount &&
			(len(item.TrackTypes) == 0 || slices.Contains(item.TrackTypes, "Video")) {
			tokens = append(tokens, strings.TrimSpace(item.RecordingToken))
		}
	}
	if len(tokens) == 0 {
		return nil, errors.New("the device has no recording: insert a card, and record the main stream on it continuously")
	}
	return tokens, nil
}

// ReadReplayURL returns the RTSP URL of a recording, on the configured host.
func (s *Sensor) ReadReplayURL(ctx context.Context, token string) (string, error) {
	var reply struct {
		URI string `xml:"Uri"`
	}
	arguments := fmt.Sprintf("%s<RecordingToken>%s</RecordingToken>", streamSetup, escapeText(token))
	if err := s.callService(ctx, replayNamespace, "replay", "GetReplayUri", arguments, &reply); err != nil {
		return "", err
	} else if replayURL := s.confineStreamURL(reply.URI); replayURL != "" {
		return replayURL, nil
	}
	return "", errors.New("the device's replay URI is no RTSP URL")
}
