// Package masking covers regions of an MP4 stream with black and encodes it again, in a single-threaded ffmpeg
// process of low priority. See journal/masked-export.md.
package masking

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
	"strings"
	"sync/atomic"
	"time"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/base/subprocess"
	"github.com/faircam/faircam/internal/media"
	"github.com/faircam/faircam/internal/media/mp4mux"
)

// timeTolerance is above the rounding of a frame's time to MP4 ticks of 11 µs.
const timeTolerance = 100 * time.Microsecond

var (
	// ErrEncoder wraps the failures of ffmpeg.
	ErrEncoder      = errors.New("ffmpeg has failed: masking needs version 5.1 or later, with libx264, on the gateway")
	errProcessEnded = errors.New("the process has ended before its input")
)

// Encoder receives an mp4mux.MP4Writer's output, and before it each of that writer's frames. Only GetProgress may be
// called concurrently with the other methods.
type Encoder struct {
	ctx      context.Context
	cancel   context.CancelCauseFunc
	output   io.Writer
	interval clock.Interval
	masks    []api.Mask

	command *exec.Cmd
	input   io.WriteCloser
	stderr  subprocess.TailBuffer
	// origin is the capture time of the output's media time zero.
	origin clock.Time
	// expectedTimes has the presentation times of the input in interval, and encodedTimes those of the output.
	expectedTimes, encodedTimes []clock.Time
	encodedUntil                atomic.Int64
	timesRead                   chan struct{}
}

// Result describes the output.
type Result struct {
	// Origin is the capture time of media time zero.
	Origin clock.Time
	// Undecodable has the intervals of the frames that the output lacks, in order.
	Undecodable []clock.Interval
}

// NewEncoder returns an encoder that writes the frames of interval to output, from another goroutine, as fragmented
// MP4. Both bounds of each mask must be set. The caller calls Finish.
func NewEncoder(ctx context.Context, output io.Writer, interval clock.Interval, masks []api.Mask) *Encoder {
	e := &Encoder{output: output, interval: interval, masks: masks, timesRead: make(chan struct{})}
	e.ctx, e.cancel = context.WithCancelCause(ctx)
	return e
}

// GetProgress returns the share of the interval that has been encoded.
func (e *Encoder) GetProgress() float64 {
	return max(float64(clock.Time(e.encodedUntil.Load())-e.interval.Start)/float64(e.interval.End-e.interval.Start), 0)
}

// AddFrame announces the next frame of the input.
func (e *Encoder) AddFrame(frame media.Frame) error {
	if e.interval.Contains(frame.GetPresentationTime()) {
		e.expectedTimes = append(e.expectedTimes, frame.GetPresentationTime())
	}
	if e.command != nil {
		return nil
	}
	return e.startProcess(frame.Time)
}

func (e *Encoder) Write(data []byte) (int, error) {
	size, err := e.input.Write(data)
	if err != nil {
		return size, errProcessEnded
	}
	return size, nil
}

// buildCondition returns an ffmpeg expression that is true for the frames of [start, end), even if their times were
// rounded down.
func (e *Encoder) buildCondition(start, end clock.Time) string {
	origin := e.origin.Add(timeTolerance)
	return fmt.Sprintf("'gte(t,%.6f)*lt(t,%.6f)'", start.Sub(origin).Seconds(), end.Sub(origin).Seconds())
}

// buildArguments uses only filters without state, because ffmpeg creates them again when the picture's size changes.
func (e *Encoder) buildArguments(inputOrigin clock.Time) []string {
	filters := []string{"select=" + e.buildCondition(e.interval.Start, e.interval.End), "format=yuv420p"}
	for _, mask := range e.masks {
		filters = append(filters, fmt.Sprintf(
			"drawbox=x='floor(iw*%[1]f)':y='floor(ih*%[2]f)':w='ceil(iw*%[3]f)-floor(iw*%[1]f)':h='ceil(ih*%[4]f)-floor(ih*%[2]f)'"+
				":color=black:thickness=fill:enable=%[5]s", mask.Region[0], mask.Region[1], mask.Region[2], mask.Region[3],
			e.buildCondition(clock.FromStd(mask.Start), clock.FromStd(mask.End))))
	}
	filters = append(filters, "settb=AVTB", "metadata=mode=add:key=k:value=v", `metadata=mode=print:key=k:direct=1:file='pipe\:3'`)
	return strings.Fields(fmt.Sprintf(
		"-nostdin -loglevel error -max_error_rate 1 -filter_threads 1 -protocol_whitelist pipe -threads 1 -max_pixels 40000000 "+
			"-flags2 +showall -copyts -itsoffset %.6f -f mp4 -i pipe:0 -vf %s -fps_mode passthrough -enc_time_base 1:90000 "+
			"-c:v libx264 -threads 1 -preset veryfast -crf 20 -bf 0 -g 50 -a53cc 0 -map_metadata -1 -video_track_timescale 90000 "+
			"-avoid_negative_ts disabled -movflags frag_keyframe+empty_moov+default_base_moof+frag_discont -f mp4 pipe:1",
		inputOrigin.Sub(e.origin).Seconds(), strings.Join(filters, ",")))
}

// startProcess takes the capture time of the input's media time zero.
func (e *Encoder) startProcess(inputOrigin clock.Time) (err error) {
	e.origin = max(inputOrigin, e.interval.Start)
	command := exec.CommandContext(e.ctx, "ffmpeg", e.buildArguments(inputOrigin)...)
	subprocess.BindToParent(command)
	command.Env, command.Stdout, command.Stderr = subprocess.ListPublicEnvironment(), cancelingWriter{e}, &e.stderr
	times, childTimes, err := os.Pipe()
	if err != nil {
		return err
	}
	defer childTimes.Close()
	command.ExtraFiles = []*os.File{childTimes}
	if e.input, err = command.StdinPipe(); err == nil {
		err = command.Start()
	}
	if err != nil {
		_ = times.Close()
		return fmt.Errorf("%w: %w", ErrEncoder, err)
	}
	subprocess.LowerPriority(command.Process.Pid)
	e.command = command
	go e.readTimes(times)
	return nil
}

// cancelingWriter stops the process with the output's error as the cause.
type cancelingWriter struct{ encoder *Encoder }

func (w cancelingWriter) Write(data []byte) (int, error) {
	size, err := w.encoder.output.Write(data)
	if err != nil {
		w.encoder.cancel(err)
	}
	return size, err
}

func (e *Encoder) readTimes(times *os.File) {
	defer close(e.timesRead)
	defer times.Close()
	for lines := bufio.NewScanner(times); lines.Scan(); {
		var index, microseconds int64
		if _, err := fmt.Sscanf(lines.Text(), "frame:%d pts:%d", &index, &microseconds); err == nil {
			encodedTime := e.origin.Add(time.Duration(microseconds) * time.Microsecond)
			e.encodedTimes = append(e.encodedTimes, encodedTime)
			e.encodedUntil.Store(int64(encodedTime))
		}
	}
}

// Finish completes the output, or aborts it if inputError is not nil. It returns mp4mux.ErrNoFrames, with an empty
// output, if no frame was in the interval.
func (e *Encoder) Finish(inputError error) (Result, error) {
	defer e.cancel(nil)
	if inputError == nil && len(e.expectedTimes) == 0 {
		inputError = mp4mux.ErrNoFrames
	}
	if e.command == nil {
		return Result{}, inputError
	}
	if inputError == nil || errors.Is(inputError, errProcessEnded) {
		_ = e.input.Close() // Wait reports the process's failure.
	} else {
		e.cancel(inputError)
	}
	err := cmp.Or(e.command.Wait(), inputError)
	<-e.timesRead
	if cause := context.Cause(e.ctx); cause != nil {
		return Result{}, cause
	} else if err != nil {
		return Result{}, fmt.Errorf("%w: %w: %s", ErrEncoder, err, strings.TrimSpace(e.stderr.String()))
	}
	return Result{Origin: e.origin, Undecodable: e.listUndecodable()}, nil
}

func (e *Encoder) listUndecodable() (intervals []clock.Interval) {
	slices.Sort(e.encodedTimes)
	slices.Sort(e.expectedTimes)
	ends := append(e.expectedTimes[1:], e.interval.End)
	for index, expected := range e.expectedTimes {
		position, _ := slices.BinarySearch(e.encodedTimes, expected.Add(-timeTolerance))
		if position == len(e.encodedTimes) || e.encodedTimes[position] > expected.Add(timeTolerance) {
			intervals = append(intervals, clock.Interval{Start: expected, End: ends[index]})
		}
	}
	return intervals
}
