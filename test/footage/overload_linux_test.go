package footage

import (
	"cmp"
	"fmt"
	"os"
	"runtime"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// camerasPerCore is the target of admission. FAIRCAM_FOOTAGE_CAMERAS sets another total.
const camerasPerCore = 40

// TestTrainOnEveryCamera is the worst case: all keyframes are in phase, a train passes every camera all the time, and a
// person enters every zone within 10 s. The whole cluster and the cameras share this process's CPUs, so choose few with
// taskset.
func TestTrainOnEveryCamera(t *testing.T) {
	const entryTime, firstSecond, spreadSeconds, fps, maxAlertDelay = 50.3, 32, 10, 25, 3.0
	clips := newLibrary(t)
	configuredCount, _ := strconv.Atoi(os.Getenv("FAIRCAM_FOOTAGE_CAMERAS"))
	count := cmp.Or(configuredCount, camerasPerCore*min(runtime.NumCPU(), 8))
	frames, r := clips.readScenes(t, "before-train")["before-train"], startRig(t, clips, 1, true)
	var urls []string
	for offset := range spreadSeconds {
		urls = append(urls, r.server.addStream(fmt.Sprint("train-", offset), frames, (firstSecond+offset)*fps))
	}
	for index := range count {
		r.putCamera(fmt.Sprint("camera-", index), "inference", urls[index%spreadSeconds], scene{labels: campusLabels})
	}
	clipStart, start, before := r.startClips(), time.Now(), r.readParts()
	analyzedBefore, _ := r.countFrames()
	observations := r.observeFeed(24*time.Second, clipStart)
	after, elapsed := r.readParts(), time.Since(start).Seconds()
	analyzedCount, _ := r.countFrames()
	var delays []float64
	for index := range count {
		id, entry := fmt.Sprint("camera-", index), entryTime-float64(firstSecond+index%spreadSeconds)
		seen := cmp.Or(observations[id], &observation{})
		first := slices.IndexFunc(seen.captureTimes, func(time float64) bool { return time >= entry-labelTolerance })
		if assert.Zero(t, first, "%s: the entry at %.1f s has the alerts %.1f", id, entry, seen.captureTimes) {
			delays = append(delays, seen.receiveTimes[first]-entry)
			assert.LessOrEqual(t, delays[len(delays)-1], maxAlertDelay, id)
		}
	}
	delays = append(delays, 0)
	slices.Sort(delays)
	fmt.Printf("%d cameras on %d CPUs at %.1f samples/s: %d alerts after %.2f s at the median, %.2f s at worst; "+
		"cores: decoders %.2f, capture %.2f, detect %.2f\n", count, runtime.NumCPU(), (analyzedCount-analyzedBefore)/elapsed/float64(count),
		len(delays)-1, delays[len(delays)/2], delays[len(delays)-1], (after[0].cpuTime-before[0].cpuTime).Seconds()/elapsed,
		(after[1].cpuTime-before[1].cpuTime).Seconds()/elapsed, (after[2].cpuTime-before[2].cpuTime).Seconds()/elapsed)
}
