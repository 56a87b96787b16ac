package record

import (
	"context"
	"math"
	"time"

	"github.com/faircam/faircam/internal/base/tick"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
)

const (
	// liveBandwidthShare of the measured rate is offered for recording. Cameras at 1.5 times their declared bitrate
	// then use 75% of it. Above 79%, fsyncs of 400 ms make the lag exceed 5 s (journal/slow-fsync.md).
	liveBandwidthShare = 0.5
	measurementTimeout = time.Second
	// assumedDiskBandwidth, a slow hard disk's rate, stands in when the measurement fails or times out.
	assumedDiskBandwidth = 100e6
)

// measureBandwidth returns the disk bandwidth that the node offers at its start.
func (r *role) measureBandwidth(ctx context.Context) float64 {
	if r.config.DiskBandwidth > 0 || r.config.Witness {
		return float64(r.config.DiskBandwidth)
	}
	ctx, cancel := context.WithTimeout(ctx, measurementTimeout)
	defer cancel()
	r.unprovenDevice = r.store.FindUnprovenDevice()
	measured := r.store.MeasureBandwidth(ctx)
	if measured == 0 {
		measured = assumedDiskBandwidth * float64(len(r.store.GetStatus()))
		r.env.Logger.Warn("measuring the disk write rate failed; set --disk-bandwidth", "assumed_bytes_per_second", measured)
	}
	return roundToTwoDigits(liveBandwidthShare * measured)
}

// serveMeasurementRequests measures the sustained write rate whenever control asks for it, and sends the
// bandwidth to offer on bandwidths. It returns when ctx ends.
func (r *role) serveMeasurementRequests(ctx context.Context, control *controlclient.Client, bandwidths chan<- float64) {
	for tick.Sleep(ctx, controlclient.GetHeartbeatInterval(cluster.RoleRecord)) {
		if !control.IsDiskMeasurementRequested() {
			continue
		}
		r.env.Logger.Info("measuring the sustained disk write rate", "duration",
			controlclient.DiskMeasurementDuration.String())
		measured := r.store.MeasureSustainedBandwidth(ctx, controlclient.DiskMeasurementDuration)
		if measured == 0 {
			continue
		}
		r.env.Logger.Info("measured the sustained disk write rate", "bytes_per_second", int64(measured))
		select {
		case bandwidths <- roundToTwoDigits(liveBandwidthShare * measured):
		case <-ctx.Done():
		}
	}
}

// roundToTwoDigits keeps measurement noise from changing the published capacity at each restart.
func roundToTwoDigits(value float64) float64 {
	unit := math.Pow10(int(math.Log10(value)) - 1)
	return math.Floor(value/unit) * unit
}
