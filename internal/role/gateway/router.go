package gateway

import (
	"net/http"
	"strings"
	"time"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/cluster/node"
	"github.com/faircam/faircam/internal/role/gateway/auth"
	"github.com/faircam/faircam/web"
)

const (
	openAPIPath      = "/openapi"
	bearerSchemeName = "bearer"
)

// router is the HTTP plumbing. It limits, authorizes and audits each call, and passes it to its route's handler.
type router struct {
	env        *node.Env
	config     Config
	authorizer *authorizer
	auditor    *auditor
	lists      *listLimiter
	proxy      *cellProxy

	mux              *http.ServeMux
	api              huma.API
	crossOrigin      *http.CrossOriginProtection
	requestSlots     *slotLimit
	bodySlots        bodySlots
	responseSeconds  *prometheus.HistogramVec
	errorLogThrottle rate.Sometimes
	operationIDs     []string
}

// newRouter returns a router that serves the console and the monitoring routes.
func newRouter(env *node.Env, config Config, authorizer *authorizer, auditor *auditor, lists *listLimiter,
	proxy *cellProxy) *router {
	r := &router{
		env: env, config: config, authorizer: authorizer, auditor: auditor, lists: lists, proxy: proxy,
		mux: http.NewServeMux(), crossOrigin: http.NewCrossOriginProtection(),
		requestSlots: newSlotLimit(env.Metrics, "request", config.APIMaxConnections), bodySlots: newBodySlots(),
		responseSeconds: promauto.With(env.Metrics).NewHistogramVec(prometheus.HistogramOpts{
			Name: "faircam_gateway_response_seconds", Help: "Time from an API request to its response header.",
		}, []string{"operation", "status"}),
		errorLogThrottle: rate.Sometimes{Interval: time.Second},
	}
	r.api = humago.NewWithPrefix(r.mux, api.BasePath, newAPIConfig())
	r.mux.HandleFunc("/api/", r.serveUnknownRoute)
	r.mux.HandleFunc("/cells/{cell}"+api.BasePath+"/", r.serveAddressedCall)
	r.mux.Handle("/", web.NewHandler())
	r.addMonitoringRoutes()
	return r
}

func newAPIConfig() huma.Config {
	config := huma.DefaultConfig("faircam", "1")
	config.OpenAPIPath, config.Formats = openAPIPath, bodyFormats
	// The documentation page loads scripts from the internet, and the hook adds $schema to replies.
	config.DocsPath, config.SchemasPath, config.CreateHooks = "", "", nil
	config.Components.SecuritySchemes = map[string]*huma.SecurityScheme{
		bearerSchemeName: {
			Type: "http", Scheme: "bearer", Description: "An API token. Each operation lists the lowest role that may call it.",
		},
	}
	return config
}

// ServeHTTP applies what every request shares, and dispatches it.
func (r *router) ServeHTTP(output http.ResponseWriter, httpRequest *http.Request) {
	writer := newResponseWriter(output, r.config.APIWriteTimeout)
	defer writer.extendDeadline() // for the bytes that net/http sends after the handler
	header := writer.Header()
	header.Set("Cache-Control", "no-store")
	header.Set("X-Content-Type-Options", "nosniff")
	header.Set("Referrer-Policy", "same-origin")
	if err := r.crossOrigin.Check(httpRequest); err != nil {
		writeProblem(writer,
			newProblem(http.StatusForbidden, "%v: call the API from the console's own origin or outside a browser", err))
		return
	}
	applyForwardedAddress(httpRequest, r.config.APITrustedProxies)
	// HTTP/2 carries many requests on one connection, so the limit on connections does not bound them.
	client := clientKey{address: (&request{httpRequest: httpRequest}).getClientAddress()}
	if !r.requestSlots.acquireSlot(client) {
		writeProblem(writer, newProblem(http.StatusServiceUnavailable,
			"this gateway runs at most %d requests, and three quarters of them for one address: retry, use another gateway "+
				"or raise --api-max-connections",
			r.config.APIMaxConnections))
		return
	}
	defer r.requestSlots.releaseSlot(client)
	r.mux.ServeHTTP(writer, prepareBody(writer, httpRequest))
}

func (r *router) serveUnknownRoute(writer http.ResponseWriter, httpRequest *http.Request) {
	var allowedMethods []string
	for _, method := range []string{http.MethodGet, http.MethodPut, http.MethodPost, http.MethodDelete} {
		if _, pattern := r.mux.Handler(&http.Request{Method: method, URL: httpRequest.URL}); strings.HasPrefix(pattern,
			method) {
			allowedMethods = append(allowedMethods, method)
		}
	}
	if allowed := strings.Join(allowedMethods, ", "); allowed != "" {
		writer.Header().Set("Allow", allowed)
		writeProblem(writer, newProblem(http.StatusMethodNotAllowed, "path %.200q has no method %.20s: use %s",
			httpRequest.URL.Path, httpRequest.Method, allowed))
		return
	}
	writeProblem(writer, newProblem(http.StatusNotFound, "path %.200q does not exist: see %s%s.json", httpRequest.URL.Path,
		api.BasePath, openAPIPath))
}

// addMonitoringRoutes repeats the node's monitoring routes on the API port, for load balancers.
// Beyond loopback, /metrics needs a token.
func (r *router) addMonitoringRoutes() {
	monitoring := http.NewServeMux()
	r.env.RegisterMonitoringRoutes(monitoring)
	r.mux.Handle("/healthz", monitoring)
	r.mux.Handle("/readyz", monitoring)
	declaration := &route{method: http.MethodGet, path: "/metrics", role: auth.RoleViewer, needsAllSites: true}
	r.mux.HandleFunc(declaration.path, func(writer http.ResponseWriter, httpRequest *http.Request) {
		if !IsLoopback(r.config.APIListen) {
			if err := r.authorizer.authorizeCall(&request{Context: httpRequest.Context(), route: declaration,
				httpRequest: httpRequest}); err != nil {
				writeProblem(writer, convertError(err))
				return
			}
		}
		monitoring.ServeHTTP(writer, httpRequest)
	})
}
