package cameraspec

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/cluster"
)

// Format returns the public form of spec, which has no password.
func Format(spec cluster.CameraSpec) api.CameraSpec {
	public := api.CameraSpec{
		MainURL: RedactURL(spec.MainURL), SubURL: RedactURL(spec.SubURL), Username: spec.Username,
		Name: spec.Name, Site: spec.Site, BitrateMbps: spec.BitrateMbps, TLSFingerprint: spec.TLSFingerprint,
		Priority: string(spec.Priority), Detector: string(spec.Detector), Zones: make([]api.Zone, len(spec.Zones)),
		ZoneSettings: formatZoneSettings(spec.ZoneSettings), IntraRefresh: spec.IntraRefresh,
		ONVIFURL: spec.ONVIFURL, ONVIFSensor: spec.ONVIFSensor, MaxSessions: spec.MaxSessions, PTZPreset: spec.PTZPreset,
		SDCard: spec.HasSDCard,
	}
	if spec.Retention != 0 {
		public.Retention = new(cluster.Retention(spec.Retention).String())
	}
	for index, zone := range spec.Zones {
		public.Zones[index] = api.Zone(zone)
	}
	public.Detection = formatDetection(spec.Detection)
	return public
}

// DescribeChange lists the public fields that differ, with their new values, for the audit log.
func DescribeChange(before, after cluster.CameraSpec) string {
	beforeFields, afterFields := encodeFields(before), encodeFields(after)
	var changes []string
	if before.Password != after.Password {
		changes = append(changes, "password changed")
	}
	for _, name := range slices.Sorted(maps.Keys(afterFields)) {
		if string(beforeFields[name]) != string(afterFields[name]) {
			changes = append(changes, fmt.Sprintf("%s=%s", name, afterFields[name]))
		}
		delete(beforeFields, name)
	}
	for _, name := range slices.Sorted(maps.Keys(beforeFields)) {
		changes = append(changes, name+" removed")
	}
	return strings.Join(changes, ", ")
}

// encodeFields cannot fail: a spec holds only strings and finite numbers.
func encodeFields(spec cluster.CameraSpec) (fields map[string]json.RawMessage) {
	data, _ := json.Marshal(Format(spec))
	_ = json.Unmarshal(data, &fields)
	return fields
}
