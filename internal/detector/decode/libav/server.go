package libav

import (
	"fmt"
	"image"
	"runtime"
	"slices"
	"time"
	"unsafe"

	"github.com/ebitengine/purego"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/detector"
	"github.com/faircam/faircam/internal/detector/companion"
	"github.com/faircam/faircam/internal/detector/decode"
	"github.com/faircam/faircam/internal/media"
)

const (
	maxPixelCount = "40000000"
	// scalerPadding is how far libswscale's vector code may write past the last row.
	scalerPadding = 256
)

type decoder struct {
	codec           media.Codec
	context, scaler uintptr
	conversion      conversion // of scaler
}

// conversion identifies a scaler. sws_getCachedContext cannot do that for full-range video, whose format it rewrites.
type conversion struct {
	sourceWidth, sourceHeight, sourceFormat int32
	size                                    image.Point
}

type server struct {
	*library
	packet *packet
	// frame is the last picture of the current request, and spare receives the next.
	frame, spare *frame
	cpuTime      time.Duration // as of the last reply
	decoders     map[uint64]*decoder
}

// Serve answers decode.Request until the node closes the connection.
func Serve() error {
	s, err := newServer()
	return companion.Serve(s.decodeFrames, err)
}

func newServer() (*server, error) {
	loaded, err := loadLibrary()
	if err != nil {
		return nil, err
	}
	return &server{
		library: loaded, packet: loaded.allocatePacket(), frame: loaded.allocateFrame(), spare: loaded.allocateFrame(),
		decoders: map[uint64]*decoder{}, cpuTime: companion.ReadCPUTime(),
	}, nil
}

func (s *server) closeDecoder(id uint64) {
	if existing := s.decoders[id]; existing != nil {
		s.freeContext(&existing.context)
		s.freeScaler(existing.scaler)
		delete(s.decoders, id)
	}
}

func (s *server) getDecoder(id uint64, codec media.Codec) (*decoder, error) {
	if existing := s.decoders[id]; existing != nil && existing.codec == codec {
		return existing, nil
	}
	s.closeDecoder(id)
	implementation := s.findDecoder(map[media.Codec]string{media.H264: "h264", media.H265: "hevc"}[codec])
	if implementation == 0 {
		return nil, fmt.Errorf("libavcodec has no %s decoder", codec)
	}
	created := &decoder{codec: codec, context: s.allocateContext(implementation)}
	s.setOption(created.context, "threads", "1", 0)
	s.setOption(created.context, "max_pixels", maxPixelCount, 0)
	if code := s.openContext(created.context, implementation, 0); code < 0 {
		s.freeContext(&created.context)
		return nil, s.convertError(code)
	}
	s.decoders[id] = created
	return created, nil
}

func (s *server) decodeFrames(request decode.Request, payload, output []byte) (reply decode.Reply, picture []byte) {
	for _, id := range request.ClosedDecoders {
		s.closeDecoder(id)
	}
	active, err := s.getDecoder(request.Decoder, request.Codec)
	if err != nil {
		return decode.Reply{Error: err.Error()}, nil
	}
	hasPicture := false
	for _, input := range request.Frames {
		if err := s.sendFrame(active, payload[:input.Size], input.Presentation); err != nil {
			reply.Error = err.Error()
		}
		payload = payload[input.Size:]
		for s.receivePicture(active) {
			hasPicture = true
		}
	}
	if hasPicture && request.NeedsPicture {
		reply.Presentation = clock.Time(s.frame.pts)
		if picture, err = s.scalePicture(output, active, image.Pt(request.Width, request.Height)); err != nil {
			reply.Error = err.Error()
		}
	}
	purego.SyscallN(s.unreferenceFrame, uintptr(unsafe.Pointer(s.frame)))
	cpuTime := companion.ReadCPUTime()
	reply.CPUTime, s.cpuTime = cpuTime-s.cpuTime, cpuTime
	return reply, picture
}

// sendFrame passes data without a reference count, which makes libavcodec copy and pad it.
func (s *server) sendFrame(active *decoder, data []byte, presentation clock.Time) error {
	if len(data) == 0 { // An empty packet would end the stream.
		return nil
	}
	s.packet.data, s.packet.size, s.packet.pts = uintptr(unsafe.Pointer(&data[0])), int32(len(data)), int64(presentation)
	code, _, _ := purego.SyscallN(s.sendPacket, active.context, uintptr(unsafe.Pointer(s.packet)))
	runtime.KeepAlive(data)
	if int32(code) < 0 {
		return s.convertError(int32(code))
	}
	return nil
}

// receivePicture replaces s.frame if the decoder has another picture.
func (s *server) receivePicture(active *decoder) bool {
	code, _, _ := purego.SyscallN(s.receiveFrame, active.context, uintptr(unsafe.Pointer(s.spare)))
	if int32(code) < 0 {
		return false
	}
	s.frame, s.spare = s.spare, s.frame
	purego.SyscallN(s.unreferenceFrame, uintptr(unsafe.Pointer(s.spare)))
	return true
}

// scalePicture converts s.frame to detector.Picture.Data, in the memory of output if that suffices.
func (s *server) scalePicture(output []byte, active *decoder, size image.Point) ([]byte, error) {
	source := s.frame
	if required := (conversion{source.width, source.height, source.format, size}); required != active.conversion {
		s.freeScaler(active.scaler)
		active.conversion, active.scaler = required, s.createScaler(source.width, source.height, source.format,
			int32(size.X), int32(size.Y), pixelFormatYUV420P, scaleArea, 0, 0, 0)
	}
	if active.scaler == 0 {
		return nil, fmt.Errorf("libswscale cannot scale %dx%d pixels of format %d", source.width, source.height,
			source.format)
	}
	dataSize := detector.ComputeDataSize(size)
	output = slices.Grow(output[:0], dataSize+scalerPadding)[:dataSize]
	var planes [4]*byte
	var lineSizes [4]int32
	for index, plane := range (detector.Picture{Size: size, Data: output}).GetPlanes() {
		planes[index], lineSizes[index] = &plane.Data[0], int32(plane.Size.X)
	}
	purego.SyscallN(s.scale, active.scaler, uintptr(unsafe.Pointer(&source.data)),
		uintptr(unsafe.Pointer(&source.lineSizes)),
		0, uintptr(source.height), uintptr(unsafe.Pointer(&planes)), uintptr(unsafe.Pointer(&lineSizes)))
	return output, nil
}
