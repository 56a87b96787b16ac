package bench

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/api/apiclient"
	"github.com/faircam/faircam/internal/lab/checker"
	"github.com/faircam/faircam/internal/lab/scenario"
)

const (
	// A clip ends clipDelay before now, so that it is acknowledged, and is at most clipLength long.
	clipDelay        = 2 * time.Second
	clipLength       = 8 * time.Second
	playbackReadSize = 256 << 10
	// A playback fails when playbackAttemptCount gateways in turn send no first byte in playbackTimeout.
	playbackTimeout      = 5 * time.Second
	playbackAttemptCount = 2
)

// playbackSample is the outcome of one video request.
type playbackSample struct {
	Camera    string
	At        time.Duration
	StartTime time.Duration // from the request to the first byte
	Error     string
	// Size bytes had arrived when the request ended, after Duration.
	Size     int64
	Duration time.Duration
}

// showsCameraFault reports whether the clip ends while its camera has a fault. The gateway then waits for video
// that may still arrive.
func (p playbackSample) showsCameraFault(faults []checker.Fault) bool {
	return slices.ContainsFunc(faults, func(fault checker.Fault) bool {
		own, found := fault.Cameras[p.Camera]
		return found && own.Overlaps(checker.Interval{Start: p.At - clipDelay, End: p.At})
	})
}

// player requests one clip after another.
type player struct {
	gateways *checker.Gateways
	// gatewayIndex is that of the preferred gateway.
	gatewayIndex int
	chooseCamera func() scenario.Camera
	// waitBeforeRead blocks until the player may read on, when the bytes so far would have played until
	// deadline. It returns false to stop.
	waitBeforeRead func(ctx context.Context, deadline time.Time) bool
}

func readUnpaced(ctx context.Context, _ time.Time) bool { return ctx.Err() == nil }

func stallUntilDone(ctx context.Context, _ time.Time) bool {
	<-ctx.Done()
	return false
}

// startReaders starts this shard's share of the playback clients and of the timeline's reader faults.
func (s *shard) startReaders(ctx context.Context, group *sync.WaitGroup) {
	settings := s.plan.Scenario
	steps := append([]scenario.Step{{Seed: settings.Seed,
		Entry: scenario.Entry{Duration: settings.Duration, Count: settings.Readers.Playbacks}}}, s.plan.Steps...)
	for _, step := range steps {
		for _, index := range s.clients.listIndexes(step.Count) {
			runClient := s.buildClient(step, index)
			if runClient == nil {
				break
			}
			group.Go(func() {
				ctx, cancel := context.WithDeadline(ctx, s.schedule.start.Add(step.End()))
				defer cancel()
				if s.schedule.sleepUntil(ctx, step.At+time.Second*time.Duration(index)/time.Duration(step.Count)) {
					runClient(ctx)
				}
			})
		}
	}
}

// buildClient returns one client of a step, or nil when the step has none. A step without a fault
// stands for the scenario's playbacks.
func (s *shard) buildClient(step scenario.Step, index int) func(context.Context) {
	cameras := s.plan.Cameras
	random := rand.New(rand.NewPCG(step.Seed, uint64(index)))
	gateways := s.consoles[index%len(s.consoles)]
	p := player{gateways: gateways, chooseCamera: func() scenario.Camera {
		return cameras[random.IntN(len(cameras))]
	}, waitBeforeRead: checker.SleepUntil}
	switch step.Fault {
	case "":
		if s.plan.Scenario.Readers.SpreadsPlaybacks {
			p.gatewayIndex = index/len(s.consoles)/s.clients.count + s.clients.first
		}
		zipf := rand.NewZipf(random, s.plan.Scenario.Readers.ZipfExponent, 1, uint64(len(cameras)-1))
		p.chooseCamera = func() scenario.Camera { return cameras[zipf.Uint64()] }
	case scenario.IncidentPlayback:
		p.chooseCamera = func() scenario.Camera { return cameras[step.Seed%uint64(len(cameras))] }
	case scenario.UnpacedExports:
		p.waitBeforeRead = readUnpaced
	case scenario.StalledPlayers:
		p.waitBeforeRead = stallUntilDone
	case scenario.StalledConsumers:
		return func(ctx context.Context) { readEvents(ctx, gateways, index, nil, stallEventReader) }
	case scenario.EventReaders:
		return func(ctx context.Context) {
			readEvents(ctx, gateways, index/len(s.consoles), allEventTypes, discardEvent)
		}
	default:
		return nil
	}
	return func(ctx context.Context) { s.playClips(ctx, p) }
}

var allEventTypes = []string{
	api.EventAlert, api.EventAlertUpdate, api.EventSegment, api.EventGap, api.EventHealth, api.EventAnalysis,
}

func stallEventReader(ctx context.Context) error {
	<-ctx.Done()
	return ctx.Err()
}

func discardEvent(context.Context) error { return nil }

// readEvents subscribes to the events of every camera, and calls handle for each.
func readEvents(ctx context.Context, gateways *checker.Gateways, gatewayIndex int, types []string,
	handle func(context.Context) error) {
	client, err := gateways.NewFailoverClient(gatewayIndex)
	if err != nil {
		return
	}
	defer client.Close()
	_ = client.StreamEvents(ctx, apiclient.EventOptions{Types: types}, func(apiclient.Event) error { return handle(ctx) })
}

func (s *shard) playClips(ctx context.Context, p player) {
	buffer := make([]byte, playbackReadSize)
	for ctx.Err() == nil {
		camera := p.chooseCamera()
		sample := playbackSample{Camera: camera.ID, At: s.schedule.getElapsed()}
		var err error
		for attempt := 0; attempt == 0 || err != nil && attempt < playbackAttemptCount; attempt++ {
			err = p.gateways.SendRequestFrom(p.gatewayIndex, func(client *apiclient.Client) error {
				// Neither the end of the step nor a clip that lies in a gap is a failure.
				if err := s.playClip(ctx, client, p, camera, buffer, &sample); ctx.Err() == nil &&
					apiclient.GetStatusCode(err) != http.StatusNotFound {
					return err
				}
				return nil
			})
		}
		if err != nil {
			sample.Error = err.Error()
			s.logger.Debug("playback failed", "camera", camera.ID, "error", err)
		}
		s.mutex.Lock()
		s.playbacks = append(s.playbacks, sample)
		s.mutex.Unlock()
		if err != nil || sample.StartTime == 0 {
			s.schedule.sleepUntil(ctx, sample.At+time.Second)
		}
	}
}

func (s *shard) playClip(ctx context.Context, client *apiclient.Client, p player, camera scenario.Camera, buffer []byte,
	sample *playbackSample) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := time.AfterFunc(playbackTimeout, func() {
		cancel(errors.New("no video arrived within " + playbackTimeout.String()))
	})
	defer timer.Stop()
	end := s.schedule.getClusterStart().Add(sample.At - clipDelay)
	video, err := client.OpenVideo(ctx, camera.ID, end.Add(-clipLength), end)
	if err != nil {
		return err
	}
	defer video.Close()
	for deadline := time.Now(); ; {
		size, err := video.Read(buffer)
		if timer.Stop() && sample.StartTime == 0 {
			sample.StartTime = s.schedule.getElapsed() - sample.At
		}
		sample.Size, sample.Duration = sample.Size+int64(size), s.schedule.getElapsed()-sample.At
		deadline = deadline.Add(time.Duration(float64(size) * 8 / camera.BitrateMbps * float64(time.Microsecond)))
		if err != nil && !errors.Is(err, io.EOF) {
			return err
		}
		if !p.waitBeforeRead(ctx, deadline) || err != nil {
			return nil
		}
	}
}
