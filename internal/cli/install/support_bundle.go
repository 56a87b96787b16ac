package install

import (
	"archive/zip"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"regexp"
	"time"

	"github.com/google/renameio/v2"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/api/apiclient"
	"github.com/faircam/faircam/internal/base/version"
	"github.com/faircam/faircam/internal/cli"
	"github.com/faircam/faircam/internal/cluster"
)

const (
	maxBundleEntrySize = 32 << 20
	bundleEntryTimeout = 30 * time.Second
)

// bundlePaths are the API's replies in a bundle. They hold no video, alert, user or note.
var bundlePaths = []string{"status", "status/history", "coverage", "cameras", "outputs"}

// redactions remove everything but the scheme and host of a URL, tokens, and the values of keys that name a secret.
var redactions = []struct {
	pattern     *regexp.Regexp
	replacement string
}{
	{regexp.MustCompile(`([a-z][a-z0-9+]*://)(?:[^\s/"]*@)?([^\s/?"\\]+)(?:[^\s"\\]|\\u[0-9a-f]{4})*`), "$1$2"},
	{regexp.MustCompile(`\bfc[a-z]_[\w-]+`), "REDACTED"},
	{
		regexp.MustCompile(
			`(?i)([\w-]*(?:password|secret|token|username|authorization|header)s?"?\s*[:=]\s*)("(?:[^"\\]|\\.)*"|\{[^}]*\}|[^\s,][^\n]*)`), `$1"REDACTED"`,
	},
}

// SupportBundleCommand is `faircam support-bundle`.
type SupportBundleCommand struct {
	Output      string `short:"o" default:"faircam-support.zip" type:"path" help:"Zip file to write."`
	Layout      `embed:""`
	cli.Options `embed:""`
}

// Run collects what is available. An entry that cannot be read holds its error, since a bundle is needed most when
// parts of the cluster are down.
func (c *SupportBundleCommand) Run(ctx context.Context) error {
	file, err := renameio.NewPendingFile(c.Output, renameio.WithPermissions(0o600))
	if err != nil {
		return fmt.Errorf("--output: %w", err)
	}
	defer func() { _ = file.Cleanup() }()
	archive, failedCount := zip.NewWriter(file), 0
	addEntry := func(name string, read func(context.Context) ([]byte, error)) {
		ctx, cancel := context.WithTimeout(ctx, bundleEntryTimeout)
		defer cancel()
		content, readErr := read(ctx)
		if readErr != nil {
			name, content, failedCount = name+".error", []byte(readErr.Error()), failedCount+1
		}
		for _, redaction := range redactions {
			content = redaction.pattern.ReplaceAll(content, []byte(redaction.replacement))
		}
		if entry, err := archive.Create(name); err == nil { // Close reports a failed write.
			_, _ = entry.Write(content)
		}
	}
	addEntry("version.txt", func(context.Context) ([]byte, error) { return []byte(version.Get() + "\n"), nil })
	for _, path := range bundlePaths {
		addEntry("api/"+path+".json", func(ctx context.Context) ([]byte, error) { return c.readAPI(ctx, path) })
	}
	for _, role := range c.listRoles() {
		addEntry(string(role)+"/config.yaml", func(context.Context) ([]byte, error) {
			return os.ReadFile(c.getConfigPath(role))
		})
		addEntry(string(role)+"/metrics.txt", func(ctx context.Context) ([]byte, error) { return c.readMetrics(ctx, role) })
		addEntry(string(role)+"/log.txt", func(ctx context.Context) ([]byte, error) { return c.readLog(ctx, role) })
	}
	if err := cmp.Or(ctx.Err(), archive.Close()); err != nil {
		return err
	}
	if err := file.CloseAtomicallyReplace(); err != nil {
		return err
	}
	fmt.Printf("Wrote %s, with the nodes of this machine. %d entries could not be read and end in .error.\n", c.Output,
		failedCount)
	return nil
}

// readAPI returns each page on a line of its own.
func (c *SupportBundleCommand) readAPI(ctx context.Context, path string) (pages []byte, _ error) {
	session, err := c.ProvideSession()
	if err != nil {
		return nil, err
	}
	for query := (url.Values{}); ; {
		page, err := apiclient.Fetch[json.RawMessage](ctx, session.Client, http.MethodGet, "/"+path, query, nil)
		var position api.Page[json.RawMessage]
		pages = append(append(pages, page...), '\n')
		if err != nil || json.Unmarshal(page, &position) != nil || position.NextCursor == "" {
			return pages, err
		}
		query.Set("cursor", position.NextCursor)
	}
}

func (l Layout) readMetrics(ctx context.Context, role cluster.Role) ([]byte, error) {
	config, err := loadNodeConfig(l.getConfigPath(role))
	if err != nil {
		return nil, err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet,
		"http://"+config.getReachableAddress("metrics-listen")+"/metrics", nil)
	if err != nil {
		return nil, err
	}
	response, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	return io.ReadAll(io.LimitReader(response.Body, maxBundleEntrySize))
}

func (l Layout) readLog(ctx context.Context, role cluster.Role) ([]byte, error) {
	if l.usesSystemd() {
		return exec.CommandContext(ctx, "journalctl", "--unit", getUnitName(l.getProcessRole(role)), "--lines", "50000", "--output",
			"cat").Output()
	}
	file, err := os.Open(l.getLogPath(role))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	_, _ = file.Seek(-maxBundleEntrySize, io.SeekEnd) // It fails for a shorter file, which is read whole.
	return io.ReadAll(file)
}
