package checker

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/lab/scenario"
)

// Kinds of violation at a hub.
const (
	LateAtHub           Kind = "late_at_hub"
	NotDeliveredAtHub   Kind = "not_delivered_at_hub"
	NotStoredAtHub      Kind = "not_stored_at_hub"
	NotSentToWebhook    Kind = "not_sent_to_webhook"
	WrongCellState      Kind = "wrong_cell_state"
	WrongCompletionTime Kind = "wrong_completion_time" // a cell's complete_until had passed an alert that the hub lacked
)

const (
	// A hub must report a cut after cutDetectionTime, and deliver new alerts from reconnectionTime after it. That covers
	// the rest of a failing handshake (2 s), the longest backoff (3 s), a new handshake and a poll of the peers (1 s).
	cutDetectionTime = 6 * time.Second
	reconnectionTime = 7 * time.Second
	// maxCellListGap is the longest time without a list of cells, which lets the observer pass several failed gateways.
	maxCellListGap = 10 * time.Second
)

// Cell is the verdict on one cell, and what the hub's verdict needs from it.
type Cell struct {
	Name  string
	Truth Truth
	// Share has the results of Conclude as well.
	Share *Share
	// FirstReceipts has the time at which each alert reached its first consumer in the cell, by ID.
	FirstReceipts       map[string]time.Duration
	CheckedCounterCount int
}

// EvaluateCell judges a cell like a cluster by itself: a cut of its link exempts nothing. index replaces the shard's.
func EvaluateCell(name string, index int, truth Truth, observations *Observations) Cell {
	cell := Cell{Name: name, Truth: truth, FirstReceipts: map[string]time.Duration{}}
	for cameraIndex := range observations.Cameras {
		observations.Cameras[cameraIndex].ShardIndex = index
	}
	for shardIndex := range observations.Shards {
		observations.Shards[shardIndex].Index = index
	}
	for consumerIndex, consumer := range observations.Consumers {
		observations.Consumers[consumerIndex].ShardIndex = index
		for _, delivery := range consumer.Deliveries {
			if first, found := cell.FirstReceipts[delivery.AlertID]; !found || delivery.ReceivedAt < first {
				cell.FirstReceipts[delivery.AlertID] = delivery.ReceivedAt
			}
		}
	}
	e := evaluateShares(&truth, EvaluateShare(&truth, observations))
	e.trimViolations()
	e.Receipts, e.StaleAlertIDs = nil, nil
	cell.CheckedCounterCount = e.checkedCounterCount
	cell.Share = &Share{Observations: *e.observations, Tally: e.tally}
	return cell
}

// CombineTruths returns the truth of a whole run from those of its clusters, which have the same timeline entries.
func CombineTruths(hub Truth, cells []Cell) Truth {
	total := Truth{Duration: hub.Duration, Faults: slices.Clone(hub.Faults), Machines: map[string]string{}}
	for _, cell := range cells {
		total.Cameras = append(total.Cameras, cell.Truth.Cameras...)
		maps.Copy(total.Machines, cell.Truth.Machines)
		for index, own := range cell.Truth.Faults {
			fault := &total.Faults[index]
			if own.Type == scenario.Observe {
				continue
			} else if fault.Type == scenario.Observe {
				fault.Type, fault.Interval, fault.ExemptsNoCamera = own.Type, own.Interval, own.ExemptsNoCamera
			}
			fault.Interval = Interval{min(fault.Start, own.Start), max(fault.End, own.End)}
			fault.Nodes = append(fault.Nodes, own.Nodes...)
			addEntries(&fault.Cameras, own.Cameras)
			addEntries(&fault.OwnedCameras, own.OwnedCameras)
			addEntries(&fault.StandbyCameras, own.StandbyCameras)
		}
	}
	return total
}

// addEntries leaves a nil target nil unless source has entries.
func addEntries[Value any](target *map[string]Value, source map[string]Value) {
	if *target == nil {
		*target = maps.Clone(source)
	}
	maps.Copy(*target, source)
}

// ConcludeCells combines the cells' verdicts with that on their hub. truth is the result of CombineTruths.
func ConcludeCells(truth *Truth, cells []Cell, hub *HubObservations) Result {
	shares := make([]*Share, len(cells))
	for index, cell := range cells {
		shares[index] = cell.Share
	}
	total := MergeShares(shares...)
	e := newEvaluation(truth, &total.Observations)
	e.merge(&total.Tally)
	for _, cell := range cells {
		e.checkedCounterCount += cell.CheckedCounterCount
	}
	h := newHubEvaluation(e, cells, hub)
	h.evaluateAlerts()
	h.evaluateCellStates()
	result := e.buildResult()
	h.addMeasures(&result)
	return result
}

// hubEvaluation is the state of the verdict on a hub.
type hubEvaluation struct {
	*evaluation
	hub       *HubObservations
	cells     map[string]*Cell // by name
	consumers []consumerEvaluation
	// series has the hub's measures, by name.
	series map[string]timeSeries
}

// Names of the hub's measures. The first three cover the alerts that no cut delays.
const (
	measureHubLatency     = "hub.onset_to_alert_ms"
	measureAddedLatency   = "hub.added_latency_ms"         // after the cell's first consumer and the link's delay
	measureWebhookLatency = "hub.webhook_added_latency_ms" // the same
	measureReconnection   = "hub.reconnection_ms"          // from the end of a cut until the cell is not unreachable
	measureCatchUp        = "hub.catch_up_ms"              // until the hub has stored all events of the cut
)

func newHubEvaluation(e *evaluation, cells []Cell, hub *HubObservations) *hubEvaluation {
	h := &hubEvaluation{evaluation: e, hub: hub, cells: map[string]*Cell{}, series: map[string]timeSeries{}}
	for index, cell := range cells {
		h.cells[cell.Name] = &cells[index]
	}
	for _, name := range []string{measureHubLatency, measureAddedLatency, measureWebhookLatency, measureReconnection, measureCatchUp} {
		h.series[name] = make(timeSeries, len(e.frameAge))
	}
	// The stale marks are judged by the alerts as the hub has delivered them.
	deliveries := &evaluation{tally: newTally(), truth: e.truth, observations: hub.Feed, cameras: e.cameras}
	for _, consumer := range hub.Feed.Consumers {
		h.consumers = append(h.consumers, deliveries.evaluateDeliveries(consumer))
	}
	for _, violation := range deliveries.Violations {
		violation.Message = "at the hub, " + violation.Message
		e.addViolation(violation)
	}
	return h
}

func (c *Cell) listCuts() (cuts []Interval) {
	for _, fault := range c.Truth.Faults {
		if fault.Type == scenario.CutCell {
			cuts = append(cuts, fault.Interval)
		}
	}
	return cuts
}

// isDisconnected reports whether a cut, or the reconnection after it, overlaps interval.
func (c *Cell) isDisconnected(interval Interval) bool {
	return slices.ContainsFunc(c.listCuts(), func(cut Interval) bool {
		return interval.Overlaps(Interval{cut.Start, cut.End + reconnectionTime})
	})
}

func (h *hubEvaluation) addSample(measure, subject string, at, value time.Duration) {
	if h.run.Contains(at) {
		h.series[measure].addSample(subject, at, value)
	}
}

func (h *hubEvaluation) evaluateAlerts() {
	for name, cell := range h.cells {
		for id, receivedAt := range cell.FirstReceipts {
			if h.run.Contains(receivedAt) {
				h.evaluateArrival(id, receivedAt, h.hub.CellStates[name])
			}
		}
	}
	for id, alert := range h.hub.Feed.Alerts {
		if own := h.observations.Alerts[id]; h.run.Contains(alert.CaptureTime) && own.Camera != alert.Camera {
			h.addViolation(NewViolation(FalseAlert, alert.Camera, alert.CaptureTime, "only the hub has alert %s", id))
		}
	}
	for key, alertIDs := range h.matchAlerts(func(Violation) {}) { // The cells' verdicts have those violations.
		camera := h.cameras[key.camera]
		onset := camera.Intrusions[key.index].Start
		if h.run.Contains(onset) && !camera.exemptions.overlaps(scopeAnalysis, Interval{onset, onset + time.Second}) {
			h.evaluateLatency(camera.ID, onset, alertIDs)
		}
	}
}

// evaluateArrival requires an alert that the cell delivered at localTime to reach every output of the hub.
func (h *hubEvaluation) evaluateArrival(id string, localTime time.Duration, states []CellState) {
	camera := h.observations.Alerts[id].Camera
	if !h.hub.Feed.Alerts[id].Stored {
		h.addViolation(NewViolation(NotStoredAtHub, camera, localTime, "GET /alerts at the hub lacks alert %s", id))
	}
	if _, found := h.hub.WebhookReceipts[id]; !found {
		h.addViolation(NewViolation(NotSentToWebhook, camera, localTime, "the hub's webhook never received alert %s", id))
	}
	firstReceipt := h.run.End + MaxSettleTime
	for index, consumer := range h.consumers {
		receivedAt, found := consumer.firstReceipts[id]
		if !found {
			h.addViolation(NewViolation(NotDeliveredAtHub, camera, localTime,
				"consumer %d of the hub with roaming=%t never received alert %s", index, consumer.roaming, id))
			return
		}
		firstReceipt = min(firstReceipt, receivedAt)
	}
	index := slices.IndexFunc(states, func(state CellState) bool { return state.CompleteUntil > localTime+clockTolerance })
	if index >= 0 && firstReceipt > states[index].End+AlertLatencyLimit {
		h.addViolation(NewViolation(WrongCompletionTime, camera, states[index].End,
			"complete_until was %v, but alert %s of %v reached the hub only at %v", states[index].CompleteUntil, id, localTime, firstReceipt))
	}
}

// evaluateLatency judges the slowest consumer of the hub that had a working gateway.
func (h *hubEvaluation) evaluateLatency(camera string, onset time.Duration, alertIDs []string) {
	cell := h.cells[cluster.GetCellPrefix(camera)]
	localTime, found := consumerEvaluation{firstReceipts: cell.FirstReceipts}.findFirstReceipt(alertIDs)
	if !found || cell.isDisconnected(Interval{onset, onset + AlertLatencyLimit}) {
		return
	}
	if receivedAt, found := (consumerEvaluation{firstReceipts: h.hub.WebhookReceipts}).findFirstReceipt(alertIDs); found {
		h.addSample(measureWebhookLatency, camera, onset, receivedAt-localTime-h.hub.LinkDelay)
	}
	var lastReceipt time.Duration
	for _, consumer := range h.consumers {
		receivedAt, found := consumer.findFirstReceipt(alertIDs)
		if found && !consumer.roaming && !consumer.exemptions.overlaps(scopeAnalysis, Interval{onset, receivedAt}) {
			lastReceipt = max(lastReceipt, receivedAt)
		}
	}
	if lastReceipt == 0 {
		return
	}
	h.addSample(measureHubLatency, camera, onset, lastReceipt-onset)
	added := lastReceipt - localTime - h.hub.LinkDelay
	h.addSample(measureAddedLatency, camera, onset, added)
	h.getDistribution(distributionKey{Name: measureAddedLatency, Machine: cell.Name}).AddSample(camera, onset, added)
	if latency := lastReceipt - onset; latency > AlertLatencyLimit {
		h.addViolation(NewViolation(LateAtHub, camera, onset,
			"alert %s reached the hub %v after the onset and its cell after %v, and the limit is %v", alertIDs[0],
			latency.Round(time.Millisecond), (localTime - onset).Round(time.Millisecond), AlertLatencyLimit))
	}
}

// evaluateCellStates reports the first wrong state of each cell. At the end of the run, each must have caught up.
func (h *hubEvaluation) evaluateCellStates() {
	for name, cell := range h.cells {
		states, cuts := h.hub.CellStates[name], cell.listCuts()
		var listedAt time.Duration
		for _, state := range append(slices.Clip(states), CellState{Interval: h.run}) {
			if state.End-listedAt > maxCellListGap {
				h.addViolation(NewViolation(WrongCellState, "", listedAt, "no gateway of the hub listed %s for %v", name, state.End-listedAt))
			}
			listedAt = state.End
		}
		for index, state := range states {
			isCut := slices.ContainsFunc(cuts, func(cut Interval) bool {
				return cut.Start+cutDetectionTime <= state.Start && state.End < cut.End
			})
			isUnreachable, isLast := state.State == api.CellUnreachable, index == len(states)-1
			if isCut && !isUnreachable || isUnreachable && !cell.isDisconnected(state.Interval) || isLast && state.State != api.CellConnected {
				h.addViolation(NewViolation(WrongCellState, "", state.End, "the hub lists %s as %s, and its link was cut in %v",
					name, cmp.Or(state.State, "absent"), cuts))
				break
			}
		}
		for _, cut := range cuts {
			for measure, isDone := range map[string]func(CellState) bool{
				measureReconnection: func(state CellState) bool { return state.State != api.CellUnreachable },
				measureCatchUp:      func(state CellState) bool { return state.CompleteUntil >= cut.End },
			} {
				if index := slices.IndexFunc(states, func(state CellState) bool { return state.End >= cut.End && isDone(state) }); index >= 0 {
					h.addSample(measure, name, cut.End, states[index].End-cut.End)
				}
			}
		}
	}
}

func (h *hubEvaluation) addMeasures(result *Result) {
	result.Measures["hub.stored_alerts"] = float64(len(h.hub.Feed.Alerts))
	for name := range h.cells {
		added := h.getDistribution(distributionKey{Name: measureAddedLatency, Machine: name})
		result.Measures.AddPercentiles(name+"."+measureAddedLatency, added.GetPercentiles())
	}
	for name, series := range h.series {
		result.Measures.AddPercentiles(name, series.getPercentiles(h.run))
		for index, fault := range h.truth.Faults {
			window := Interval{fault.Start - fault.Tolerance, fault.End + fault.Tolerance + FaultTail}
			result.Faults[index].Measures.AddPercentiles(name, series.getPercentiles(window))
		}
	}
}
