package cameracsv

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/faircam/faircam/internal/api"
)

// Cluster is what an import needs of the API. apiclient.Client implements it, and so does the gateway itself.
type Cluster interface {
	// ListKnownCameras includes the removed cameras, and names the cells that do not answer.
	ListKnownCameras(context.Context) (api.Page[api.Camera], error)
	ValidateCameras(context.Context, []api.CameraInput) ([]api.CameraResult, error)
	PutCameras(context.Context, []api.CameraInput) ([]api.CameraResult, error)
	PutCamerasAtomically(context.Context, []api.CameraInput) ([]api.CameraResult, error)
}

// ImportOptions are the flags of `faircam camera import`.
type ImportOptions struct {
	DryRun          bool    `json:"dry_run,omitempty" doc:"Check every row and the cluster's capacity, and change nothing."`
	Partial         bool    `json:"partial,omitempty" doc:"Import the valid rows even if others have errors or are refused."`
	Confirm         bool    `json:"confirm,omitempty" doc:"Accept shorter retentions, which delete stored video."`
	AllowSharedURLs bool    `json:"allow_shared_urls,omitempty" doc:"Accept several cameras with one stream URL."`
	Password        *string `json:"password,omitempty" doc:"For the rows of new cameras that have a username and no password."`
	// Probe, unless it is nil, returns the entries whose streams work, and the errors of the others.
	Probe func(entries []Entry, existing []api.Camera) ([]Entry, []*CellError) `json:"-"`
}

// ImportRequest is the body of POST /camera-imports.
type ImportRequest struct {
	File     []byte `json:"file" doc:"The bytes of the CSV file, in Base64."`
	Encoding string `json:"encoding,omitempty" default:"utf-8" doc:"Of a file without a byte order mark, such as windows-1252 or gbk."`
	ImportOptions
}

// ImportResult says what an import did, or would do.
type ImportResult struct {
	Applied        bool         `json:"applied" doc:"False if the counts say what an import of the valid rows would do."`
	Created        int          `json:"created"`
	Updated        int          `json:"updated"`
	Unchanged      int          `json:"unchanged"`
	Errors         []*CellError `json:"errors" nullable:"false"`
	Warnings       []*CellError `json:"warnings,omitempty" nullable:"false"`
	IgnoredColumns []string     `json:"ignored_columns,omitempty" nullable:"false" doc:"The columns that are no camera fields."`
	// deviceURLs has the main URLs that were read by ONVIF, by camera ID.
	deviceURLs map[string]string
}

// Import admits or updates the table's cameras. Without options.Partial, an error in any row changes nothing.
func (t *Table) Import(ctx context.Context, cluster Cluster, options ImportOptions) (*ImportResult, error) {
	known, err := cluster.ListKnownCameras(ctx)
	if err != nil {
		return nil, err
	}
	result, existing := &ImportResult{Errors: []*CellError{}, IgnoredColumns: t.IgnoredColumns}, known.Items
	entries := result.prepareEntries(t, known, options)
	if entries, err = result.submitEntries(ctx, cluster.ValidateCameras, t, entries); err != nil {
		return nil, err
	}
	validCount := len(entries)
	if !options.AllowSharedURLs {
		entries = result.rejectSharedDeviceURLs(t, entries, existing)
	}
	if options.Probe != nil {
		var probeErrors []*CellError
		entries, probeErrors = options.Probe(entries, existing)
		result.Errors = append(result.Errors, probeErrors...)
	}
	if len(entries) < validCount {
		if entries, err = result.submitEntries(ctx, cluster.ValidateCameras, t, entries); err != nil {
			return nil, err
		}
	}
	if result.Applied = !options.DryRun && (options.Partial || len(result.Errors) == 0); result.Applied {
		submit := cluster.PutCamerasAtomically
		if options.Partial {
			submit = cluster.PutCameras
		}
		if _, err := result.submitEntries(ctx, submit, t, entries); err != nil {
			return nil, err
		}
	}
	slices.SortStableFunc(result.Errors, func(a, b *CellError) int { return cmp.Or(a.Row-b.Row, a.Column-b.Column) })
	return result, nil
}

// prepareEntries merges the rows with the known cameras, whose removed ones it changes, and adds the errors.
func (r *ImportResult) prepareEntries(table *Table, known api.Page[api.Camera], options ImportOptions) []Entry {
	isAdmitted := map[string]bool{}
	for index := range known.Items {
		camera := &known.Items[index]
		if isAdmitted[camera.ID] = camera.State != "removed"; !isAdmitted[camera.ID] {
			// Only a row with a main_url or an onvif_url admits it again.
			camera.MainURL, camera.ONVIFURL, camera.ONVIFSensor, camera.PTZPreset, camera.SDCard = "", "", 0, "", false
		}
	}
	entries, cellErrors := table.BuildEntries(known.Items)
	r.Errors = append(r.Errors, cellErrors...)
	entries = slices.DeleteFunc(entries, func(entry Entry) bool {
		cell, _, hasPrefix := strings.Cut(entry.Camera.ID, ".")
		isUnknown := hasPrefix && slices.Contains(known.UnreachableCells, cell) // The row could erase its stored fields.
		if isUnknown {
			r.Errors = append(r.Errors, table.NewError(entry.Row, "id", entry.Camera.ID, "its cell does not answer: import the row later"))
		}
		return isUnknown
	})
	if !options.AllowSharedURLs {
		entries, cellErrors = table.RejectSharedURLs(entries, known.Items)
		r.Errors = append(r.Errors, cellErrors...)
	}
	for index := range entries {
		camera := &entries[index].Camera
		if camera.Confirm = options.Confirm; camera.Username != "" && !isAdmitted[camera.ID] {
			camera.Password = cmp.Or(camera.Password, options.Password)
		}
	}
	return entries
}

// rejectSharedDeviceURLs repeats the check for shared URLs with deviceURLs, adds the errors and returns the accepted entries.
func (r *ImportResult) rejectSharedDeviceURLs(table *Table, entries []Entry, existing []api.Camera) []Entry {
	resolved := slices.Clone(entries)
	for index := range resolved {
		if camera := &resolved[index].Camera; r.deviceURLs[camera.ID] != "" {
			camera.MainURL = r.deviceURLs[camera.ID]
		}
	}
	_, cellErrors := table.RejectSharedURLs(resolved, existing)
	r.Errors = append(r.Errors, cellErrors...)
	isRejected := map[int]bool{}
	for _, cellError := range cellErrors {
		isRejected[cellError.Row] = true
	}
	return slices.DeleteFunc(slices.Clone(entries), func(entry Entry) bool { return isRejected[entry.Row] })
}

// submitEntries replaces the counts, adds the errors and returns the accepted entries.
func (r *ImportResult) submitEntries(ctx context.Context, submit func(context.Context, []api.CameraInput) ([]api.CameraResult, error), table *Table,
	entries []Entry) (accepted []Entry, err error) {
	cameras := make([]api.CameraInput, len(entries))
	for index, entry := range entries {
		cameras[index] = entry.Camera
	}
	results, err := submit(ctx, cameras)
	counts := map[string]int{}
	r.Warnings, r.deviceURLs = nil, map[string]string{}
	for index, result := range results {
		counts[result.Outcome]++
		r.deviceURLs[result.ID] = result.MainURL
		for _, warning := range result.Warnings {
			r.Warnings = append(r.Warnings, &CellError{Row: entries[index].Row, Message: warning})
		}
		r.Applied = r.Applied && !result.NotApplied
		if result.Problem == nil {
			accepted = append(accepted, entries[index])
		} else {
			r.Errors = append(r.Errors, locateProblem(table, entries[index].Row, result.Problem)...)
		}
	}
	r.Created, r.Updated, r.Unchanged = counts[api.OutcomeCreated], counts[api.OutcomeUpdated],
		counts[api.OutcomeUnchanged]
	return accepted, err
}

// locateProblem reports the gateway's copy of each value, from which credentials are removed.
func locateProblem(table *Table, row int, problem *api.Problem) (cellErrors []*CellError) {
	if len(problem.Errors) == 0 {
		return []*CellError{{Row: row, Message: problem.Detail}}
	}
	for _, fieldError := range problem.Errors {
		field, _, _ := strings.Cut(fieldError.Location[strings.LastIndex(fieldError.Location, ".")+1:], "[")
		cellErrors = append(cellErrors, table.NewError(row, field, fmt.Sprint(cmp.Or[any](fieldError.Value, "")),
			fieldError.Message))
	}
	return cellErrors
}
