package install

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/cluster/pki"
)

const (
	backupFormat = "faircam-backup/1"
	// maxBackupSize leaves room for the base64 encoding of the state.
	maxBackupSize = controlclient.MaxBackupBytes / 2 * 3
)

// backupFile is stored as JSON in gzip, whose checksum also covers the keys.
type backupFile struct {
	Format    string         `json:"format"`
	CreatedAt time.Time      `json:"created_at"`
	Retention time.Duration  `json:"retention_ns"`
	Authority *pki.Authority `json:"authority"`
	State     []byte         `json:"state"`
}

func (f backupFile) encode() ([]byte, error) {
	var buffer bytes.Buffer
	f.Format = backupFormat
	compressor := gzip.NewWriter(&buffer)
	err := errors.Join(json.NewEncoder(compressor).Encode(f), compressor.Close())
	return buffer.Bytes(), err
}

func decodeBackup(input io.Reader) (content backupFile, err error) {
	var data []byte
	decompressor, err := gzip.NewReader(input)
	if err == nil {
		data, err = io.ReadAll(io.LimitReader(decompressor, maxBackupSize))
	}
	if err == nil {
		err = json.Unmarshal(data, &content)
	}
	if err != nil {
		return content, fmt.Errorf("the file is damaged or is not from `faircam backup`: %w", err)
	}
	if content.Format != backupFormat || content.Authority == nil {
		return content, fmt.Errorf("the file has format %.40q, expected %q: use the release that wrote it", content.Format,
			backupFormat)
	}
	return content, nil
}
