package bench

import (
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"time"

	"github.com/fxamacker/cbor/v2"
	"golang.org/x/sys/unix"

	"github.com/faircam/faircam/internal/lab/checker"
)

const runRecordVersion = 2

// runRecord is everything that a run observed. The report is a pure function of it. In a file and
// between shards, records are CBOR compressed with gzip.
type runRecord struct {
	Version     int
	Seed        uint64
	Scheduler   string
	Attached    bool
	CPUCount    int
	Start       time.Time
	StartupTime time.Duration
	Truth       checker.Truth
	shardResult
	Processes    []processHistory
	StepMeasures map[string]checker.Measures
	// Errors are the reasons for which the run is invalid.
	Errors []string
}

func loadRunRecord(path string) (*runRecord, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("--load-run: %w", err)
	}
	defer file.Close()
	record := &runRecord{}
	if err := decodeCompressed(file, record); err != nil {
		return nil, fmt.Errorf("--load-run %s is not a file of --save-run: %w", path, err)
	}
	if record.Version != runRecordVersion || record.Observations == nil {
		return nil, fmt.Errorf("--load-run %s has version %d, expected %d: use the release that saved it", path,
			record.Version, runRecordVersion)
	}
	return record, nil
}

func encodeCompressed(output io.Writer, value any) error {
	mode, err := cbor.EncOptions{Time: cbor.TimeRFC3339Nano}.EncMode()
	if err != nil {
		return err
	}
	compressor, _ := gzip.NewWriterLevel(output, gzip.BestSpeed) // the level is valid
	return errors.Join(mode.NewEncoder(compressor).Encode(value), compressor.Close())
}

func decodeCompressed(input io.Reader, value any) error {
	mode, err := cbor.DecOptions{MaxArrayElements: math.MaxInt32, MaxMapPairs: math.MaxInt32,
		UTF8: cbor.UTF8DecodeInvalid}.DecMode()
	if err != nil {
		return err
	}
	decompressor, err := gzip.NewReader(input)
	if err != nil {
		return err
	}
	// A streaming decoder validates the whole prefix again after each read, which takes quadratic time.
	encoded, err := io.ReadAll(io.LimitReader(decompressor, maxResultSize))
	if err != nil {
		return err
	}
	return mode.Unmarshal(encoded, value)
}

// checkWritable finds a bad output path before the run instead of after it.
func checkWritable(flag, path string) error {
	if path == "" {
		return nil
	}
	if info, err := os.Stat(path); err == nil && info.IsDir() {
		return fmt.Errorf("%s %s is a directory: give a file name", flag, path)
	}
	if unix.Access(path, unix.W_OK) != nil && unix.Access(filepath.Dir(path), unix.W_OK) != nil {
		return fmt.Errorf("%s %s cannot be written: use a file in an existing, writable directory", flag, path)
	}
	return nil
}

// writeOutput creates the file at path, unless path is empty.
func writeOutput(path string, write func(io.Writer) error) error {
	if path == "" {
		return nil
	}
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	return errors.Join(write(file), file.Close())
}
