package cli

import (
	"context"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/url"
	"strings"
	"time"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/api/apiclient"
	"github.com/faircam/faircam/internal/api/evidence"
)

const maskedProgressSteps = 1000

// Mask is a flag whose times are those of Time.
type Mask struct{ value api.Mask }

// UnmarshalText implements encoding.TextUnmarshaler.
func (m *Mask) UnmarshalText(text []byte) (err error) {
	m.value, err = api.ParseMask(string(text), func(bound string) (time.Time, error) { return parseTime(bound, getCommandTime()) })
	if err != nil {
		return fmt.Errorf("%q: %w", text, err)
	}
	return nil
}

// exportMasked writes one zip file, which gets its name only after it has been verified.
func (c *ExportCommand) exportMasked(ctx context.Context, s *Session, query url.Values, key ed25519.PublicKey) error {
	if strings.Contains(c.Camera, ",") {
		return fmt.Errorf("--mask is for one camera's picture, and %q is a case: export each camera separately", c.Camera)
	}
	for _, mask := range c.Masks {
		query.Add("mask", mask.value.String())
	}
	response, err := s.Open(ctx, apiclient.BuildPath("cameras", c.Camera, "masked-evidence"), query)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	path := c.chooseZipPath(response)
	file, err := c.createFile(path)
	if err != nil {
		return err
	}
	defer func() { _ = file.Cleanup() }()
	progress := newDownloadProgress(maskedProgressSteps)
	err = copyExportParts(file, response.Body, progress)
	if progress.finish(err); err != nil {
		return err
	}
	manifest, err := evidence.VerifyArchive(file.Name(), key)
	if err != nil {
		return err
	}
	if err := file.CloseAtomicallyReplace(); err != nil {
		return err
	}
	if s.asJSON {
		return printJSON(map[string]any{"file": path, "manifest": manifest})
	}
	fmt.Println("Wrote", path)
	return printManifest(manifest)
}

func copyExportParts(file io.Writer, body io.Reader, progress *downloadProgress) error {
	for parts := json.NewDecoder(body); ; {
		var part api.ExportPart
		if err := parts.Decode(&part); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return fmt.Errorf("the gateway could not complete the export, and no file was written: repeat the command (%w)", err)
		}
		if _, err := file.Write(part.Data); err != nil {
			return err
		}
		progress.setPosition(int64(part.Progress * maskedProgressSteps))
	}
}
