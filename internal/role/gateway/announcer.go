package gateway

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"sync"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/cluster/viewcheck"
	eventpublisher "github.com/faircam/faircam/internal/eventlog/publisher"
	"github.com/faircam/faircam/internal/role/gateway/monitor"
)

// announcer publishes, in the background, the events that no request causes.
type announcer struct {
	control   *controlclient.Client
	publisher *eventpublisher.Publisher
	viewCheck *viewcheck.Checker
	cameras   *monitor.Cameras
	eventFeed *feedService
	gaps      *ownerlessGapAnnouncer
}

// announceUnrecorded publishes the events of the cameras that are not recorded, until ctx ends.
func (a *announcer) announceUnrecorded(ctx context.Context) {
	var checks sync.WaitGroup
	defer checks.Wait()
	checks.Go(func() { a.gaps.runChecks(ctx) })
	isCutOff := func() bool { return !a.control.IsConnected() && !a.viewCheck.ConfirmWithPeers() }
	a.cameras.AnnounceUnrecorded(ctx, isCutOff, func(change api.Health) {
		a.eventFeed.broadcastHealth(change)
		a.gaps.handleChange(change)
	})
}

// auditRetentionFlags writes each change of a control node's --retention to the audit log, until ctx ends. Every
// gateway writes the same event, so the log has it once.
func (a *announcer) auditRetentionFlags(ctx context.Context) {
	subscription := a.control.Subscribe()
	defer subscription.Close()
	var published cluster.RetentionFlagChange
	for {
		select {
		case <-subscription.Ready():
			subscription.TakeChanges()
		case <-ctx.Done():
			return
		}
		if change := a.control.GetSettings().FlagChange; change != published && change.Time != 0 {
			published = change
			a.publisher.Publish(buildFlagAuditEvent(change))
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
