package main

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/pki"
	"github.com/faircam/faircam/internal/role/gateway/cameraspec"
	"github.com/faircam/faircam/internal/role/gateway/federation"
)

// listRoundTrip stands for the link in a list of cameras. Events have no delay.
const listRoundTrip = 40 * time.Millisecond

// emulatedCell accepts any caller. Its cursor is the number of events that a stream has passed.
type emulatedCell struct {
	name      string
	token     string
	cameras   []federation.Camera
	coverage  []byte
	publicKey ed25519.PublicKey
	server    *http.Server
	isCut     atomic.Bool

	mutex  sync.Mutex
	events []cluster.Event
	// appended is closed and replaced with each new event.
	appended chan struct{}
}

func startEmulatedCell(name string, cameraCount int) (*emulatedCell, error) {
	authority, _, err := pki.NewCellAuthority(name)
	if err != nil {
		return nil, err
	}
	credentials, err := authority.IssueCredentials("gateway", cluster.RoleGateway)
	if err != nil {
		return nil, err
	}
	certificate, err := credentials.Node.Parse()
	if err != nil {
		return nil, err
	}
	listener, err := tls.Listen("tcp", "127.0.0.1:0", &tls.Config{Certificates: []tls.Certificate{certificate}})
	if err != nil {
		return nil, err
	}
	token := federation.Token{RootCertificate: authority.Root.Certificate, Addresses: []string{listener.Addr().String()}}
	c := &emulatedCell{
		name: name, token: token.Encode(), publicKey: authority.SigningKey.Public().(ed25519.PublicKey), appended: make(chan struct{}),
	}
	for index := range cameraCount {
		c.cameras = append(c.cameras, federation.Camera{ID: fmt.Sprintf("%s.cam-%04d", name, index), Site: name, HasSubstream: true})
		c.cameras[index].Name = fmt.Sprint(name, " platform ", index)
	}
	counts := api.CameraCounts{Total: cameraCount, Recording: cameraCount, Analyzable: cameraCount, Analyzed: cameraCount}
	c.coverage, _ = json.Marshal(api.Coverage{Sites: []api.SiteCoverage{{Site: name, CameraCounts: counts}}}) // plain values
	c.server = &http.Server{Handler: c, ErrorLog: log.New(io.Discard, "", 0)}
	go func() { _ = c.server.Serve(listener) }() // It returns at Close.
	return c, nil
}

// raiseAlert returns the ID of a new alert.
func (c *emulatedCell) raiseAlert(captureTime time.Time) string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	event := cluster.Event{
		Type: cluster.EventAlert, ID: fmt.Sprint(c.name, "-", len(c.events)), Camera: c.cameras[len(c.events)%len(c.cameras)].ID,
		Time: clock.FromStd(captureTime), Origin: &cluster.EventOrigin{Site: c.name, Priority: cluster.PriorityNormal},
		Alert: &cluster.Alert{Detector: cluster.DetectorSynthetic, Node: "emulated"},
	}
	c.events = append(c.events, event)
	close(c.appended)
	c.appended = make(chan struct{})
	return event.ID
}

func (c *emulatedCell) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	body, _ := io.ReadAll(request.Body) // A truncated body fails to decode.
	if c.isCut.Load() {
		<-request.Context().Done()
		return
	}
	writer.Header().Set(federation.TimeHeader, strconv.FormatInt(time.Now().UnixNano(), 10))
	switch request.URL.Path {
	case federation.EnrollPath:
		_, _ = writer.Write(federation.EncodeMessage(federation.EnrollmentResult{EvidenceKey: c.publicKey}))
	case federation.SummaryPath:
		summary := federation.Summary{Version: "1", DirectoryVersion: "1", Coverage: c.coverage}
		if known, _ := federation.ReadMessage[federation.SummaryRequest](bytes.NewReader(body)); known.DirectoryVersion == "" {
			summary.Cameras = c.cameras
		}
		_, _ = writer.Write(federation.EncodeMessage(summary))
	case federation.FollowPath:
		follow, _ := federation.ReadMessage[federation.FollowRequest](bytes.NewReader(body))
		c.streamEvents(request.Context(), writer, follow)
	case api.BasePath + "/cameras":
		time.Sleep(listRoundTrip)
		c.listCameras(writer, request.URL.Query())
	default:
		_, _ = io.WriteString(writer, `{"items": []}`)
	}
}

func (c *emulatedCell) streamEvents(ctx context.Context, writer http.ResponseWriter, follow federation.FollowRequest) {
	const maxBatchSize = 256
	position, _ := strconv.Atoi(follow.Cursor)
	interval := federation.DurableHeartbeatInterval
	if follow.IsLive {
		interval = federation.LiveHeartbeatInterval
	}
	for isFirst := true; ctx.Err() == nil && !c.isCut.Load(); isFirst = false {
		batch := federation.Batch{Time: clock.FromStd(time.Now()), SummaryVersion: "1"}
		c.mutex.Lock()
		events, appended := c.events, c.appended
		c.mutex.Unlock()
		for isFirst && follow.IsLive && follow.Cursor == "" && position < len(events) &&
			batch.Time.Sub(events[position].Time) > api.StaleAge {
			position++
		}
		batch.Events = events[position:min(position+maxBatchSize, len(events))]
		position += len(batch.Events)
		batch.Cursor, batch.IsComplete = strconv.Itoa(position), position == len(events)
		_, _ = writer.Write(federation.EncodeMessage(batch)) // An error ends ctx.
		if writer.(http.Flusher).Flush(); batch.IsComplete {
			select {
			case <-appended:
			case <-time.After(interval):
			}
		}
	}
	<-ctx.Done() // A cut link is silent.
}

func (c *emulatedCell) listCameras(writer io.Writer, query url.Values) {
	var cursor struct {
		Position string `json:"p"`
	}
	decoded, _ := base64.RawURLEncoding.DecodeString(query.Get("cursor"))
	_ = json.Unmarshal(decoded, &cursor) // The first page has none.
	limit, _ := strconv.Atoi(query.Get("limit"))
	var page api.Page[api.Camera]
	ids, search := strings.Split(strings.Join(query["camera"], ","), ","), cameraspec.ParseSearch(query.Get("search"))
	for _, camera := range c.cameras {
		if ids[0] != "" && !slices.Contains(ids, camera.ID) || !search.IsMatch(cameraspec.BuildSearchText(camera.ID, camera.Site, camera.Name)) {
			continue
		} else if camera.ID > cursor.Position && len(page.Items) == limit {
			page.NextCursor = "more"
		} else if camera.ID > cursor.Position {
			page.Items = append(page.Items, api.Camera{ID: camera.ID, State: "recording", CameraSpec: api.CameraSpec{
				Site: camera.Site, Name: camera.Name, MainURL: "rtsp://10.0.0.1/main", SubURL: "rtsp://10.0.0.1/sub",
				Priority: string(cluster.PriorityNormal), Detector: string(cluster.DetectorSynthetic),
			}})
		}
	}
	_ = json.NewEncoder(writer).Encode(page) // After an error the hub has gone.
}
