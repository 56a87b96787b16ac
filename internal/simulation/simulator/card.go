package simulator

import (
	"fmt"
	"strings"
	"time"

	"github.com/bluenviron/gortsplib/v5/pkg/base"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/simulation/rtpwriter"
)

// cardStream is the path of the main stream's recording, with Behavior.SDCard.
const cardStream Stream = "card"

const (
	recordingNamespace = "http://www.onvif.org/ver10/recording/wsdl"
	replayNamespace    = "http://www.onvif.org/ver10/replay/wsdl"
)

func (d *onvifDevice) buildRecordings() (content string) {
	for _, sensor := range d.sensors {
		if sensor.Config.Behavior.SDCard {
			content += fmt.Sprintf("<m:RecordingItem><tt:RecordingToken>%s</tt:RecordingToken><tt:Configuration><tt:Source><tt:SourceId>"+
				"urn:camera:%[1]s</tt:SourceId><tt:Name/><tt:Location/><tt:Description/><tt:Address/></tt:Source><tt:Content/>"+
				"<tt:MaximumRetentionTime>PT0S</tt:MaximumRetentionTime></tt:Configuration><tt:Tracks><tt:Track><tt:TrackToken>video"+
				"</tt:TrackToken><tt:Configuration><tt:TrackType>Video</tt:TrackType><tt:Description/></tt:Configuration></tt:Track>"+
				"</tt:Tracks></m:RecordingItem>", sensor.ID)
		}
	}
	return content
}

func (d *onvifDevice) buildReplayURI(token string) (content string, exists bool) {
	for _, sensor := range d.sensors {
		if sensor.ID == token && sensor.Config.Behavior.SDCard {
			return "<m:Uri>" + strings.TrimSuffix(sensor.MainURL, string(MainStream)) + string(cardStream) + "</m:Uri>", true
		}
	}
	return "", false
}

// startReplay takes a PLAY request. It converts the range by the camera's present clock. A frame from before a step of that
// clock has the time that it had then.
func (s *session) startReplay(request *base.Request, state *timeline) *base.Response {
	startText, endText, _ := strings.Cut(strings.TrimPrefix(getHeader(request, "Range"), "clock="), "-")
	start, startErr := time.Parse("20060102T150405Z", startText)
	end, endErr := time.Parse("20060102T150405Z", endText)
	if getHeader(request, "Require") != "onvif-replay" || getHeader(request, "Rate-Control") != "no" || startErr != nil || endErr != nil {
		return newResponse(base.StatusInvalidRange)
	}
	wallTime := s.stream.camera.getWallTime(state)
	s.isPlaying, s.startedAt, s.lastKeepalive = true, state.now, state.now
	s.nextSequence = s.stream.getLastKeyframe(state, max(min(state.now.Add(start.Sub(wallTime)), state.now), s.stream.camera.addedAt))
	s.timestampOrigin, s.replayEnd = s.stream.GetCaptureTime(s.nextSequence), min(state.now.Add(end.Sub(wallTime)), state.now)
	return newResponse(base.StatusOK, "Range", getHeader(request, "Range"))
}

// runReplay sends the card's frames as fast as the client reads. The card lacks those of a reboot or of frozen video.
func (s *session) runReplay() error {
	for s.stream.GetCaptureTime(s.nextSequence) < s.replayEnd {
		if len(s.requests) > 0 {
			if err := s.handleRequest(<-s.requests); err != nil {
				return err
			}
		}
		state := s.stream.getTimeline()
		if err := s.checkOutage(&state); err != nil {
			return err
		}
		if err := s.replayFrame(&state, s.nextSequence); err != nil {
			return err
		}
		s.nextSequence++
	}
	for {
		if request, err := s.waitUntil(s.simulator.Now().Add(requestTimeout), s.requests); request == nil {
			return err
		} else if err := s.handleRequest(request); err != nil {
			return err
		}
	}
}

func (s *session) replayFrame(state *timeline, sequence uint64) error {
	isRecorded := func(captureTime clock.Time) bool {
		return state.findFault(captureTime, FaultReboot, FaultFreezeVideo) == nil
	}
	frame, nextTime := s.stream.describeFrame(state, sequence), s.stream.GetCaptureTime(sequence+1)
	if !isRecorded(frame.CaptureTime) {
		return nil
	}
	packets := s.packetizeFrame(state, sequence)
	defer packets.Release()
	past := *state
	past.now = frame.CaptureTime
	wallTime := s.stream.camera.getWallTime(&past).Add(s.getPresentationOffset(&frame))
	first, rest := rtpwriter.CutPacket(packets.Bytes)
	return s.writeBytes(append(rtpwriter.AddReplayExtension(first, wallTime, rtpwriter.ReplayFlags{
		IsCleanPoint: frame.GOPIndex == 0, EndsSection: !isRecorded(nextTime), IsTerminal: nextTime >= s.replayEnd,
	}), rest...))
}
