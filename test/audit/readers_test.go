//go:build linux

package audit

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/stretchr/testify/assert"
)

// eventSilenceTimeout is when docs/api.md tells a consumer to change gateway.
const eventSilenceTimeout = 2 * time.Second

// consumeEvents follows the feed and resumes on the next gateway after each failure.
func (a *audit) consumeEvents(ctx context.Context, consumerIndex int) {
	lastEventID := ""
	for attempt := consumerIndex; sleepContext(ctx, 50*time.Millisecond); attempt++ {
		lastEventID = a.readEventStream(ctx, a.gateways[attempt%len(a.gateways)], consumerIndex, lastEventID)
	}
}

// consumeEventsIntermittently stays disconnected for long enough that replayed alerts are stale.
func (a *audit) consumeEventsIntermittently(ctx, faultsCtx context.Context, consumerIndex int) {
	lastEventID := ""
	for attempt := 0; sleepContext(ctx, 50*time.Millisecond); attempt++ {
		streamCtx, cancel := context.WithTimeout(ctx, 4*time.Second)
		lastEventID = a.readEventStream(streamCtx, a.gateways[attempt%len(a.gateways)], consumerIndex, lastEventID)
		cancel()
		if lastEventID != "" {
			sleepContext(faultsCtx, 14*time.Second)
		}
	}
}

func (a *audit) readEventStream(ctx context.Context, gateway client, consumerIndex int, lastEventID string) string {
	connectedAt := time.Now()
	streamEvents(ctx, gateway, "type=alert,segment,gap", lastEventID, func(fields map[string]string) {
		if id, ok := fields["id"]; ok {
			if lastEventID == "" {
				a.subscribedCount.Add(1)
			}
			lastEventID = id
		}
		call := interval{connectedAt, time.Now()}
		switch fields["event"] {
		case "alert":
			recordEvent(a, &a.alertEvents[consumerIndex], gateway, call, fields["data"])
		case "segment":
			recordEvent(a, &a.segmentEvents, gateway, call, fields["data"])
		case "gap":
			recordEvent(a, &a.gapEvents, gateway, call, fields["data"])
		}
	})
	return lastEventID
}

// streamEvents passes the fields of each event to handle, until ctx ends or the stream fails or is silent.
func streamEvents(ctx context.Context, gateway client, query, lastEventID string,
	handle func(fields map[string]string)) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	watchdog := time.AfterFunc(eventSilenceTimeout, cancel)
	defer watchdog.Stop()
	request, _ := http.NewRequestWithContext(ctx, "GET", gateway.url+"/api/v1/events?"+query, nil)
	request.Header.Set("Authorization", "Bearer "+gateway.token)
	if lastEventID != "" {
		request.Header.Set("Last-Event-ID", lastEventID)
	}
	response, err := httpClient.Transport.RoundTrip(request)
	if err != nil {
		return
	}
	defer response.Body.Close()
	fields := map[string]string{}
	for lines := bufio.NewScanner(response.Body); lines.Scan(); watchdog.Reset(eventSilenceTimeout) {
		if name, value, _ := strings.Cut(lines.Text(), ": "); lines.Text() != "" {
			fields[name] = value
			continue
		}
		handle(fields)
		clear(fields)
	}
}

func recordEvent[Value any](a *audit, events *[]observation[Value], gateway client, call interval, data string) {
	var value Value
	var common struct{ Camera string }
	if json.Unmarshal([]byte(data), &value) != nil || json.Unmarshal([]byte(data), &common) != nil {
		a.addFinding("event-malformed", call.End, "%s: %s", gateway.name, data)
	} else if a.simulator.specs[common.Camera] != nil {
		appendLocked(&a.history, events, observation[Value]{
			gateway: gateway.name, cameraID: common.Camera, call: call, value: value,
		})
	}
}

// readRandomly sends random reads to one gateway.
func (a *audit) readRandomly(ctx context.Context, gateway client, random *rand.Rand) {
	for sleepContext(ctx, 60*time.Millisecond) {
		cameraID := pickRandom(random, a.simulator.cameraIDs)
		query := interval{Start: time.Now().Add(-time.Duration(random.Int64N(int64(40 * time.Second))))}
		if random.IntN(3) == 0 {
			query.Start = a.window.Start.Add(time.Duration(random.Int64N(int64(time.Since(a.window.Start)))))
			query.End = query.Start.Add(30 * time.Second)
		}
		parameters := fmt.Sprintf("?%s&limit=%d", query.getQuery(), pickRandom(random, []int{2, 7, 1000, 1000}))
		switch random.IntN(8) {
		case 0, 1:
			recordList(a, &a.segmentLists, gateway, cameraID, query, "cameras/"+cameraID+"/segments"+parameters)
		case 2, 3:
			recordList(a, &a.gapLists, gateway, cameraID, query, "cameras/"+cameraID+"/gaps"+parameters)
		case 4:
			recordList(a, &a.alertLists, gateway, cameraID, query, "alerts"+parameters+"&camera="+cameraID)
		case 5:
			recordRead(a, &a.cameraReads, gateway, cameraID, query, func() (read camera, err error) {
				err = gateway.getJSON("cameras/"+cameraID, &read)
				return read, err
			})
		default:
			a.readAcknowledgedVideo(gateway, random)
		}
	}
}

func recordList[Item any](a *audit, lists *[]observation[[]Item], gateway client, cameraID string, query interval,
	path string) {
	recordRead(a, lists, gateway, cameraID, query, func() ([]Item, error) { return listItems[Item](gateway, path) })
}

func recordRead[Value any](a *audit, reads *[]observation[Value], gateway client, cameraID string, query interval,
	read func() (Value, error)) {
	sentAt := time.Now()
	value, err := read()
	if err != nil {
		a.addCount("failed_reads", 1)
		if text := err.Error(); !strings.Contains(text, "status 0:") && !strings.Contains(text, "status 503:") {
			a.addFinding("read-wrong-reply", time.Now(), "%s %s %s sent at %s: %v", gateway.name, cameraID, query,
				formatTime(sentAt), err)
		} else {
			appendLocked(&a.history, &a.failedReads, observation[error]{
				gateway.name, cameraID, query, interval{sentAt, time.Now()}, err,
			})
		}
		return
	}
	if reads != nil {
		appendLocked(&a.history, reads, observation[Value]{
			gateway.name, cameraID, query, interval{sentAt, time.Now()}, value,
		})
	}
}

// measureStalls notes when this machine was too loaded for times to be meaningful.
func (a *audit) measureStalls(ctx context.Context) {
	for previous := time.Now(); sleepContext(ctx, 20*time.Millisecond); previous = time.Now() {
		if elapsed := time.Since(previous); elapsed > 400*time.Millisecond {
			a.addFinding("note/machine-stalled", time.Now(), "a 20 ms sleep took %s", elapsed)
		}
	}
}

// measureDiskStalls notes when this machine's disk, which all nodes share, was slow.
func (a *audit) measureDiskStalls(ctx context.Context) {
	file, err := os.OpenFile(filepath.Join(a.directory, "probe"), os.O_CREATE|os.O_WRONLY|os.O_SYNC, 0o600)
	for err == nil && sleepContext(ctx, 250*time.Millisecond) {
		start := time.Now()
		if _, err = file.WriteString("x"); time.Since(start) > time.Second {
			a.addFinding("note/disk-stalled", time.Now(), "a synchronous write took %s", time.Since(start))
		}
	}
	assert.NoError(a.t, errors.Join(err, file.Close()))
}

func pickRandom[Item any](random *rand.Rand, items []Item) Item {
	return items[random.IntN(len(items))]
}
