package capture

import (
	"context"
	"sync"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/media/livefeed"
	"github.com/faircam/faircam/internal/role/capture/ptz"
)

// flushTimeout bounds the wait of a stopping pipeline for its last acknowledgements.
const flushTimeout = 3 * time.Second

// pipeline is everything that one node runs for one camera. It connects the parts below and reports their state. Each
// part changes only its own state, and uses only the parts that are listed before it.
type pipeline struct {
	*services
	id   string
	stop context.CancelFunc

	assignment *assignment
	backlog    *backlog
	local      *localWriter
	intake     *intake
	reception  *reception
	follower   *follower
	observer   *gapObserver
	ranks      *sessionRanks
	dialer     *dialer
	steering   *ptz.Controller
	// Each of these runs on a goroutine of its own.
	main      *mainStream
	sub       *substream
	ownership *ownership
	card      *cardFiller
}

func newPipeline(shared *services, camera cluster.Camera, b *backlog) *pipeline {
	now := shared.env.Clock.Now()
	p := &pipeline{services: shared, id: camera.ID, backlog: b}
	p.assignment = newAssignment(camera.ID, shared.env.Config.Name, now)
	p.local = &localWriter{assignment: p.assignment, backlog: b}
	p.intake = &intake{
		services: shared, assignment: p.assignment, local: p.local, backlog: b,
		wasSynchronizedAtStart: shared.env.Clock.IsSynchronized(),
	}
	p.reception = &reception{
		clock: shared.env.Clock, startedAt: now, backlog: b,
		segmenter: newSegmenter(camera.ID, shared.config.SegmentDuration, p.intake.submitSegment),
	}
	subReception := &substreamReception{clock: shared.env.Clock}
	p.follower = &follower{importer: shared.importer, local: p.local, reception: p.reception, backlog: b}
	p.observer = &gapObserver{
		services: shared, assignment: p.assignment, reception: p.reception, local: p.local, follower: p.follower,
		backlog: b, contract: &p.intake.contract,
	}
	p.observer.start(&camera)
	p.ranks = &sessionRanks{
		services: shared, assignment: p.assignment, main: p.reception, sub: subReception, local: p.local, follower: p.follower,
	}
	p.dialer = &dialer{services: shared, assignment: p.assignment, ranks: p.ranks}
	p.main = &mainStream{
		services: shared, assignment: p.assignment, reception: p.reception, local: p.local, follower: p.follower,
		observer: p.observer, dialer: p.dialer, ranks: p.ranks, contract: &p.intake.contract,
		feed: livefeed.Feed{MinRetainedGOP: minRetainedMainGOP},
	}
	p.steering = ptz.NewController(openPTZDevice)
	p.sub = &substream{
		services: shared, reception: subReception, dialer: p.dialer, ranks: p.ranks, steering: p.steering, mainFeed: &p.main.feed,
	}
	p.ownership = &ownership{
		services: shared, assignment: p.assignment, local: p.local, follower: p.follower, reception: p.reception,
		substream: subReception, observer: p.observer, backlog: b,
	}
	p.card = &cardFiller{
		services: shared, assignment: p.assignment, reception: p.reception, local: p.local, backlog: b, contract: &p.intake.contract,
	}
	p.update(camera)
	return p
}

// startPipeline sends the pipeline to finished once it has stopped. b then has the video that was not acknowledged.
func startPipeline(shared *services, camera cluster.Camera, b *backlog, finished chan<- *pipeline) *pipeline {
	ctx, stop := context.WithCancel(context.Background())
	p := newPipeline(shared, camera, b)
	p.stop = stop
	go func() {
		p.run(ctx)
		finished <- p
	}()
	return p
}

func (p *pipeline) run(ctx context.Context) {
	writeContext, stopWriting := context.WithCancel(context.WithoutCancel(ctx))
	defer stopWriting()
	inputEnded := make(chan struct{})
	var group sync.WaitGroup
	group.Go(func() {
		p.ownership.run(ctx, writeContext, inputEnded)
		p.stop()
	})
	p.superviseStreams(ctx)
	p.steering.Close()
	p.main.feed.Reset()
	p.sub.feed.Reset()
	p.observer.gaps.publishDueCause(clock.MaxTime)
	close(inputEnded)
	defer time.AfterFunc(flushTimeout, stopWriting).Stop()
	group.Wait()
	p.observer.recordFinalGap()
}

func (p *pipeline) update(camera cluster.Camera) {
	p.intake.setDeclaredRate(camera.Spec.BitrateMbps)
	p.assignment.setCamera(camera, p.env.Clock.Now())
}

// leaveView notes that control has assigned the camera to other nodes and sealed this node's epochs.
func (p *pipeline) leaveView() {
	camera := *p.assignment.getCamera()
	camera.Owner, camera.Standby, camera.Candidate, camera.Epochs = "", "", "", nil
	p.update(camera)
	p.ownership.stopWriter()
}

func (p *pipeline) handleTick(now clock.Time) {
	p.reception.segmenter.finishOverdueSegment(now)
	p.reception.observeDelay(now)
	p.observer.handleTick(now)
	p.local.spoolDuringOutage(now)
	p.steering.Advance(&p.assignment.getCamera().Spec, p.assignment.isOwner())
	if p.ownership.shouldReleaseSession(now) {
		p.stop()
	}
}
