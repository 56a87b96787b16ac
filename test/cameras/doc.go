// Package cameras holds the end-to-end tests that point a real cluster at RTSP servers that we did not
// write: ffmpeg through MediaMTX, and GStreamer.
package cameras
