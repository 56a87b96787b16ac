//go:build linux

package audit

import (
	"context"
	"encoding/binary"
	"io"
	"math/rand/v2"
	"net/http"
	"time"
)

const liveViewDuration = 6 * time.Second

// watchLiveView plays live.mp4 of one camera after another.
func (a *audit) watchLiveView(ctx context.Context, gateway client, random *rand.Rand) {
	for sleepContext(ctx, 200*time.Millisecond) {
		if a.hasReleaseNode.Load() {
			continue
		}
		cameraID, start := pickRandom(random, a.simulator.cameraIDs), time.Now()
		frames := a.readLiveView(ctx, gateway, cameraID)
		appendLocked(&a.history, &a.liveStreams, observation[[]frame]{
			gateway: gateway.name, cameraID: cameraID, call: interval{start, time.Now()}, value: frames,
		})
	}
}

func (a *audit) readLiveView(ctx context.Context, gateway client, cameraID string) (frames []frame) {
	ctx, cancel := context.WithTimeout(ctx, liveViewDuration)
	defer cancel()
	request, _ := http.NewRequestWithContext(ctx, "GET", gateway.url+"/api/v1/cameras/"+cameraID+"/live.mp4", nil)
	request.Header.Set("Authorization", "Bearer "+gateway.token)
	response, err := httpClient.Do(request)
	if err != nil {
		return nil
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		if response.StatusCode != http.StatusServiceUnavailable {
			a.addFinding("read-wrong-reply", time.Now(), "%s %s live.mp4: status %d", gateway.name, cameraID,
				response.StatusCode)
		}
		return nil
	}
	file, _ := io.ReadAll(response.Body) // The stream ends with an error, possibly within a box.
	completeSize := 0
	for rest := file; len(rest) >= 8 && int(binary.BigEndian.Uint32(rest)) <= len(rest); rest = file[completeSize:] {
		completeSize += max(8, int(binary.BigEndian.Uint32(rest)))
	}
	if frames, err = parseMP4(file[:completeSize]); err != nil {
		a.addFinding("read-wrong-reply", time.Now(), "%s %s live.mp4: %v", gateway.name, cameraID, err)
	}
	return frames
}

// checkLiveStreams requires live view to have the camera's frames in order, to resume only at a keyframe, and to be
// current at its end unless the camera, its owner or a gateway has a fault.
func (a *audit) checkLiveStreams(final *recording) {
	checksums := map[uint64]uint32{}
	for _, stored := range final.frames {
		checksums[stored.sequence] = stored.checksum
	}
	for _, stream := range filterByCamera(a.liveStreams, final.ID) {
		a.addCount("live_view_frames", len(stream.value))
		newestTime := stream.call.Start
		for index, current := range stream.value {
			newestTime = current.captureTime
			if index > 0 && current.keyframe && current.sequence == stream.value[index-1].sequence {
				a.addFinding("note/live-keyframe-repeated", current.captureTime, "%s %s", stream.gateway, final.ID)
				continue
			}
			expected, isStored := checksums[current.sequence]
			isDecodable := current.keyframe || index > 0 && current.sequence == stream.value[index-1].sequence+1
			if !isDecodable || isStored && expected != current.checksum ||
				index > 0 && current.sequence <= stream.value[index-1].sequence {
				a.addFinding("live-wrong-frame", stream.call.End,
					"%s %s: frame %d at %s is changed, out of order or undecodable (sequence %d after %d)",
					stream.gateway, final.ID, index, formatTime(current.captureTime), current.sequence,
					stream.value[max(0, index-1)].sequence)
			}
		}
		if stream.call.End.Sub(newestTime) > alertLatencyLimit && !a.hasFault(stream.call, func(fault faultRecord) bool {
			return fault.stopsService || isGatewayFault(fault) || a.hasFailedOwner(fault, final.ID)
		}) && !a.isLossPermitted(final.ID, stream.call) {
			a.addFinding("late/live-view", stream.call.End, "%s %s, called %s, has no frame after %s", stream.gateway, final.ID,
				stream.call, formatTime(newestTime))
		}
	}
}
