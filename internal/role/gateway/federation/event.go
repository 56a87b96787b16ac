package federation

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"regexp"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/eventlog"
)

// maxEventSize bounds an encoded event. The health event of a site's cameras, or a batch's audit entry, is the largest.
const maxEventSize = 256 << 10

// maxStoredEventSize covers an update with a note of 2,000 escaped characters.
const maxStoredEventSize = 32 << 10

var (
	cameraIDPattern = regexp.MustCompile(`^[A-Za-z0-9._-]{1,64}$`)
	eventIDPattern  = regexp.MustCompile(`^[!-~]{1,256}$`)
)

// IsCameraOf reports whether id is a valid camera ID of the named cell.
func IsCameraOf(cellName, id string) bool {
	return cluster.GetCellPrefix(id) == cellName && cameraIDPattern.MatchString(id)
}

// ImportEvent returns the copy of another cluster's event that this cluster may store and deliver, or why there is
// none. The event must be about the named cell's cameras. clockOffset is how far the sender's clock may be ahead.
func ImportEvent(received cluster.Event, cellName string, clockOffset time.Duration) (cluster.Event, error) {
	event := cluster.Event{
		Type: received.Type, ID: received.ID, Camera: received.Camera, Time: received.Time, Origin: received.Origin,
		Import: &cluster.EventImport{ClockOffset: clockOffset},
	}
	var err error
	maxSize := maxStoredEventSize
	switch mayLackCamera := event.Type == cluster.EventHealth || event.Type == cluster.EventCellAudit; {
	case (event.Camera != "" || !mayLackCamera) && !IsCameraOf(cellName, event.Camera):
		err = fmt.Errorf("the IDs of the cell's cameras start with %q", cellName+".")
	case !eventIDPattern.MatchString(event.ID) || event.Time <= 0 || event.Origin == nil:
		err = errors.New("its ID, time or origin is invalid")
	case event.Type == cluster.EventAlert:
		event.Alert, err = importAlert(received.Alert)
	case event.Type == cluster.EventGap && received.Gap != nil:
		event.Gap = received.Gap
	case event.Type == cluster.EventAlertUpdate:
		event.Data, err = importUpdate(&received)
	case event.Type == cluster.EventHealth:
		event.Data, err = importHealth(received.Data, cellName)
		maxSize = maxEventSize
	case event.Type == cluster.EventCellAudit:
		event.Type, event.ID, maxSize = cluster.EventAudit, cellName+"."+event.ID, maxEventSize
		event.Data, err = importAuditEntry(received.Data, &event, cellName)
	default:
		err = errors.New("clusters do not exchange such events")
	}
	if size := len(EncodeMessage(event)); err == nil && size > maxSize {
		err = fmt.Errorf("it has %d bytes, and the limit is %d", size, maxSize)
	}
	if err != nil {
		return event, fmt.Errorf("%.32q event %.64q of camera %.64q is refused: %w", event.Type, event.ID, event.Camera, err)
	}
	return event, nil
}

func importAlert(received *cluster.Alert) (*cluster.Alert, error) {
	if received == nil {
		return nil, errors.New("it has no alert")
	}
	alert := *received
	alert.SnapshotNodes = nil // They are nodes of the cell.
	isOutOfRange := func(value float64) bool { return !(math.Abs(value) <= math.MaxFloat32) }
	if slices.ContainsFunc(append(alert.Box[:], alert.Confidence), isOutOfRange) { // JSON cannot encode it.
		return nil, errors.New("its box or its confidence is not a finite number")
	}
	return &alert, nil
}

// importUpdate encodes the data again, because feeds send it as it is, and a line break in it would start another event.
func importUpdate(received *cluster.Event) ([]byte, error) {
	update, err := eventlog.DecodeUpdate(received)
	if err != nil {
		return nil, err
	}
	if update.Camera != received.Camera || !slices.Contains(eventlog.AlertStates, update.State) {
		return nil, fmt.Errorf("it gives camera %.64q the state %.32q", update.Camera, update.State)
	}
	return json.Marshal(update)
}

func importHealth(data []byte, cellName string) ([]byte, error) {
	var health api.Health
	if err := json.Unmarshal(data, &health); err != nil {
		return nil, err
	}
	isForeign := func(id string) bool { return !IsCameraOf(cellName, id) }
	if len(health.Cameras) == 0 || slices.ContainsFunc(health.Cameras, isForeign) ||
		health.Camera != "" && isForeign(health.Camera) {
		return nil, errors.New("it names no camera, or one of another cell")
	}
	health.Cell = cellName
	return json.Marshal(health)
}

// importAuditEntry marks the entry as the cell's own statement, so that it cannot pass for one of the hub.
func importAuditEntry(data []byte, event *cluster.Event, cellName string) ([]byte, error) {
	var entry api.AuditEntry
	if err := json.Unmarshal(data, &entry); err != nil {
		return nil, err
	}
	entry.ID, entry.Time, entry.Camera = event.ID, event.Time.Std(), event.Camera
	entry.Cell, entry.Gateway = cellName, cellName+"/"+entry.Gateway
	return json.Marshal(entry)
}
