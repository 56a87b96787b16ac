package ffmpeg

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"image"
	"io"
	"net"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/base/subprocess"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/detector"
	"github.com/faircam/faircam/internal/media"
	"github.com/faircam/faircam/internal/media/mp4mux"
)

const (
	socketBufferSize = 64 << 10
	drainTimeout     = time.Second
)

// process is one running ffmpeg. It reads fragmented MP4, whose framing lets it decode a frame without
// waiting for the next. It writes pictures to standard output and their timestamps to descriptor 3.
type process struct {
	command     *exec.Cmd
	input       *bufio.Writer
	pictures    *bufio.Reader
	timestamps  *bufio.Reader
	errorOutput io.Reader
	stderr      subprocess.TailBuffer
	picture     detector.Picture
	parameters  *media.Parameters
	frameCount  uint32
	origin      atomic.Int64 // capture time of media time zero
}

func buildArguments(size image.Point) []string {
	filters := []string{
		fmt.Sprintf("select='not(eq(floor(t*%[1]g),floor(prev_selected_t*%[1]g)))'", cluster.MaxSamplingFPS),
		fmt.Sprintf("scale=%d:%d:flags=area", size.X, size.Y),
		"settb=AVTB", "metadata=mode=add:key=k:value=v", `metadata=mode=print:key=k:direct=1:file='pipe\:3'`,
	}
	return strings.Fields(
		"-nostdin -loglevel error -filter_threads 1 -protocol_whitelist pipe -probesize 32 -fpsprobesize 0 " +
			"-threads 1 -max_pixels 40000000 -copyts -f mp4 -i pipe:0 -vf " + strings.Join(filters, ",") +
			" -fps_mode passthrough -enc_time_base 1:90000 -threads 1 -flush_packets 1 -pix_fmt yuv420p -f rawvideo pipe:1")
}

// startProcess starts ffmpeg. When ctx ends, it is killed and all reads and writes fail.
func startProcess(ctx context.Context, parameters *media.Parameters) (*process, error) {
	size := detector.ComputePictureSize(parameters)
	command := exec.CommandContext(ctx, "ffmpeg", buildArguments(size)...)
	if command.Err != nil {
		return nil, command.Err
	}
	p := &process{command: command, picture: detector.NewPicture(size), parameters: parameters}
	subprocess.BindToParent(command)
	command.Env = subprocess.ListPublicEnvironment()
	command.Cancel = func() error { return syscall.Kill(-command.Process.Pid, syscall.SIGKILL) }
	command.WaitDelay = time.Second
	var sockets [3]*net.UnixConn // video, timestamps and error output
	var childSockets [3]*os.File
	for index := range sockets {
		socket, childSocket, err := subprocess.NewSocketPair(socketBufferSize)
		if err != nil {
			return nil, err
		}
		defer childSocket.Close()
		// The delay leaves time to read the last error output.
		context.AfterFunc(ctx, func() { time.AfterFunc(drainTimeout, func() { _ = socket.Close() }) })
		sockets[index], childSockets[index] = socket, childSocket
	}
	command.Stdin, command.Stdout, command.Stderr = childSockets[0], childSockets[0], childSockets[2]
	command.ExtraFiles = childSockets[1:2]
	if err := command.Start(); err != nil {
		return nil, err
	}
	subprocess.LowerPriority(command.Process.Pid)
	p.input, p.pictures = bufio.NewWriterSize(sockets[0], socketBufferSize), bufio.NewReader(sockets[0])
	p.timestamps, p.errorOutput = bufio.NewReader(sockets[1]), sockets[2]
	return p, nil
}

func (p *process) writeFrame(frame media.Frame, samplingPhase time.Duration) error {
	if p.frameCount == 0 {
		// Media time zero starts a sampling slot, so that ffmpeg selects the frames that the lane would.
		p.origin.Store(int64(frame.Time - frame.Time.Add(samplingPhase)%clock.Time(detector.SlotDuration)))
		if err := mp4mux.WriteInit(p.input, frame.Parameters); err != nil {
			return err
		}
	} else if !frame.Parameters.Equal(p.parameters) {
		if frame.Parameters.Codec != p.parameters.Codec || detector.ComputePictureSize(frame.Parameters) != p.picture.Size {
			return errors.New("the stream's codec or aspect ratio has changed")
		}
		p.parameters = frame.Parameters
	}
	p.frameCount++
	return cmp.Or(mp4mux.WriteFragment(p.input, mp4mux.Fragment{
		Sequence: p.frameCount, Origin: clock.Time(p.origin.Load()), End: frame.Time, Frames: []media.Frame{frame},
	}), p.input.Flush())
}

// readPicture returns the next picture, valid until the next call, and its presentation time.
func (p *process) readPicture() (picture detector.Picture, presentation clock.Time, err error) {
	if _, err := io.ReadFull(p.pictures, p.picture.Data); err != nil {
		return detector.Picture{}, 0, err
	}
	microseconds, err := readLabeledInteger(p.timestamps, " pts:")
	return p.picture, clock.Time(p.origin.Load()).Add(time.Duration(microseconds) * time.Microsecond), err
}

// readLabeledInteger skips to the next line that contains label, and returns the number after it.
func readLabeledInteger(reader *bufio.Reader, label string) (int64, error) {
	for {
		line, err := reader.ReadSlice('\n')
		if err != nil {
			return 0, err
		}
		if _, rest, found := strings.Cut(string(line), label); found {
			value, _, _ := strings.Cut(strings.TrimSpace(rest), " ")
			return strconv.ParseInt(value, 10, 64)
		}
	}
}
