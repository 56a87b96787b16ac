package bench

import (
	"fmt"
	"io"
)

// ParityUsage sums the record nodes' faircam_parity counters over the run, in bytes.
type ParityUsage struct {
	EncodedBytes float64 `json:"encoded_bytes"`
	UncodedBytes float64 `json:"uncoded_bytes"`
	RebuiltBytes float64 `json:"rebuilt_bytes"`
	DecodedBytes float64 `json:"decoded_bytes"`
	// EvictedBytes is video that full disks deleted early, coded or not.
	EvictedBytes float64 `json:"evicted_bytes"`
	// SpaceFactor is the coded video with its parity, for each byte of that video, at the run's end.
	SpaceFactor float64 `json:"space_factor"`
}

// paritySample is the part of a processSample with a record node's faircam_parity metrics.
type paritySample struct {
	ParityUsage
	CodedBytes, RowBytes float64
}

func (s *paritySample) listFields() map[string]*float64 {
	return map[string]*float64{
		"faircam_parity_encoded_bytes_total": &s.EncodedBytes, "faircam_parity_uncoded_bytes_total": &s.UncodedBytes,
		"faircam_parity_rebuilt_bytes_total": &s.RebuiltBytes, "faircam_parity_decoded_bytes_total": &s.DecodedBytes,
		"faircam_parity_coded_bytes": &s.CodedBytes, "faircam_parity_row_bytes": &s.RowBytes,
		"faircam_disk_evicted_bytes_total": &s.EvictedBytes,
	}
}

func summarizeParity(histories []processHistory) ParityUsage {
	var total paritySample
	for _, history := range histories {
		if samples := history.Samples; len(samples) > 0 {
			total.EncodedBytes += sumIncreases(samples, func(s processSample) float64 { return s.Parity.EncodedBytes })
			total.UncodedBytes += sumIncreases(samples, func(s processSample) float64 { return s.Parity.UncodedBytes })
			total.RebuiltBytes += sumIncreases(samples, func(s processSample) float64 { return s.Parity.RebuiltBytes })
			total.DecodedBytes += sumIncreases(samples, func(s processSample) float64 { return s.Parity.DecodedBytes })
			total.EvictedBytes += sumIncreases(samples, func(s processSample) float64 { return s.Parity.EvictedBytes })
			total.CodedBytes += samples[len(samples)-1].Parity.CodedBytes
			total.RowBytes += samples[len(samples)-1].Parity.RowBytes
		}
	}
	total.SpaceFactor = (total.CodedBytes + total.RowBytes) / max(total.CodedBytes, 1)
	return total.ParityUsage
}

func writeParity(table io.Writer, usage ParityUsage) {
	if usage.EncodedBytes+usage.UncodedBytes > 0 {
		fmt.Fprintf(table, "\nparity, in MB\tencoded\tuncoded\trebuilt\tdecoded\tevicted\tbytes a coded byte\t\n\t%.0f\t%.0f\t%.0f\t%.0f\t%.0f\t%.3f\t\n",
			usage.EncodedBytes/1e6, usage.UncodedBytes/1e6, usage.RebuiltBytes/1e6, usage.DecodedBytes/1e6, usage.EvictedBytes/1e6, usage.SpaceFactor)
	}
}
