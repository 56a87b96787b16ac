package cli

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/url"
	"os"
	"slices"
	"strings"
	"unicode"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/api/apiclient"
	"github.com/faircam/faircam/internal/cli/cameracsv"
)

const maxPrintedErrors = 100

type cameraImportCommand struct {
	File            *os.File `arg:"" help:"CSV file with the camera's field names as columns, or - for standard input."`
	DryRun          bool     `help:"Check every row and the cluster's capacity, and change nothing."`
	Probe           bool     `help:"First connect to the streams of each new or changed camera. One that does not work is an error of its row."`
	Partial         bool     `help:"Import the valid rows even if others have errors or are refused."`
	Confirm         bool     `help:"Accept shorter retentions, which delete stored video."`
	AllowSharedURLs bool     `name:"allow-shared-urls" help:"Accept several cameras with one stream URL."`
	Encoding        string   `default:"utf-8" help:"Encoding of a file without a byte order mark, such as windows-1252 or gbk."`
	// The password is for the rows of new cameras that have a username and no password.
	PasswordOptions
}

type importResult struct {
	// Applied is false if the counts say what an import would do.
	Applied   bool                   `json:"applied"`
	Created   int                    `json:"created"`
	Updated   int                    `json:"updated"`
	Unchanged int                    `json:"unchanged"`
	Errors    []*cameracsv.CellError `json:"errors"`
	Warnings  []*cameracsv.CellError `json:"warnings,omitempty"`
	// deviceURLs has the main URLs that were read by ONVIF, by camera ID.
	deviceURLs map[string]string
}

type batchFunction func(context.Context, []api.CameraInput) ([]api.CameraResult, error)

func (c *cameraImportCommand) Run(ctx context.Context, s *Session) error {
	defer c.File.Close()
	if c.PasswordStdin && c.File == os.Stdin {
		return errors.New("--password-stdin and the file both use standard input: give the file's name")
	}
	password, err := c.readPassword(ctx)
	if err != nil {
		return err
	}
	table, err := runUntilCanceled(ctx, func() (*cameracsv.Table, error) { return cameracsv.Read(c.File, c.Encoding) })
	if err != nil {
		return fmt.Errorf("%s: %w", c.File.Name(), err)
	}
	if len(table.IgnoredColumns) > 0 {
		printNote("Ignoring the columns %q, which are no camera fields.", table.IgnoredColumns)
	}
	existing, err := apiclient.ListAll[api.Camera](ctx, s.Client, "/cameras", url.Values{"include_removed": {"true"}})
	if err != nil {
		return err
	}
	isAdmitted := map[string]bool{}
	for index := range existing {
		isAdmitted[existing[index].ID] = existing[index].State != "removed"
		if existing[index].State == "removed" { // Only a row with a main_url or an onvif_url admits it again.
			existing[index].MainURL, existing[index].ONVIFURL, existing[index].ONVIFSensor = "", "", 0
			existing[index].PTZPreset, existing[index].SDCard = "", false
		}
	}
	entries, cellErrors := table.BuildEntries(existing)
	if !c.AllowSharedURLs {
		var urlErrors []*cameracsv.CellError
		entries, urlErrors = table.RejectSharedURLs(entries, existing)
		cellErrors = append(cellErrors, urlErrors...)
	}
	for index := range entries {
		camera := &entries[index].Camera
		if camera.Confirm = c.Confirm; camera.Username != "" && !isAdmitted[camera.ID] {
			camera.Password = cmp.Or(camera.Password, password)
		}
	}
	result := &importResult{Errors: append([]*cameracsv.CellError{}, cellErrors...)}
	if entries, err = result.submitEntries(ctx, s.ValidateCameras, table, entries); err != nil {
		return err
	}
	if !c.AllowSharedURLs {
		if accepted := result.rejectSharedDeviceURLs(table, entries, existing); len(accepted) < len(entries) {
			if entries, err = result.submitEntries(ctx, s.ValidateCameras, table, accepted); err != nil {
				return err
			}
		}
	}
	if c.Probe {
		var probeErrors []*cameracsv.CellError
		entries, probeErrors = probeEntries(ctx, s, table, entries, existing)
		result.Errors = append(result.Errors, probeErrors...)
		if entries, err = result.submitEntries(ctx, s.ValidateCameras, table, entries); err != nil {
			return err
		}
	}
	result.Applied = !c.DryRun && (c.Partial || len(result.Errors) == 0)
	if result.Applied {
		submit := s.PutCamerasAtomically
		if c.Partial {
			submit = s.PutCameras
		}
		if _, err := result.submitEntries(ctx, submit, table, entries); err != nil {
			return err
		}
	}
	return result.printSummary(s)
}

// rejectSharedDeviceURLs repeats the check for shared URLs with deviceURLs, adds the errors and returns the accepted entries.
func (r *importResult) rejectSharedDeviceURLs(table *cameracsv.Table, entries []cameracsv.Entry, existing []api.Camera) []cameracsv.Entry {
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
	return slices.DeleteFunc(slices.Clone(entries), func(entry cameracsv.Entry) bool { return isRejected[entry.Row] })
}

// submitEntries replaces the counts, adds the errors and returns the accepted entries.
func (r *importResult) submitEntries(ctx context.Context, submit batchFunction, table *cameracsv.Table,
	entries []cameracsv.Entry) (accepted []cameracsv.Entry, err error) {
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
			r.Warnings = append(r.Warnings, &cameracsv.CellError{Row: entries[index].Row, Message: warning})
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
func locateProblem(table *cameracsv.Table, row int, problem *api.Problem) (cellErrors []*cameracsv.CellError) {
	if len(problem.Errors) == 0 {
		return []*cameracsv.CellError{{Row: row, Message: problem.Detail}}
	}
	for _, fieldError := range problem.Errors {
		field, _, _ := strings.Cut(fieldError.Location[strings.LastIndex(fieldError.Location, ".")+1:], "[")
		cellErrors = append(cellErrors, table.NewError(row, field, fmt.Sprint(cmp.Or[any](fieldError.Value, "")),
			fieldError.Message))
	}
	return cellErrors
}

func (r *importResult) printSummary(s *Session) error {
	slices.SortStableFunc(r.Errors, func(a, b *cameracsv.CellError) int { return cmp.Or(a.Row-b.Row, a.Column-b.Column) })
	for _, warning := range r.Warnings {
		printNote("Warning: %v", warning)
	}
	for _, cellError := range r.Errors[:min(len(r.Errors), maxPrintedErrors)] {
		printNote("%v", cellError)
	}
	if len(r.Errors) > maxPrintedErrors {
		printNote("and %d more, which --json lists", len(r.Errors)-maxPrintedErrors)
	}
	format := "Nothing was changed. The valid rows would give %d created, %d updated, %d unchanged."
	if r.Applied {
		format = "%d created, %d updated, %d unchanged."
	}
	if err := s.printResult(r, format, r.Created, r.Updated, r.Unchanged); err != nil || len(r.Errors) == 0 {
		return err
	}
	if r.Applied {
		return fmt.Errorf("errors in the file: %d; their rows were not imported", len(r.Errors))
	}
	return fmt.Errorf("errors in the file: %d; correct them, or add --partial to import the other rows", len(r.Errors))
}

type cameraExportCommand struct {
	File string `arg:"" optional:"" help:"CSV file to write. Default: standard output."`
}

func (c *cameraExportCommand) Run(ctx context.Context, s *Session) error {
	cameras, err := s.ListCameras(ctx)
	switch toStdout := c.File == "" || c.File == "-"; {
	case err != nil:
		return err
	case toStdout && s.asJSON:
		batch := api.CameraBatch{Items: make([]api.CameraInput, len(cameras))}
		for index, camera := range cameras {
			batch.Items[index] = api.CameraInput{ID: camera.ID, CameraSpec: camera.CameraSpec}
		}
		return printJSON(batch)
	case toStdout:
		return cameracsv.Write(os.Stdout, cameras)
	}
	var buffer bytes.Buffer
	if err := cameracsv.Write(&buffer, cameras); err != nil {
		return err
	}
	content := buffer.Bytes()
	if bytes.ContainsFunc(content, func(character rune) bool { return character > unicode.MaxASCII }) {
		content = append([]byte("\uFEFF"), content...) // Excel reads UTF-8 only after a byte order mark
	}
	if err := os.WriteFile(c.File, content, 0o666); err != nil {
		return err
	}
	return s.printResult(map[string]any{"file": c.File, "camera_count": len(cameras)},
		"Wrote %d cameras to %s, without passwords.", len(cameras), c.File)
}
