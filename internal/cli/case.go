package cli

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"io"
	"mime"
	"net/http"
	"net/url"
	"path/filepath"
	"strings"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/api/apiclient"
	"github.com/faircam/faircam/internal/api/evidence"
)

// exportCase writes one zip file, which gets its name only after it has been verified.
func (c *ExportCommand) exportCase(ctx context.Context, s *Session, query url.Values, key ed25519.PublicKey) error {
	query.Set("camera", c.Camera)
	response, err := s.Open(ctx, "/case.zip", query)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	_, parameters, _ := mime.ParseMediaType(response.Header.Get("Content-Disposition"))
	path := strings.TrimSuffix(c.Output, ".zip") + ".zip"
	if c.isOutputDirectory() {
		path = filepath.Join(c.Output, filepath.Base(parameters["filename"]))
	}
	file, err := c.createFile(path)
	if err != nil {
		return err
	}
	defer func() { _ = file.Cleanup() }()
	if _, err := io.Copy(file, response.Body); err != nil {
		return fmt.Errorf("the gateway could not complete the export, and no file was written: repeat the command (%w)", err)
	}
	verified, err := evidence.VerifyCase(file.Name(), key)
	if err != nil {
		return err
	}
	if err := file.CloseAtomicallyReplace(); err != nil {
		return err
	}
	if s.asJSON {
		return printJSON(map[string]any{"file": path, "case": verified})
	}
	fmt.Println("Wrote", path)
	return printCase(verified)
}

func printCase(exported evidence.Case) error {
	for _, manifest := range exported.Cameras {
		fmt.Println()
		if err := printManifest(manifest); err != nil {
			return err
		}
	}
	return nil
}

func holdCase(ctx context.Context, s *Session, request api.CaseHoldRequest) error {
	holds, err := apiclient.Fetch[api.Page[api.Hold]](ctx, s.Client, http.MethodPost, "/case-holds", nil, request)
	if err != nil {
		return err
	}
	return printHolds(s, holds.Items)
}
