package cli

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"net/url"
	"os"
	"path/filepath"
	"strings"

	"github.com/faircam/faircam/internal/api/evidence"
)

const maxKeyFileSize = 1 << 16

// VerifyCommand is `faircam verify`.
type VerifyCommand struct {
	File      string `arg:"" help:"The MP4 file, its manifest, or the zip file from the console."`
	OtherFile string `arg:"" optional:"" help:"The other of the two files, if it is not beside the first under the same name."`
	Key       string `aliases:"public-key" env:"FAIRCAM_EVIDENCE_KEY" placeholder:"FILE" help:"The cluster's public key from 'faircam evidence-key'. With it no connection is made. Default: ask the gateway, which at a hub needs the --cell that made the export."`
	Options   `embed:""`
}

type verifyResult struct {
	Valid    bool               `json:"valid"`
	Error    string             `json:"error,omitempty"`
	Manifest *evidence.Manifest `json:"manifest,omitempty"`
	Case     *evidence.Case     `json:"case,omitempty"`
}

// Run fails unless the cluster's key signed the manifest and the video matches it.
func (c *VerifyCommand) Run(ctx context.Context) error {
	key, err := c.loadKey(ctx)
	if err != nil {
		return err
	}
	result, err := runUntilCanceled(ctx, func() (verifyResult, error) { return c.verifyExport(key) })
	if err != nil {
		if c.JSON {
			_ = printJSON(verifyResult{Error: err.Error()}) // the exit status reports the failure too
		}
		return fmt.Errorf("%s is NOT verified: %w%s", c.File, err, c.suggestCell(ctx))
	}
	if c.JSON {
		return printJSON(result)
	}
	fmt.Println("Verified: the video and its manifest are unchanged since the export.")
	if result.Case != nil {
		return printCase(*result.Case)
	}
	return printManifest(*result.Manifest)
}

// suggestCell returns a hint if the key was a hub's own, since each cell signs its exports itself.
func (c *VerifyCommand) suggestCell(ctx context.Context) string {
	if c.Key != "" || c.Cell != "" {
		return ""
	}
	session, err := c.ProvideSession()
	if err != nil {
		return ""
	}
	if cells, _ := session.ListCells(ctx); len(cells) == 0 {
		return ""
	}
	return "; that was the hub's key: add --cell NAME for an export of a cell's camera"
}

func (c *VerifyCommand) verifyExport(key ed25519.PublicKey) (verifyResult, error) {
	caseVerifiers := map[string]func(string, ed25519.PublicKey) (evidence.Case, error){
		".zip": evidence.VerifyCase, ".json": evidence.VerifyUnpackedCase,
	}
	if verifyCase := caseVerifiers[strings.ToLower(filepath.Ext(c.File))]; verifyCase != nil && c.OtherFile == "" {
		if verified, err := verifyCase(c.File, key); !errors.Is(err, evidence.ErrNotCase) {
			return verifyResult{Valid: true, Case: &verified}, err
		}
	}
	manifest, err := c.verifyFiles(key)
	return verifyResult{Valid: true, Manifest: &manifest}, err
}

func (c *VerifyCommand) verifyFiles(key ed25519.PublicKey) (evidence.Manifest, error) {
	switch extension := strings.ToLower(filepath.Ext(c.File)); {
	case extension == ".zip" && c.OtherFile != "":
		return evidence.Manifest{}, fmt.Errorf("a zip file is a whole export: verify %s with a separate command", c.OtherFile)
	case extension == ".zip":
		return evidence.VerifyArchive(c.File, key)
	case extension == ".json":
		return evidence.VerifyFiles(cmp.Or(c.OtherFile,
			strings.TrimSuffix(c.File, evidence.ManifestSuffix)+evidence.VideoSuffix), c.File, key)
	default:
		return evidence.VerifyFiles(c.File, cmp.Or(c.OtherFile, getManifestPath(c.File)), key)
	}
}

func (c *VerifyCommand) loadKey(ctx context.Context) (ed25519.PublicKey, error) {
	if c.Key == "" && c.Token == "" {
		return nil, errors.New("no public key: give --key with the cluster's key from `faircam evidence-key`, obtained " +
			"separately from the export, or set FAIRCAM_URL and FAIRCAM_TOKEN")
	}
	if c.Key == "" {
		session, err := c.ProvideSession()
		if err != nil {
			return nil, err
		}
		return fetchEvidenceKey(ctx, session, "")
	}
	data, err := os.ReadFile(c.Key)
	if err != nil {
		return nil, fmt.Errorf("--key: %w", err)
	}
	key, err := evidence.ParsePublicKey(data)
	if err != nil {
		return nil, fmt.Errorf("--key %s: %w", c.Key, err)
	}
	return key, nil
}

// fetchEvidenceKey returns the key that signs the exports of a camera, or the cluster's own if cameraID is empty.
func fetchEvidenceKey(ctx context.Context, s *Session, cameraID string) (ed25519.PublicKey, error) {
	response, err := s.Open(ctx, "/evidence-key.pem", url.Values{"for_camera": {cameraID}})
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	data, err := io.ReadAll(io.LimitReader(response.Body, maxKeyFileSize))
	if err != nil {
		return nil, err
	}
	return evidence.ParsePublicKey(data)
}

func printManifest(manifest evidence.Manifest) error {
	rows := [][]any{
		{"Camera", joinNonEmpty(manifest.Camera, manifest.Site, manifest.CameraName)},
		{"Interval", formatValue(manifest.Start) + " to " + formatValue(manifest.End)},
		{"Video", formatBytes(manifest.Video.Size) + ", SHA-256 " + manifest.Video.SHA256},
		{"Exported", formatValue(manifest.ExportedAt) + " by " + manifest.ExportedBy},
		{"Key", manifest.KeyFingerprint},
		{"Gaps", len(manifest.Gaps)},
	}
	for _, gap := range manifest.Gaps {
		rows = append(rows, []any{
			" ", fmt.Sprintf("%s for %s: %s", formatValue(gap.Start), formatDuration(gap.End.Sub(gap.Start)), gap.Cause),
		})
	}
	for _, mask := range manifest.Masks {
		rows = append(rows, []any{"Masked", fmt.Sprintf("%s from %s to %s", mask.Region, formatValue(mask.Start), formatValue(mask.End))})
	}
	if len(manifest.Masks) > 0 {
		rows = append(rows, []any{"Original", formatBytes(manifest.Original.Size) + ", SHA-256 " + manifest.Original.SHA256})
	}
	for _, video := range manifest.FromSDCard {
		rows = append(rows, []any{"SD card", fmt.Sprintf("%s for %s: read from the camera later, with a time error of up to %d ms",
			formatValue(video.Start), formatDuration(video.End.Sub(video.Start)), video.TimeErrorMillis)})
	}
	for _, video := range manifest.Unverified {
		rows = append(rows, []any{"Unverified", fmt.Sprintf("%s for %s: the camera may have discarded frames, which damages pictures",
			formatValue(video.Start), formatDuration(video.End.Sub(video.Start)))})
	}
	return printRows(rows)
}

// EvidenceKeyCommand is `faircam evidence-key`.
type EvidenceKeyCommand struct {
	Options `embed:""`
}

// Run prints the public key in PEM.
func (*EvidenceKeyCommand) Run(ctx context.Context, s *Session) error {
	key, err := fetchEvidenceKey(ctx, s, "")
	if err != nil {
		return err
	}
	if s.asJSON {
		return printJSON(map[string]string{
			"public_key": string(evidence.EncodePublicKey(key)), "fingerprint": evidence.GetFingerprint(key),
		})
	}
	printNote("Fingerprint %s", evidence.GetFingerprint(key))
	_, err = os.Stdout.Write(evidence.EncodePublicKey(key))
	return err
}
