package cli

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"mime"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/google/renameio/v2"
	"github.com/schollz/progressbar/v3"
	"golang.org/x/term"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/api/apiclient"
	"github.com/faircam/faircam/internal/api/evidence"
)

// downloadBufferSize batches the 4 KiB reads of package multipart, each of which would otherwise cost
// system calls and an update of the progress bar.
const downloadBufferSize = 256 << 10

// ExportCommand is `faircam export`.
type ExportCommand struct {
	VideoRange `embed:""`
	Output     string `short:"o" default:"." placeholder:"PATH" help:"MP4 file to write, or a directory for CAMERA_START.mp4. The manifest goes beside it. A case or a masked export is one zip file, whose name ends in .zip."`
	Masks      []Mask `name:"mask" sep:"none" placeholder:"X0,Y0,X1,Y1[@START/END]" help:"Cover this part of the picture, in 0..1 from the top left. Repeatable."`
	Force      bool   `help:"Overwrite existing files."`
	Options    `embed:""`
}

type exportResult struct {
	VideoFile    string            `json:"video_file"`
	ManifestFile string            `json:"manifest_file"`
	Manifest     evidence.Manifest `json:"manifest"`
}

// Run downloads the two files. They get their names only after they have been verified.
func (c *ExportCommand) Run(ctx context.Context, s *Session) error {
	key, err := fetchEvidenceKey(ctx, s, strings.Trim(c.Camera, ", "))
	if err != nil {
		return err
	}
	query := apiclient.BuildRangeQuery(c.Start.value, c.getEnd())
	if len(c.Masks) > 0 {
		return c.exportMasked(ctx, s, query, key)
	}
	if strings.Contains(c.Camera, ",") {
		return restartIfPartsDiffer(func() error { return c.exportCase(ctx, s, query, key) })
	}
	var result exportResult
	err = restartIfPartsDiffer(func() (err error) {
		result, err = c.exportCamera(ctx, s, query, key)
		return err
	})
	if err != nil {
		return err
	}
	if s.asJSON {
		return printJSON(result)
	}
	fmt.Printf("Wrote %s and %s\n", result.VideoFile, result.ManifestFile)
	return printManifest(result.Manifest)
}

func (c *ExportCommand) exportCamera(ctx context.Context, s *Session, query url.Values,
	key ed25519.PublicKey) (result exportResult, err error) {
	var files []*renameio.PendingFile
	defer func() {
		for _, file := range files {
			_ = file.Cleanup()
		}
	}()
	var video *bufio.Writer
	digester := evidence.NewDigester()
	openVideo := func(name string) (io.Writer, error) {
		if video != nil {
			return video, nil
		}
		result.VideoFile = c.chooseVideoPath(name)
		result.ManifestFile = getManifestPath(result.VideoFile)
		for _, path := range []string{result.VideoFile, result.ManifestFile} {
			file, err := c.createFile(path)
			if err != nil {
				return nil, err
			}
			files = append(files, file)
		}
		video = bufio.NewWriterSize(io.MultiWriter(files[0], digester), downloadBufferSize)
		return video, nil
	}
	download := resumableDownload{
		client: s.Client, path: apiclient.BuildPath("cameras", c.Camera, "evidence"), query: query,
		offsetParameter: "video_offset",
	}
	var progress *downloadProgress
	var manifest []byte
	err = download.receiveAll(ctx, func(response *http.Response) (err error) {
		if progress == nil {
			query.Set("end", cmp.Or(response.Header.Get(api.EndTimeHeader), query.Get("end")))
			estimatedSize, _ := strconv.ParseInt(response.Header.Get(api.EstimatedSizeHeader), 10, 64)
			progress = newDownloadProgress(estimatedSize, progressbar.OptionShowBytes(true), progressbar.OptionShowCount())
		}
		manifest, err = download.receiveParts(response, progress, openVideo)
		return err
	})
	if progress != nil {
		progress.finish(err)
	}
	if err != nil {
		return result, err
	}
	if err := video.Flush(); err != nil {
		return result, err
	}
	videoFile, manifestFile := files[0], files[1]
	result.Manifest, err = evidence.ReadManifest(io.TeeReader(bytes.NewReader(manifest), manifestFile), key)
	if err != nil {
		return result, err
	}
	if err := result.Manifest.CheckVideo(digester.GetDigest()); err != nil {
		return result, download.wrapVerificationError(err)
	}
	return result, errors.Join(videoFile.CloseAtomicallyReplace(), manifestFile.CloseAtomicallyReplace())
}

func (c *ExportCommand) isOutputDirectory() bool {
	info, err := os.Stat(c.Output)
	return err == nil && info.IsDir() || strings.HasSuffix(c.Output, "/")
}

func (c *ExportCommand) chooseVideoPath(defaultName string) string {
	if c.isOutputDirectory() {
		return filepath.Join(c.Output, defaultName)
	}
	return trimVideoSuffix(c.Output) + evidence.VideoSuffix
}

func (c *ExportCommand) chooseZipPath(response *http.Response) string {
	if _, parameters, _ := mime.ParseMediaType(response.Header.Get("Content-Disposition")); c.isOutputDirectory() {
		return filepath.Join(c.Output, filepath.Base(parameters["filename"]))
	}
	return strings.TrimSuffix(c.Output, ".zip") + ".zip"
}

func (c *ExportCommand) createFile(path string) (*renameio.PendingFile, error) {
	if _, err := os.Lstat(path); err == nil && !c.Force {
		return nil, fmt.Errorf("%s exists: choose another --output, or add --force to overwrite it", path)
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o777); err != nil {
		return nil, fmt.Errorf("--output: %w", err)
	}
	return renameio.NewPendingFile(path, renameio.WithTempDir(filepath.Dir(path)))
}

func trimVideoSuffix(path string) string {
	if extension := filepath.Ext(path); strings.EqualFold(extension, evidence.VideoSuffix) {
		return strings.TrimSuffix(path, extension)
	}
	return path
}

func getManifestPath(videoPath string) string {
	return trimVideoSuffix(videoPath) + evidence.ManifestSuffix
}

// downloadProgress is a progress bar whose total is an estimate.
type downloadProgress struct {
	bar          *progressbar.ProgressBar
	receivedSize int64
}

func newDownloadProgress(total int64, options ...progressbar.Option) *downloadProgress {
	interval := 10 * time.Second // for a log file
	if term.IsTerminal(int(os.Stderr.Fd())) {
		interval = 100 * time.Millisecond
	}
	return &downloadProgress{bar: progressbar.NewOptions64(max(total, 1), append(options,
		progressbar.OptionSetWriter(os.Stderr), progressbar.OptionSetDescription("Exporting"), progressbar.OptionSetWidth(30),
		progressbar.OptionThrottle(interval))...)}
}

func (p *downloadProgress) Write(data []byte) (int, error) {
	p.receivedSize += int64(len(data))
	p.setPosition(p.receivedSize)
	return len(data), nil
}

func (p *downloadProgress) setPosition(position int64) {
	_ = p.bar.Set64(min(position, p.bar.GetMax64()-1)) // a failure to draw must not end the download
}

func (p *downloadProgress) finish(failure error) {
	if failure == nil {
		_ = p.bar.Finish()
	}
	fmt.Fprintln(os.Stderr)
}
