package analysis

import (
	"image"

	"github.com/faircam/faircam/internal/activity"
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/detector"
	"github.com/faircam/faircam/internal/detector/tracking"
)

// This file passes the owner's analysis to the search index, in the coordinates of the camera's own picture.

// isIndexing runs under the dispatcher's mutex or l.pictures.mutex.
func (l *Lane) isIndexing() bool { return l.camera.Owner == l.dispatcher.config.NodeName }

// indexPicture runs under s.mutex. regions are those of the upright picture. With isFirst, the change detector had
// nothing to compare it with.
func (s *pictureSink) indexPicture(captureTime clock.Time, regions []image.Rectangle, uprightSize image.Point, isFirst bool,
	blindCause cluster.BlindCause) {
	l := s.lane
	showsNothing := blindCause == cluster.BlindFrozen || blindCause == cluster.BlindCovered || blindCause == cluster.BlindDark
	if isFirst || showsNothing || !l.isIndexing() {
		l.index.Interrupt()
		regions = nil
	}
	if l.isIndexing() && !showsNothing {
		boxes := make([]detector.Box, len(regions))
		for index, region := range regions {
			boxes[index] = s.spec.Detection.Rotation.RotateBox(detector.MakeBox(region, uprightSize))
		}
		l.index.AddChanges(captureTime, activity.MakeGrid(boxes...))
	}
}

// indexThumbnail runs under s.mutex.
func (s *pictureSink) indexThumbnail(captureTime clock.Time, picture detector.Picture) {
	if l := s.lane; l.isIndexing() {
		l.index.AddThumbnail(captureTime, func() []byte { return picture.EncodeThumbnail(l.subParameters.Load(), l.mainParameters.Load()) })
	}
}

// indexDetections runs under the dispatcher's mutex. The simulator's detector has no pictures, so its people are the changes.
func (l *Lane) indexDetections(frame analysisFrame, detections []detector.Detection) {
	spec := &l.camera.Spec
	if !l.isIndexing() || !spec.Detector.UsesDetectNode() {
		return
	}
	var boxes []detector.Box
	for _, found := range detections {
		// By default a model reports only people, or has no class names.
		if (len(spec.Detection.Classes) == 0 || found.Object == "person") && tracking.IsConfident(spec, found) {
			boxes = append(boxes, l.upright.Detection.Rotation.RotateBox(found.Box))
		}
	}
	people := activity.MakeGrid(boxes...)
	if l.index.AddPeople(frame.time, people, l.watchedCells); !frame.isPicture {
		l.index.AddChanges(frame.time, people)
	}
}

// makeWatchedCells returns the cells in which the camera's model reports every person. A camera with a list of classes may
// have excluded them.
func makeWatchedCells(spec *cluster.CameraSpec) activity.Grid {
	if len(spec.Detection.Classes) > 0 {
		return activity.Grid{}
	}
	return activity.MakeZoneGrid(spec.Zones)
}
