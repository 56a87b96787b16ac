package gateway

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/role/gateway/auth"
)

func (s *server) addRetentionRoutes() {
	addRoute(s, route{
		id: "get_retention", method: http.MethodGet, path: "/retention", role: auth.RoleViewer,
		readsView: true,
		summary:   "Get the retention, the expiry time and what waits for a confirmation",
	}, func(call *request, _ *noInput) (*jsonReply[api.Retention], error) { return s.replyWithRetention(call) })
	addRoute(s, route{
		id: "set_retention", method: http.MethodPut, path: "/retention", role: auth.RoleAdmin, needsAllSites: true,
		summary: "Change the retention; one that can delete stored video sooner gets 409 unless it is confirmed",
	}, s.setRetention)
	addRoute(s, route{
		id: "confirm_clock", method: http.MethodPost, path: "/clock/confirm", role: auth.RoleAdmin, needsAllSites: true,
		summary: "Take a pending clock step, and let it and any downtime count toward the age of video",
	}, s.confirmClock)
	addRoute(s, route{
		id: "list_losses", method: http.MethodGet, path: "/losses", role: auth.RoleViewer,
		readsView: true,
		summary:   "List video that was lost while held or unexpired, ordered by camera and start",
	}, s.listLosses)
	addRoute(s, route{
		id: "acknowledge_losses", method: http.MethodPost, path: "/losses/acknowledge", role: auth.RoleAdmin,
		needsAllSites: true, summary: "End the problem video_lost; the losses stay listed",
	}, s.acknowledgeLosses)
}

func (s *server) fetchRetention(ctx context.Context) (api.Retention, error) {
	status, err := s.control.GetStatus(ctx)
	result := api.Retention{
		RetentionSeconds: status.Settings.Retention.Seconds(), Frozen: status.Retention.IsFrozen,
		ExpiryTime: api.ConvertOptionalTime(status.Settings.ExpiryTime),
		Clock: api.Clock{
			Time: status.Time.Std(), PendingStepSeconds: status.Retention.PendingClockStep.Seconds(),
			UnconfirmedSeconds: status.Retention.UnconfirmedTime.Seconds(), ExpiringBytes: status.Retention.ClockStepBytes,
		},
	}
	if requested := status.Retention.Requested; requested != nil {
		result.RequestedSeconds = new(requested.Seconds())
	}
	return result, err
}

func (s *server) replyWithRetention(call *request) (*jsonReply[api.Retention], error) {
	retention, err := s.fetchRetention(call)
	if err != nil {
		return nil, err
	}
	return replyWith(retention)
}

func (s *server) setRetention(call *request, input *struct{ Body api.RetentionRequest }) (*jsonReply[api.Retention],
	error) {
	var retention cluster.Retention
	if retention.UnmarshalText([]byte(input.Body.Retention)) != nil {
		return nil, newFieldProblem("body.retention", input.Body.Retention, fmt.Sprintf(
			"use 1s to %s with a unit, such as 14d or 36h, or 0 to keep whatever the disks hold", cluster.MaxRetention))
	}
	call.auditDetail = fmt.Sprintf("retention %s, previously %s, confirm=%t", retention,
		cluster.Retention(s.control.GetSettings().Retention), input.Body.Confirm)
	if err := s.control.SetRetention(call, time.Duration(retention), input.Body.Confirm); err != nil {
		return nil, err
	}
	s.monitor.Refresh(call)
	return s.replyWithRetention(call)
}

func (s *server) confirmClock(call *request, input *struct{ Body api.ClockConfirmation }) (*jsonReply[api.Retention],
	error) {
	before, err := s.fetchRetention(call)
	if err != nil {
		return nil, err
	}
	call.auditDetail = fmt.Sprintf("time %s, step %.0f s, downtime %.0f s, expiring %d bytes",
		input.Body.Time.Format(time.RFC3339), before.Clock.PendingStepSeconds, before.Clock.UnconfirmedSeconds,
		before.Clock.ExpiringBytes)
	if err := s.control.ConfirmClock(call, convertTime(input.Body.Time)); err != nil {
		return nil, err
	}
	s.monitor.Refresh(call)
	return s.replyWithRetention(call)
}

type listLossesInput struct {
	CameraFilter
	PageQuery
}

func (s *server) listLosses(call *request, input *listLossesInput) (*jsonReply[api.Page[api.Loss]], error) {
	cameraIDs, err := s.findFilterCameras(call)
	if err != nil {
		return nil, err
	}
	losses := []api.Loss{}
	for _, camera := range s.selectCameras(call, func(camera *cluster.Camera) bool {
		return len(camera.Losses) > 0 && (len(cameraIDs) == 0 || slices.Contains(cameraIDs, camera.ID))
	}) {
		for _, loss := range camera.Losses {
			losses = append(losses, api.Loss{
				Camera: camera.ID, Interval: convertInterval(loss.Interval), Cause: string(loss.Cause),
				DetectedAt: loss.DetectedAt.Std(), AcknowledgedAt: api.ConvertOptionalTime(loss.AcknowledgedAt),
			})
		}
	}
	page, err := selectPage(call, input.PageQuery, losses, func(loss api.Loss) string {
		return fmt.Sprintf("%s %019d", loss.Camera, loss.Start.UnixNano())
	})
	if err != nil {
		return nil, err
	}
	return replyWith(page)
}

func (s *server) acknowledgeLosses(call *request, input *struct{ Body api.LossAcknowledgement }) (*noContent, error) {
	detectedUntil := s.env.Clock.Now()
	if input.Body.DetectedUntil != nil {
		detectedUntil = convertTime(*input.Body.DetectedUntil)
	}
	call.auditDetail = fmt.Sprintf("losses detected until %s: %s", detectedUntil, input.Body.Note)
	if err := s.control.AcknowledgeLosses(call, detectedUntil); err != nil {
		return nil, err
	}
	s.monitor.Refresh(call)
	return nil, nil
}

// auditRetentionFlags writes each change of a control node's --retention to the audit log, until ctx ends. Every
// gateway writes the same event, so the log has it once.
func (s *server) auditRetentionFlags(ctx context.Context) {
	subscription := s.control.Subscribe()
	defer subscription.Close()
	var published cluster.RetentionFlagChange
	for {
		select {
		case <-subscription.Ready():
			subscription.TakeChanges()
		case <-ctx.Done():
			return
		}
		if change := s.control.GetSettings().FlagChange; change != published && change.Time != 0 {
			published = change
			s.publisher.Publish(buildFlagAuditEvent(change))
		}
	}
}

func buildFlagAuditEvent(change cluster.RetentionFlagChange) cluster.Event {
	entry := api.AuditEntry{
		ID: fmt.Sprint("retention-flag-", int64(change.Time)), Time: change.Time.Std(), User: "node " + change.Node,
		Action: "set_retention", Status: http.StatusOK,
		Detail: fmt.Sprintf("restarted with --retention %s", cluster.Retention(change.Retention)),
	}
	if !change.IsApplied {
		entry.Status, entry.Detail = http.StatusConflict, entry.Detail+", which needs a confirmation"
	}
	data, _ := json.Marshal(entry) // The entry holds only strings, integers and a cluster time.
	return cluster.Event{Type: cluster.EventAudit, ID: entry.ID, Time: change.Time, Data: data}
}
