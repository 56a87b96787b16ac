package cli

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/api/apiclient"
	"github.com/faircam/faircam/internal/api/cameracsv"
)

const concurrentProbeCount = 64

// probeEntries returns the entries whose streams work or are unchanged, and an error for each stream that does not.
// A host's cameras are probed in turn, since a recorder limits its sessions and locks an account after a few failed logins.
func probeEntries(ctx context.Context, s *Session, table *cameracsv.Table, entries []cameracsv.Entry,
	existing []api.Camera) (working []cameracsv.Entry, cellErrors []*cameracsv.CellError) {
	stored := map[string]api.CameraSpec{}
	for _, camera := range existing {
		stored[camera.ID] = camera.CameraSpec
	}
	indexesByHost, totalCount := map[string][]int{}, 0
	for index, entry := range entries {
		if spec := entry.Camera.CameraSpec; getConnection(spec) != getConnection(stored[entry.Camera.ID]) || spec.Password != nil {
			indexesByHost[getHost(spec)] = append(indexesByHost[getHost(spec)], index)
			totalCount++
		}
	}
	failures, progress := make([][]*cameracsv.CellError, len(entries)), rate.Sometimes{Interval: 2 * time.Second}
	var doneCount atomic.Int64
	var group errgroup.Group
	group.SetLimit(concurrentProbeCount)
	for _, indexes := range indexesByHost {
		group.Go(func() error {
			hostProbe := hostProbe{session: s, table: table, rejectedRows: map[[2]string]int{}}
			for _, index := range indexes {
				_, exists := stored[entries[index].Camera.ID]
				failures[index] = hostProbe.probeEntry(ctx, entries[index], exists)
				count := doneCount.Add(1)
				progress.Do(func() { printNote("Probed %d of %d cameras.", count, totalCount) })
			}
			return nil
		})
	}
	_ = group.Wait()
	for index, entry := range entries {
		if cellErrors = append(cellErrors, failures[index]...); len(failures[index]) == 0 {
			working = append(working, entry)
		}
	}
	return working, cellErrors
}

// getConnection returns the fields that select a camera's streams, without the password.
func getConnection(spec api.CameraSpec) [6]any {
	return [6]any{spec.MainURL, spec.SubURL, spec.Username, spec.TLSFingerprint, spec.ONVIFURL, spec.ONVIFSensor}
}

// getHost takes a URL that the gateway has accepted, which may have unescaped credentials or no scheme.
func getHost(spec api.CameraSpec) string {
	text := cmp.Or(spec.MainURL, spec.ONVIFURL)
	if _, rest, hasScheme := strings.Cut(text, "://"); hasScheme {
		text = rest
	}
	host, _, _ := strings.Cut(text[strings.LastIndex(text, "@")+1:], "/")
	return strings.ToLower(host)
}

// hostProbe probes the cameras of one host.
type hostProbe struct {
	session *Session
	table   *cameracsv.Table
	// rejectedRows has the row in which the host has rejected each username and password.
	rejectedRows map[[2]string]int
}

func (h *hostProbe) probeEntry(ctx context.Context, entry cameracsv.Entry, exists bool) (cellErrors []*cameracsv.CellError) {
	spec, query := entry.Camera.CameraSpec, url.Values{}
	login := [2]string{spec.Username}
	setIfGiven(&login[1], spec.Password)
	if row, isRejected := h.rejectedRows[login]; isRejected {
		return []*cameracsv.CellError{{Row: entry.Row, Message: fmt.Sprintf("it was not probed, because its host rejected the login of row %d", row)}}
	}
	if exists {
		query.Set("camera", entry.Camera.ID)
	}
	page, err := apiclient.Fetch[api.Page[api.ProbeResult]](ctx, h.session.Client, http.MethodPost, "/probe", query, spec)
	if err != nil {
		return []*cameracsv.CellError{{Row: entry.Row, Message: "the probe failed: " + err.Error()}}
	}
	for _, result := range page.Items {
		if result.Cause == "authentication_failed" {
			h.rejectedRows[login] = entry.Row
		}
		if !result.OK {
			cellErrors = append(cellErrors, h.table.NewError(entry.Row, result.Stream+"_url", result.URL, result.Message))
		}
	}
	return cellErrors
}
