package analysis

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/bufferpool"
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/detector"
	"github.com/faircam/faircam/internal/eventlog"
	"github.com/faircam/faircam/internal/testutil/clocktest"
	"github.com/faircam/faircam/internal/testutil/eventlogtest"
	"github.com/faircam/faircam/internal/testutil/knownbug"
)

var (
	firstSeed = flag.Int("first-seed", 0, "first seed of the simulations")
	seedCount = flag.Int("seeds", 100, "number of seeds of each simulation")
)

// The simulation runs the lanes of one camera in steps of refreshInterval. Every duration in it is a step count.
const (
	stepsPerSecond = int(time.Second / refreshInterval)
	stepsPerFrame  = int(slotDuration / refreshInterval)
	stepCount      = 40 * stepsPerSecond
)

// memoryPublisher stores its events when the test raises storedCount.
type memoryPublisher struct {
	mutex       sync.Mutex
	events      []cluster.Event
	storedCount int
	stays       *eventlog.StayCache
	isCutOff    func() bool // from the event group
}

func (p *memoryPublisher) ExchangeStays(ctx context.Context, exchange eventlog.StayExchange) (eventlog.StayReports, error) {
	if p.isCutOff() {
		return nil, errors.New("the event group is unreachable")
	}
	return p.stays.ExchangeStays(ctx, exchange)
}

func (p *memoryPublisher) Publish(event cluster.Event) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.events = append(p.events, event)
}

func (p *memoryPublisher) GetPosition() clock.Time {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return clock.Time(len(p.events))
}

func (p *memoryPublisher) GetStoredPosition() clock.Time      { return clock.Time(p.storedCount) }
func (*memoryPublisher) HasSubscriber(cluster.EventType) bool { return false }

type simulatedPerson struct {
	entryStep, exitStep int
	x, speed            float64
	alertSteps          map[string]int  // when each ID was first delivered
	alerts              []cluster.Event // one for each ID
	isStored            bool
}

type simulatedNode struct {
	name       string
	dispatcher *Dispatcher
	publisher  *memoryPublisher
	lane       *Lane
	// inbox has the views, polls and answers that the node has yet to receive.
	inbox                            []simulatedMessage
	viewStep                         int // when the latest view arrives
	firstFrameStep, closeStep        int
	lastFrameStep, lagSteps          int
	timeError                        time.Duration
	stallEnd, partitionEnd, lostStep int
	deliveredCount                   int
	pollOutageEnd                    int // of a partition from the capture nodes only
	hasCrashed, lacksSubstream       bool
}

type simulatedMessage struct {
	step    int
	receive func()
}

type simulation struct {
	random  *rand.Rand
	start   clock.Time
	step    int
	camera  cluster.Camera
	nodes   []*simulatedNode
	persons []*simulatedPerson
	// storageOutage is an interval of steps in which the event group neither stores nor lists anything.
	storageOutage [2]int
	stays         eventlog.StayCache
	history       map[int][]string // by step
}

func (s *simulation) drawSteps(low, high int) int { return low + s.random.IntN(high-low+1) }

func (s *simulation) getTime(step int) clock.Time {
	return s.start.Add(time.Duration(step) * refreshInterval)
}

func (s *simulation) logf(format string, arguments ...any) {
	s.history[s.step] = append(s.history[s.step], fmt.Sprintf(format, arguments...))
}

func (s *simulation) getNode(name string) *simulatedNode {
	return s.nodes[slices.IndexFunc(s.nodes, func(node *simulatedNode) bool { return node.name == name })]
}

func (s *simulation) hasStorageOutage() bool {
	return s.storageOutage[0] <= s.step && s.step <= s.storageOutage[1]
}

func newSimulation(seed int) *simulation {
	clusterClock, control := clock.New(), &eventlogtest.Control{}
	s := &simulation{random: rand.New(rand.NewPCG(uint64(seed), 0)), start: clusterClock.Now(), history: map[int][]string{}}
	for _, name := range []string{"a", "b", "c", "d"} {
		publisher := &memoryPublisher{stays: &s.stays}
		s.nodes = append(s.nodes, &simulatedNode{name: name, publisher: publisher, dispatcher: &Dispatcher{
			config:    Config{NodeName: name, Clock: clusterClock, Logger: slog.New(slog.DiscardHandler)},
			publisher: publisher, metrics: newMetrics(prometheus.NewRegistry()), control: control, ctx: context.Background(),
			pools: map[cluster.Detector]*pool{}, lanes: map[*Lane]struct{}{},
			closedReports: map[string]retainedReport{}, activePolls: map[string]bool{},
		}})
		node := s.getNode(name)
		publisher.isCutOff = func() bool { return s.hasStorageOutage() || s.step < node.partitionEnd }
		control.Update(func(state *eventlogtest.State) { state.Nodes = append(state.Nodes, cluster.Node{Name: name}) })
	}
	// Persons follow each other on three paths, with just enough time between them to be different objects.
	for path := range 3 {
		for step := s.drawSteps(30, 60); step < stepCount-10*stepsPerSecond; {
			person := &simulatedPerson{
				entryStep: step, exitStep: step + s.drawSteps(20, 70), x: 0.3 * float64(path),
				speed: s.random.Float64() * 0.001, alertSteps: map[string]int{},
			}
			s.persons, step = append(s.persons, person), person.exitStep+s.drawSteps(30, 60)
		}
	}
	if s.random.IntN(3) == 0 {
		start := s.drawSteps(0, 200)
		s.storageOutage = [2]int{start, start + s.drawSteps(10, 100)}
	}
	s.camera = cluster.Camera{ID: "camera", Owner: "a", Spec: cluster.CameraSpec{Detector: cluster.DetectorSynthetic}}
	return s
}

// sendViews gives each node the camera after a delay. A former owner keeps it until its epoch is sealed.
func (s *simulation) sendViews() {
	camera := s.camera
	camera.Epochs = slices.Clone(camera.Epochs)
	s.logf("owner %s, standby %q, candidate %q, %d epochs", camera.Owner, camera.Standby, camera.Candidate,
		len(camera.Epochs))
	for _, node := range s.nodes {
		node.viewStep = max(node.viewStep, s.step+s.drawSteps(0, 4))
		node.inbox = append(node.inbox, simulatedMessage{node.viewStep, func() { s.applyView(node, camera) }})
	}
}

func (s *simulation) applyView(node *simulatedNode, camera cluster.Camera) {
	isAssigned := slices.Contains([]string{camera.Owner, camera.Standby, camera.Candidate}, node.name)
	isWriter := slices.ContainsFunc(camera.Epochs, func(epoch cluster.Epoch) bool { return epoch.Owner == node.name })
	switch {
	case node.lane == nil && isAssigned:
		node.lane, node.firstFrameStep, node.closeStep = node.dispatcher.OpenLane(camera), s.step+s.drawSteps(0, 4), 0
		node.lagSteps, node.timeError = s.drawSteps(0, 3), time.Duration(s.random.IntN(70))*time.Millisecond
		node.lastFrameStep = node.firstFrameStep - s.random.IntN(2)*s.drawSteps(0, 20) // a cached GOP
		s.logf("%s opens, with frames from step %d at step %d", node.name, node.lastFrameStep, node.firstFrameStep)
	case node.lane == nil:
	case isAssigned || isWriter:
		node.closeStep = 0
		node.lane.Update(camera)
	default:
		camera = node.lane.camera
		camera.Owner, camera.Standby, camera.Candidate, camera.Epochs = "", "", "", nil
		node.lane.Update(camera)
		node.closeStep = cmp.Or(node.closeStep, s.step+s.drawSteps(1, 10))
	}
}

func (s *simulation) moveCamera(owner string, reason cluster.MoveReason) {
	camera := &s.camera
	camera.Epochs = append(camera.Epochs, cluster.Epoch{Owner: camera.Owner})
	camera.Owner, camera.LastMove = owner, cluster.Move{From: camera.Owner, Reason: reason, Time: s.getTime(s.step)}
	for _, role := range []*string{&camera.Standby, &camera.Candidate} {
		if *role == owner {
			*role = ""
		}
	}
	s.sendViews()
}

// isWorking reports whether node has applied its latest view and is not stalled.
func (s *simulation) isWorking(node *simulatedNode) bool {
	return !node.hasCrashed && s.step > node.stallEnd && s.step > node.viewStep
}

// changeAssignment starts and ends trials, moves the camera, replaces its standby and seals epochs, at random.
func (s *simulation) changeAssignment() {
	camera, other := &s.camera, s.nodes[s.random.IntN(len(s.nodes))]
	owner := s.getNode(camera.Owner)
	switch choice := s.random.IntN(60); {
	case len(camera.Epochs) > 0 && choice >= 45 && s.isWorking(owner) && owner.lane != nil &&
		s.step >= owner.firstFrameStep:
		camera.Epochs = nil
	case other == owner || other.hasCrashed || s.step <= other.stallEnd:
		return
	case choice < 2:
		s.moveCamera(other.name, cluster.MoveStorageLate)
		return
	case choice < 4:
		camera.Candidate = other.name
	case choice < 6:
		camera.Candidate = ""
	case choice < 7:
		camera.Standby = other.name
	default:
		return
	}
	s.sendViews()
}

// stallFollower pauses a node that is not the publisher and has not been an owner recently.
func (s *simulation) stallFollower() {
	node := s.nodes[s.random.IntN(len(s.nodes))]
	if s.random.IntN(30) == 0 && s.isWorking(node) && node.lane != nil && !node.lane.alerts.isPublisher &&
		node.name != s.camera.Owner && node.name != s.camera.LastMove.From &&
		!slices.ContainsFunc(s.camera.Epochs, func(epoch cluster.Epoch) bool { return epoch.Owner == node.name }) {
		node.stallEnd = s.step + s.drawSteps(3, 40)
		s.logf("%s stalls until step %d", node.name, node.stallEnd)
	}
}

func (s *simulation) sendPolls(node *simulatedNode) {
	polls := node.dispatcher.preparePolls()
	for _, name := range slices.Sorted(maps.Keys(polls)) {
		poll, peer, isFinished := polls[name], s.getNode(name), false
		finish := func(delaySteps int, reports map[string]alertReport, err error) {
			node.inbox = append(node.inbox, simulatedMessage{s.step + delaySteps, func() {
				if !isFinished {
					isFinished = true
					node.dispatcher.finishPoll(name, poll, reports, err)
				}
			}})
		}
		errLost, isLost := fmt.Errorf("poll of %s is lost", name), s.step > node.lostStep+20 && s.random.IntN(5) == 0
		finish(int(pollTimeout/refreshInterval), nil, errLost)
		if isLost {
			node.lostStep = s.step
		}
		if s.step < max(node.partitionEnd, peer.partitionEnd, node.pollOutageEnd, peer.pollOutageEnd) ||
			isLost && s.random.IntN(2) == 0 {
			finish(s.drawSteps(0, 3), nil, errLost)
			continue
		}
		peer.inbox = append(peer.inbox, simulatedMessage{s.step + s.drawSteps(0, 1), func() {
			if reports, _ := peer.dispatcher.answerPoll(nil, poll.alertPoll); isLost { //nolint:staticcheck // It is unused.
				finish(s.drawSteps(0, 3), nil, errLost)
			} else {
				finish(s.drawSteps(0, 1), reports, nil)
			}
		}})
	}
}

// analyzeFrame skips to the newest frame, except that a session's cached GOP starts with its oldest.
func (s *simulation) analyzeFrame(node *simulatedNode) {
	step := s.step - node.lagSteps
	if node.lane.newestAnalyzed == 0 {
		step = min(step, node.lastFrameStep)
	} else if step-step%stepsPerFrame <= node.lastFrameStep {
		return
	}
	step -= step % stepsPerFrame
	node.lastFrameStep = step
	var detections []detector.Detection
	for index, person := range s.persons {
		if person.entryStep <= step && step < person.exitStep {
			box := detector.Box{person.x + person.speed*float64(step-person.entryStep), 0.5, 0.04, 0.1}
			detections = append(detections, detector.Detection{Box: box, Class: &index})
		}
	}
	node.dispatcher.mutex.Lock()
	defer node.dispatcher.mutex.Unlock()
	node.lane.applyDetections(analysisFrame{time: s.getTime(step).Add(node.timeError), data: bufferpool.Get(1)}, detections)
}

func (s *simulation) runNode(node *simulatedNode) {
	tasks := []func(){
		func() { s.sendPolls(node) },
		func() {
			for index := 0; index < len(node.inbox); index++ {
				if message := node.inbox[index]; message.step <= s.step {
					node.inbox, index = slices.Delete(node.inbox, index, index+1), index-1
					message.receive()
					node.dispatcher.group.Wait()
				}
			}
		},
		func() {
			if node.lane != nil && !node.lacksSubstream && s.step >= node.firstFrameStep {
				s.analyzeFrame(node)
			}
		},
	}
	for _, index := range s.random.Perm(len(tasks)) {
		tasks[index]()
		node.dispatcher.group.Wait()
	}
	if s.step%stepsPerFrame == 0 {
		node.dispatcher.exchangeStays()
		node.dispatcher.group.Wait()
	}
	if node.lane != nil && node.closeStep != 0 && s.step >= node.closeStep {
		s.logf("%s closes", node.name)
		node.lane.Close()
		node.lane = nil
		node.dispatcher.group.Wait()
	}
	publisher := node.publisher
	for _, event := range publisher.events[node.deliveredCount:] {
		person := s.persons[*event.Alert.Class]
		if person.alertSteps[event.ID] == 0 {
			person.alertSteps[event.ID], person.alerts = s.step, append(person.alerts, event)
		}
		s.logf("%s sends %s's alert for person %d", node.name, event.Alert.Node, *event.Alert.Class)
	}
	node.deliveredCount = len(publisher.events)
	if !s.hasStorageOutage() && s.random.IntN(2) == 0 {
		for _, event := range publisher.events[publisher.storedCount:] {
			s.persons[*event.Alert.Class].isStored = true
		}
		publisher.storedCount = len(publisher.events)
	}
}

// run calls injectFaults before each step, and requires a stored alert within 3 s for each person. It returns the
// persons with several IDs.
func (s *simulation) run(t *testing.T, seed int, injectFaults func()) (repeated []*simulatedPerson) {
	for s.sendViews(); s.step < stepCount; s.step++ {
		injectFaults()
		for _, index := range s.random.Perm(len(s.nodes)) {
			if node := s.nodes[index]; !node.hasCrashed && s.step >= node.stallEnd {
				s.runNode(node)
			}
		}
		time.Sleep(refreshInterval)
	}
	for index, person := range s.persons {
		steps := slices.Sorted(maps.Values(person.alertSteps))
		if !person.isStored || steps[0]-person.entryStep > 3*stepsPerSecond {
			s.failTest(t, seed, index)
		}
		if len(steps) > 1 {
			repeated = append(repeated, person)
		}
	}
	return repeated
}

func (s *simulation) failTest(t *testing.T, seed, personIndex int) {
	person := s.persons[personIndex]
	for step := person.entryStep - 3*stepsPerSecond; step < person.exitStep+stepsPerSecond; step++ {
		for _, line := range s.history[step] {
			t.Logf("step %d: %s", step, line)
		}
	}
	require.Failf(t, "wrong alerts", "seed %d, person %d: %+v", seed, personIndex, *person)
}

func runSeeds(t *testing.T, test func(t *testing.T, s *simulation, seed int)) {
	clocktest.Run(t, func(t *testing.T) {
		for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
			test(t, newSimulation(seed), seed)
		}
	})
}

// Moves follow each other within a step, with or without a trial. Views and polls are late or lost, followers stall,
// and the event group fails.
func TestHealthyOwnersGiveEachPersonOneID(t *testing.T) {
	runSeeds(t, func(t *testing.T, s *simulation, seed int) {
		for _, person := range s.run(t, seed, func() { s.changeAssignment(); s.stallFollower() }) {
			s.failTest(t, seed, slices.Index(s.persons, person))
		}
	})
}

// The standby alerts in time whether or not control moves the camera. Only an alert that the owner raised as it failed
// can have a second ID. The two match by onset.
func TestStandbyAlertsWhenItsOwnerFails(t *testing.T) {
	runSeeds(t, func(t *testing.T, s *simulation, seed int) {
		s.camera.Standby = "b"
		owner, fault, faultStep := s.nodes[0], s.random.IntN(3), s.drawSteps(50, 250)
		faultEnd, moveStep := faultStep+s.drawSteps(5, 60), faultStep+s.drawSteps(10, 100)
		if fault == 0 {
			s.storageOutage[0] = min(s.storageOutage[0], faultStep-s.drawSteps(0, 10))
			s.storageOutage[1], faultEnd = faultStep+s.drawSteps(0, 20), faultStep
		}
		for _, person := range s.run(t, seed, func() {
			if s.step == faultStep {
				s.logf("fault %d until step %d", fault, faultEnd)
				owner.hasCrashed = fault == 0
				owner.stallEnd, owner.partitionEnd = map[int]int{1: faultEnd}[fault], map[int]int{2: faultEnd}[fault]
			}
			if s.step == moveStep && (fault == 0 || s.step < faultEnd) {
				s.moveCamera("b", cluster.MoveOwnerDead)
			}
		}) {
			lastStep := map[bool]int{false: person.entryStep, true: person.exitStep}[fault == 1] // A pause ends tracks.
			if lastStep < faultStep-stepsPerSecond || person.entryStep > faultEnd+stepsPerSecond ||
				len(person.alerts) > 2 || !cluster.MatchOnsets(&person.alerts[0], &person.alerts[1]) {
				s.failTest(t, seed, slices.Index(s.persons, person))
			}
		}
	})
}

// The camera moves from a to b, which seals a's epoch but gets no substream, and on to c. No view of c names a.
func TestOwnerWaitsForPublisherThatOnlyItsPredecessorKnows(t *testing.T) {
	runSeeds(t, func(t *testing.T, s *simulation, seed int) {
		first, second, third := s.nodes[0], s.nodes[1], s.nodes[2]
		second.lacksSubstream = true
		for _, person := range s.run(t, seed, func() {
			switch s.step {
			case 50:
				s.moveCamera(second.name, cluster.MoveStorageLate)
			case 60:
				s.camera.Epochs = nil
				s.sendViews()
			case 70:
				s.moveCamera(third.name, cluster.MoveStorageLate)
			}
			first.closeStep = 0
			if third.lane != nil {
				require.False(t, first.lane.alerts.isPublisher && third.lane.alerts.isPublisher, "seed %d", seed)
			}
		}) {
			s.failTest(t, seed, slices.Index(s.persons, person))
		}
		require.True(t, third.lane.alerts.isPublisher, "seed %d", seed)
	})
}

// The standby's link passes its own alerts and late video, but no answer, for up to 15 s. It receives the same input if
// its owner has crashed, in which case TestLateStandbyWithoutAnswersAlertsInTime requires its alert.
func TestStandbyOnSlowLinkRepeatsNoAlert(t *testing.T) {
	var failedSeeds []int
	runSeeds(t, func(t *testing.T, s *simulation, seed int) {
		s.camera.Standby, s.storageOutage = "b", [2]int{}
		faultStep := s.drawSteps(20, 200)
		if repeated := s.run(t, seed, func() {
			if s.step == faultStep {
				s.nodes[1].partitionEnd, s.nodes[1].lagSteps = faultStep+s.drawSteps(5, 150), s.drawSteps(7, 20)
				s.logf("b is cut off until step %d", s.nodes[1].partitionEnd)
			}
		}); len(repeated) > 0 {
			failedSeeds = append(failedSeeds, seed)
		}
	})
	knownbug.ExpectFailure(t, "isolated-standby-second-alert", func(t knownbug.T) {
		require.Empty(t, failedSeeds, "%d seeds have a person with several IDs", len(failedSeeds))
	})
}

// The standby gets late video, and answers of the event group only, for up to 15 s.
func TestStandbyThatReachesEventGroupRepeatsNoAlert(t *testing.T) {
	runSeeds(t, func(t *testing.T, s *simulation, seed int) {
		s.camera.Standby, s.storageOutage = "b", [2]int{}
		faultStep := s.drawSteps(20, 200)
		for _, person := range s.run(t, seed, func() {
			if s.step == faultStep {
				s.nodes[1].pollOutageEnd, s.nodes[1].lagSteps = faultStep+s.drawSteps(5, 150), s.drawSteps(7, 20)
				s.logf("b is cut off until step %d", s.nodes[1].pollOutageEnd)
			}
		}) {
			s.failTest(t, seed, slices.Index(s.persons, person))
		}
	})
}

// The standby gets late video, and no answer of its owner or the event group. It cannot know whether the owner has
// crashed, so it alerts in time, and a second alert matches by onset.
func TestLateStandbyWithoutAnswersAlertsInTime(t *testing.T) {
	runSeeds(t, func(t *testing.T, s *simulation, seed int) {
		s.camera.Standby, s.storageOutage = "b", [2]int{}
		faultStep := s.drawSteps(20, 200)
		for _, person := range s.run(t, seed, func() {
			if s.step == faultStep {
				s.nodes[0].hasCrashed = seed%2 == 0
				s.nodes[1].partitionEnd, s.nodes[1].lagSteps = faultStep+s.drawSteps(5, 150), s.drawSteps(7, 10)
			}
		}) {
			if len(person.alerts) > 2 || !cluster.MatchOnsets(&person.alerts[0], &person.alerts[1]) {
				s.failTest(t, seed, slices.Index(s.persons, person))
			}
		}
	})
}

// The camera sends nothing for 10 s, and the standby reconnects first. Only an alert that it raises while the owner's
// first frame is analyzed can have a second ID.
func TestOwnerThatReconnectsLastRepeatsNoAlertOfItsStandby(t *testing.T) {
	runSeeds(t, func(t *testing.T, s *simulation, seed int) {
		const outageStep, standbyStep = 5 * stepsPerSecond, 15 * stepsPerSecond
		s.camera.Standby = "b"
		ownerStep := standbyStep + s.drawSteps(0, 60)
		s.persons = slices.DeleteFunc(s.persons, func(person *simulatedPerson) bool { return person.entryStep < standbyStep })
		for _, person := range s.run(t, seed, func() {
			s.nodes[0].lacksSubstream = outageStep <= s.step && s.step < ownerStep
			s.nodes[1].lacksSubstream = outageStep <= s.step && s.step < standbyStep
		}) {
			if firstStep := slices.Min(slices.Collect(maps.Values(person.alertSteps))); firstStep < ownerStep-stepsPerSecond/2 ||
				firstStep > ownerStep+stepsPerSecond/2 {
				s.failTest(t, seed, slices.Index(s.persons, person))
			}
		}
	})
}
