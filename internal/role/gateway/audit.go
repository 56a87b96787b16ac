package gateway

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/time/rate"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/node"
	"github.com/faircam/faircam/internal/eventlog"
	eventpublisher "github.com/faircam/faircam/internal/eventlog/publisher"
	"github.com/faircam/faircam/internal/role/gateway/auth"
	"github.com/faircam/faircam/internal/role/gateway/federation/hub"
)

const (
	// auditRepeatInterval is how long an identical view or refusal is not logged again.
	auditRepeatInterval = 5 * time.Minute
	recentAuditCount    = 65536
	// auditStoreTimeout is how long the reply to a change waits for its entry to be stored.
	// After it, the entry waits on this gateway's disk.
	auditStoreTimeout   = 500 * time.Millisecond
	viewStoreTimeout    = 3 * time.Second
	maxAuditDetailRunes = 8192
	// A client's segments and alert frames each get an entry, up to itemAuditBurst at once and itemAuditRate a second.
	itemAuditRate, itemAuditBurst = 1, 600
	maxAuditPathRunes             = 512
)

// auditService lists the audit log, which auditor writes.
type auditService struct {
	directory   *cameraDirectory
	eventReader *eventReader
	hub         *hub.Service
	routes      *router
}

func (s *auditService) addRoutes(routes *router) {
	s.routes = routes
	addRoute(routes, route{
		id: "list_audit_entries", method: http.MethodGet, path: "/audit", role: auth.RoleAdmin,
		servesRecordings: true,
		summary:          "List who viewed, exported or changed what; an admin of some sites sees their cameras' entries",
	}, s.listAuditEntries)
}

// relatedActions has the other routes to the same video, which a search for an action must not miss.
var relatedActions = map[string][]string{
	"export_evidence":     {"export_evidence_zip", "export_case", "export_masked", "export_masked_zip"},
	"export_evidence_zip": {"export_case", "export_masked", "export_masked_zip"},
	"export_masked":       {"export_masked_zip"},
	"put_cameras":         {"import_cameras"},
	"view_recording":      {"view_keyframe"},
	"view_live":           {"view_live_stream"},
}

type listAuditInput struct {
	EventQuery
	User   string `query:"user" doc:"A user's name, in any letter case."`
	Action string `query:"action" doc:"An operation ID. export_evidence selects every export with a signed manifest, export_evidence_zip those with video, and view_live every live view."`
}

func (s *auditService) listAuditEntries(call *request, input *listAuditInput) (*jsonReply[api.Page[api.AuditEntry]], error) {
	incompleteCells := s.hub.ListIncompleteCells(call.principal.Grant)
	query, err := s.eventReader.parseEventQuery(call, cluster.EventAudit, input.EventQuery)
	if err != nil {
		return nil, err
	}
	query.requireLabel(eventlog.UserField, strings.ToLower(input.User))
	actions := append([]string{input.Action}, relatedActions[input.Action]...)
	if input.Action != "" {
		query.Labels = append(query.Labels, makeLabels(eventlog.ActionField, actions...))
	}
	entries, next, err := readEventPage(call, s.eventReader, call, query, func(events []cluster.Event) ([]*api.AuditEntry, error) {
		entries := make([]*api.AuditEntry, len(events))
		for index := range events {
			var entry api.AuditEntry
			if err := json.Unmarshal(events[index].Data, &entry); err != nil {
				return nil, fmt.Errorf("decode audit entry %s: %w", events[index].ID, err)
			}
			entry.Object, entry.Site = describeObject(entry.Path), s.directory.getEventSite(&events[index])
			if (input.User == "" || strings.EqualFold(entry.User, input.User)) &&
				(input.Action == "" || slices.Contains(actions, entry.Action)) {
				entries[index] = &entry
			}
		}
		return entries, nil
	})
	if err == nil && len(entries) == 0 && input.Action != "" && input.Cursor == "" { // The log can have those of an earlier release.
		err = checkAction(input.Action, s.routes.operationIDs)
	}
	if err != nil {
		return nil, err
	}
	return replyWith(api.Page[api.AuditEntry]{
		Items: entries, NextCursor: encodeEventCursor(call, next), IncompleteCells: incompleteCells,
	})
}

// namedCollections are the first parts of the paths whose second part is a name.
var namedCollections = []string{"alerts", "cameras", "cells", "groups", "nodes", "outputs", "sites", "tokens", "users"}

// describeObject names what a path addresses, such as "user alice" or "hold h1 of camera c1".
func describeObject(path string) string {
	parts := strings.Split(strings.TrimPrefix(path, api.BasePath+"/"), "/")
	if len(parts) == 1 || parts[0] == "session" {
		return parts[0]
	}
	if !slices.Contains(namedCollections, parts[0]) {
		return strings.Join(parts, " ")
	}
	object := strings.TrimSuffix(parts[0], "s") + " " + parts[1]
	if len(parts) > 3 && (parts[2] == "holds" || parts[2] == "segments" || parts[2] == "zones") {
		return strings.TrimSuffix(parts[2], "s") + " " + parts[3] + " of " + object
	}
	return object
}

// auditor writes the audit log. It sees every call, so a new route cannot forget to log its changes.
type auditor struct {
	env         *node.Env
	publisher   *eventpublisher.Publisher
	recent      *lru.Cache[auditKey, clock.Time]
	itemBudgets *lru.Cache[clientKey, *rate.Limiter]
	isCell      bool
}

type auditKey struct {
	user, tokenID, address, action, cell, target, detail string
	status                                               int
}

func newAuditor(env *node.Env, publisher *eventpublisher.Publisher) *auditor {
	recent, _ := lru.New[auditKey, clock.Time](recentAuditCount) // fails only for a size below 1
	itemBudgets, _ := lru.New[clientKey, *rate.Limiter](recentAuditCount)
	return &auditor{env: env, publisher: publisher, recent: recent, itemBudgets: itemBudgets, isCell: env.Credentials.GetCellName() != ""}
}

// recordCall logs a change, a view or a refusal, before the first byte of its reply.
func (a *auditor) recordCall(call *request, status int) {
	isRead, succeeded := call.route.method == http.MethodGet, status < http.StatusBadRequest
	isRefusal := status == http.StatusForbidden || status == http.StatusTooManyRequests ||
		status == http.StatusUnauthorized && (call.route.public || call.hasCredential)
	switch {
	case call.isAudited:
	case isRefusal, isRead && succeeded && call.route.auditsView:
		if !a.isRepeated(call, status) {
			a.recordOtherSites(call, status)
			a.publisher.Publish(a.copyToHub(call, a.buildEvent(call, status)))
		}
	// a timeout may have taken effect
	case !isRead && (succeeded || status >= http.StatusInternalServerError && !call.route.public):
		_ = a.recordChange(call, status) // The reply confirms nothing.
	}
}

// recordChange returns nil once the entry of a change is durable, and those of its parts.
func (a *auditor) recordChange(call *request, status int) error {
	call.isAudited = true
	ctx, cancel := context.WithTimeout(context.WithoutCancel(call), auditStoreTimeout)
	defer cancel()
	a.recordOtherSites(call, status)
	if a.publisher.Store(ctx, a.copyToHub(call, a.buildEvent(call, status))) == nil && !call.hasAuditedParts {
		return nil
	}
	if err := a.publisher.Sync(); err != nil {
		return newProblem(http.StatusServiceUnavailable,
			"the request took effect, but neither the event group nor this gateway's disk has its audit entry: %v", err)
	}
	return nil
}

// storeView logs a view, and returns nil once the event group has its entry or that of an identical one.
func (a *auditor) storeView(call *request) error {
	key := a.buildKey(call, http.StatusOK)
	if !a.isRecent(key) {
		ctx, cancel := context.WithTimeout(call, viewStoreTimeout)
		defer cancel()
		a.recordOtherSites(call, http.StatusOK)
		if err := a.publisher.Store(ctx, a.copyToHub(call, a.buildEvent(call, http.StatusOK))); err != nil {
			return err
		}
		a.recent.Add(key, a.env.Clock.Now())
	}
	call.isAudited = true
	return nil
}

// recordPart logs the change of one camera by a call that changes several.
func (a *auditor) recordPart(call, cameraCall *request, status int) {
	call.hasAuditedParts = true
	a.recordOtherSites(cameraCall, status)
	a.publisher.Publish(a.copyToHub(call, a.buildEvent(cameraCall, status)))
}

// recordOtherSites logs a call for each further site whose video it touches, because an entry has one site.
func (a *auditor) recordOtherSites(call *request, status int) {
	for _, site := range call.touchedSites {
		if call.camera.ID != "" && site != call.getSite() {
			event := a.buildEvent(call, status)
			event.Origin.Site, call.hasAuditedParts = site, true
			a.publisher.Publish(a.copyToHub(call, event))
		}
	}
}

// copyToHub returns entry, after publishing a copy for the hub if the call was made in a cell. The hub has its own entry
// of a call that it has forwarded.
func (a *auditor) copyToHub(call *request, entry cluster.Event) cluster.Event {
	if a.isCell && !call.principal.IsForwarded() {
		copied := entry
		copied.Type = cluster.EventCellAudit
		a.publisher.Publish(copied)
	}
	return entry
}

// allowItemEntry reports whether a download of one item gets its own entry. A client that reads every segment of
// thousands of cameras would otherwise fill the log.
func (a *auditor) allowItemEntry(call *request) bool {
	budget := rate.NewLimiter(itemAuditRate, itemAuditBurst)
	existing, _, _ := a.itemBudgets.PeekOrAdd(call.getClientKey(), budget)
	return cmp.Or(existing, budget).Allow()
}

// isLiveThumbnail reports whether call reads the picture of a new alert, as every open console does by itself. One
// entry for each auditRepeatInterval stands for all of those, so that they do not multiply alerts by consoles.
func (a *auditor) isLiveThumbnail(call *request, now clock.Time) bool {
	return call.route.auditsView && call.alertTime != 0 && now.Sub(call.alertTime) < api.StaleAge &&
		call.principal.HasSite(call.getSite()) && (call.route.id == "view_snapshot" || !a.allowItemEntry(call))
}

func (a *auditor) isRepeated(call *request, status int) bool {
	key := a.buildKey(call, status)
	if a.isRecent(key) {
		return true
	}
	a.recent.Add(key, a.env.Clock.Now())
	return false
}

func (a *auditor) isRecent(key auditKey) bool {
	loggedAt, found := a.recent.Peek(key)
	return found && a.env.Clock.Now().Sub(loggedAt) < auditRepeatInterval
}

func (a *auditor) buildKey(call *request, status int) auditKey {
	key := auditKey{
		user: call.principal.Name, tokenID: call.principal.GetTokenID(), address: call.getClientAddress(),
		action: call.route.id, cell: call.cell, target: call.camera.ID, detail: call.auditDetail, status: status,
	}
	now := a.env.Clock.Now()
	if a.isLiveThumbnail(call, now) {
		key.cell, key.target, call.auditDetail = "", "", "also the pictures of other new alerts, for "+auditRepeatInterval.String()
	} else if call.principal.Name == "" { // An anonymous caller must not choose the number of entries.
		key.target = ""
	} else if key.target == "" || call.alertTime != 0 {
		key.target = describeObject(fmt.Sprintf("%.*s", maxAuditPathRunes, call.httpRequest.URL.Path))
	}
	return key
}

func (a *auditor) buildEvent(call *request, status int) cluster.Event {
	now := a.env.Clock.Now()
	entry := api.AuditEntry{
		ID: rand.Text(), Time: now.Std(), Gateway: a.env.Config.Name, Address: call.getClientAddress(),
		User: call.principal.Name, TokenID: call.principal.GetTokenID(), ViaLink: call.link != nil,
		Action: call.route.id, Cell: call.cell, Camera: call.camera.ID, Status: status,
		Path:   fmt.Sprintf("%.*s", maxAuditPathRunes, call.httpRequest.URL.Path),
		Detail: fmt.Sprintf("%.*s", maxAuditDetailRunes, call.auditDetail),
	}
	data, _ := json.Marshal(entry) // the entry holds only plain values and the current time
	event := cluster.Event{Type: cluster.EventAudit, ID: entry.ID, Camera: entry.Camera, Time: now, Data: data}
	if entry.Camera != "" {
		event.Origin = &cluster.EventOrigin{Site: call.getSite()}
	}
	return event
}
