package availability

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strconv"
	"time"

	"github.com/fxamacker/cbor/v2"
	"golang.org/x/time/rate"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/eventlog"
)

// progressKind has a period as its key and, as its value, the time up to which that period's cameras are archived.
const progressKind = "availability_progress/1"

const (
	checkInterval    = 2 * time.Second
	maxRetryInterval = 10 * time.Minute
	callTimeout      = 15 * time.Second
	// maxCamerasPerSecond keeps a pass from competing with playback. 24,000 cameras take 4 minutes.
	maxCamerasPerSecond = 100
	maxEventSize        = eventlog.MaxBatchSize / 2
	// A camera's period is the longest of which its retention has periodsPerRetention. A period is archived one period after
	// its end, which leaves time for late imports, and half of the retention for failures.
	periodsPerRetention = 4
)

var periods = []time.Duration{day, time.Hour, time.Minute, 5 * time.Second}

// Control is the part of *controlclient.Client that an Archiver uses.
type Control interface {
	IsConnected() bool
	GetSettings() cluster.Settings
	ListNodes(role cluster.Role) []cluster.Node
	GetDocument(kind, key string) (controlclient.Document, bool)
	PutDocument(ctx context.Context, kind, key string, value []byte, expectedRevision int64,
		guards ...controlclient.Document) (controlclient.Document, error)
}

// Archiver runs on every gateway, and works on the first one that is up. Two at once only store overlapping entries.
type Archiver struct {
	Source
	GatewayName string
	Control     Control
	Logger      *slog.Logger
	GetTime     func() clock.Time
	Store       func(context.Context, cluster.Event) error
}

// getRetention treats a retention that only the disks bound as one of several days.
func getRetention(resolved cluster.Settings) time.Duration {
	if resolved.Retention == 0 {
		return periodsPerRetention * day
	}
	return resolved.Retention
}

func choosePeriod(retention time.Duration) time.Duration {
	for _, period := range periods {
		if retention >= periodsPerRetention*period {
			return period
		}
	}
	return periods[len(periods)-1]
}

// Run returns when ctx ends.
func (a *Archiver) Run(ctx context.Context) {
	limiter := rate.NewLimiter(maxCamerasPerSecond, maxCamerasPerSecond)
	nextAttempts, errorLog := map[time.Duration]time.Time{}, rate.Sometimes{Interval: maxRetryInterval}
	for concurrency.Sleep(ctx, checkInterval) {
		settings := a.Control.GetSettings()
		if !settings.HasClusterVersion(cluster.FormatVersion3) || !a.isResponsible() {
			continue
		}
		usedPeriods := []time.Duration{choosePeriod(getRetention(settings))}
		for _, own := range settings.OwnExpiries {
			if own.Retention != 0 {
				usedPeriods = append(usedPeriods, choosePeriod(own.Retention))
			}
		}
		for _, period := range slices.Compact(slices.Sorted(slices.Values(usedPeriods))) {
			if time.Now().Before(nextAttempts[period]) {
				continue
			}
			hasMore, err := a.archivePeriod(ctx, period, limiter)
			if err != nil && ctx.Err() == nil {
				errorLog.Do(func() { a.Logger.Warn("archiving the cameras' availability is postponed", "error", err) })
			}
			if !hasMore {
				nextAttempts[period] = time.Now().Add(min(period/4, maxRetryInterval))
			}
		}
	}
}

func (a *Archiver) isResponsible() bool {
	return a.Control.IsConnected() && cluster.IsAmongFirstRunning(a.Control.ListNodes(cluster.RoleGateway), a.GatewayName, 1)
}

// archivePeriod stores what is due of the cameras with the given period, up to the next midnight in UTC.
func (a *Archiver) archivePeriod(ctx context.Context, period time.Duration, limiter *rate.Limiter) (hasMore bool, err error) {
	settings, now := a.Control.GetSettings(), a.GetTime()
	progress, _ := a.Control.GetDocument(progressKind, period.String())
	archivedUntil, _ := strconv.ParseInt(string(progress.Value), 10, 64) // zero at first
	// Unlike now, ConfirmedTime does not follow a clock step, which would mark the future as archived.
	dueUntil := truncateTime(min(now, settings.ConfirmedTime).Add(-period), period)
	if clock.Time(archivedUntil) >= dueUntil {
		return false, nil
	}
	var cameras []*cluster.Camera
	start, all := clock.MaxTime, a.ListCameras()
	for _, camera := range all {
		if resolved := settings.ResolveCamera(camera); choosePeriod(getRetention(resolved)) == period {
			cameras, start = append(cameras, camera), min(start, max(camera.AdmittedAt, resolved.ExpiryTime))
		}
	}
	if start = max(start, clock.Time(archivedUntil)); start >= dueUntil {
		return false, nil
	}
	interval := clock.Interval{Start: start, End: min(dueUntil, truncateTime(start, day).Add(day))}
	batch := entryBatch{archiver: a, interval: interval}
	for _, camera := range cameras {
		resolved := settings.ResolveCamera(camera)
		// While a quarter of the retention remains, a failed node may return.
		mayWait := now.Sub(start) < getRetention(resolved)*3/4
		for _, part := range listPeriods(camera, clock.Interval{Start: max(start, resolved.ExpiryTime), End: interval.End}) {
			if err := limiter.Wait(ctx); err != nil {
				return false, err
			}
			if err := batch.addCamera(ctx, camera, part, mayWait); err != nil {
				return false, fmt.Errorf("camera %q from %s: %w", camera.ID, start, err)
			}
		}
	}
	if err := batch.storeEntries(ctx); err != nil {
		return false, err
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	_, err = a.Control.PutDocument(ctx, progressKind, period.String(), strconv.AppendInt(nil, int64(interval.End), 10), progress.Revision)
	return err == nil && interval.End < dueUntil, err
}

// entryBatch has the entries of the next event.
type entryBatch struct {
	archiver *Archiver
	interval clock.Interval
	entries  []cbor.RawMessage
	size     int
}

func (b *entryBatch) addCamera(ctx context.Context, camera *cluster.Camera, period cluster.SitePeriod, mayWait bool) error {
	readContext, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	read, err := b.archiver.readEntry(readContext, camera, period)
	isUnavailable := slices.ContainsFunc(read.Gaps, func(found gap) bool { return found.Cause == cluster.CauseUnavailable })
	switch {
	case mayWait && err == nil && (isUnavailable || read.End < period.Interval.End):
		return errors.New("some of its video is on nodes that do not answer, or is not stored yet")
	case mayWait && err != nil:
		return err
	case err != nil: // A report will have this time as expired.
		return ctx.Err()
	}
	read.mergeGaps()
	encoded, _ := cbor.Marshal(read) // It has only strings and integers.
	if b.entries, b.size = append(b.entries, encoded), b.size+len(encoded); b.size >= maxEventSize {
		return b.storeEntries(ctx)
	}
	return nil
}

// storeEntries names the event by its content, so that a repeated pass stores only what differs.
func (b *entryBatch) storeEntries(ctx context.Context) error {
	if len(b.entries) == 0 {
		return nil
	}
	data, _ := cbor.Marshal(b.entries)
	b.entries, b.size = nil, 0
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return b.archiver.Store(ctx, cluster.Event{
		Type: cluster.EventAvailability, ID: fmt.Sprintf("%.16x", sha256.Sum256(data)), Time: b.interval.Start, Data: data,
	})
}
