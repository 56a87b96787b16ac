package footage

import (
	"slices"

	"github.com/faircam/faircam/internal/api"
)

// labels are model-labelled: YOLOX-Nano's boxes say when a person's feet are in the zone. Times are seconds.
type labels struct {
	zone    api.Zone
	entries []float64
	// occupied lists the intervals in which someone is in the zone or on its edge. No alert in them is false.
	occupied [][2]float64
}

var (
	campusZone   = api.Zone{{0, 0.46}, {0.2, 0.5}, {0.4, 0.57}, {0.58, 0.69}, {1, 0.92}, {1, 1}, {0, 1}}
	campusLabels = labels{campusZone, []float64{50.3, 75.3}, [][2]float64{{50, 81}}}
	emptyLabels  = labels{zone: campusZone}
	hazardLabels = labels{
		api.Zone{{0, 0.45}, {0.52, 0.45}, {0.5, 0.5}, {0.23, 1}, {0, 1}}, []float64{15.1, 36.1, 50.1},
		[][2]float64{{14, 28}, {35, 40}, {49, 53}, {60, 73}},
	}
)

// scene is one clip with what should be detected in it.
type scene struct {
	name string
	// base is a clip of the footage directory or an earlier scene, and filter an FFmpeg filter graph on it.
	base, filter string
	labels
	fps           int // 25 if zero
	maxObjectArea float64
	blindCause    string
}

const (
	darken = "lutyuv=y='16+0.4*(val-16)':u='128+0.4*(val-128)':v='128+0.4*(val-128)',noise=c0s=10:c0f=t"
	// carriage draws a train of 1500x140 pixels with windows and a dark underframe, as the input [train].
	carriage = "color=gray:1500x140:25,format=yuv444p,geq=lum='if(gt(Y,124),30,if(between(Y,25,70)*lt(mod(X,120),80),55,175))'" +
		":cb='if(between(Y,95,110),190,128)':cr=128,trim=end_frame=1[train];"
	// headlight draws a soft beam, as the input [beam].
	headlight = "color=white:320x180:25,format=rgba,geq=r=255:g=250:b=225:a='140/exp(pow((X-160)/75,2)+pow((Y-90)/38,2))'," +
		"trim=end_frame=1[beam];"
	trainSchedule = "overlay=y=220:x='if(lt(t,20),640-(t-4)*450,640-260*(clip(t-22,0,4)+max(t-44,0)))'"
	lightChanges  = "eq=contrast=0.6:brightness=-0.2:enable='between(t,8,18)+between(t,62,70)*lt(mod(t,0.7),0.35)'," +
		"drawbox=0:0:251:360:black@0.45:fill:enable='between(t,28,38)'[lit];[lit][beam]overlay=y=200:x='640-(t-50)*250'"
	shake     = "pad=660:380:10:10,fillborders=10:10:10:10,crop=640:360:'10+4*sin(9*t)':'10+2*sin(13*t)'"
	trainArea = 0.1
)

func (l labels) mirror() labels {
	l.zone = slices.Clone(l.zone)
	for index := range l.zone {
		l.zone[index][0] = 1 - l.zone[index][0]
	}
	return l
}

// skipStart returns the labels of the clip without its first seconds.
func (l labels) skipStart(seconds float64) labels {
	moved := labels{zone: l.zone}
	for _, entry := range l.entries {
		moved.entries = append(moved.entries, entry-seconds)
	}
	for _, interval := range l.occupied {
		moved.occupied = append(moved.occupied, [2]float64{interval[0] - seconds, interval[1] - seconds})
	}
	return moved
}

// shrink returns the labels of the clip at the given scale in the lower right corner.
func (l labels) shrink(scale float64) labels {
	l.zone = slices.Clone(l.zone)
	for index, point := range l.zone {
		l.zone[index] = [2]float64{1 - scale*(1-point[0]), 1 - scale*(1-point[1])}
	}
	return l
}

var scenes = []scene{
	{name: "campus-25fps", base: "campus", labels: campusLabels},
	{name: "campus-5fps", base: "campus", labels: campusLabels, fps: 5},
	{
		name: "campus-mirrored", base: "campus", filter: "hflip,trim=13.1,setpts=PTS-STARTPTS",
		labels: campusLabels.mirror().skipStart(13.1),
	},
	{
		name: "campus-small", base: "campus", filter: "scale=448:252,pad=640:360:192:108:gray",
		labels: campusLabels.shrink(0.7),
	},
	{name: "campus-infrared", base: "campus", filter: "hue=s=0," + darken, labels: campusLabels},
	{name: "campus-shaking", base: "campus", labels: campusLabels, filter: "fps=25," + shake},
	{name: "night", base: "campus", filter: darken, labels: campusLabels},
	{
		name: "litter", base: "campus", filter: "drawbox=160:236:28:22:0xe0e0e0:fill:enable='gte(t,25)'",
		labels: campusLabels,
	},
	{
		name: "litter-at-entry", base: "campus", filter: "drawbox=570:335:36:20:0xe0e0e0:fill:enable='gte(t,41)'",
		labels: campusLabels,
	},
	{name: "knock", base: "campus", labels: campusLabels,
		filter: "drawbox=0:252:380:6:yellow:fill,pad=648:360,crop=640:360:'2*gte(t,25)':0"},
	{name: "after-train", base: "campus", filter: carriage + "[0][train]overlay=y=220:x='640-(t-44.3)*400'",
		labels:        campusLabels,
		maxObjectArea: trainArea},
	{
		name: "lamp-fails", base: "campus", filter: "drawbox=400:0:240:360:black@0.4:fill:enable='gte(t,49)'",
		labels: campusLabels,
	},
	{name: "hazard-25fps", base: "hazard-line", labels: hazardLabels},
	{name: "hazard-5fps", base: "hazard-line", labels: hazardLabels, fps: 5},
	{
		name: "hazard-mirrored", base: "hazard-line", filter: "hflip,trim=7.3,setpts=PTS-STARTPTS",
		labels: hazardLabels.mirror().skipStart(7.3),
	},
	{name: "hazard-dark", base: "hazard-line", filter: darken, labels: hazardLabels},
	{
		name: "empty", base: "campus",
		filter: "trim=0:40,split[forward][copy];[copy]reverse[backward];[forward][backward]concat", labels: emptyLabels,
	},
	{name: "empty-5fps", base: "empty", labels: emptyLabels, fps: 5},
	{name: "trains", base: "empty", labels: emptyLabels, maxObjectArea: trainArea,
		filter: carriage + "[0][train]" + trainSchedule},
	{
		name: "trains-mirrored", base: "trains", filter: "hflip," + darken, labels: emptyLabels.mirror(),
		maxObjectArea: trainArea,
	},
	{name: "lighting", base: "empty", labels: emptyLabels, filter: headlight + "[0]" + lightChanges},
	{name: "lighting-mirrored", base: "lighting", filter: "hflip", labels: emptyLabels.mirror()},
	{name: "covered", base: "empty", labels: emptyLabels, blindCause: "covered",
		filter: "drawbox=0:0:640:360:0x504840:fill:enable='gte(t,15)',noise=c0s=4:c0f=t"},
	{
		name: "dark", base: "empty", filter: "lutyuv=y=17:u=128:v=128:enable='gte(t,15)'", labels: emptyLabels,
		blindCause: "dark",
	},
	{name: "defocused", base: "empty", filter: "gblur=6:enable='gte(t,15)'", labels: emptyLabels, blindCause: "defocused"},
	{
		name: "frozen", base: "empty", filter: "trim=0:15,tpad=stop_mode=clone:stop_duration=65", labels: emptyLabels,
		blindCause: "frozen",
	},
	{name: "turned", base: "empty", filter: "vflip=enable='gte(t,15)'", labels: emptyLabels, blindCause: "turned_away"},
}
