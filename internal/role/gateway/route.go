package gateway

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/role/gateway/auth"
	"github.com/faircam/faircam/internal/role/gateway/federation"
)

const (
	defaultRouteTimeout = 15 * time.Second
	bodyReadTimeout     = 30 * time.Second
)

// route declares an operation and who may call it.
//
// Two site checks need no declaration. A path under /cameras/{id} requires a camera of the caller's
// sites and sets request.camera, and so does each ID in a camera query parameter. A handler that
// returns or changes any other camera's data checks request.principal.HasSite itself.
type route struct {
	// id is the OpenAPI operation ID, and the action in the audit log.
	id      string
	method  string
	path    string // relative to api.BasePath
	summary string
	// role is the lowest role that may call the route. It is required unless the route is public.
	role auth.Role
	// needsAllSites refuses callers that are limited by site.
	needsAllSites bool
	public        bool
	// createsCamera lets {id} name a camera that does not exist.
	createsCamera bool
	// servesRecordings also admits the callers who have a former site of the camera. The handler returns only what was
	// recorded in their sites: see request.limitToSites.
	servesRecordings bool
	// readsView means that the reply is from the view of the control state: see viewGuard.checkView.
	readsView bool
	// acceptsLink lets a signed link authenticate. The handler calls request.checkLinkScope.
	acceptsLink bool
	// auditsView logs a GET. The other methods are always logged.
	auditsView bool
	// servedBy says which cluster answers at a hub.
	servedBy servingCluster
	// isHidden omits the route from the OpenAPI document.
	isHidden bool
	// contentType is that of a stream route's body.
	contentType string
	// validatesBody leaves the validation of the body to the handler.
	validatesBody bool
	status        int           // default 200, or 204 without a body
	maxBodyBytes  int64         // default 1 MiB
	timeout       time.Duration // default defaultRouteTimeout; stream routes have none
}

// request is one authorized call. It is also the call's context.
type request struct {
	context.Context
	route       *route
	httpRequest *http.Request
	writer      *responseWriter
	principal   auth.Principal
	// publicURL is Config.PublicURL.
	publicURL string
	// camera is the camera that the path names. Its ID is empty when there is none.
	camera cluster.Camera
	// cell is the hub's cell that has what the call reads or changes, or empty.
	cell string
	// forwardedGrant is the access with which a hub has forwarded the call, all of which it needs until the call ends.
	forwardedGrant *auth.Grant
	// receipt is what a cell tells the hub about a forwarded call.
	receipt federation.Receipt
	// recordedSite is the site of the recording or alert that the call reads, if it reads one.
	recordedSite *string
	// touchedSites has the site of every recording that the call reads, each of which it needs until it ends.
	touchedSites []string
	// earliestVideoTime is when camera entered the caller's sites. No search for a keyframe goes back before it.
	earliestVideoTime clock.Time
	// isUntilNow means that the requested end of the call's video was in the future, and was replaced with the present.
	isUntilNow bool
	// alertTime is the capture time of the alert that the path names, if it names one.
	alertTime clock.Time
	// link is the scope of the signed link that authenticated the call, if one did.
	link *auth.LinkScope
	// auditDetail is what a handler adds to the call's audit entry. It must hold no secret.
	auditDetail string
	// isAudited means that the call has its entry, and hasAuditedParts that it also has one for each of some cameras.
	isAudited, hasAuditedParts bool
	// hasCredential is true if the caller sent a token, link or cookie, valid or not.
	hasCredential bool
	// listedItemCount is the call's share of listLimiter.listBudget.
	listedItemCount int64
	// listSlotCount is its share of listLimiter.listSlots.
	listSlotCount int
}

type requestKey struct{}

// jsonReply is the output of a route that returns a JSON body.
type jsonReply[T any] struct{ Body T }

// noContent is the output of a route that returns no body, and noInput the input without parameters.
type (
	noContent struct{}
	noInput   struct{}
)

func replyWith[T any](body T) (*jsonReply[T], error) { return &jsonReply[T]{Body: body}, nil }

// addRoute registers a JSON operation. Input declares the parameters and the Body with huma's tags.
// The handler may return any error that convertError knows.
func addRoute[Input, Output any](r *router, declaration route, handle func(*request, *Input) (*Output, error)) {
	huma.Register(r.api, r.buildOperation(&declaration), func(ctx context.Context, input *Input) (*Output, error) {
		call := ctx.Value(requestKey{}).(*request)
		timeoutContext, cancel := context.WithTimeout(call.Context, cmp.Or(declaration.timeout, defaultRouteTimeout))
		defer cancel()
		call.Context = timeoutContext
		output, err := handle(call, input)
		if err == nil && declaration.method != http.MethodGet {
			status := cmp.Or(declaration.status, http.StatusOK)
			if output == nil {
				status = http.StatusNoContent
			}
			err = r.auditor.recordChange(call, status)
		}
		if err != nil {
			return nil, r.reportError(call, err)
		}
		return output, nil
	})
}

// addStreamRoute registers an operation that writes its body to request.writer. An error before the
// first byte becomes a problem. A later one aborts the connection, so that a truncated body never
// looks complete.
func addStreamRoute[Input any](r *router, declaration route, contentType string, handle func(*request, *Input) error) {
	declaration.contentType = contentType
	operation := r.buildOperation(&declaration)
	operation.Responses = map[string]*huma.Response{
		"200": {Description: "OK", Content: map[string]*huma.MediaType{contentType: {}}},
	}
	huma.Register(r.api, operation, func(ctx context.Context, input *Input) (*huma.StreamResponse, error) {
		call := ctx.Value(requestKey{}).(*request)
		return &huma.StreamResponse{Body: func(huma.Context) {
			call.writer.Header().Set("Content-Type", contentType)
			r.finishStream(call, handle(call, input))
		}}, nil
	})
}

// finishStream takes the result of a handler that writes its own reply.
func (r *router) finishStream(call *request, err error) {
	if err == nil {
		return
	}
	problem := r.reportError(call, err)
	if call.writer.status != 0 {
		_ = call.writer.FlushError()
		panic(http.ErrAbortHandler)
	}
	writeProblem(call.writer, problem)
}

func (r *router) buildOperation(declaration *route) huma.Operation {
	if declaration.public == (declaration.role != "") {
		panic("gateway: route " + declaration.id + " must set exactly one of role and public")
	}
	r.operationIDs = append(r.operationIDs, declaration.id)
	operation := huma.Operation{
		OperationID: declaration.id, Method: declaration.method, Path: declaration.path, Summary: declaration.summary,
		Description: operationNotes[declaration.id], Tags: []string{strings.Split(declaration.path, "/")[1]},
		DefaultStatus: declaration.status, MaxBodyBytes: declaration.maxBodyBytes, BodyReadTimeout: bodyReadTimeout,
		SkipValidateBody: declaration.validatesBody, Hidden: declaration.isHidden,
		Middlewares: huma.Middlewares{func(ctx huma.Context, next func(huma.Context)) {
			r.serveRoute(declaration, ctx, next)
		}},
	}
	if !declaration.public {
		operation.Security = []map[string][]string{{bearerSchemeName: {string(declaration.role)}}}
	}
	return operation
}

// serveRoute authorizes a call before its parameters or its body are read.
func (r *router) serveRoute(declaration *route, ctx huma.Context, next func(huma.Context)) {
	httpRequest, writer := humago.Unwrap(ctx)
	call := &request{
		Context: httpRequest.Context(), route: declaration, httpRequest: httpRequest, writer: writer.(*responseWriter),
		publicURL: r.config.PublicURL,
	}
	if id := httpRequest.Header.Get(api.CallIDHeader); id != "" { // The credentials keep other callers' responses private.
		call.Context = controlclient.WithCallID(call.Context, fmt.Sprintf("%q %q %q", id,
			httpRequest.Header.Get("Authorization"), httpRequest.Header.Get("Cookie")))
	}
	startTime := time.Now()
	call.writer.beforeHeader = func(status int) {
		r.auditor.recordCall(call, status)
		if call.principal.IsForwarded() {
			call.receipt.Site, call.receipt.Detail = call.getSite(), fmt.Sprintf("%.*s", maxAuditDetailRunes, call.auditDetail)
			federation.SetHeader(writer.Header(), federation.ReceiptHeader, call.receipt)
		}
		r.responseSeconds.WithLabelValues(declaration.id, strconv.Itoa(status)).Observe(time.Since(startTime).Seconds())
	}
	if declaration.acceptsLink && httpRequest.URL.Query().Has(signatureParameter) {
		// A browser sends no cookie or token to a wildcard origin, so the page reads only what the link grants.
		writer.Header().Set("Access-Control-Allow-Origin", "*")
		writer.Header().Set("Access-Control-Expose-Headers", "*")
	}
	if !declaration.public {
		if err := r.authorizer.authorizeCall(call); err != nil {
			writeProblem(call.writer, convertError(err))
			return
		}
	}
	if call.isServedByCell() {
		r.finishStream(call, r.proxy.forwardCall(call))
		return
	}
	defer r.lists.releaseLists(call)
	r.bodySlots.runInSlot(call, func() { next(huma.WithValue(ctx, requestKey{}, call)) })
}

func (r *router) reportError(call *request, err error) *api.Problem {
	problem := convertError(err)
	if problem.Status >= http.StatusInternalServerError && call.httpRequest.Context().Err() == nil && !call.writer.failed {
		r.errorLogThrottle.Do(func() {
			r.env.Logger.Warn("API request failed", "operation", call.route.id, "camera", call.camera.ID, "error", err)
		})
	}
	return problem
}
