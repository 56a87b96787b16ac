package record

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/media/segment"
	"github.com/faircam/faircam/internal/role/record/volume"
)

// newReporter returns the source of the node's heartbeat reports. ctx ends when the node is stopping.
func (r *role) newReporter(ctx context.Context) func() cluster.NodeReport {
	return func() cluster.NodeReport {
		report := summarizeDisks(r.store.GetStatus())
		r.follower.AddToReport(&report)
		events := r.events.Load()
		if events != nil {
			report.Events = events.GetReport()
			if alarm := events.GetAlarm(); alarm != "" {
				report.Alarms = append(report.Alarms, alarm)
			}
		}
		report.Repair, report.MeasuresBandwidth = r.getRepairReport(), r.config.DiskBandwidth == 0
		return cluster.NodeReport{
			Stopping: ctx.Err() != nil, Evacuated: events != nil && events.IsEvacuated() && r.isActivityEvacuated(), Record: &report,
		}
	}
}

func (r *role) getRepairReport() cluster.RepairReport {
	if repairer := r.repairer.Load(); repairer != nil {
		return repairer.GetReport()
	}
	return cluster.RepairReport{PendingBytes: 1} // The backlog is unknown.
}

func (r *role) listInventories(_ context.Context,
	queries []controlclient.InventoryQuery) ([]controlclient.EpochInventory, error) {
	answers := r.follower.ListInventories(queries)
	if replica := r.replica.Load(); replica != nil {
		for index, query := range queries {
			announced := replica.GetAnnouncedWatermark(query.Camera, query.Epoch)
			answers[index].Announced = segment.Run{Last: announced.Sequence, Start: announced.Start, End: announced.End}
		}
	}
	return answers, nil
}

func summarizeDisks(disks []volume.DiskStatus) (report cluster.RecordReport) {
	for _, disk := range disks {
		report.UsedBytes += disk.UsedBytes
		report.CapacityBytes += disk.LimitBytes
		report.AvailableBytes += disk.AvailableBytes
		report.HeldBytes += disk.HeldBytes
		report.SyncLatency = max(report.SyncLatency, disk.CommitLatency)
		report.IsSaturated = report.IsSaturated || disk.IsSaturated
		if disk.OldestVideo != 0 {
			report.OldestVideo = min(cmp.Or(report.OldestVideo, disk.OldestVideo), disk.OldestVideo)
		}
		report.Alarms = append(report.Alarms, listAlarms(disk)...)
	}
	return report
}

// listAlarms returns messages without changing figures, so that each condition is announced once.
func listAlarms(disk volume.DiskStatus) (alarms []string) {
	raise := func(format string, arguments ...any) {
		alarms = append(alarms, "disk "+disk.Directory+" "+fmt.Sprintf(format, arguments...))
	}
	if disk.Failure != nil {
		raise("has failed (%v): check or replace the disk", getRootCause(disk.Failure))
	} else if disk.IsSlow {
		raise("is slow: check the disk and its other users")
	} else if disk.IsSaturated {
		raise("is saturated: set --disk-bandwidth to half of its sustained write rate, and add disks or remove cameras")
	}
	if disk.IsFull {
		raise("is full, so it evicts unexpired, unheld video when no other node has space: add space, shorten the " +
			"retention or remove cameras")
	}
	if !disk.LastCorruptionAt.IsZero() && time.Since(disk.LastCorruptionAt) < time.Hour {
		raise("returned corrupt data in the last hour, which repair replaces from the other copy: replace the disk if " +
			"this recurs")
	}
	return alarms
}

// getRootCause removes the file name, which differs with every attempt, from an error.
func getRootCause(err error) error {
	for errors.Unwrap(err) != nil {
		err = errors.Unwrap(err)
	}
	return err
}
