// Package libav is the companion's side of package decode. It loads FFmpeg's shared libraries, and uses
// only the functions and the leading struct fields that are the same from FFmpeg 4.4 on.
package libav

import (
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"unsafe"

	"github.com/ebitengine/purego"
	"golang.org/x/sys/unix"
)

// oldestMajorVersion and newestMajorVersion bound the libavcodec versions that are searched for. Each
// pairs with the libswscale whose major version is swscaleVersionOffset lower.
const (
	oldestMajorVersion   = 58
	newestMajorVersion   = 63
	swscaleVersionOffset = 53
)

const (
	pixelFormatYUV420P = 0
	scaleArea          = 0x20 // SWS_AREA
	logQuiet           = -8
)

// packet is the start of AVPacket.
type packet struct {
	buffer   uintptr
	pts, dts int64
	data     uintptr
	size     int32
}

// frame is the start of AVFrame. The fields between format and pts differ by version, but not in size.
type frame struct {
	data          [8]unsafe.Pointer
	lineSizes     [8]int32
	_             uintptr
	width, height int32
	_             int32
	format        int32
	_             [4]int32
	pts           int64
}

// library holds the bound functions. The functions of each frame are called by address, without reflection.
type library struct {
	findDecoder     func(name string) uintptr
	allocateContext func(codec uintptr) uintptr
	openContext     func(context, codec, options uintptr) int32
	freeContext     func(context *uintptr)
	setOption       func(object uintptr, name, value string, flags int32) int32
	allocatePacket  func() *packet
	allocateFrame   func() *frame
	setLogLevel     func(level int32)
	describeError   func(code int32, buffer *byte, size uintptr) int32
	createScaler    func(sourceWidth, sourceHeight, sourceFormat, width, height, format, flags int32,
		sourceFilter, filter, parameters uintptr) uintptr
	freeScaler func(scaler uintptr)

	sendPacket, receiveFrame, unreferenceFrame, scale uintptr
}

// openLibraries searches the system's directories, then the installation of the ffmpeg on the PATH.
func openLibraries() (avcodec, swscale uintptr, err error) {
	directories := []string{""}
	if program, err := exec.LookPath("ffmpeg"); err == nil {
		if program, err = filepath.EvalSymlinks(program); err == nil {
			directories = append(directories, filepath.Join(program, "../../lib"))
		}
	}
	for _, directory := range directories {
		open := func(name string, version int) (uintptr, error) {
			return purego.Dlopen(filepath.Join(directory, fmt.Sprintf("lib%s.so.%d", name, version)), purego.RTLD_LAZY)
		}
		for version := newestMajorVersion; version >= oldestMajorVersion; version-- {
			if avcodec, err = open("avcodec", version); err == nil {
				swscale, err = open("swscale", version-swscaleVersionOffset)
				return avcodec, swscale, err
			}
		}
	}
	return 0, 0, fmt.Errorf("libavcodec.so.%d to .%d is missing: install FFmpeg with its shared libraries",
		oldestMajorVersion, newestMajorVersion)
}

func loadLibrary() (*library, error) {
	avcodec, swscale, err := openLibraries()
	if err != nil {
		return nil, err
	}
	l := &library{}
	// A symbol lookup also searches the library's dependencies, which include libavutil.
	for handle, functions := range map[uintptr]map[string]any{
		avcodec: {
			"avcodec_find_decoder_by_name": &l.findDecoder, "avcodec_alloc_context3": &l.allocateContext,
			"avcodec_open2": &l.openContext, "avcodec_free_context": &l.freeContext, "av_opt_set": &l.setOption,
			"av_packet_alloc": &l.allocatePacket, "av_frame_alloc": &l.allocateFrame, "av_log_set_level": &l.setLogLevel,
			"av_strerror": &l.describeError, "avcodec_send_packet": &l.sendPacket,
			"avcodec_receive_frame": &l.receiveFrame, "av_frame_unref": &l.unreferenceFrame,
		},
		swscale: {"sws_getContext": &l.createScaler, "sws_freeContext": &l.freeScaler, "sws_scale": &l.scale},
	} {
		for name, function := range functions {
			address, err := purego.Dlsym(handle, name)
			if err != nil {
				return nil, err
			}
			if destination, isAddress := function.(*uintptr); isAddress {
				*destination = address
			} else {
				purego.RegisterFunc(function, address)
			}
		}
	}
	l.setLogLevel(logQuiet)
	return l, nil
}

func (l *library) convertError(code int32) error {
	var text [128]byte
	l.describeError(code, &text[0], uintptr(len(text)))
	return errors.New(unix.ByteSliceToString(text[:]))
}
