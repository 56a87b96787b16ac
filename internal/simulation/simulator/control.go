package simulator

import (
	"cmp"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"strconv"

	"github.com/faircam/faircam/internal/base/clock"
)

const maxControlBodySize = 128 << 20

type faultRequest struct {
	Fault
	Cameras []string `json:"cameras"`
}

type resetRequest struct {
	Seed uint64 `json:"seed"`
}

type resetResponse struct {
	LogCursor uint64 `json:"log_cursor"`
}

type timeResponse struct {
	Time clock.Time `json:"time"`
}

// listenControl opens the control port. It refuses a non-loopback address without a token.
func listenControl(address, token string) (net.Listener, error) {
	resolved, err := net.ResolveTCPAddr("tcp", address)
	if err != nil {
		return nil, fmt.Errorf("control address is %q: use HOST:PORT: %w", address, err)
	}
	if token == "" && !resolved.IP.IsLoopback() {
		return nil, fmt.Errorf("control address %q is not loopback: set a token with FAIRCAM_SIMULATOR_TOKEN", address)
	}
	listener, err := net.Listen("tcp", resolved.String())
	if err != nil {
		return nil, fmt.Errorf("open the simulator's control address: %w", err)
	}
	return listener, nil
}

func (s *Simulator) newControlHandler() http.Handler {
	mux := http.NewServeMux()
	addRoute(mux, "GET /v1/status", func(*http.Request, struct{}) (any, error) {
		return s.GetStatus(), nil
	})
	addRoute(mux, "GET /v1/time", func(*http.Request, struct{}) (any, error) {
		return timeResponse{Time: s.Now()}, nil
	})
	addRoute(mux, "GET /v1/cameras", func(request *http.Request, _ struct{}) (any, error) {
		return s.describeCameras(s.listCameras(), getRequestHost(request)), nil
	})
	addRoute(mux, "POST /v1/cameras", func(request *http.Request, configs []CameraConfig) (any, error) {
		cameras, err := s.putCameras(configs)
		return s.describeCameras(cameras, getRequestHost(request)), err
	})
	addRoute(mux, "POST /v1/faults", func(_ *http.Request, body faultRequest) (any, error) {
		return s.InjectFault(body.Fault, body.Cameras...)
	})
	addRoute(mux, "POST /v1/reset", func(_ *http.Request, body resetRequest) (any, error) {
		return resetResponse{LogCursor: s.Reset(body.Seed)}, nil
	})
	addRoute(mux, "GET /v1/log", func(request *http.Request, _ struct{}) (any, error) {
		cursorText := cmp.Or(request.URL.Query().Get("cursor"), "0")
		cursor, err := strconv.ParseUint(cursorText, 10, 64)
		if err != nil {
			return nil, fmt.Errorf("cursor is %q: use 0 or the next_cursor of the previous page", cursorText)
		}
		return s.ReadLog(cursor)
	})
	return http.NewCrossOriginProtection().Handler(requireToken(s.options.ControlToken, mux))
}

// requireToken checks the bearer token. Without a token it requires a loopback Host header, so that
// a web page cannot reach the API through DNS rebinding.
func requireToken(token string, next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		host := getRequestHost(request)
		allowed := host == "localhost" || net.ParseIP(host).IsLoopback()
		if token != "" {
			allowed = isEqualSecret(request.Header.Get("Authorization"), "Bearer "+token)
		}
		if !allowed {
			http.Error(writer,
				"send the simulator's token as Authorization: Bearer TOKEN, or use a loopback host if it has none",
				http.StatusUnauthorized)
			return
		}
		next.ServeHTTP(writer, request)
	})
}

func getRequestHost(request *http.Request) string {
	return (&url.URL{Host: request.Host}).Hostname()
}

// addRoute registers a JSON handler. The body of a POST request is decoded into Body.
func addRoute[Body any](mux *http.ServeMux, pattern string, handle func(*http.Request, Body) (any, error)) {
	mux.HandleFunc(pattern, func(writer http.ResponseWriter, request *http.Request) {
		var body Body
		if request.Method == http.MethodPost {
			decoder := json.NewDecoder(http.MaxBytesReader(writer, request.Body, maxControlBodySize))
			decoder.DisallowUnknownFields()
			if err := decoder.Decode(&body); err != nil {
				http.Error(writer, "invalid request body: "+err.Error(), http.StatusBadRequest)
				return
			}
		}
		result, err := handle(request, body)
		if err != nil {
			http.Error(writer, err.Error(), http.StatusBadRequest)
			return
		}
		writer.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(writer).Encode(result) // An error means that the client disconnected.
	})
}
