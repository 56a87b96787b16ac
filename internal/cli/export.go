package cli

import (
	"bufio"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/google/renameio/v2"
	"github.com/schollz/progressbar/v3"
	"golang.org/x/term"

	"github.com/faircam/faircam/internal/api/apiclient"
	"github.com/faircam/faircam/internal/api/evidence"
)

// downloadBufferSize batches the 4 KiB reads of package multipart, each of which would otherwise cost
// system calls and an update of the progress bar.
const downloadBufferSize = 256 << 10

// ExportCommand is `faircam export`.
type ExportCommand struct {
	VideoRange `embed:""`
	Output     string `short:"o" default:"." placeholder:"PATH" help:"MP4 file to write, or a directory for CAMERA_START.mp4. The manifest goes beside it. A case is one zip file."`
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
	key, err := fetchEvidenceKey(ctx, s)
	if err != nil {
		return err
	}
	query := apiclient.BuildRangeQuery(c.Start.value, c.getEnd())
	if strings.Contains(c.Camera, ",") {
		return c.exportCase(ctx, s, query, key)
	}
	download := &evidenceDownload{ctx: ctx, session: s, camera: c.Camera, query: query}
	defer download.close()
	if err := download.openResponse(); err != nil {
		return err
	}
	result, err := c.saveParts(download, key)
	download.progress.finish(err)
	if errors.Is(err, io.ErrUnexpectedEOF) {
		return fmt.Errorf("the gateway could not complete the export, and no file was written: repeat the command (%w)", err)
	} else if err != nil {
		return err
	}
	if s.asJSON {
		return printJSON(result)
	}
	fmt.Printf("Wrote %s and %s\n", result.VideoFile, result.ManifestFile)
	return printManifest(result.Manifest)
}

func (c *ExportCommand) saveParts(download *evidenceDownload, key ed25519.PublicKey) (result exportResult, err error) {
	result.VideoFile = c.chooseVideoPath(download.part.FileName())
	result.ManifestFile = getManifestPath(result.VideoFile)
	var files [2]*renameio.PendingFile
	for index, path := range []string{result.VideoFile, result.ManifestFile} {
		if files[index], err = c.createFile(path); err != nil {
			return result, err
		}
		defer func() { _ = files[index].Cleanup() }()
	}
	videoFile, manifestFile, digester := files[0], files[1], evidence.NewDigester()
	video := bufio.NewWriterSize(io.MultiWriter(videoFile, digester), downloadBufferSize)
	if _, err := video.ReadFrom(download); err != nil {
		return result, err
	}
	if err := video.Flush(); err != nil {
		return result, err
	}
	part, err := download.parts.NextRawPart()
	if err != nil {
		return result, err
	}
	if result.Manifest, err = evidence.ReadManifest(io.TeeReader(part, manifestFile), key); err != nil {
		return result, err
	}
	if err := result.Manifest.CheckVideo(digester.GetDigest()); err != nil {
		return result, err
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

func newDownloadProgress(estimatedSize int64) *downloadProgress {
	interval := 10 * time.Second // for a log file
	if term.IsTerminal(int(os.Stderr.Fd())) {
		interval = 100 * time.Millisecond
	}
	return &downloadProgress{bar: progressbar.NewOptions64(max(estimatedSize, 1),
		progressbar.OptionSetWriter(os.Stderr), progressbar.OptionSetDescription("Exporting"), progressbar.OptionSetWidth(30),
		progressbar.OptionShowBytes(true), progressbar.OptionShowCount(), progressbar.OptionThrottle(interval))}
}

func (p *downloadProgress) Write(data []byte) (int, error) {
	p.receivedSize += int64(len(data))
	_ = p.bar.Set64(min(p.receivedSize, p.bar.GetMax64()-1)) // a failure to draw must not end the download
	return len(data), nil
}

func (p *downloadProgress) finish(failure error) {
	if failure == nil {
		_ = p.bar.Finish()
	}
	fmt.Fprintln(os.Stderr)
}
