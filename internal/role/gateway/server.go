package gateway

import (
	"context"
	"net/http"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/cluster/node"
	"github.com/faircam/faircam/internal/role/gateway/auth"
	"github.com/faircam/faircam/internal/role/gateway/federation"
	"github.com/faircam/faircam/internal/role/gateway/federation/cell"
	"github.com/faircam/faircam/internal/role/gateway/federation/hub"
	"github.com/faircam/faircam/internal/role/gateway/monitor"
	"github.com/faircam/faircam/internal/role/gateway/output"
	"github.com/faircam/faircam/internal/role/gateway/sso"
	"github.com/faircam/faircam/internal/role/gateway/video"
	"github.com/faircam/faircam/internal/role/gateway/window"
)

// server holds the parts of one gateway. It only connects them: each part names what it depends on.
type server struct {
	dependencies
	env    *node.Env
	config Config
	// backgroundTasks run until the gateway stops.
	backgroundTasks []func(context.Context)

	// The parts that all services share.
	auth        *auth.Service
	provider    *sso.Provider
	cameras     *monitor.Cameras
	directory   *cameraDirectory
	view        *viewGuard
	authorizer  *authorizer
	auditor     *auditor
	lists       *listLimiter
	streams     *streamSender
	eventReader *eventReader
	router      *router
	hub         *hub.Service
	proxy       *cellProxy

	alerts    *alertService
	eventFeed *feedService

	recordings *recordingIndex
	playback   *playbackService
	live       *liveService

	monitor     *monitor.Cluster
	cameraAdmin *cameraService
}

func newServer(env *node.Env, config Config, services dependencies) (*server, error) {
	s := &server{dependencies: services, env: env, config: config}
	if err := s.buildRouter(); err != nil {
		return nil, err
	}
	s.buildAlerts()
	s.buildRecordings()
	s.buildAdministration()
	s.buildAnnouncer()
	s.buildReports()
	if err := s.buildCells(); err != nil {
		return nil, err
	}
	serveRTSP, err := s.live.openRTSPListener()
	s.backgroundTasks = append(s.backgroundTasks, serveRTSP)
	return s, err
}

// buildRouter builds the router and the other parts that all services share.
func (s *server) buildRouter() (err error) {
	env := s.env
	if s.auth, err = auth.NewService(auth.Options{
		Documents: controlDocuments{s.control}, ClusterSecret: env.Credentials.SigningKey,
		BootstrapTokenHash: env.Credentials.AdminTokenHash, Now: func() time.Time { return env.Clock.Now().Std() },
	}); err != nil {
		return err
	}
	if s.provider, err = sso.NewProvider(s.config.SingleSignOn); err != nil {
		return err
	}
	s.cameras = monitor.NewCameras(s.control, env.Clock, env.Client)
	s.hub = hub.NewService(hub.Options{
		Env: env, Control: s.control, Feed: s.feed, Publisher: s.publisher, Auth: s.auth, BacklogRate: s.config.CellBacklogRate,
	})
	s.directory = &cameraDirectory{control: s.control, cameras: s.cameras, hub: s.hub, cellName: env.Credentials.GetCellName()}
	s.view = &viewGuard{
		control: s.control, viewCheck: s.viewCheck,
		viewSyncLimiter: rate.NewLimiter(maxViewSyncsPerSecond, maxViewSyncsPerSecond),
	}
	s.authorizer = &authorizer{
		auth: s.auth, cookieName: s.auth.GetCookieName(), control: s.control, events: s.events, view: s.view,
		viewCheck: s.viewCheck, directory: s.directory, hub: s.hub,
	}
	s.auditor = newAuditor(env, s.publisher)
	s.lists = &listLimiter{
		listSlots:  newSlotLimit(env.Metrics, "list", maxShortListItemCount/itemsPerListSlot),
		listBudget: semaphore.NewWeighted(maxListedItemCount),
	}
	s.streams = &streamSender{
		authorizer: s.authorizer, videoSlots: newSlotLimit(env.Metrics, "video", s.config.MaxVideoStreams),
		sendWindow: window.NewSender(), videoStreamMbps: s.config.VideoStreamMbps, stopping: make(chan struct{}),
	}
	s.eventReader = &eventReader{
		env: env, control: s.control, events: s.events, feed: s.feed, authorizer: s.authorizer, directory: s.directory,
		lists: s.lists,
	}
	s.proxy = &cellProxy{hub: s.hub, streams: s.streams, lists: s.lists}
	s.router = newRouter(env, s.config, s.authorizer, s.auditor, s.lists, s.proxy)
	s.backgroundTasks = append(s.backgroundTasks, s.viewCheck.Run)
	return nil
}

// buildAlerts builds the services that read the event log: alerts, the feed and the audit log.
func (s *server) buildAlerts() {
	s.alerts = &alertService{
		env: s.env, control: s.control, feed: s.feed, publisher: s.publisher, alertCache: newAlertCache(s.events, s.env.Clock),
		directory: s.directory, eventReader: s.eventReader, streams: s.streams, proxy: s.proxy,
	}
	s.alerts.addRoutes(s.router)
	s.eventFeed = &feedService{
		feed: s.feed, reader: s.reader, alerts: s.alerts, authorizer: s.authorizer, directory: s.directory, streams: s.streams,
		eventSlots: newSlotLimit(s.env.Metrics, "event", s.config.MaxEventStreams), phases: newPhaseMetrics(s.env), hub: s.hub,
	}
	if s.directory.cellName != "" {
		s.eventFeed.cursorPrefix = federation.GetCursorPrefix(s.env.Credentials.RootCertificate)
	}
	s.backgroundTasks = append(s.backgroundTasks, func(ctx context.Context) { s.eventFeed.phases.observeAlerts(ctx, s.feed) })
	s.eventFeed.addRoutes(s.router)
	(&auditService{directory: s.directory, eventReader: s.eventReader, hub: s.hub}).addRoutes(s.router)
}

// buildRecordings builds the services that read video.
func (s *server) buildRecordings() {
	library := video.NewLibrary(s.reader, int64(s.config.PlaybackCache), s.env.Metrics)
	s.recordings = &recordingIndex{
		env: s.env, control: s.control, reader: s.reader, feed: s.feed, cameras: s.cameras, eventReader: s.eventReader,
		gapEventBudget: semaphore.NewWeighted(maxListedItemCount),
	}
	(&timelineService{
		env: s.env, control: s.control, reader: s.reader, library: library, lists: s.lists, directory: s.directory,
		recordings: s.recordings, alerts: s.alerts,
	}).addRoutes(s.router)
	newActivityService(s.env, s.control, s.streams).addRoutes(s.router)
	s.live = &liveService{
		env: s.env, config: s.config, control: s.control, relays: newLiveRelays(s.env, s.control, s.hub),
		directory: s.directory, hub: s.hub, authorizer: s.authorizer,
		auditor: s.auditor, streams: s.streams, requestSlots: s.router.requestSlots,
	}
	s.live.addRoutes(s.router)
	servedVersions, _ := lru.New[versionKey, string](servedVersionCount) // fails only for a size below 1
	s.playback = &playbackService{
		env: s.env, control: s.control, reader: s.reader, library: library, auth: s.auth, authorizer: s.authorizer,
		auditor: s.auditor, streams: s.streams, eventReader: s.eventReader, recordings: s.recordings, alerts: s.alerts,
		live: s.live, servedVersions: servedVersions, proxy: s.proxy, maskingSlots: make(chan struct{}, s.config.MaxMaskedExports),
	}
	s.playback.addRoutes(s.router)
	s.playback.addArchiveRoutes(s.router)
	s.playback.addBatchRoutes(s.router)
	(&holdService{
		env: s.env, control: s.control, reader: s.reader, cameras: s.cameras, authorizer: s.authorizer, auditor: s.auditor,
		lists: s.lists, proxy: s.proxy,
	}).addRoutes(s.router)
}

// buildAdministration builds the services that change the control state.
func (s *server) buildAdministration() {
	s.monitor = monitor.NewCluster(s.control, s.env.Clock, s.eventFeed.broadcastHealth)
	s.env.Metrics.MustRegister(monitor.NewCollector(s.monitor, s.cameras))
	s.cameraAdmin = &cameraService{
		env: s.env, control: s.control, reader: s.reader, cameras: s.cameras, auth: s.auth, authorizer: s.authorizer,
		auditor: s.auditor, viewCheck: s.viewCheck, directory: s.directory, lists: s.lists,
		schemas: s.router.api.OpenAPI().Components.Schemas, proxy: s.proxy,
	}
	s.cameraAdmin.addRoutes(s.router)
	(&clusterService{
		env: s.env, control: s.control, cameras: s.cameras, monitor: s.monitor, authorizer: s.authorizer, directory: s.directory,
		proxy: s.proxy,
	}).addRoutes(s.router)
	(&modelService{control: s.control, client: s.env.Client}).addRoutes(s.router)
	(&accountService{
		env: s.env, control: s.control, auth: s.auth, cookieName: s.auth.GetCookieName(), authorizer: s.authorizer,
		view: s.view, directory: s.directory, lists: s.lists, hub: s.hub, provider: s.provider,
	}).addRoutes(s.router)
	outputs := output.NewService(output.Options{
		Environment: s.env.GetEventEnvironment(), Feed: s.feed, Events: s.events, Publisher: s.publisher,
		EncodeData: s.eventFeed.encodeEventData, GetSite: s.directory.getEventSite,
	}, s.control)
	outputRoutes{service: outputs, checkSites: s.directory.checkGrantSites}.addRoutes(s.router)
	s.monitor.AddWarningSource(outputs.ListWarnings)
	s.backgroundTasks = append(s.backgroundTasks, s.monitor.Run, outputs.Run,
		func(ctx context.Context) { s.alerts.resolveSilencedAlerts(ctx, outputs) })
}

func (s *server) buildAnnouncer() {
	events := &announcer{
		control: s.control, publisher: s.publisher, viewCheck: s.viewCheck, cameras: s.cameras, eventFeed: s.eventFeed,
		gaps: newOwnerlessGapAnnouncer(s.recordings, s.publisher),
	}
	s.backgroundTasks = append(s.backgroundTasks, events.auditRetentionFlags, events.announceUnrecorded)
}

// buildCells builds the links of a hub and, in a cell, the service that its hub calls.
func (s *server) buildCells() error {
	routes := &cellService{control: s.control, hub: s.hub}
	routes.addRoutes(s.router)
	s.monitor.SetCells(s.hub)
	s.backgroundTasks = append(s.backgroundTasks, s.hub.Run)
	if s.directory.cellName == "" {
		return nil
	}
	listener, address, err := openHubListener(s.env, s.config)
	if err != nil {
		return err
	}
	routes.ownCell = cell.NewService(cell.Options{
		Env: s.env, Control: s.control, Feed: s.feed, Publisher: s.publisher, Auth: s.auth, Address: address,
		ListCameras: s.cameras.List,
		GetStatus:   s.monitor.GetStatus, GetOrigin: s.directory.getEventOrigin,
		GetCoverage: func() api.Coverage { return s.cameras.GetCoverage(auth.Grant{}.HasSite) },
		ServeAPI:    s.router.serveForwardedCall,
		WriteError:  func(writer http.ResponseWriter, err error) { writeProblem(writer, convertError(err)) },
	})
	slots := newSlotLimit(s.env.Metrics, "hub_connection", s.config.APIMaxConnections)
	s.backgroundTasks = append(s.backgroundTasks, routes.ownCell.Run, func(ctx context.Context) {
		if err := serveHTTP(ctx, s.env, listener, routes.ownCell, slots); err != nil {
			s.env.Logger.Error("the hub's listener has failed: restart this gateway", "error", err)
		}
	})
	return nil
}
