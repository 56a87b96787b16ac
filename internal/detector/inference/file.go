package inference

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"image"
	"sync"
	"time"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/detector"
	"github.com/faircam/faircam/internal/detector/companion"
)

// Command is the companion's subcommand that answers each Request with a Reply. Its arguments are the
// model file and the runtime library, which is empty for the system's.
const Command = "infer"

// Request has one detector.Input's Data as its payload.
type Request struct {
	Layout   Layout                   `cbor:"1,keyasint"`
	Zones    []cluster.Zone           `cbor:"2,keyasint"`
	Options  cluster.DetectionOptions `cbor:"3,keyasint"`
	IsMosaic bool                     `cbor:"4,keyasint,omitempty"`
}

// Reply is the result for one picture.
type Reply struct {
	Detections    []detector.Detection `cbor:"1,keyasint,omitempty"`
	Error         string               `cbor:"2,keyasint,omitempty"`
	PictureBounds [2]int               `cbor:"3,keyasint"`
	TakesMosaics  bool                 `cbor:"4,keyasint,omitempty"`
	CPUTime       time.Duration        `cbor:"5,keyasint,omitempty"`
	ClassCount    int                  `cbor:"6,keyasint,omitempty"`
}

// A model's cost is that of the fastest of up to maxProbeCount runs, since its first allocations and other starting processes
// only slow a run. A slow model gets minProbeCount runs, and more within probeBudget.
const (
	minProbeCount, maxProbeCount = 3, 24
	probeBudget                  = time.Second
)

// fileDetector runs each picture on one thread of one companion. On a CPU, a batch is no faster than its
// pictures in turn, so the pictures of a batch go to different companions.
type fileDetector struct {
	ctx    context.Context
	config Config
	format detector.PictureFormat
	slots  chan struct{}
	// reserved has each idle companion of normal priority, or nil for one that is not running.
	reserved chan *companion.Process

	mutex sync.Mutex
	idle  []*companion.Process // the most recently used one is last, and has warm caches
}

func newFileDetector(ctx context.Context, config Config, workerCount int) (*fileDetector, error) {
	d := &fileDetector{ctx: ctx, config: config, slots: make(chan struct{}, workerCount)}
	d.reserved = make(chan *companion.Process, detector.CountReservedWorkers(workerCount))
	for range cap(d.reserved) {
		d.reserved <- nil
	}
	context.AfterFunc(ctx, d.closeProcesses)
	wholeSize, totalTime := image.Pt(detector.PictureLength, detector.PictureLength*9/16), time.Duration(0)
	for count := 0; count < minProbeCount || count < maxProbeCount && totalTime < probeBudget; count++ {
		probe := detector.NewPicture(wholeSize)
		if d.format.TakesMosaics { // The capture node has scaled and exposed it.
			probe = detector.NewPicture(detector.FitSize(wholeSize, d.format.Bounds))
		}
		reply, err := d.detectPicture(ctx, detector.Input{Data: probe.Encode(probe.Size).Bytes, IsMosaic: d.format.TakesMosaics})
		if err != nil {
			return nil, fmt.Errorf("--inference-model-file %q: %w", config.ModelFile, err)
		}
		d.format = detector.PictureFormat{
			Bounds: image.Pt(reply.PictureBounds[0], reply.PictureBounds[1]), TakesMosaics: reply.TakesMosaics, ClassCount: reply.ClassCount,
			CPUTime: min(cmp.Or(d.format.CPUTime, reply.CPUTime), reply.CPUTime),
		}
		totalTime += reply.CPUTime
	}
	return d, nil
}

// GetPictureFormat implements detector.PictureDetector.
func (d *fileDetector) GetPictureFormat() detector.PictureFormat { return d.format }

// Detect implements detector.Detector.
func (d *fileDetector) Detect(ctx context.Context, inputs []detector.Input) []detector.Result {
	results := make([]detector.Result, len(inputs))
	var group sync.WaitGroup
	for index, input := range inputs {
		detect := func() {
			reply, err := d.detectPicture(ctx, input)
			results[index] = detector.Result{Detections: reply.Detections, Err: err}
		}
		if index < len(inputs)-1 {
			group.Go(detect)
		} else { // This saves two thread wakeups.
			detect()
		}
	}
	group.Wait()
	return results
}

func (d *fileDetector) detectPicture(ctx context.Context, input detector.Input) (reply Reply, err error) {
	select {
	case d.slots <- struct{}{}:
		defer func() { <-d.slots }()
	case <-ctx.Done():
		return reply, ctx.Err()
	}
	process, isReserved, err := d.takeProcess()
	if err == nil {
		_, err = process.Call(Request{d.config.Layout, input.Zones, input.Options, input.IsMosaic}, input.Data, &reply)
	}
	if err != nil {
		process = nil
	}
	d.returnProcess(process, isReserved)
	if err == nil && reply.Error != "" {
		err = errors.New(reply.Error)
	}
	return reply, err
}

// returnProcess undoes takeProcess. process is nil if it has failed.
func (d *fileDetector) returnProcess(process *companion.Process, isReserved bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if isReserved {
		d.reserved <- process
	} else if process != nil {
		d.idle = append(d.idle, process)
	}
}

// closeProcesses waits for the idle companions, which the end of d.ctx has killed.
func (d *fileDetector) closeProcesses() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for len(d.reserved) > 0 {
		if process := <-d.reserved; process != nil {
			process.Close()
		}
	}
	for _, process := range d.idle {
		process.Close()
	}
	d.idle = nil
}

// takeProcess returns an idle companion, or starts one. It prefers a reserved one.
func (d *fileDetector) takeProcess() (process *companion.Process, isReserved bool, err error) {
	ctx := d.ctx
	d.mutex.Lock()
	if isReserved = len(d.reserved) > 0; isReserved {
		process, ctx = <-d.reserved, companion.WithNice(ctx, 0)
	} else if last := len(d.idle) - 1; last >= 0 {
		process, d.idle = d.idle[last], d.idle[:last]
	}
	d.mutex.Unlock()
	if process == nil {
		process, err = companion.Start(ctx, Command, d.config.ModelFile, d.config.RuntimeLibrary)
	}
	return process, isReserved, err
}
