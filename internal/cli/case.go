package cli

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"

	"github.com/cenkalti/backoff/v5"
	"github.com/google/renameio/v2"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/api/apiclient"
	"github.com/faircam/faircam/internal/api/evidence"
)

// exportCase writes one zip file, which gets its name only after it has been verified.
func (c *ExportCommand) exportCase(ctx context.Context, s *Session, query url.Values, key ed25519.PublicKey) error {
	query.Set("camera", c.Camera)
	download := resumableDownload{client: s.Client, path: "/case.zip", query: query, offsetParameter: "offset"}
	var path string
	var file *renameio.PendingFile
	err := download.receiveAll(ctx, func(response *http.Response) (err error) {
		if file == nil {
			query.Set("end", cmp.Or(response.Header.Get(api.EndTimeHeader), query.Get("end")))
			path = c.chooseZipPath(response)
			if file, err = c.createFile(path); err != nil {
				return backoff.Permanent(err)
			}
		}
		download.offset, _ = strconv.ParseInt(response.Header.Get(api.OffsetHeader), 10, 64)
		if err := file.Truncate(download.offset); err != nil {
			return err
		}
		size, err := io.Copy(io.NewOffsetWriter(file, download.offset), response.Body)
		download.offset += size
		return err
	})
	if file != nil {
		defer func() { _ = file.Cleanup() }()
	}
	if err != nil {
		return err
	}
	verified, err := evidence.VerifyCase(file.Name(), key)
	if err != nil {
		return download.wrapVerificationError(err)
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
