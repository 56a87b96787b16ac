// Package cell serves a cell's side of the protocol in package federation. Nothing else in a cell waits for it.
package cell

import (
	"context"
	"io"
	"net/http"
	"strconv"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/cluster/node"
	"github.com/faircam/faircam/internal/eventlog/feed"
	"github.com/faircam/faircam/internal/eventlog/publisher"
	"github.com/faircam/faircam/internal/role/gateway/auth"
	"github.com/faircam/faircam/internal/role/gateway/federation"
)

const (
	// addressKind has a gateway's name as its key, and its Options.Address as its value.
	addressKind = "hub_address/1"

	accessCheckInterval     = 250 * time.Millisecond
	maxEnrollmentsPerSecond = 10
	// maxRequestSize bounds the requests that have no events.
	maxRequestSize     = 64 << 10
	requestReadTimeout = 30 * time.Second
)

// Options is what a Service needs from its gateway.
type Options struct {
	Env       *node.Env
	Control   *controlclient.Client
	Feed      *feed.Feed
	Publisher *publisher.Publisher
	Auth      *auth.Service
	// Address is where a hub reaches the Service.
	Address string
	// ListCameras returns the view's cameras, ordered by ID.
	ListCameras func() []*cluster.Camera
	GetStatus   func() api.Status
	// GetCoverage can wait for capture nodes.
	GetCoverage func() api.Coverage
	// GetOrigin returns the origin of an event that may have none.
	GetOrigin func(*cluster.Event) cluster.EventOrigin
	// ServeAPI serves a call of the public API that the hub has forwarded.
	ServeAPI   func(http.ResponseWriter, *http.Request, federation.Caller)
	WriteError func(http.ResponseWriter, error)
}

// Service is the http.Handler that a hub calls on one gateway of a cell.
type Service struct {
	options           Options
	env               *node.Env
	control           *controlclient.Client
	name              string
	cursorPrefix      string
	mux               *http.ServeMux
	enrollmentLimiter *rate.Limiter
	// lifetime ends with Run.
	lifetime context.Context
	stop     context.CancelFunc

	mutex     sync.Mutex
	hub       enrolledHub
	directory directory
	coverage  coverage
}

// handler returns an error only before the first byte of its reply.
type handler func(http.ResponseWriter, *http.Request) error

// NewService returns the service of a gateway whose credentials are a cell's.
func NewService(options Options) *Service {
	root := options.Env.Credentials.RootCertificate
	s := &Service{
		options: options, env: options.Env, control: options.Control, name: options.Env.Credentials.GetCellName(),
		cursorPrefix: federation.GetCursorPrefix(root), mux: http.NewServeMux(),
		enrollmentLimiter: rate.NewLimiter(maxEnrollmentsPerSecond, maxEnrollmentsPerSecond),
	}
	s.lifetime, s.stop = context.WithCancel(context.Background())
	node.RegisterFault(s.env, AlertFault, s.publishOldAlerts)
	for pattern, serve := range map[string]handler{
		"POST " + federation.EnrollPath:      s.serveEnrollment,
		"POST " + federation.SummaryPath:     s.requireHub(s.serveSummary),
		"POST " + federation.FollowPath:      s.requireHub(s.serveEvents),
		"POST " + federation.UpdatePath:      s.requireHub(s.storeUpdates),
		"POST " + federation.UsersPath:       s.requireHub(s.storeUsers),
		"POST " + federation.RevocationsPath: s.requireHub(s.serveRevocations),
		api.BasePath + "/":                   s.requireHub(s.serveForwardedCall),
	} {
		s.mux.HandleFunc(pattern, func(writer http.ResponseWriter, request *http.Request) {
			if err := serve(writer, request); err != nil {
				options.WriteError(writer, err)
			}
		})
	}
	return s
}

// ServeHTTP implements http.Handler.
func (s *Service) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	writer.Header().Set(federation.TimeHeader, strconv.FormatInt(int64(s.env.Clock.Now()), 10))
	s.mux.ServeHTTP(writer, request)
}

// Run applies revocations to running calls, tells the cell's other gateways this one's address and updates the summary,
// until ctx ends. It then ends all calls.
func (s *Service) Run(ctx context.Context) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer s.stop()
	tasks.Go(func() {
		for isRunning := true; isRunning; isRunning = concurrency.Sleep(ctx, time.Second) {
			name := s.env.Config.Name
			if stored, revision := federation.LoadDocument[string](s.control, addressKind, name); stored != s.options.Address {
				_, _ = federation.StoreDocument(ctx, s.control, addressKind, name, s.options.Address, revision) // It is repeated.
			}
		}
	})
	tasks.Go(func() { s.runCoverageUpdates(ctx) })
	for concurrency.Sleep(ctx, accessCheckInterval) {
		s.getEnrolledHub()
	}
}

// listAddresses returns this gateway's address, and then those of the others.
func (s *Service) listAddresses() []string {
	addresses := []string{s.options.Address}
	for _, gateway := range s.control.ListNodes(cluster.RoleGateway) {
		address, _ := federation.LoadDocument[string](s.control, addressKind, gateway.Name)
		if address != "" && gateway.Name != s.env.Config.Name && gateway.State != cluster.NodeRemoved {
			addresses = append(addresses, address)
		}
	}
	return addresses[:min(len(addresses), federation.MaxAddressCount)]
}

func (s *Service) serveForwardedCall(writer http.ResponseWriter, request *http.Request) error {
	caller, isValid := federation.GetHeader[federation.Caller](request.Header, federation.CallerHeader)
	if !isValid {
		return api.NewProblem(http.StatusBadRequest, "the header %s is missing or invalid", federation.CallerHeader)
	}
	s.options.ServeAPI(writer, request, caller)
	return nil
}

// readRequest reads the whole body, after which net/http notices a closed connection.
func readRequest[Message any](writer http.ResponseWriter, request *http.Request, maxSize int64) (Message, error) {
	controller := http.NewResponseController(writer)
	_ = controller.SetReadDeadline(time.Now().Add(requestReadTimeout)) // It fails only on a closed connection.
	body := http.MaxBytesReader(writer, request.Body, maxSize)
	message, err := federation.ReadMessage[Message](body)
	if err == nil {
		_, err = io.Copy(io.Discard, body)
	}
	if err != nil {
		return message, api.NewProblem(http.StatusBadRequest, "the body is no message of %s: %v", request.URL.Path, err)
	}
	return message, controller.SetReadDeadline(time.Time{})
}

func writeReply(writer http.ResponseWriter, message any) error {
	_, _ = writer.Write(federation.EncodeMessage(message)) // After an error the hub has gone.
	return nil
}
