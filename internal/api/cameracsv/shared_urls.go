package cameracsv

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/faircam/faircam/internal/api"
)

// streamURLParts captures the host with its port, and the path with its query.
var streamURLParts = regexp.MustCompile(`^(?:\w+://)?(?:.*@)?([^/?]*)(.*)$`)

// passwordParameter matches a parameter that the API redacts, unless its value can also select the stream, as a token
// and "password=abc_channel=1" do.
var passwordParameter = regexp.MustCompile(`(?i)(password|passwd|pass|pwd)=[^&=/?;]+(&|$)`)

// RejectSharedURLs removes the entries that give a camera a stream of another camera, which is usually a copied row:
// one view would be recorded twice and the other not at all. A URL that a camera in existing already has is accepted.
func (t *Table) RejectSharedURLs(entries []Entry, existing []api.Camera) (accepted []Entry, cellErrors []*CellError) {
	requested := make(map[string]api.CameraSpec, len(entries))
	for _, entry := range entries {
		requested[entry.Camera.ID] = entry.Camera.CameraSpec
	}
	users := streamUsers{}
	for _, camera := range existing {
		if camera.State == "removed" {
			continue
		}
		spec, isRequested := requested[camera.ID]
		for _, stream := range listStreams(camera.CameraSpec) {
			if !isRequested || slices.Contains(listStreams(spec), stream) {
				users[stream] = append(users[stream], camera.ID)
			}
		}
	}
	for _, entry := range entries {
		if column, otherID := users.addCamera(entry.Camera); otherID == "" {
			accepted = append(accepted, entry)
		} else {
			cellErrors = append(cellErrors, t.NewError(entry.Row, column, "", fmt.Sprintf(
				"camera %q has the same URL as camera %q: correct it, or allow shared URLs (--allow-shared-urls)", entry.Camera.ID, otherID)))
		}
	}
	return accepted, cellErrors
}

// streamUsers maps a normalized URL to the IDs of the cameras that have it.
type streamUsers map[string][]string

// addCamera returns the column whose URL another camera has, and that camera.
func (u streamUsers) addCamera(camera api.CameraInput) (column, otherID string) {
	for index, stream := range listStreams(camera.CameraSpec) {
		switch ids := u[stream]; {
		case stream == "" || slices.Contains(ids, camera.ID):
		case len(ids) > 0:
			return []string{mainURLColumn, "sub_url", onvifURLColumn}[index], ids[0]
		default:
			u[stream] = []string{camera.ID}
		}
	}
	return "", ""
}

// listStreams returns the main and the sub URL without credentials, default port and letter case in the host, and then
// the ONVIF sensor if the main URL is not read yet. A stored sensor number is outdated once the device gains a channel.
func listStreams(spec api.CameraSpec) []string {
	streams := []string{spec.MainURL, spec.SubURL, ""}
	if spec.MainURL == "" {
		streams[2] = spec.ONVIFURL
	}
	for index, text := range streams {
		if parts := streamURLParts.FindStringSubmatch(text); parts != nil {
			path := passwordParameter.ReplaceAllString(strings.TrimSuffix(parts[2], "/"), "$1=$2")
			streams[index] = strings.TrimSuffix(strings.ToLower(parts[1]), ":554") + path
		}
	}
	if streams[2] != "" {
		streams[2] = fmt.Sprint(strings.TrimSuffix(streams[2], api.DefaultONVIFPath), " ", max(spec.ONVIFSensor, 1))
	}
	return streams
}
