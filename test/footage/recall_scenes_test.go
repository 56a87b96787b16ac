package footage

import (
	"cmp"
	"fmt"
	"image"
	"slices"
	"strings"
	"testing"

	"github.com/faircam/faircam/internal/api"
)

const (
	sensorNoise = "noise=c0s=5:c0f=t"
	noisy       = "fps=25," + sensorNoise
	// constantBitrate has no lookahead and a rate buffer of 1 s, like a camera.
	constantBitrate = "-c:v libx264 -preset veryfast -tune zerolatency -b:v 1000k -maxrate 1000k -bufsize 1000k -g 25 " +
		"-sc_threshold 0 -bf 0"
	constantBitrateH265 = "-c:v libx265 -preset superfast -tune zerolatency -b:v 1000k -x265-params " +
		"keyint=25:min-keyint=25:scenecut=0:bframes=0:open-gop=0:vbv-maxrate=1000:vbv-bufsize=1000:pools=none:log-level=error"
	// emptyCampus is the input [still]: the campus without people.
	emptyCampus = "[1]format=yuv420p,loop=794:1,settb=1/10,setpts=N,fps=10[still];"
	stillOnly   = "[0]nullsink;" + emptyCampus + "[still]fps=25"
)

func makeRectangle(left, top, right, bottom float64) api.Zone {
	return api.Zone{{left, top}, {right, top}, {right, bottom}, {left, bottom}}
}

// The detectors' parameters were chosen on the tuning zones and crossings only.
var (
	tuningZones = map[string][]api.Zone{
		"campus": {
			campusZone, makeRectangle(0, 0.25, 0.3, 0.47), makeRectangle(0.36, 0.35, 0.46, 0.57),
			makeRectangle(0.8, 0.5, 1, 0.8), makeRectangle(0.7, 0.2, 1, 0.42),
		},
		"hazard-line": {hazardLabels.zone, makeRectangle(0.55, 0.45, 1, 1)},
	}
	heldOutZones = map[string][]api.Zone{
		"campus":      {makeRectangle(0.6, 0.45, 0.72, 0.7), makeRectangle(0.2, 0.3, 0.35, 0.5)},
		"hazard-line": {makeRectangle(0.4, 0.5, 0.7, 1)},
	}
	tuningEntryPoint, heldOutEntryPoint = image.Pt(232, 178), image.Pt(470, 150)
)

// recallScene is a clip as a camera would send it.
type recallScene struct {
	name, base, filter string
	encoder            string  // constantBitrate if empty
	speed, start       float64 // the scene shows its base from start, at speed if that is not zero
	scale              float64 // of the base in the lower right corner, if not zero
	isEmpty            bool
	group              string // the row of the totals, if it is not that of the zone
}

// placeTrain returns the filter for a train behind the people, who are cut out by their difference from the background.
// left is an expression of the time t.
func placeTrain(top int, left string) string {
	return carriage + emptyCampus + "[0]format=gbrp,split[a][people];[still]format=gbrp,split[b][c];" +
		"[a][b]blend=all_mode=difference,format=gray,lut=y='255*gt(val,28)',dilation,erosion,format=gray[mask];" +
		"[people][mask]alphamerge,fps=25[cutout];[c]format=yuv420p,fps=25[d];" +
		fmt.Sprintf("[d][train]overlay=y=%d:x='%s'[e];[e][cutout]overlay,", top, left) + sensorNoise
}

// scheduleStops returns the left of a train that arrives every period seconds. It brakes for 4 s, creeps by creepDistance
// pixels while it waits, and accelerates for the last 8 s.
func scheduleStops(period, creepDistance int) string {
	return strings.ReplaceAll(fmt.Sprintf("-200+52.5*pow(max(4-T,0),2)-%d*clip(T/2-4,0,1)-25*pow(max(T-%d,0),2)", creepDistance, period-8),
		"T", fmt.Sprintf("mod(t,%d)", period))
}

var recallScenes = []recallScene{
	{name: "average", filter: "fps=25", encoder: "-c:v libx264 -preset veryfast -b:v 1000k -g 25 -sc_threshold 0 -bf 0"},
	{name: "cbr", filter: noisy},
	{name: "h265", filter: noisy, encoder: constantBitrateH265},
	{name: "5fps-200k", filter: "fps=5," + sensorNoise, encoder: constantBitrate + " -b:v 200k -maxrate 200k -bufsize 200k -g 5"},
	{name: "cbr-night", filter: "fps=25," + darken},
	{name: "half-size", filter: "scale=320:180,pad=640:360:320:180:gray," + noisy, scale: 0.5},
	{name: "faint", filter: emptyCampus + "[0][still]blend=all_opacity=0.25:all_mode=normal," + noisy},
	{name: "fast", filter: "setpts=PTS/2.5," + noisy, speed: 2.5},
	{name: "slow", filter: "trim=40:80,setpts=4*(PTS-STARTPTS)," + noisy, speed: 0.25, start: 40},
	{name: "cbr-shaking", filter: "fps=25," + shake + "," + sensorNoise},
	{name: "before-train", filter: placeTrain(170, "-mod(t*400,840)")},
	{name: "stopping-train-1", group: "stopping trains", filter: placeTrain(70, scheduleStops(27, 0))},
	{name: "stopping-train-2", group: "stopping trains", filter: placeTrain(70, scheduleStops(40, 12))},
	{name: "stopping-train-3", group: "stopping trains", filter: placeTrain(130, scheduleStops(33, 12))},
	{name: "stopping-train-4", group: "stopping trains", filter: placeTrain(130, scheduleStops(21, 0))},
	{name: "cbr-hazard", base: "hazard-line", filter: noisy},
	{name: "cbr-hazard-dark", base: "hazard-line", filter: darken},
	{name: "vacant", isEmpty: true, filter: stillOnly + "," + sensorNoise},
	{name: "vacant-trains", isEmpty: true, filter: carriage + stillOnly + "[a];[a][train]" + trainSchedule + "," + sensorNoise},
	{name: "vacant-lighting", isEmpty: true, filter: headlight + stillOnly + "," + lightChanges + "," + sensorNoise},
}

func (s recallScene) getBase() string { return cmp.Or(s.base, "campus") }

func (s recallScene) scalePoint(x, y float64) (float64, float64) {
	scale := cmp.Or(s.scale, 1)
	return 1 - scale*(1-x), 1 - scale*(1-y)
}

func (s recallScene) listTracks(t *testing.T) []track {
	if s.isEmpty {
		return nil
	}
	tracks := readTracks(t, s.getBase())
	for _, person := range tracks {
		for index := range person {
			next := &person[index]
			next.time = (next.time - s.start) / cmp.Or(s.speed, 1)
			next.box[0], next.box[1] = s.scalePoint(next.box[0], next.box[1])
			next.box[2], next.box[3] = next.box[2]*cmp.Or(s.scale, 1), next.box[3]*cmp.Or(s.scale, 1)
		}
	}
	return tracks
}

// recallCamera is one zone of one clip.
type recallCamera struct {
	id, clip string
	group    string // the row of the totals
	zone     api.Zone
	tracks   []track
}

// listCrossings returns the clips of 72 tuning crossings and 36 held-out ones, by name.
func listCrossings() map[string]crossings {
	clips := map[string]crossings{}
	for personIndex := range 6 {
		for _, opacity := range []float64{1, 0.4} {
			next := crossings{personIndex, opacity, tuningEntryPoint}
			if personIndex >= 4 {
				next.entryPoint = heldOutEntryPoint
			}
			clips[fmt.Sprintf("crossings-%d-%.0f", personIndex, 100*opacity)] = next
		}
	}
	return clips
}

func listRecallCameras(t *testing.T) (cameras []recallCamera) {
	for _, shown := range recallScenes {
		zones, tracks := tuningZones[shown.getBase()], shown.listTracks(t)
		for index, zone := range slices.Concat(zones, heldOutZones[shown.getBase()]) {
			camera := recallCamera{fmt.Sprint(shown.name, "-", index), shown.name, "scenes", slices.Clone(zone), tracks}
			for index, point := range zone {
				camera.zone[index][0], camera.zone[index][1] = shown.scalePoint(point[0], point[1])
			}
			if index >= len(zones) {
				camera.group = "held-out scenes"
			}
			camera.group = cmp.Or(shown.group, camera.group)
			cameras = append(cameras, camera)
		}
	}
	for name, clip := range listCrossings() {
		group := map[image.Point]string{tuningEntryPoint: "crossings", heldOutEntryPoint: "held-out crossings"}[clip.entryPoint]
		cameras = append(cameras, recallCamera{name, name, group, clip.getZone(), clip.listTracks()})
	}
	slices.SortFunc(cameras, func(a, b recallCamera) int { return strings.Compare(a.id, b.id) })
	return cameras
}
