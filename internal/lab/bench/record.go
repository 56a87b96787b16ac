package bench

import (
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"
	"golang.org/x/sys/unix"

	"github.com/faircam/faircam/internal/lab/checker"
)

const runRecordVersion = 3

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
	// Share combines the evaluations of the other shards. It is nil without any.
	Share        *checker.Share
	Playbacks    []playbackSample
	ClockOffsets []clockOffset
	// Observations are the coordinator's own, and RemoteObservations those of the other shards if they were collected.
	// Otherwise only Share describes those shards, and their cameras cannot be judged again with other faults.
	Observations, RemoteObservations *checker.Observations
	SimulatorDelays                  []simulatorDelay
	Processes                        []processHistory
	StepMeasures                     map[string]checker.Measures
	// In a run with cells, Hub and Cells replace the observations and Share.
	Hub   *checker.HubObservations
	Cells []checker.Cell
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

func (r *runRecord) evaluateRun() checker.Result {
	if r.Hub != nil {
		return checker.ConcludeCells(&r.Truth, r.Cells, r.Hub)
	}
	shares := []*checker.Share{checker.EvaluateShare(&r.Truth, r.Observations)}
	if r.Share != nil {
		shares = append(shares, r.Share)
	}
	return checker.Conclude(&r.Truth, shares...)
}

// applyLaterFaults gives a loaded record the external faults of --load-run, and judges the other shards again.
func (r *runRecord) applyLaterFaults(external map[string]externalFault) error {
	previous := slices.Clone(r.Truth.Faults)
	r.applyExternalFaults(external)
	if r.RemoteObservations != nil {
		r.Share = checker.EvaluateShare(&r.Truth, r.RemoteObservations)
	} else if r.Share != nil && !reflect.DeepEqual(previous, r.Truth.Faults) {
		return errors.New("--external changes a fault, but the saved run has only the shards' verdicts: " +
			"repeat the run with --save-observations")
	}
	return nil
}

func (r *runRecord) addShardResults(results []shardResult) {
	var shares []*checker.Share
	for _, result := range results {
		shares = append(shares, result.Share)
		r.Playbacks, r.ClockOffsets = append(r.Playbacks, result.Playbacks...), append(r.ClockOffsets, result.ClockOffsets...)
		if r.RemoteObservations == nil {
			r.RemoteObservations = result.Observations
		} else {
			r.RemoteObservations.Merge(result.Observations)
		}
	}
	if len(shares) > 0 {
		r.Share = checker.MergeShares(shares...)
	}
}
