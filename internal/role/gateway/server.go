package gateway

import (
	"context"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"
	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"
	"golang.org/x/time/rate"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/cluster/node"
	"github.com/faircam/faircam/internal/role/gateway/auth"
	"github.com/faircam/faircam/internal/role/gateway/live"
	"github.com/faircam/faircam/internal/role/gateway/monitor"
	"github.com/faircam/faircam/internal/role/gateway/video"
	"github.com/faircam/faircam/internal/role/gateway/window"
	"github.com/faircam/faircam/web"
)

const (
	openAPIPath      = "/openapi"
	bearerSchemeName = "bearer"
)

// routeGroups lists the functions that register routes. Each has a file of its own.
var routeGroups = []func(*server){
	(*server).addCameraRoutes,
	(*server).addAdmissionRoutes,
	(*server).addProbeRoutes,
	(*server).addZoneRoutes,
	(*server).addSiteRoutes,
	(*server).addSegmentRoutes,
	(*server).addGapRoutes,
	(*server).addVideoRoutes,
	(*server).addHLSRoutes,
	(*server).addLiveRoutes,
	(*server).addCaseRoutes,
	(*server).addLinkRoutes,
	(*server).addHoldRoutes,
	(*server).addRetentionRoutes,
	(*server).addEvidenceRoutes,
	(*server).addAlertRoutes,
	(*server).addAlertClipRoutes,
	(*server).addUnreachableVideoRoutes,
	(*server).addEventRoutes,
	(*server).addStatusRoutes,
	(*server).addNodeRoutes,
	(*server).addRevocationRoutes,
	(*server).addSessionRoutes,
	(*server).addLayoutRoutes,
	(*server).addUserRoutes,
	(*server).addTokenRoutes,
	(*server).addAuditRoutes,
	(*server).addOutputRoutes,
}

// server handles the HTTP requests of one gateway.
type server struct {
	dependencies
	env    *node.Env
	config Config
	// backgroundTasks run until the gateway stops. A route group may add its own.
	backgroundTasks []func(context.Context)
	// stopping is closed when the gateway stops, which ends the event streams.
	stopping <-chan struct{}

	mux         *http.ServeMux
	api         huma.API
	crossOrigin *http.CrossOriginProtection

	auth       *auth.Service
	cookieName string
	auditor    *auditor
	cameras    *monitor.Cameras
	monitor    *monitor.Cluster
	library    *video.Library
	relays     *live.Relays
	// rtspAddress has an empty Host without --rtsp-listen.
	rtspAddress    url.URL
	alertCache     *alertCache
	servedVersions *lru.Cache[versionKey, string] // ETags of video.mp4

	requestSlots    *slotLimit
	videoSlots      *slotLimit
	eventSlots      *slotLimit
	listSlots       *slotLimit
	sendWindow      *window.Sender
	viewSyncLimiter *rate.Limiter
	viewSyncs       singleflight.Group
	bodySlots       bodySlots
	listBudget      *semaphore.Weighted
	// gapEventBudget bounds the runs whose gap events are in memory. It is separate from listBudget, because a timeline
	// needs both and could otherwise deadlock.
	gapEventBudget *semaphore.Weighted
	encodedEvents  eventCache

	responseSeconds  *prometheus.HistogramVec
	errorLogThrottle rate.Sometimes
}

func newServer(env *node.Env, config Config, services dependencies) (*server, error) {
	authService, err := auth.NewService(auth.Options{
		Documents: controlDocuments{services.control}, ClusterSecret: env.Credentials.SigningKey,
		BootstrapTokenHash: env.Credentials.AdminTokenHash, Now: func() time.Time { return env.Clock.Now().Std() },
	})
	if err != nil {
		return nil, err
	}
	s := &server{
		dependencies: services, env: env, config: config,
		mux: http.NewServeMux(), crossOrigin: http.NewCrossOriginProtection(),
		auth: authService, cookieName: authService.GetCookieName(),
		auditor:         newAuditor(env, services.publisher),
		cameras:         monitor.NewCameras(services.control, env.Clock, env.Client),
		library:         video.NewLibrary(services.reader, int64(config.PlaybackCache), env.Metrics),
		alertCache:      newAlertCache(services.events, env.Clock),
		requestSlots:    newSlotLimit(env.Metrics, "request", config.APIMaxConnections),
		videoSlots:      newSlotLimit(env.Metrics, "video", config.MaxVideoStreams),
		eventSlots:      newSlotLimit(env.Metrics, "event", config.MaxEventStreams),
		listSlots:       newSlotLimit(env.Metrics, "list", maxShortListItemCount/itemsPerListSlot),
		sendWindow:      window.NewSender(),
		viewSyncLimiter: rate.NewLimiter(maxViewSyncsPerSecond, maxViewSyncsPerSecond),
		bodySlots:       newBodySlots(),
		listBudget:      semaphore.NewWeighted(maxListedItemCount),
		gapEventBudget:  semaphore.NewWeighted(maxListedItemCount),
		responseSeconds: promauto.With(env.Metrics).NewHistogramVec(prometheus.HistogramOpts{
			Name: "faircam_gateway_response_seconds", Help: "Time from an API request to its response header.",
		}, []string{"operation", "status"}),
		errorLogThrottle: rate.Sometimes{Interval: time.Second},
	}
	s.servedVersions, _ = lru.New[versionKey, string](servedVersionCount) // fails only for a size below 1
	s.monitor = monitor.NewCluster(services.control, env.Clock, s.broadcastHealth)
	s.backgroundTasks = append(s.backgroundTasks, s.monitor.Run, s.auditRetentionFlags, s.viewCheck.Run,
		s.announceUnrecorded)
	env.Metrics.MustRegister(monitor.NewCollector(s.monitor, s.cameras))
	s.api = humago.NewWithPrefix(s.mux, api.BasePath, newAPIConfig())
	for _, addRoutes := range routeGroups {
		addRoutes(s)
	}
	s.mux.HandleFunc("/api/", s.serveUnknownRoute)
	s.mux.Handle("/", web.NewHandler())
	s.addMonitoringRoutes()
	return s, s.openRTSPListener()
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
func (s *server) ServeHTTP(output http.ResponseWriter, httpRequest *http.Request) {
	writer := newResponseWriter(output, s.config.APIWriteTimeout)
	defer writer.extendDeadline() // for the bytes that net/http sends after the handler
	header := writer.Header()
	header.Set("Cache-Control", "no-store")
	header.Set("X-Content-Type-Options", "nosniff")
	header.Set("Referrer-Policy", "same-origin")
	if err := s.crossOrigin.Check(httpRequest); err != nil {
		writeProblem(writer,
			newProblem(http.StatusForbidden, "%v: call the API from the console's own origin or outside a browser", err))
		return
	}
	applyForwardedAddress(httpRequest, s.config.APITrustedProxies)
	// HTTP/2 carries many requests on one connection, so the limit on connections does not bound them.
	client := clientKey{address: (&request{httpRequest: httpRequest}).getClientAddress()}
	if !s.requestSlots.acquireSlot(client) {
		writeProblem(writer, newProblem(http.StatusServiceUnavailable,
			"this gateway runs at most %d requests, and three quarters of them for one address: retry, use another gateway "+
				"or raise --api-max-connections",
			s.config.APIMaxConnections))
		return
	}
	defer s.requestSlots.releaseSlot(client)
	s.mux.ServeHTTP(writer, prepareBody(writer, httpRequest))
}

func (s *server) serveUnknownRoute(writer http.ResponseWriter, httpRequest *http.Request) {
	var allowedMethods []string
	for _, method := range []string{http.MethodGet, http.MethodPut, http.MethodPost, http.MethodDelete} {
		if _, pattern := s.mux.Handler(&http.Request{Method: method, URL: httpRequest.URL}); strings.HasPrefix(pattern,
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
func (s *server) addMonitoringRoutes() {
	monitoring := http.NewServeMux()
	s.env.RegisterMonitoringRoutes(monitoring)
	s.mux.Handle("/healthz", monitoring)
	s.mux.Handle("/readyz", monitoring)
	declaration := &route{method: http.MethodGet, path: "/metrics", role: auth.RoleViewer, needsAllSites: true}
	s.mux.HandleFunc(declaration.path, func(writer http.ResponseWriter, httpRequest *http.Request) {
		if !IsLoopback(s.config.APIListen) {
			if err := s.authorizeCall(&request{Context: httpRequest.Context(), route: declaration,
				httpRequest: httpRequest}); err != nil {
				writeProblem(writer, convertError(err))
				return
			}
		}
		monitoring.ServeHTTP(writer, httpRequest)
	})
}
