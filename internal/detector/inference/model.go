package inference

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"image"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/detector"
	"github.com/faircam/faircam/internal/detector/tracking"
)

const personLabel = "person"

// Model is a detector.PictureDetector for any Runner.
type Model struct {
	runner Runner
	layout Layout
	name   string
	state  atomic.Pointer[modelState] // nil until the signature is known
}

// modelState is what has been learned about the model.
type modelState struct {
	Signature
	input  inputShape
	format atomic.Pointer[format] // nil until a response shows it
	// maxBatchSize falls when the runner refuses a batch but takes its halves. Triton's metadata does not
	// show its max_batch_size.
	maxBatchSize atomic.Int64
	classCount   atomic.Int64 // zero until a response shows it
}

// task is one picture of a batch.
type task struct {
	input     *detector.Input
	picture   detector.Picture
	inputSize image.Point
	result    *detector.Result
}

// NewModel returns a model whose errors start with name.
func NewModel(runner Runner, layout Layout, name string) *Model {
	return &Model{runner: runner, layout: layout, name: name}
}

// GetPictureFormat implements detector.PictureDetector.
func (m *Model) GetPictureFormat() detector.PictureFormat {
	state, result := m.state.Load(), detector.PictureFormat{Bounds: image.Pt(detector.PictureLength, detector.PictureLength)}
	if state == nil || state.format.Load() == nil {
		return result
	}
	result.ClassCount = int(state.classCount.Load())
	if state.format.Load().placement != stretched { // A stretched picture needs the input's resolution in both axes.
		result.Bounds, result.TakesMosaics = state.input.getBounds(), state.input.isVariable()
	}
	return result
}

// Detect sends pictures of one input size together, as far as the model takes batches.
func (m *Model) Detect(ctx context.Context, inputs []detector.Input) []detector.Result {
	results := make([]detector.Result, len(inputs))
	state, err := m.getState(ctx)
	if err != nil {
		return slices.Repeat([]detector.Result{{Err: m.recordFailure(err)}}, len(inputs))
	}
	batches := map[image.Point][]task{}
	for index := range inputs {
		// An invalid picture fails only its own camera.
		picture, err := detector.ParsePicture(inputs[index].Data)
		if results[index].Err = err; err == nil {
			if !inputs[index].IsMosaic {
				picture = normalizeExposure(picture)
			}
			size := state.input.computeSize(picture.Size, inputs[index].IsMosaic)
			batches[size] = append(batches[size], task{&inputs[index], picture, size, &results[index]})
		}
	}
	var group sync.WaitGroup
	for _, tasks := range batches {
		for batch := range slices.Chunk(tasks, int(state.maxBatchSize.Load())) {
			group.Go(func() { m.detectBatch(ctx, state, batch) })
		}
	}
	group.Wait()
	return results
}

func (m *Model) getState(ctx context.Context) (state *modelState, err error) {
	if state = m.state.Load(); state != nil {
		return state, nil
	}
	state = &modelState{}
	if state.Signature, err = m.runner.FetchSignature(ctx); err != nil {
		return nil, err
	}
	if state.input, err = parseInputShape(&state.Signature); err != nil {
		return nil, err
	}
	known := formats[strings.ToLower(m.layout.Format)]
	if known == nil && len(state.Outputs) > 0 {
		// A server's declarations can be incomplete, so only a response decides that a layout is unknown.
		known, _ = identifyFormat(state.Outputs, state.input.getBounds())
	}
	state.format.Store(known)
	state.maxBatchSize.Store(1)
	if state.Input.Shape[0] < 0 {
		state.maxBatchSize.Store(detector.MaxBatchSize)
	}
	m.state.Store(state)
	return state, nil
}

// recordFailure forgets the signature, since the model may have been replaced, and names the model in err.
func (m *Model) recordFailure(err error) error {
	m.state.Store(nil)
	return fmt.Errorf("%s: %w", m.name, err)
}

// detectBatch sets the result of each task, and reports whether all have succeeded.
func (m *Model) detectBatch(ctx context.Context, state *modelState, batch []task) bool {
	err := m.runBatch(ctx, state, batch)
	if refusal, isRefusal := errors.AsType[*refusalError](err); isRefusal && len(batch) > 1 {
		half := (len(batch) + 1) / 2
		if m.detectBatch(ctx, state, batch[:half]) {
			if refusal.hasStatus { // Servers also close connections that have been idle.
				state.maxBatchSize.Store(min(state.maxBatchSize.Load(), int64(len(batch)-1)))
			}
			return m.detectBatch(ctx, state, batch[half:])
		}
	}
	for _, failed := range batch {
		if err != nil {
			*failed.result = detector.Result{Err: m.recordFailure(err)}
		}
	}
	return err == nil
}

func (m *Model) runBatch(ctx context.Context, state *modelState, batch []task) error {
	known := state.format.Load()
	assumed := cmp.Or(known, formatYOLONMS)
	input := &Input{PixelMaximum: cmp.Or(m.layout.PixelMaximum, assumed.pixelMaximum)}
	isBGR := m.layout.ChannelOrder == OrderBGR || m.layout.ChannelOrder != OrderRGB && assumed.isBGR
	decoding := decoderInput{
		pictureCount: len(batch), inputSize: batch[0].inputSize, minConfidence: 1,
		labelCount: len(state.Labels), configuredLabelCount: len(m.layout.Labels),
	}
	var areas []image.Rectangle
	for _, next := range batch {
		areas = append(areas, state.input.appendPicture(input, next.picture, next.inputSize, assumed.placement, isBGR))
		decoding.minConfidence = min(decoding.minConfidence, float32(getMinConfidence(next.input)))
	}
	var outputNames []string
	if known != nil {
		for _, output := range known.selectOutputs(state.Outputs) {
			outputNames = append(outputNames, output.Name)
		}
	}
	outputs, err := m.runner.Run(ctx, input, outputNames)
	if err != nil {
		return err
	}
	for index := range outputs {
		if err := outputs[index].checkValueCount(); err != nil {
			return err
		}
	}
	if formats[strings.ToLower(m.layout.Format)] == nil { // A server can replace its model between two requests.
		identified, err := identifyFormat(outputs, decoding.inputSize)
		switch {
		case err != nil:
			return err
		case known == nil:
			known = identified
			if state.format.Store(known); known != assumed {
				return m.runBatch(ctx, state, batch)
			}
		case identified != known:
			return errors.New("its outputs have changed to another layout, so its metadata is read again")
		}
	}
	if decoding.outputs = known.selectOutputs(outputs); len(decoding.outputs) == 0 {
		return fmt.Errorf("none of the %d outputs fits the model's format: check --inference-format", len(outputs))
	}
	objects, err := known.decode(decoding)
	if err != nil {
		return err
	}
	classCount := len(state.Labels)
	if known.countClasses != nil {
		classCount = known.countClasses(decoding)
	}
	labels, err := m.getLabels(state, classCount)
	if err != nil {
		return err
	}
	state.classCount.Store(int64(classCount))
	for index, next := range batch {
		if err := cluster.CheckClasses(next.input.Options.Classes, classCount); err != nil {
			next.result.Err = fmt.Errorf("detection.classes: %w", err)
			continue
		}
		next.result.Detections = makeDetections(labels, next.input, areas[index],
			slices.DeleteFunc(slices.Clone(objects), func(found object) bool { return found.pictureIndex != index }))
	}
	return nil
}

func getMinConfidence(input *detector.Input) float64 {
	return cmp.Or(input.Options.MinConfidence, tracking.DefaultMinConfidence)
}

// getLabels refuses configured labels that belong to another model, since person would then name the wrong class or none.
// classCount is zero if it is unknown.
func (m *Model) getLabels(state *modelState, classCount int) ([]string, error) {
	configured, known := m.layout.Labels, state.Labels
	if len(known) == 0 && classCount == len(cocoLabels) {
		known = cocoLabels
	}
	switch {
	case len(configured) == 0:
		return known, nil
	case classCount == 0 || len(configured) == classCount || len(configured) < len(known) && slices.Equal(configured, known[:len(configured)]):
		return configured, nil
	default:
		return nil, fmt.Errorf("--inference-labels has %d names, and the model has %d classes: give one name for each class, "+
			"in the model's order", len(configured), classCount)
	}
}

// makeDetections returns one detection for each zone in which an object of interest stands. area is the
// picture's part of the input.
func makeDetections(labels []string, input *detector.Input, area image.Rectangle, objects []object) (detections []detector.Detection) {
	classes := input.Options.Classes
	if person := slices.Index(labels, personLabel); len(classes) == 0 && person >= 0 {
		classes = []int{person}
	}
	objects = slices.DeleteFunc(objects, func(found object) bool {
		return !(found.confidence >= getMinConfidence(input)) || len(classes) > 0 && !slices.Contains(classes, found.class)
	})
	scaleX := func(x float64) float64 { return min(max((x-float64(area.Min.X))/float64(area.Dx()), 0), 1) }
	scaleY := func(y float64) float64 { return min(max((y-float64(area.Min.Y))/float64(area.Dy()), 0), 1) }
	for _, found := range suppressOverlaps(objects) {
		left, top := scaleX(found.box[0]), scaleY(found.box[1])
		box := detector.Box{left, top, scaleX(found.box[0]+found.box[2]) - left, scaleY(found.box[1]+found.box[3]) - top}
		if !(box[2] > 0 && box[3] > 0) || box.GetArea() < input.Options.MinObjectArea {
			continue
		}
		label := fmt.Sprint("class ", found.class)
		if found.class >= 0 && found.class < len(labels) && labels[found.class] != "" {
			label = labels[found.class]
		}
		for _, zone := range detector.FindStandingZones(input.Zones, box, 0) {
			detections = append(detections, detector.Detection{
				Zone: zone, Box: box, Confidence: min(found.confidence, 1), Object: label, Class: new(found.class),
			})
		}
	}
	return detections
}
