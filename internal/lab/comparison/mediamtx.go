package comparison

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"
	"go.yaml.in/yaml/v4"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/base/measure"
	"github.com/faircam/faircam/internal/base/subprocess"
)

const (
	evictionInterval    = 2 * time.Second
	mediaMTXStopTimeout = 20 * time.Second
)

type mediaMTXOptions struct {
	executable string
	// isTuned sets GOGC=400 and evicts the recordings from the page cache, at this process's expense.
	isTuned bool
}

type mediaMTXRecorder struct {
	directory string
	processID int
	cancel    context.CancelFunc
	group     sync.WaitGroup
}

func (o mediaMTXOptions) startRecorder(ctx context.Context, setup runSetup) (recorder, error) {
	// MediaMTX watches the directory of its configuration, so the recordings have their own.
	running := &mediaMTXRecorder{directory: filepath.Join(setup.directory, "recordings")}
	configPath := filepath.Join(setup.directory, "mediamtx.yml")
	if err := running.writeConfig(configPath, setup); err != nil {
		return nil, err
	}
	ctx, running.cancel = context.WithCancel(ctx)
	command := exec.CommandContext(ctx, o.executable, configPath)
	command.Stderr, command.WaitDelay = os.Stderr, mediaMTXStopTimeout
	command.Cancel = func() error { return command.Process.Signal(os.Interrupt) }
	subprocess.BindToParent(command)
	if o.isTuned {
		command.Env = append(os.Environ(), "GOGC=400")
		running.group.Go(func() { running.evictRecordings(ctx, setup) })
	}
	if err := command.Start(); err != nil {
		running.stop()
		return nil, err
	}
	running.processID = command.Process.Pid
	// An early exit shows as missing sessions or frames.
	running.group.Go(func() { _ = command.Wait() })
	return running, nil
}

// writeConfig keeps the recording defaults and turns off every server, since nothing reads from MediaMTX.
func (r *mediaMTXRecorder) writeConfig(path string, setup runSetup) error {
	paths := map[string]any{}
	for _, camera := range setup.cameras {
		paths[camera.ID] = map[string]string{"source": camera.MainURL}
	}
	encoded, err := yaml.Marshal(map[string]any{
		"logLevel": "error", "rtsp": false, "rtmp": false, "hls": false, "webrtc": false, "srt": false, "paths": paths,
		"pathDefaults": map[string]any{
			"rtspTransport": "tcp", "record": true, "recordPath": filepath.Join(r.directory, "%path", "%s-%f"),
		},
	})
	if err != nil {
		return err
	}
	return os.WriteFile(path, encoded, 0o600)
}

func (r *mediaMTXRecorder) evictRecordings(ctx context.Context, setup runSetup) {
	for ; ctx.Err() == nil; concurrency.Sleep(ctx, evictionInterval) {
		for _, camera := range setup.cameras {
			for _, path := range r.listFiles(camera.ID) {
				measure.EvictFile(path)
			}
		}
	}
}

// listFiles returns a camera's recordings in time order.
func (r *mediaMTXRecorder) listFiles(camera string) (paths []string) {
	entries, _ := os.ReadDir(filepath.Join(r.directory, camera)) // absent before the first recording
	for _, entry := range entries {
		paths = append(paths, filepath.Join(r.directory, camera, entry.Name()))
	}
	return paths
}

func (r *mediaMTXRecorder) listProcesses() map[string][]int {
	return map[string][]int{"mediamtx": {r.processID}}
}

// readFrames first stops MediaMTX, which completes its files.
func (r *mediaMTXRecorder) readFrames(_ context.Context, camera string, _ clock.Interval,
	visit func([]byte) error) error {
	r.stop()
	for _, path := range r.listFiles(camera) {
		if err := readMP4Samples(path, visit); err != nil {
			return fmt.Errorf("%s: %w", filepath.Base(path), err)
		}
	}
	return nil
}

func readMP4Samples(path string, visit func([]byte) error) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	var parts fmp4.Parts
	if err := parts.Unmarshal(data); err != nil {
		return err
	}
	for _, part := range parts {
		for _, track := range part.Tracks {
			for _, sample := range track.Samples {
				if err := visit(sample.Payload); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

func (r *mediaMTXRecorder) stop() {
	r.cancel()
	r.group.Wait()
}

func (*mediaMTXRecorder) describeHealth(context.Context) string { return "" }
