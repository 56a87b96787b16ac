package eventlog

import (
	"encoding/json"
	"strings"

	"github.com/faircam/faircam/internal/cluster"
)

// maxLabelSize bounds an index key. A longer label selects a superset.
const maxLabelSize = 300

// Label is a field and a value by which stores index events.
type Label string

// LabelField is the field of a Label.
type LabelField string

// Label fields.
const (
	CameraField   LabelField = "c"
	SiteField     LabelField = "s"
	PriorityField LabelField = "p"
	StateField    LabelField = "t" // an alert's state, as far as the store knows its updates and matches
	UserField     LabelField = "u" // in lower case
	ActionField   LabelField = "a"
	OutputField   LabelField = "o"
	// NoOriginField has the camera of an alert or audit entry without an Origin.
	NoOriginField LabelField = "n"
)

// MakeLabel returns the label of a field with a value.
func MakeLabel(field LabelField, value string) Label {
	label := string(field) + strings.ReplaceAll(value, "\x00", "")
	return Label(label[:min(len(label), maxLabelSize)])
}

// ListLabels returns the labels that follow from an event alone, which are all but its state.
func ListLabels(event *cluster.Event) (labels []Label) {
	if event.Camera != "" {
		labels = append(labels, MakeLabel(CameraField, event.Camera))
	}
	if event.Camera != "" && (event.Type == cluster.EventAlert || event.Type == cluster.EventAudit) {
		if event.Origin == nil {
			labels = append(labels, MakeLabel(NoOriginField, event.Camera))
		} else {
			labels = append(labels, MakeLabel(SiteField, event.Origin.Site))
		}
	}
	var fields struct {
		User     string `json:"user"`
		Action   string `json:"action"`
		OutputID string `json:"output_id"`
	}
	switch {
	case event.Type == cluster.EventAlert && event.Origin != nil:
		labels = append(labels, MakeLabel(PriorityField, string(event.Origin.Priority)))
	case event.Type == cluster.EventAudit && json.Unmarshal(event.Data, &fields) == nil:
		labels = append(labels, MakeLabel(UserField, strings.ToLower(fields.User)), MakeLabel(ActionField, fields.Action))
	case event.Type == cluster.EventRefusal && json.Unmarshal(event.Data, &fields) == nil:
		labels = append(labels, MakeLabel(OutputField, fields.OutputID))
	}
	return labels
}
