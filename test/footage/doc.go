// Package footage scores the detectors on real video, and measures their cost, through RTSP on a running
// cluster. Its tests skip unless FAIRCAM_FOOTAGE names a directory with these public files:
//
//   - campus.mp4: vtest.avi of OpenCV's sample data, scaled to 640x360
//   - hazard-line.mp4: worker-zone-detection.mp4 of intel-iot-devkit/sample-videos, scaled to 640x360
//   - yolox_nano.onnx: the stock export of YOLOX-Nano
//
// The other scenes are composed from those clips, unless the directory has a file with the scene's name.
// FAIRCAM_FOOTAGE_CACHE can name a directory that keeps them. `make benchmark-footage FOOTAGE=DIR` runs all tests.
package footage
