package device

import (
	"bufio"
	"context"
	"encoding/base64"
	"fmt"
	"net"
	"net/textproto"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/role/capture/rtsp"
	"github.com/faircam/faircam/internal/testutil/memorynet"
)

const testPassword = "secret"

// recorder is a device with any number of channels, and the capture nodes that receive it.
type recorder struct {
	t        *testing.T
	listener net.Listener
	group    sync.WaitGroup
	nodes    []*Registry

	sessionLimit int
	// describeDuration is the time for each DESCRIBE, which are served in turn even if their client has left.
	describeDuration time.Duration
	// queuesEveryRequest does the same with OPTIONS and SETUP.
	queuesEveryRequest bool
	// statuses has the answer to DESCRIBE for some paths.
	statuses  map[string]int
	isOffline atomic.Bool
	// extraRelayTicks delays the exchange of counts. The other options apply to the streams that are added afterwards.
	extraRelayTicks   int
	hasNewCredentials bool
	declaredLimit     int
	// closesAtLimit refuses a session without a status.
	closesAtLimit bool

	mutex                          sync.Mutex
	queueEnd                       time.Time
	sessionCount, failedLoginCount int
	receiving                      map[string]bool
	yieldCount                     int
	unreachableCount               int // dials that ended with cluster.CauseCameraUnreachable
}

func (r *recorder) start(t *testing.T, nodeCount int) {
	r.t, r.listener, r.receiving = t, memorynet.Listen(), map[string]bool{}
	for range nodeCount {
		r.nodes = append(r.nodes, &Registry{})
	}
	t.Cleanup(func() {
		_ = r.listener.Close()
		r.group.Wait()
	})
	r.group.Go(func() {
		for conn, err := r.listener.Accept(); err == nil; conn, err = r.listener.Accept() {
			r.group.Go(func() { r.serveConnection(conn) })
		}
	})
	r.group.Go(r.relayContentions)
}

// relayContentions stands for the control leader.
func (r *recorder) relayContentions() {
	for inTransit := make([]cluster.DeviceContentions, 1+r.extraRelayTicks); concurrency.Sleep(r.t.Context(), 100*time.Millisecond); {
		totals := cluster.DeviceContentions{}
		for _, node := range r.nodes {
			for key, own := range node.ExchangeContentions(inTransit[0]) {
				totals[key] = totals[key].Add(own)
			}
		}
		inTransit = append(inTransit[1:], totals)
	}
}

func (r *recorder) runLocked(action func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	action()
}

func (r *recorder) serveConnection(conn net.Conn) {
	defer conn.Close()
	input := textproto.NewReader(bufio.NewReader(conn))
	for {
		line, _ := input.ReadLine()
		header, err := input.ReadMIMEHeader()
		fields := strings.Fields(line)
		if err != nil || fields[0] == "TEARDOWN" {
			return
		}
		status, body := 200, ""
		if fields[0] == "DESCRIBE" || r.queuesEveryRequest {
			r.waitInQueue()
		}
		switch fields[0] {
		case "DESCRIBE":
			status, body = r.describeStream(strings.SplitN(fields[1], "/", 4)[3], header.Get("Authorization"))
		case "SETUP":
			r.runLocked(func() {
				if r.sessionCount++; r.sessionLimit > 0 && r.sessionCount > r.sessionLimit {
					r.sessionCount, status = r.sessionCount-1, 453
				}
			})
			if status == 453 && r.closesAtLimit {
				return
			} else if status == 200 {
				defer r.runLocked(func() { r.sessionCount-- })
			}
		}
		_, _ = fmt.Fprintf(conn, "RTSP/1.0 %d X\r\nCSeq: %s\r\nWWW-Authenticate: Basic realm=r\r\nContent-Length: %d\r\n\r\n%s",
			status, header.Get("CSeq"), len(body), body)
	}
}

func (r *recorder) waitInQueue() {
	r.mutex.Lock()
	delay := max(time.Until(r.queueEnd), 0) + r.describeDuration
	r.queueEnd = time.Now().Add(delay)
	r.mutex.Unlock()
	concurrency.Sleep(r.t.Context(), delay+time.Millisecond)
}

func (r *recorder) describeStream(path, authorization string) (status int, body string) {
	isAccepted := authorization == "Basic "+base64.StdEncoding.EncodeToString([]byte("user:"+testPassword))
	if authorization != "" && !isAccepted {
		r.runLocked(func() { r.failedLoginCount++ })
	}
	switch {
	case !isAccepted:
		return 401, ""
	case r.statuses[path] != 0:
		return r.statuses[path], ""
	}
	return 200, "v=0\r\nm=video 0 RTP/AVP 96\r\na=rtpmap:96 H264/90000\r\n"
}

// addStream dials as a pipeline does, and holds each session until it must yield.
func (r *recorder) addStream(nodeIndex int, camera, name string, rank Rank, password string) *Stream {
	path, ctx := camera+"/"+name, r.t.Context()
	options := rtsp.Options{
		URL: fmt.Sprintf("rtsp://%s/%s", r.listener.Addr(), path), Username: "user", Password: password,
		DialSocket: func(ctx context.Context, address string) (rtsp.Socket, error) {
			if r.isOffline.Load() {
				return nil, syscall.ECONNREFUSED
			}
			return memorynet.DialSocket(ctx, address)
		},
	}
	limit := DeclaredLimit{MaxSessions: r.declaredLimit}
	if rank < RankRequired {
		limit.PrecedingCount = 1
	}
	stream := r.nodes[nodeIndex%len(r.nodes)].OpenStream(StreamOptions{
		Address: r.listener.Addr().String(), Camera: camera, GetRank: func() Rank { return rank },
		ProbeSession:     func(ctx context.Context, _ rtsp.Budget) error { return rtsp.ProbeSession(ctx, options) },
		GetDeclaredLimit: func() DeclaredLimit { return limit },
	})
	stream.SetCredentials(options.Username, password, r.hasNewCredentials)
	options.Budget = stream
	r.group.Go(func() {
		defer stream.Close()
		client := rtsp.NewClient(options)
		defer client.Close()
		for ; ctx.Err() == nil; concurrency.Sleep(ctx, 400*time.Millisecond) {
			if err := stream.WaitForSession(ctx); err != nil {
				stream.EndAttempt(err)
				continue
			}
			session, err := client.Dial(ctx)
			if ctx.Err() == nil && err != nil && rtsp.GetCause(err) == cluster.CauseCameraUnreachable {
				r.runLocked(func() { r.unreachableCount++ })
			} else if err == nil {
				r.runLocked(func() { r.receiving[path] = true })
				for err == nil && concurrency.Sleep(ctx, 100*time.Millisecond) {
					err = stream.ObserveFrame()
				}
				session.Close()
				r.runLocked(func() { r.receiving[path], r.yieldCount = false, r.yieldCount+1 })
			}
			stream.EndAttempt(err)
		}
	})
	return stream
}

// addChannels adds one stream of each of count channels, spread over the nodes from firstNode on.
func (r *recorder) addChannels(count, firstNode int, name string, rank Rank, password string) (streams []*Stream) {
	for index := range count {
		streams = append(streams, r.addStream(firstNode+index, fmt.Sprint("channel", index), name, rank, password))
	}
	return streams
}

func (r *recorder) countReceiving(name string) (count int) {
	r.runLocked(func() {
		for path, isReceiving := range r.receiving {
			if isReceiving && strings.HasSuffix(path, "/"+name) {
				count++
			}
		}
	})
	return count
}
