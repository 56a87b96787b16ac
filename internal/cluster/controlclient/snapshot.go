package controlclient

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/cluster"
)

const (
	// MaxBackupBytes is the size limit of a backup.
	MaxBackupBytes = 1 << 30

	snapshotHeader = "faircam control state 1\n"
	// A changing view is saved at most every minPersistInterval, and for at most one part in
	// persistDutyDivisor of the time.
	minPersistInterval = 250 * time.Millisecond
	maxPersistInterval = 5 * time.Second
	persistDutyDivisor = 10
)

// snapshotFile is the content of a persisted view and of a backup. The file is snapshotHeader, this
// struct in CBOR, and the big-endian CRC-32 of the CBOR.
type snapshotFile struct {
	View            *ViewUpdate   `cbor:"View"`
	WallClockOffset time.Duration `cbor:"WallClockOffset"`
	// BaseRevision is, in the log of a view, the revision to which View is an update.
	BaseRevision int64 `cbor:"BaseRevision,omitempty"`
}

// storedSnapshot is encoded like snapshotFile, and expands one camera at a time.
type storedSnapshot struct {
	snapshotFile
	View *storedView `cbor:"View"`
}

type storedView struct {
	ViewUpdate
	Cameras []storedCamera `cbor:"Cameras,omitempty"`
}

type storedCamera struct{ head *cluster.Camera }

// MarshalCBOR implements cbor.Marshaler.
func (c storedCamera) MarshalCBOR() ([]byte, error) { return cbor.Marshal(c.head.Expand()) }

func encodeSnapshot(file snapshotFile) ([]byte, error) {
	buffer := bytes.NewBufferString(snapshotHeader)
	stored := storedSnapshot{snapshotFile: file, View: &storedView{ViewUpdate: *file.View}}
	for _, camera := range file.View.Cameras {
		stored.View.Cameras = append(stored.View.Cameras, storedCamera{camera})
	}
	if err := cbor.MarshalToBuffer(stored, buffer); err != nil {
		return nil, fmt.Errorf("encode control state: %w", err)
	}
	data := buffer.Bytes()
	return binary.BigEndian.AppendUint32(data, crc32.ChecksumIEEE(data[len(snapshotHeader):])), nil
}

// Decoder decodes stored control objects. Like the RPC codec it accepts invalid UTF-8, so every object
// that could be received can be read back. Its options are constant and valid.
var Decoder, _ = cbor.DecOptions{UTF8: cbor.UTF8DecodeInvalid}.DecMode()

func decodeSnapshot(data []byte) (snapshotFile, error) {
	var file snapshotFile
	data, ok := bytes.CutPrefix(data, []byte(snapshotHeader))
	if !ok || len(data) < crc32.Size {
		return file, fmt.Errorf("the file does not start with %q", snapshotHeader)
	}
	body, checksum := data[:len(data)-crc32.Size], data[len(data)-crc32.Size:]
	if crc32.ChecksumIEEE(body) != binary.BigEndian.Uint32(checksum) {
		return file, errors.New("checksum mismatch: the file is truncated or corrupt")
	}
	if err := Decoder.Unmarshal(body, &file); err != nil {
		return file, err
	}
	if file.View == nil || slices.Contains(file.View.Cameras, nil) {
		return file, errors.New("the file has a null view or camera")
	}
	return file, nil
}

// loadView reads the persisted view, if any, and returns the wall clock offset saved with it.
func (c *Client) loadView() time.Duration {
	file, err := readViewFile(c.env.DataDirectory)
	if err == nil {
		internNames(file.View.Cameras)
		c.applyUpdate(file.View, false)
	} else if !errors.Is(err, fs.ErrNotExist) {
		c.env.Logger.Warn("ignoring the persisted control view", "error", err)
	}
	return file.WallClockOffset
}

// persistView saves the view after it changes, after the wall clock steps, and when ctx ends.
func (c *Client) persistView(ctx context.Context, savedRevision int64, savedOffset time.Duration) {
	const offsetTolerance = 100 * time.Millisecond
	file := viewFile{directory: c.env.DataDirectory}
	ticker := time.NewTicker(maxPersistInterval)
	defer ticker.Stop()
	for {
		isClosing := ctx.Err() != nil
		revision, updated := c.getRevision()
		offset := c.env.Clock.GetWallOffset()
		if c.isWatched() && (revision != savedRevision || (offset-savedOffset).Abs() > offsetTolerance) {
			start := time.Now()
			delay := maxPersistInterval
			if err := file.save(c.view, offset); err != nil {
				c.env.Logger.Warn("cannot persist the control view", "error", err)
			} else {
				savedRevision, savedOffset = file.revision, offset
				delay = min(delay, max(minPersistInterval, time.Since(start)*persistDutyDivisor))
			}
			concurrency.Sleep(ctx, delay)
		}
		if isClosing {
			return
		}
		select {
		case <-updated:
		case <-ticker.C:
		case <-ctx.Done():
		}
	}
}

// WriteBackup writes a consistent copy of the control state, camera passwords included. Only a
// gateway's client has the whole state.
func (c *Client) WriteBackup(ctx context.Context, output io.Writer) error {
	if c.role != cluster.RoleGateway {
		return ErrInvalid.WithMessage("a %s node cannot write a backup: use a gateway", c.role)
	}
	if err := c.SyncView(ctx); err != nil {
		return err
	}
	data, err := encodeSnapshot(snapshotFile{View: c.buildSnapshot()})
	if err == nil {
		_, err = output.Write(data)
	}
	return err
}

// RestoreBackup merges a backup into the control state: it adds the cameras, nodes and documents that
// are absent or older there, and deletes nothing. A malformed backup fails with ErrInvalid.
func (c *Client) RestoreBackup(ctx context.Context, input io.Reader) error {
	data, err := io.ReadAll(io.LimitReader(input, MaxBackupBytes+1))
	if err != nil {
		return fmt.Errorf("read backup: %w", err)
	}
	if len(data) > MaxBackupBytes {
		return ErrInvalid.WithMessage("the backup exceeds the limit of %d bytes", MaxBackupBytes)
	}
	file, err := decodeSnapshot(data)
	if err != nil {
		return ErrInvalid.WithMessage("invalid backup: %v", err)
	}
	return c.uploadObjects(ctx, RecoverRequest{
		FromBackup: true, Revision: file.View.Revision, Generation: file.View.Settings.Generation, Nodes: file.View.Nodes,
		Documents: file.View.Documents, LeaderRevision: file.View.Settings.LeaderRevision,
		Retention: &file.View.Settings.Retention, ClusterVersion: file.View.Settings.ClusterVersion,
	}, file.View.Cameras)
}

// ListBackupNodes returns the nodes in the output of WriteBackup.
func ListBackupNodes(data []byte) ([]cluster.Node, error) {
	file, err := decodeSnapshot(data)
	if err != nil {
		return nil, ErrInvalid.WithMessage("invalid backup: %v", err)
	}
	return file.View.Nodes, nil
}
