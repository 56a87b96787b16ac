package capture

import (
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"github.com/faircam/faircam/internal/base/measure"
	"github.com/faircam/faircam/internal/cluster"
)

type counters struct {
	ingestBytes, sessions, cardSegments                          atomic.Uint64
	gaps, gapSeconds                                             *prometheus.CounterVec
	provedJoins, unprovedJoins, importedSegments, unplacedFrames atomic.Uint64
	recordingLag                                                 prometheus.Histogram
	storagePhase                                                 prometheus.Observer
	gapLogLimiter                                                rate.Sometimes
}

func newCounters(registry prometheus.Registerer) *counters {
	return &counters{
		gaps: promauto.With(registry).NewCounterVec(prometheus.CounterOpts{
			Name: "faircam_capture_gaps_total", Help: "Gaps opened.",
		}, []string{"cause"}),
		gapSeconds: promauto.With(registry).NewCounterVec(prometheus.CounterOpts{
			Name: "faircam_capture_gap_seconds_total", Help: "Duration of the gaps that have ended.",
		}, []string{"camera", "cause"}),
		storagePhase:  measure.NewSegmentPhase(registry, "storage"),
		gapLogLimiter: rate.Sometimes{Interval: time.Second},
		recordingLag: promauto.With(registry).NewHistogram(prometheus.HistogramOpts{
			Name: "faircam_capture_recording_lag_seconds", Help: "Acknowledgement time minus the start of each segment.",
			Buckets: []float64{0.5, 1, 1.1, 1.25, 1.5, 2, 3, 5, 10, 60},
		}),
	}
}

func (c *counters) countJoin(isProved bool) {
	if isProved {
		c.provedJoins.Add(1)
	} else {
		c.unprovedJoins.Add(1)
	}
}

func (s *supervisor) registerMetrics() {
	factory := promauto.With(s.env.Metrics)
	addCounter := func(name, help string, value *atomic.Uint64) {
		factory.NewCounterFunc(prometheus.CounterOpts{Name: "faircam_capture_" + name, Help: help}, func() float64 {
			return float64(value.Load())
		})
	}
	addGauge := func(name, help string, getValue func(*cluster.CaptureReport) float64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "faircam_capture_" + name, Help: help}, func() float64 {
			return getValue(s.report.Load().Capture)
		})
	}
	addCounter("ingest_bytes_total", "Main-stream bytes accepted for recording.", &s.counters.ingestBytes)
	addCounter("sessions_total", "Main-stream sessions set up.", &s.counters.sessions)
	// A series exists from the start, so that a query of a node without gaps has a result.
	s.counters.gaps.WithLabelValues(string(cluster.CauseStarting))
	s.counters.gapSeconds.WithLabelValues("", string(cluster.CauseStarting))
	addCounter("proved_joins_total", "Times that video was proved to continue the log.", &s.counters.provedJoins)
	addCounter("unproved_joins_total", "Times that video was appended after a gap.", &s.counters.unprovedJoins)
	addCounter("imported_segments_total", "Segments stored in gaps of a log.", &s.counters.importedSegments)
	addCounter("sd_card_segments_total", "Segments fetched from cameras' SD cards.", &s.counters.cardSegments)
	addCounter("unplaced_frames_total",
		"Received frames that were left in a listed gap because their position in the log could not be proved.",
		&s.counters.unplacedFrames)
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "faircam_capture_unacknowledged_memory_bytes", Help: "Memory of the video that waits for storage.",
	}, func() float64 { return float64(s.budget.getUsedBytes()) })
	addCounter("spool_errors_total", "Failed spool operations, including those on a full spool.", &s.spool.errorCount)
	addGauge("cameras", "Owned cameras.", func(r *cluster.CaptureReport) float64 { return float64(r.CameraCount) })
	addGauge("streaming_cameras", "Owned cameras that deliver frames.", func(r *cluster.CaptureReport) float64 {
		return float64(r.StreamingCount)
	})
	addGauge("spooling_cameras", "Owned cameras whose video waits for storage.", func(r *cluster.CaptureReport) float64 {
		return float64(r.UnacknowledgedCount)
	})
	addGauge("max_recording_lag_seconds", "Recording lag of the worst streaming camera.",
		func(r *cluster.CaptureReport) float64 {
			return r.MaxRecordingLag.Seconds()
		})
	addGauge("spool_bytes", "Disk space that the spool uses.", func(r *cluster.CaptureReport) float64 {
		return float64(r.SpoolBytes)
	})
}
