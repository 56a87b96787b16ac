package checker

import (
	"math"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
	"github.com/fxamacker/cbor/v2"
)

const (
	histogramUnit     = 100 * time.Microsecond
	histogramMaxValue = 10 * time.Minute
)

// Percentiles summarizes durations in milliseconds. P50 and P99 are rounded up by at most 1%.
type Percentiles struct {
	P50   float64 `json:"p50"`
	P99   float64 `json:"p99"`
	Max   float64 `json:"max"`
	Count int64   `json:"count"`
	// WorstCamera had the maximum, WorstSeconds after the start of the run.
	WorstCamera  string  `json:"worst_camera,omitempty"`
	WorstSeconds float64 `json:"worst_time_s,omitempty"`
}

// Distribution accumulates durations. The zero value is empty.
type Distribution struct {
	histogram   *hdrhistogram.Histogram
	max         time.Duration
	worstCamera string
	worstTime   time.Duration
}

func newHistogram() *hdrhistogram.Histogram {
	return hdrhistogram.New(1, int64(histogramMaxValue/histogramUnit), 2)
}

// AddSample records that camera had value at the given time.
func (d *Distribution) AddSample(camera string, at, value time.Duration) {
	d.updateMax(camera, at, value)
	_ = d.histogram.RecordValue(int64(min(max(value, 0), histogramMaxValue) / histogramUnit)) // always in range
}

func (d *Distribution) updateMax(camera string, at, value time.Duration) {
	if d.histogram == nil {
		d.histogram = newHistogram()
	}
	if value > d.max {
		d.max, d.worstCamera, d.worstTime = value, camera, at
	}
}

func (d *Distribution) merge(other *Distribution) {
	if other.histogram != nil {
		d.updateMax(other.worstCamera, other.worstTime, other.max)
		d.histogram.Merge(other.histogram)
	}
}

// encodedDistribution is a Distribution in a Share's CBOR.
type encodedDistribution struct {
	_ struct{} `cbor:",toarray"`
	// Counts lacks the empty buckets at the end.
	Counts         []int64
	Max, WorstTime time.Duration
	WorstCamera    string
}

// MarshalCBOR implements cbor.Marshaler.
func (d *Distribution) MarshalCBOR() ([]byte, error) {
	encoded := encodedDistribution{Max: d.max, WorstTime: d.worstTime, WorstCamera: d.worstCamera}
	if d.histogram != nil {
		encoded.Counts = d.histogram.Export().Counts
		for len(encoded.Counts) > 0 && encoded.Counts[len(encoded.Counts)-1] == 0 {
			encoded.Counts = encoded.Counts[:len(encoded.Counts)-1]
		}
	}
	return cbor.Marshal(encoded)
}

// UnmarshalCBOR implements cbor.Unmarshaler.
func (d *Distribution) UnmarshalCBOR(data []byte) error {
	var encoded encodedDistribution
	err := cbor.Unmarshal(data, &encoded)
	*d = Distribution{max: encoded.Max, worstTime: encoded.WorstTime, worstCamera: encoded.WorstCamera}
	if len(encoded.Counts) > 0 {
		snapshot := newHistogram().Export()
		copy(snapshot.Counts, encoded.Counts)
		d.histogram = hdrhistogram.Import(snapshot)
	}
	return err
}

func (d *Distribution) getPercentile(percent float64) float64 {
	return ConvertToMilliseconds(min(time.Duration(d.histogram.ValueAtPercentile(percent))*histogramUnit, d.max))
}

// GetQuantile returns the least of sorted, which is not empty, that is at least as large as share of its values.
func GetQuantile[T any](sorted []T, share float64) T {
	return sorted[int(math.Ceil(share*float64(len(sorted))))-1]
}

// GetPercentiles summarizes the samples.
func (d *Distribution) GetPercentiles() Percentiles {
	if d.histogram == nil {
		return Percentiles{}
	}
	return Percentiles{
		P50: d.getPercentile(50), P99: d.getPercentile(99), Max: ConvertToMilliseconds(d.max),
		Count: d.histogram.TotalCount(), WorstCamera: d.worstCamera, WorstSeconds: float64(d.worstTime.Milliseconds()) / 1000,
	}
}

// ConvertToMilliseconds rounds d to a tenth of a millisecond.
func ConvertToMilliseconds(d time.Duration) float64 { return math.Round(d.Seconds()*1e4) / 10 }

// timeSeries holds one distribution for each second of the run.
type timeSeries []Distribution

func (s timeSeries) addSample(camera string, at, value time.Duration) {
	s[at/time.Second].AddSample(camera, at, value)
}

// getPercentiles summarizes the seconds that overlap window.
func (s timeSeries) getPercentiles(window Interval) Percentiles {
	var total Distribution
	for second := max(0, window.Start/time.Second); second*time.Second < window.End && int(second) < len(s); second++ {
		total.merge(&s[second])
	}
	return total.GetPercentiles()
}

// Measures are named figures, which a scenario's targets can bound.
type Measures map[string]float64

// AddPercentiles adds name.p50, name.p99 and name.max, unless p has no samples.
func (m Measures) AddPercentiles(name string, p Percentiles) {
	if p.Count > 0 {
		m[name+".p50"], m[name+".p99"], m[name+".max"] = p.P50, p.P99, p.Max
	}
}
