package record

import (
	"cmp"
	"strings"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/role/record/repair"
)

// collector reads the metrics from the stores at each scrape, so that the write path updates none.
type collector struct{ role *role }

type sample struct {
	name, help string
	value      float64
}

// Describe implements prometheus.Collector.
func (c collector) Describe(output chan<- *prometheus.Desc) { prometheus.DescribeByCollect(c, output) }

// Collect implements prometheus.Collector.
func (c collector) Collect(output chan<- prometheus.Metric) {
	for _, disk := range c.role.store.GetStatus() {
		sendSamples(output, "faircam_disk_", prometheus.Labels{"directory": disk.Directory}, []sample{
			{"used_bytes", "Space taken by volumes and their index files.", float64(disk.UsedBytes)},
			{"limit_bytes", "The quota, or the available space if that is less.", float64(disk.LimitBytes)},
			{"held_bytes", "Video kept only because of legal holds.", float64(disk.HeldBytes)},
			{"queued_bytes", "Segments waiting for a commit.", float64(disk.QueuedBytes)},
			{"volumes", "Number of volume files.", float64(disk.VolumeCount)},
			{"failed", "1 while the disk is failed or hung.", convertBool(disk.Failure != nil)},
			{"full", "1 while video is deleted before its retention ends.", convertBool(disk.IsFull)},
			{"commit_latency_seconds", "Duration of the latest write and fsync.", disk.CommitLatency.Seconds()},
			{"commits_total", "Batches written, each with one fsync.", float64(disk.Commits)},
			{"commit_seconds_total", "Time spent writing and syncing batches.", disk.CommitTime.Seconds()},
			{"written_bytes_total", "Bytes committed to volumes.", float64(disk.WrittenBytes)},
			{"written_segments_total", "Segments committed to volumes.", float64(disk.WrittenSegments)},
			{"write_errors_total", "Commits that failed or hung.", float64(disk.WriteErrors)},
			{"read_bytes_total", "Segment bytes read from the disk.", float64(disk.ReadBytes)},
			{
				"cached_read_bytes_total", "Segment bytes served from memory to readers of live video.",
				float64(disk.CachedReadBytes),
			},
			{"scrubbed_bytes_total", "Segment bytes read by the scrubber.", float64(disk.ScrubbedBytes)},
			{"corruptions_total", "Checksum mismatches, read errors and missing volumes.", float64(disk.Corruptions)},
			{"expired_bytes_total", "Bytes deleted at the end of their retention.", float64(disk.ExpiredBytes)},
			{"evicted_bytes_total", "Bytes deleted early for lack of space.", float64(disk.EvictedBytes)},
		})
	}
	report := c.role.getRepairReport()
	sendSamples(output, "faircam_repair_", nil, []sample{
		{
			"single_copy_bytes", "Acknowledged video whose only reachable copy is on this node.",
			float64(report.SingleCopyBytes),
		},
		{"pending_bytes", "Video that this node has yet to copy.", float64(report.PendingBytes)},
		{"single_domain_bytes", "Video whose copies share a failure domain.", float64(report.SingleDomainBytes)},
		{"copied_bytes", "Video copied in the current or latest repair.", float64(report.CopiedBytes)},
		{"time_left_seconds", "Estimated time until nothing is pending.", report.TimeLeft.Seconds()},
	})
	counters, decodedBytes, stripes := &repair.Counters{}, int64(0), cmp.Or(report.Parity, &cluster.ParityReport{})
	if repairer := c.role.repairer.Load(); repairer != nil {
		counters, decodedBytes = &repairer.Counters, repairer.Stripes.DecodedBytes.Load()
	}
	sendSamples(output, "faircam_parity_", nil, []sample{
		{"coded_bytes", "Video that survives any two machines through parity. One node counts each stripe.", float64(stripes.CodedBytes)},
		{"row_bytes", "The parity of that video.", float64(stripes.ParityBytes)},
		{"encoded_bytes_total", "Video whose parity this node has computed.", float64(counters.EncodedBytes.Load())},
		{"uncoded_bytes_total", "Video in this node's journal that keeps its second copy instead.", float64(counters.UncodedBytes.Load())},
		{"rebuilt_bytes_total", "Video and parity that this node has decoded or moved to restore stripes.", float64(counters.RebuiltBytes.Load())},
		{"decoded_bytes_total", "Video that this node has decoded for readers.", float64(decodedBytes)},
	})
}

func sendSamples(output chan<- prometheus.Metric, prefix string, labels prometheus.Labels, samples []sample) {
	for _, current := range samples {
		valueType := prometheus.GaugeValue
		if strings.HasSuffix(current.name, "_total") {
			valueType = prometheus.CounterValue
		}
		output <- prometheus.MustNewConstMetric(prometheus.NewDesc(prefix+current.name, current.help, nil, labels), valueType,
			current.value)
	}
}

func convertBool(value bool) float64 {
	if value {
		return 1
	}
	return 0
}
