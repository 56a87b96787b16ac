package motion

import (
	"bytes"
	"fmt"
	"image"
	"image/jpeg"
	"sync"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/detector"
	"github.com/faircam/faircam/internal/detector/ffmpeg"
)

const (
	// retainedPictureCount covers the time from emitting a mask to the detector's result.
	retainedPictureCount = 2 * ffmpeg.PicturesPerSecond
	lumaSize             = ffmpeg.Width * ffmpeg.Height
	snapshotQuality      = 70
)

type retainedPicture struct {
	captureTime clock.Time
	data        []byte
}

// maskDecoder emits a foreground mask for each decoded picture.
type maskDecoder struct {
	*ffmpeg.Decoder
	detector.Sink
	model backgroundModel

	mutex        sync.Mutex
	pictures     [retainedPictureCount]retainedPicture
	pictureCount int
}

// NewDecoder is the detection.NewDecoderFunc of the motion detector.
func NewDecoder(options detector.DecoderOptions) detector.Decoder {
	d := &maskDecoder{Sink: options.Sink}
	options.Sink = d
	d.Decoder = ffmpeg.Start(options, ffmpeg.Raw)
	return d
}

// Emit receives a picture from ffmpeg.
func (d *maskDecoder) Emit(captureTime clock.Time, picture []byte) {
	foreground := d.model.findForeground(picture[:lumaSize])
	if foreground != (mask{}) { // An empty mask cannot raise an alert.
		d.retainPicture(captureTime, picture)
	}
	d.Sink.Emit(captureTime, foreground.encode())
}

func (d *maskDecoder) retainPicture(captureTime clock.Time, picture []byte) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	oldest := &d.pictures[d.pictureCount%retainedPictureCount]
	*oldest = retainedPicture{captureTime, append(oldest.data[:0], picture...)}
	d.pictureCount++
}

func (d *maskDecoder) copyPicture(captureTime clock.Time) []byte {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, picture := range d.pictures {
		if picture.captureTime == captureTime {
			return bytes.Clone(picture.data)
		}
	}
	return nil
}

// EncodeSnapshot implements detector.Decoder.
func (d *maskDecoder) EncodeSnapshot(captureTime clock.Time, _ []byte) ([]byte, error) {
	data := d.copyPicture(captureTime)
	if data == nil {
		return nil, fmt.Errorf("picture at %v is not among the latest %d with foreground", captureTime, retainedPictureCount)
	}
	for index, value := range data { // JPEG uses the full range of a byte.
		expanded := (int(value)-128)*255/224 + 128
		if index < lumaSize {
			expanded = (int(value) - 16) * 255 / 219
		}
		data[index] = byte(min(max(expanded, 0), 255))
	}
	var output bytes.Buffer
	err := jpeg.Encode(&output, &image.YCbCr{
		Y: data[:lumaSize], Cb: data[lumaSize : lumaSize*5/4], Cr: data[lumaSize*5/4:],
		YStride: ffmpeg.Width, CStride: ffmpeg.Width / 2,
		SubsampleRatio: image.YCbCrSubsampleRatio420, Rect: image.Rect(0, 0, ffmpeg.Width, ffmpeg.Height),
	}, &jpeg.Options{Quality: snapshotQuality})
	return output.Bytes(), err
}
