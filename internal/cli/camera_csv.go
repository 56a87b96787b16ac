package cli

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"unicode"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/api/cameracsv"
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
	options := cameracsv.ImportOptions{
		DryRun: c.DryRun, Partial: c.Partial, Confirm: c.Confirm, AllowSharedURLs: c.AllowSharedURLs, Password: password,
	}
	if c.Probe {
		options.Probe = func(entries []cameracsv.Entry, existing []api.Camera) ([]cameracsv.Entry, []*cameracsv.CellError) {
			return probeEntries(ctx, s, table, entries, existing)
		}
	}
	result, err := table.Import(ctx, s.Client, options)
	if err != nil {
		return err
	}
	return printImportResult(s, result)
}

func printImportResult(s *Session, r *cameracsv.ImportResult) error {
	if len(r.IgnoredColumns) > 0 {
		printNote("Ignoring the columns %q, which are no camera fields.", r.IgnoredColumns)
	}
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
