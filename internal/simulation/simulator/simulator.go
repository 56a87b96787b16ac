package simulator

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/faircam/faircam/internal/base/bufferpool"
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/simulation/content"
)

const maintenanceInterval = 100 * time.Millisecond

// Simulator is a running RTSP server. Its methods are safe for concurrent use.
type Simulator struct {
	options       Options
	startedAt     time.Time
	address       *net.TCPAddr
	certificate   certificate
	controlServer *http.Server
	controlURL    string
	onvifAddress  string
	ctx           context.Context
	cancel        context.CancelFunc
	goroutines    sync.WaitGroup

	log           entryLog
	lateness      latenessTracker
	counters      counters
	lastSessionID atomic.Uint64
	errorLimiter  rate.Sometimes

	mutex         sync.RWMutex
	seed          uint64
	generator     *content.Generator
	cameras       []*camera
	cameraIndexes map[string]int
}

// Start opens the listeners and serves options.Cameras until Close.
func Start(options Options) (*Simulator, error) {
	s := &Simulator{options: options, startedAt: time.Now(), errorLimiter: rate.Sometimes{Interval: time.Second}}
	s.lateness.limit = cmp.Or(options.LatenessLimit, DefaultLatenessLimit)
	s.ctx, s.cancel = context.WithCancel(context.Background())
	s.Reset(options.Seed)
	if err := s.startServers(); err != nil {
		s.Close()
		return nil, err
	}
	s.goroutines.Go(s.runMaintenance)
	return s, nil
}

func (s *Simulator) startServers() (err error) {
	if s.certificate, err = generateCertificate(s.options); err != nil {
		return err
	}
	listener := s.options.Listener
	if listener == nil {
		if listener, err = net.Listen("tcp", cmp.Or(s.options.ListenAddress, "127.0.0.1:0")); err != nil {
			return fmt.Errorf("open the simulator's RTSP address: %w", err)
		}
	}
	s.address = listener.Addr().(*net.TCPAddr)
	// The cameras come first, so that a client that reconnects after a restart never gets a 404.
	if _, err := s.putCameras(s.options.Cameras); err != nil {
		listener.Close()
		return err
	}
	s.goroutines.Go(func() { s.acceptConnections(listener) })
	if err := s.startONVIF(); err != nil || s.options.ControlAddress == "" {
		return err
	}
	controlListener, err := listenControl(s.options.ControlAddress, s.options.ControlToken)
	if err != nil {
		return err
	}
	controlAddress := *controlListener.Addr().(*net.TCPAddr)
	if controlAddress.IP.IsUnspecified() {
		controlAddress.IP = net.IPv4(127, 0, 0, 1)
	}
	s.controlURL = "http://" + controlAddress.String()
	s.controlServer = &http.Server{
		Handler: s.newControlHandler(), ReadTimeout: clientTimeout, IdleTimeout: 10 * time.Minute,
	}
	s.goroutines.Go(func() {
		if err := s.controlServer.Serve(controlListener); s.ctx.Err() == nil {
			s.logError("serve the control API", err)
		}
	})
	return nil
}

// Close stops the simulator and waits for its goroutines.
func (s *Simulator) Close() {
	s.cancel()
	if s.controlServer != nil {
		s.controlServer.Close()
	}
	s.goroutines.Wait()
}

// GetAddress returns the bound RTSP address. Pass it as ListenAddress after a restart.
func (s *Simulator) GetAddress() string { return s.address.String() }

// GetControlURL returns the base URL of the control API, or "" if it is disabled.
func (s *Simulator) GetControlURL() string { return s.controlURL }

// Now returns the time on the simulator's clock: the wall time of its start plus monotonic time.
func (s *Simulator) Now() clock.Time {
	return clock.Time(s.startedAt.UnixNano()).Add(time.Since(s.startedAt))
}

func (s *Simulator) logError(operation string, err error) {
	s.counters.errors.Add(1)
	s.errorLimiter.Do(func() { slog.Warn("simulator operation failed", "operation", operation, "error", err) })
}

// acceptConnections serves listener, and closes it when the simulator closes.
func (s *Simulator) acceptConnections(listener net.Listener) {
	s.goroutines.Go(func() {
		<-s.ctx.Done()
		listener.Close()
	})
	for s.ctx.Err() == nil {
		socket, err := listener.Accept()
		if err == nil {
			s.counters.connectionsAccepted.Add(1)
			s.goroutines.Go(func() { s.serveConnection(socket) })
		} else if s.ctx.Err() == nil {
			s.logError("accept an RTSP connection", err)
			time.Sleep(maintenanceInterval)
		}
	}
}

// runMaintenance schedules the random intrusions, logs lateness and trims the buffer pool.
func (s *Simulator) runMaintenance() {
	ticker := time.NewTicker(maintenanceInterval)
	defer ticker.Stop()
	trims := time.Tick(poolTrimInterval)
	for {
		select {
		case <-s.ctx.Done():
			return
		case <-trims:
			bufferpool.DropIdleBuffers()
		case <-ticker.C:
		}
		now := s.Now()
		s.mutex.RLock()
		for _, candidate := range s.cameras {
			candidate.scheduleRandomIntrusion(now, 3*maintenanceInterval)
		}
		s.mutex.RUnlock()
		if interval := s.lateness.takeInterval(); interval.End != 0 {
			s.log.appendEntry(Entry{Type: EntryBehind, Start: interval.Start, End: interval.End})
		}
	}
}
