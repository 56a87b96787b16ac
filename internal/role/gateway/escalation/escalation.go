// Package escalation raises an event for each alert that stays open beyond the limit of its site, and summarizes how fast
// operators respond. Every gateway derives the same event from the stored alerts, so none has state to hand over.
package escalation

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"golang.org/x/time/rate"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/eventlog"
)

// LimitKind has a site's name as its key and its limit in decimal seconds as its value. A removed limit stays as 0, since
// a cluster without any such document has no escalations to read.
const LimitKind = "site_escalation/1"

const (
	// Every gateway checks, so no failure needs to be detected. Together they make at most maxChecksPerSecond.
	minCheckInterval   = time.Second
	maxChecksPerSecond = 8
	// A check covers the alerts that became due since checkOverlap before the previous one.
	checkOverlap = 10 * time.Second
	// One at each fullCheckInterval covers fullWindow, for alerts that were stored late or reopened.
	fullCheckInterval = 30 * time.Second
	fullWindow        = 24 * time.Hour
	maxBatchSize      = 1000
)

// Control is the part of *controlclient.Client that an Escalator uses.
type Control interface {
	ListDocuments(kind string) []controlclient.Document
	ListNodes(role cluster.Role) []cluster.Node
}

// ListLimits returns the limit of each site that has one, in seconds.
func ListLimits(control Control) map[string]int {
	limits := map[string]int{}
	for _, document := range control.ListDocuments(LimitKind) {
		if seconds, err := strconv.Atoi(string(document.Value)); err == nil && seconds > 0 {
			limits[document.Key] = seconds
		}
	}
	return limits
}

// MakeID returns the ID of an alert's escalation.
func MakeID(alertID string) string {
	digest := sha256.Sum256(fmt.Appendf(nil, "%q escalated", alertID))
	return fmt.Sprintf("%x", digest[:16])
}

// Escalator runs on every gateway.
type Escalator struct {
	Control Control
	Logger  *slog.Logger
	GetTime func() clock.Time
	// ListEvents returns all pages.
	ListEvents func(context.Context, eventlog.ListOptions) ([]cluster.Event, error)
	// JoinUpdates converts alert events, with their states.
	JoinUpdates func(context.Context, []cluster.Event) ([]api.Alert, error)
	Publish     func(cluster.Event)
}

// Run returns when ctx ends.
func (e *Escalator) Run(ctx context.Context) {
	errorLog := rate.Sometimes{Interval: time.Minute}
	var nextFullCheck time.Time
	var checkedLimits map[string]int
	var checkedAt clock.Time
	for concurrency.Sleep(ctx, e.chooseCheckInterval(len(checkedLimits) > 0)) {
		limits, now := ListLimits(e.Control), e.GetTime()
		window := min(max(now.Sub(checkedAt), 0)+checkOverlap, fullWindow)
		if !time.Now().Before(nextFullCheck) || !maps.Equal(limits, checkedLimits) {
			window, nextFullCheck, checkedLimits = fullWindow, time.Now().Add(fullCheckInterval), limits
		}
		if err := e.checkAlerts(ctx, limits, now, window); err == nil {
			checkedAt = now
		} else if ctx.Err() == nil {
			errorLog.Do(func() { e.Logger.Warn("open alerts cannot be checked for escalation", "error", err) })
		}
	}
}

// chooseCheckInterval is random among many gateways, so that their checks do not coincide.
func (e *Escalator) chooseCheckInterval(hasLimits bool) time.Duration {
	if !hasLimits {
		return minCheckInterval
	}
	mean := time.Duration(len(e.Control.ListNodes(cluster.RoleGateway))) * time.Second / maxChecksPerSecond
	return max(minCheckInterval, mean/2+rand.N(mean+1))
}

// checkAlerts escalates the open alerts whose limit has ended within window.
func (e *Escalator) checkAlerts(ctx context.Context, limits map[string]int, now clock.Time, window time.Duration) (err error) {
	labelsByLimit := map[int][]eventlog.Label{}
	for site, seconds := range limits {
		labelsByLimit[seconds] = append(labelsByLimit[seconds], eventlog.MakeLabel(eventlog.SiteField, site))
	}
	for seconds, siteLabels := range labelsByLimit {
		end := now.Add(-time.Duration(seconds) * time.Second)
		events, listError := e.listCandidates(ctx, siteLabels, clock.Interval{Start: end.Add(-window), End: end})
		err = errors.Join(err, listError)
		for batch := range slices.Chunk(events, maxBatchSize) {
			alerts, joinError := e.JoinUpdates(ctx, batch)
			err = errors.Join(err, joinError)
			for index := range alerts {
				if escalation, isDue := buildEscalation(&alerts[index], limits[alerts[index].Site], now); isDue {
					data, _ := json.Marshal(escalation) // It has only strings, an integer and cluster times.
					e.Publish(cluster.Event{
						Type: cluster.EventEscalation, ID: escalation.ID, Camera: escalation.Camera, Time: batch[index].Time, Data: data,
						Origin: &cluster.EventOrigin{Site: escalation.Site},
					})
				}
			}
		}
	}
	return err
}

// listCandidates returns the alerts that the index has as open, without those that have an escalation.
func (e *Escalator) listCandidates(ctx context.Context, siteLabels []eventlog.Label, interval clock.Interval) ([]cluster.Event, error) {
	alerts, err := e.ListEvents(ctx, eventlog.ListOptions{
		Type: cluster.EventAlert, Interval: interval,
		Labels: [][]eventlog.Label{{eventlog.MakeLabel(eventlog.StateField, api.AlertOpen)}, siteLabels},
	})
	if err != nil || len(alerts) == 0 {
		return nil, err
	}
	interval.Start = alerts[0].Time
	escalations, err := e.ListEvents(ctx, eventlog.ListOptions{Type: cluster.EventEscalation, Interval: interval})
	if err != nil {
		return nil, err
	}
	isStored := make(map[string]bool, len(escalations))
	for index := range escalations {
		isStored[escalations[index].ID] = true
	}
	return slices.DeleteFunc(alerts, func(alert cluster.Event) bool { return isStored[MakeID(alert.ID)] }), nil
}

// buildEscalation counts limitSeconds from the alert's raising or its last reopening.
func buildEscalation(alert *api.Alert, limitSeconds int, now clock.Time) (escalation api.Escalation, isDue bool) {
	if limitSeconds == 0 || alert.State != api.AlertOpen || alert.EscalatedAt != nil || IsDuplicate(alert) {
		return escalation, false
	}
	openedAt := alert.RaisedAt
	if index := slices.IndexFunc(alert.Updates, func(update api.AlertUpdate) bool {
		return update.ReopenCount > 0 && update.ReopenCount == alert.ReopenCount
	}); index >= 0 {
		openedAt = alert.Updates[index].Time
	}
	escalation = api.Escalation{
		ID: MakeID(alert.ID), AlertID: alert.ID, Camera: alert.Camera, CameraName: alert.CameraName, Site: alert.Site,
		Priority: alert.Priority, RaisedAt: alert.RaisedAt, Time: openedAt.Add(time.Duration(limitSeconds) * time.Second),
		EscalateAfterSeconds: limitSeconds,
	}
	return escalation, !escalation.Time.After(now.Std())
}

// IsDuplicate is true for all but one of the alerts that several analyzers have raised for one entry.
func IsDuplicate(alert *api.Alert) bool {
	return slices.ContainsFunc(alert.SameAs, func(id string) bool { return id < alert.ID })
}
