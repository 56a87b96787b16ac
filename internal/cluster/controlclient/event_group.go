package controlclient

import "github.com/faircam/faircam/internal/cluster"

// The event group is one Document in CBOR, which only the leader writes and every view has.
const (
	EventGroupKind = "event_group/1"
	EventGroupKey  = "all"
)

// IsInEveryView reports whether the documents of a kind are sent to every node, and not only to gateways.
func IsInEveryView(kind string) bool {
	return kind == NodeRevocationKind || kind == EventGroupKind || kind == ModelKind
}

// DecodeEventGroup returns the group of version zero for a document that does not exist.
func DecodeEventGroup(document Document) (group cluster.EventGroup) {
	if Decoder.Unmarshal(document.Value, &group) != nil {
		return cluster.EventGroup{}
	}
	return group
}

// GetEventGroup returns the view's event group.
func (v *view) GetEventGroup() cluster.EventGroup {
	document, _ := v.GetDocument(EventGroupKind, EventGroupKey)
	return DecodeEventGroup(document)
}
