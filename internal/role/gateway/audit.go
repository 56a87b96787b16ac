package gateway

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/node"
	"github.com/faircam/faircam/internal/eventlog"
	"github.com/faircam/faircam/internal/role/gateway/auth"
)

const (
	// auditRepeatInterval is how long an identical view or refusal is not logged again.
	auditRepeatInterval = 5 * time.Minute
	recentAuditCount    = 65536
	// auditStoreTimeout is how long the reply to a change waits for its entry to be on two machines.
	// After it, the entry is stored in the background.
	auditStoreTimeout   = 500 * time.Millisecond
	maxAuditDetailRunes = 8192
	maxAuditPathRunes   = 512
)

func (s *server) addAuditRoutes() {
	addRoute(s, route{
		id: "list_audit_entries", method: http.MethodGet, path: "/audit", role: auth.RoleAdmin,
		summary: "List who viewed, exported or changed what; an admin of some sites sees their cameras' entries",
	}, s.listAuditEntries)
}

type listAuditInput struct {
	EventQuery
	User   string `query:"user" doc:"Applied to each page, which can therefore be short or empty and still have a next_cursor."`
	Action string `query:"action" doc:"An operation ID. Applied to each page."`
}

func (s *server) listAuditEntries(call *request, input *listAuditInput) (*jsonReply[api.Page[api.AuditEntry]], error) {
	options, err := s.parseEventQuery(call, input.EventQuery, nil)
	if err != nil {
		return nil, err
	}
	options.Type = cluster.EventAudit
	page, err := s.listEvents(call, options)
	if err != nil {
		return nil, err
	}
	entries := []api.AuditEntry{}
	for _, event := range page.Events {
		var entry api.AuditEntry
		if err := json.Unmarshal(event.Data, &entry); err != nil {
			return nil, fmt.Errorf("decode audit entry %s: %w", event.ID, err)
		}
		if (input.User == "" || strings.EqualFold(entry.User, input.User)) &&
			(input.Action == "" || entry.Action == input.Action) {
			entries = append(entries, entry)
		}
	}
	return replyWith(api.Page[api.AuditEntry]{Items: entries, NextCursor: encodeEventCursor(call, page.Next)})
}

// auditor writes the audit log. It sees every call, so a new route cannot forget to log its changes.
type auditor struct {
	env       *node.Env
	publisher *eventlog.Publisher
	recent    *lru.Cache[auditKey, clock.Time]
}

type auditKey struct {
	user, tokenID, address, action, target, detail string
	status                                         int
}

func newAuditor(env *node.Env, publisher *eventlog.Publisher) *auditor {
	recent, _ := lru.New[auditKey, clock.Time](recentAuditCount) // fails only for a size below 1
	return &auditor{env: env, publisher: publisher, recent: recent}
}

// recordCall logs a change, a view or a refusal, before the first byte of its reply.
func (a *auditor) recordCall(call *request, status int) {
	isRead, succeeded := call.route.method == http.MethodGet, status < http.StatusBadRequest
	isRefusal := status == http.StatusForbidden || call.route.public && status == http.StatusUnauthorized
	switch {
	case isRefusal, isRead && succeeded && call.route.auditsView:
		if !a.isRepeated(call, status) {
			a.publisher.Publish(a.buildEvent(call, status))
		}
	// a timeout may have taken effect
	case !isRead && (succeeded || status >= http.StatusInternalServerError && !call.route.public):
		ctx, cancel := context.WithTimeout(context.WithoutCancel(call), auditStoreTimeout)
		defer cancel()
		_ = a.publisher.Store(ctx, a.buildEvent(call, status)) // the publisher keeps trying after a timeout
	}
}

func (a *auditor) isRepeated(call *request, status int) bool {
	key := auditKey{
		user: call.principal.Name, tokenID: call.principal.GetTokenID(), address: call.getClientAddress(),
		action: call.route.id, target: call.camera.ID, detail: call.auditDetail, status: status,
	}
	now := a.env.Clock.Now()
	if loggedAt, found := a.recent.Peek(key); found && now.Sub(loggedAt) < auditRepeatInterval {
		return true
	}
	a.recent.Add(key, now)
	return false
}

func (a *auditor) buildEvent(call *request, status int) cluster.Event {
	now := a.env.Clock.Now()
	entry := api.AuditEntry{
		ID: rand.Text(), Time: now.Std(), Gateway: a.env.Config.Name, Address: call.getClientAddress(),
		User: call.principal.Name, TokenID: call.principal.GetTokenID(), ViaLink: call.link != nil,
		Action: call.route.id, Camera: call.camera.ID, Status: status,
		Path:   fmt.Sprintf("%.*s", maxAuditPathRunes, call.httpRequest.URL.Path),
		Detail: fmt.Sprintf("%.*s", maxAuditDetailRunes, call.auditDetail),
	}
	data, _ := json.Marshal(entry) // the entry holds only strings, integers and the current time
	return cluster.Event{Type: cluster.EventAudit, ID: entry.ID, Camera: entry.Camera, Time: now, Data: data}
}
