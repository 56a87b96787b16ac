package detect

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/faircam/faircam/internal/base/vfs"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/detector"
	"github.com/faircam/faircam/internal/detector/companion"
	"github.com/faircam/faircam/internal/detector/inference"
)

const (
	modelFetchTimeout = 30 * time.Second
	// modelRetryInterval follows a failure to fetch or load the cluster's model.
	modelRetryInterval = 5 * time.Second
)

// modelSource is the part of *controlclient.Client that has the cluster's model.
type modelSource interface {
	GetModel() cluster.Model
	GetModelRevision() int64
	FetchModelFile(ctx context.Context, model cluster.Model) ([]byte, error)
}

// loadedModel is a model with its processes, which stop ends.
type loadedModel struct {
	detector.PictureDetector
	stop context.CancelFunc
}

// modelState is the result of the last attempt to load a revision of the cluster's model.
type modelState struct {
	revision int64
	err      error
	failedAt time.Time
}

// modelLoader is the inference detector of a node. It runs the cluster's model, or the node's own while there is none.
// A model that fails to load leaves the previous one running.
type modelLoader struct {
	ctx         context.Context // of the models' processes
	config      inference.Config
	workerCount int
	directory   string // has the file of the cluster's model, so that a restart needs no control node
	own         *loadedModel
	current     atomic.Pointer[loadedModel]
	state       atomic.Pointer[modelState]
	checkMutex  sync.Mutex // one check at a time
}

func newModelLoader(ctx context.Context, config inference.Config, workerCount int, directory string) (*modelLoader, error) {
	own, err := inference.NewDetector(ctx, config, workerCount)
	if err != nil {
		return nil, err
	}
	l := &modelLoader{ctx: ctx, config: config, workerCount: workerCount, directory: directory, own: &loadedModel{own, func() {}}}
	l.current.Store(l.own)
	l.state.Store(&modelState{})
	return l, nil
}

// GetPictureFormat implements detector.PictureDetector.
func (l *modelLoader) GetPictureFormat() detector.PictureFormat {
	return l.current.Load().GetPictureFormat()
}

// Detect implements detector.Detector.
func (l *modelLoader) Detect(ctx context.Context, inputs []detector.Input) []detector.Result {
	results := l.current.Load().Detect(ctx, inputs)
	for index, input := range inputs {
		if results[index].Err == nil && inference.IsPlaceholder(input) {
			results[index] = detector.Result{Err: errors.New("the model has just been loaded")}
		}
	}
	return results
}

// loadFile runs the model once.
func (l *modelLoader) loadFile(path string, layout cluster.ModelLayout, workerCount int) (*loadedModel, error) {
	ctx, stop := context.WithCancel(l.ctx)
	config := inference.Config{ModelFile: path, Layout: inference.Layout(layout), RuntimeLibrary: l.config.RuntimeLibrary}
	model, err := inference.NewDetector(ctx, config, workerCount)
	if err != nil {
		stop()
		return nil, inference.DescribeForModelCommand(err, path)
	}
	return &loadedModel{model, stop}, nil
}

// checkModel answers detector.CheckModel.
func (l *modelLoader) checkModel(_ context.Context, check detector.ModelCheck) (refusal string, _ error) {
	l.checkMutex.Lock()
	defer l.checkMutex.Unlock()
	path := filepath.Join(l.directory, "check")
	if err := errors.Join(os.MkdirAll(l.directory, 0o700), os.WriteFile(path, check.Data, 0o600)); err != nil {
		return "", err
	}
	defer os.Remove(path)
	model, err := l.loadFile(path, check.Layout, 1)
	if err != nil {
		return err.Error(), nil
	}
	model.stop()
	return "", nil
}

// applyClusterModel loads the model of the source's view, unless it has done so or has just failed to.
func (l *modelLoader) applyClusterModel(ctx context.Context, source modelSource) (hasChanged bool) {
	revision, previous := source.GetModelRevision(), l.state.Load()
	if revision == previous.revision && (previous.err == nil || time.Since(previous.failedAt) < modelRetryInterval) {
		return false
	}
	model := source.GetModel()
	path, next := filepath.Join(l.directory, model.SHA256+".onnx"), l.own
	var err error
	if model.SHA256 != "" {
		if err = storeModelFile(ctx, source, model, path); err == nil {
			next, err = l.loadFile(path, model.Layout, l.workerCount)
		}
	}
	if err == nil {
		time.AfterFunc(companion.CallTimeout, l.current.Swap(next).stop) // Its frames finish first.
		paths, _ := filepath.Glob(filepath.Join(l.directory, "*.onnx"))
		for _, unused := range slices.DeleteFunc(paths, func(other string) bool { return other == path }) {
			_ = os.Remove(unused) // The next change tries again.
		}
	}
	l.state.Store(&modelState{revision, err, time.Now()})
	return true
}

func storeModelFile(ctx context.Context, source modelSource, model cluster.Model, path string) error {
	if data, err := os.ReadFile(path); err == nil && controlclient.ComputeModelDigest(data) == model.SHA256 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, modelFetchTimeout)
	defer cancel()
	data, err := source.FetchModelFile(ctx, model)
	if err != nil {
		return fmt.Errorf("fetch it from control: %w", err)
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	return vfs.ReplaceFile(vfs.OS{}, path, data)
}

// addState completes the heartbeat's detect section.
func (l *modelLoader) addState(report *cluster.DetectReport) *cluster.DetectReport {
	state := l.state.Load()
	if report.ModelRevision = state.revision; state.err != nil {
		report.ModelError = state.err.Error()
	}
	return report
}
