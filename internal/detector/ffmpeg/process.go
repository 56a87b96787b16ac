package ffmpeg

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/base/subprocess"
	"github.com/faircam/faircam/internal/detector"
	"github.com/faircam/faircam/internal/media"
	"github.com/faircam/faircam/internal/media/mp4mux"
)

const (
	// processNiceness lets recording win when a capture node is short of CPU time.
	processNiceness = 10
	maxStderrSize   = 300
)

// process is one running ffmpeg. It reads fragmented MP4, whose framing lets it decode a frame without
// waiting for the next. It writes pictures to standard output and their timestamps to descriptor 3.
type process struct {
	command    *exec.Cmd
	input      *bufio.Writer
	pictures   *bufio.Reader
	timestamps *bufio.Reader
	stderr     tailBuffer
	format     Format
	picture    []byte
	codec      media.Codec
	frameCount uint32
	origin     atomic.Int64 // capture time of media time zero
}

func buildArguments(format Format) []string {
	filters := []string{
		fmt.Sprintf("select='not(eq(floor(t*%[1]d),floor(prev_selected_t*%[1]d)))'", PicturesPerSecond),
		fmt.Sprintf("scale=%d:%d:flags=area", Width, Height),
		"settb=AVTB", "metadata=mode=add:key=k:value=v", `metadata=mode=print:key=k:direct=1:file='pipe\:3'`,
	}
	output := "-pix_fmt yuv420p -f rawvideo"
	if format == JPEG {
		output = "-pix_fmt yuvj420p -c:v mjpeg -q:v 5 -f mpjpeg"
	}
	return strings.Fields(
		"-nostdin -loglevel error -filter_threads 1 -protocol_whitelist pipe -probesize 32 -fpsprobesize 0 " +
			"-threads 1 -max_pixels 40000000 -copyts -f mp4 -i pipe:0 -vf " + strings.Join(filters, ",") +
			" -fps_mode passthrough -enc_time_base 1:90000 -threads 1 -flush_packets 1 " + output + " pipe:1")
}

// startProcess starts ffmpeg. When ctx ends, it is killed and all reads and writes fail.
func startProcess(ctx context.Context, format Format) (*process, error) {
	command := exec.CommandContext(ctx, "ffmpeg", buildArguments(format)...)
	if command.Err != nil {
		return nil, command.Err
	}
	p := &process{command: command, format: format}
	subprocess.BindToParent(command)
	// It parses untrusted video, so it does not get the node's tokens.
	command.Env = slices.DeleteFunc(os.Environ(), func(variable string) bool {
		return strings.HasPrefix(variable, "FAIRCAM_")
	})
	command.Cancel = func() error { return syscall.Kill(-command.Process.Pid, syscall.SIGKILL) }
	command.Stderr, command.WaitDelay = &p.stderr, time.Second
	childInput, input, inputErr := os.Pipe()
	pictures, childPictures, picturesErr := os.Pipe()
	timestamps, childTimestamps, timestampsErr := os.Pipe()
	defer closeFiles(childInput, childPictures, childTimestamps)
	context.AfterFunc(ctx, func() { closeFiles(input, pictures, timestamps) })
	if err := errors.Join(inputErr, picturesErr, timestampsErr); err != nil {
		return nil, err
	}
	command.Stdin, command.Stdout, command.ExtraFiles = childInput, childPictures, []*os.File{childTimestamps}
	if err := command.Start(); err != nil {
		return nil, err
	}
	_ = syscall.Setpriority(syscall.PRIO_PGRP, command.Process.Pid, processNiceness)
	p.input, p.pictures, p.timestamps = bufio.NewWriterSize(input, 32<<10), bufio.NewReader(pictures),
		bufio.NewReader(timestamps)
	return p, nil
}

func closeFiles(files ...*os.File) {
	for _, file := range files {
		_ = file.Close()
	}
}

func (p *process) writeFrame(frame media.Frame, samplingPhase time.Duration) error {
	if p.codec == 0 {
		// Media time zero starts a sampling slot, so that ffmpeg selects the frames that the lane would.
		p.codec = frame.Parameters.Codec
		p.origin.Store(int64(frame.Time - frame.Time.Add(samplingPhase)%clock.Time(time.Second/PicturesPerSecond)))
		if err := mp4mux.WriteInit(p.input, frame.Parameters); err != nil {
			return err
		}
	} else if frame.Parameters.Codec != p.codec {
		return mp4mux.ErrCodecChanged
	}
	p.frameCount++
	return cmp.Or(mp4mux.WriteFragment(p.input, mp4mux.Fragment{
		Sequence: p.frameCount, Origin: clock.Time(p.origin.Load()), End: frame.Time, Frames: []media.Frame{frame},
	}), p.input.Flush())
}

// readPicture returns the next picture, valid until the next call, and its presentation time.
func (p *process) readPicture() (picture []byte, presentation clock.Time, err error) {
	size := int64(RawSize)
	if p.format == JPEG {
		if size, err = readLabeledInteger(p.pictures, "Content-length:"); err != nil {
			return nil, 0, err
		}
		_, _ = p.pictures.ReadSlice('\n') // the empty line that ends the part's header
		if size <= 0 || size > detector.MaxFrameSize {
			return nil, 0, fmt.Errorf("picture size %d is outside 1..%d", size, detector.MaxFrameSize)
		}
	}
	p.picture = slices.Grow(p.picture[:0], int(size))[:size]
	if _, err := io.ReadFull(p.pictures, p.picture); err != nil {
		return nil, 0, err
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

// tailBuffer keeps the end of what is written to it.
type tailBuffer struct{ data []byte }

func (b *tailBuffer) Write(data []byte) (int, error) {
	b.data = append(b.data, data...)
	b.data = slices.Delete(b.data, 0, max(len(b.data)-maxStderrSize, 0))
	return len(data), nil
}
