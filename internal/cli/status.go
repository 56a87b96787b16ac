package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/faircam/faircam/internal/api"
)

// maxListedNodes is the size of the largest cluster whose healthy nodes are listed without --nodes.
const maxListedNodes = 30

// StatusCommand is `faircam status`.
type StatusCommand struct {
	Nodes   bool `help:"List every node. Default: above 30 nodes, only those that are down or not active."`
	Check   bool `help:"Fail unless the cluster is healthy and every camera is recorded and analyzed."`
	Options `embed:""`
}

// Run prints the cluster's totals, nodes and problems.
func (c *StatusCommand) Run(ctx context.Context, s *Session) error {
	status, err := s.GetStatus(ctx)
	if err != nil {
		return err
	}
	coverage, err := s.GetCoverage(ctx)
	if err != nil {
		return err
	}
	if s.asJSON {
		err = printJSON(struct {
			api.Status
			Coverage []api.CoverageGroup `json:"coverage"`
		}{status, coverage.Groups})
	} else {
		err = errors.Join(printRows(buildStatusRows(status)), c.printNodes(status),
			printProblems(status.Problems, coverage.Groups))
	}
	if err == nil && c.Check && (!status.Healthy || len(coverage.Groups) > 0) {
		return errors.New("the cluster or a camera has a problem")
	}
	return err
}

func describeRecording(cameras api.CameraCounts) string {
	text := fmt.Sprintf("%d of %d cameras", cameras.Recording, cameras.Total)
	if cameras.Unreachable > 0 {
		text += fmt.Sprintf(" (unknown for %d that this gateway cannot reach)", cameras.Unreachable)
	}
	return text
}

func buildStatusRows(status api.Status) [][]any {
	health, cameras, storage := "DEGRADED", status.Cameras, status.Storage
	if status.Healthy {
		health = "healthy"
	}
	retention := "whatever the disks hold"
	if storage.RetentionSeconds > 0 {
		retention = formatSeconds(storage.RetentionSeconds)
	}
	if storage.CapacitySeconds > 0 {
		retention += "; space for " + formatSeconds(storage.CapacitySeconds)
	}
	if storage.ProtectedSince != nil {
		retention += "; video before " + storage.ProtectedSince.UTC().Format(time.RFC3339) + " is not repaired and may have one copy"
	}
	var reservations []string
	for _, resource := range status.Resources {
		if !resource.Unlimited && resource.Limit > 0 {
			reservations = append(reservations, fmt.Sprintf("%s %.0f%%", resource.Name, 100*resource.Reserved/resource.Limit))
		}
	}
	if status.ControlLeader == "" {
		return [][]any{
			{"Cluster", health + ", control leader NONE"},
			{"Recording", fmt.Sprintf("%s; lag unknown", describeRecording(cameras))},
			{"Analysis", fmt.Sprintf("%d of %d cameras; frame age unknown", cameras.Analyzed, cameras.Analyzable)},
			{"Storage", "unknown"}, {"Retention", retention}, {"Repair", "unknown"},
		}
	}
	return [][]any{
		{"Cluster", health + ", control leader " + status.ControlLeader}, {"Version", describeClusterVersion(status)},
		{
			"Recording", fmt.Sprintf("%s, %.0f Mbit/s, worst lag %.0f ms", describeRecording(cameras),
				status.IngestMbps, status.MaxRecordingLagMS),
		},
		{
			"Analysis", fmt.Sprintf("%d of %d cameras at %.1f fps, worst frame age %.0f ms", cameras.Analyzed,
				cameras.Analyzable, status.SamplingFPS, status.MaxFrameAgeMS),
		},
		{
			"Storage", fmt.Sprintf("%s of %s, %s held%s", formatBytes(storage.UsedBytes), formatBytes(storage.CapacityBytes),
				formatBytes(storage.HeldBytes), describeParity(storage)),
		},
		{"Retention", retention}, {"Oldest video", storage.OldestVideo}, {"Repair", describeRepair(storage.Repair)},
		{"Reserved", reservations},
	}
}

func describeParity(storage api.Storage) string {
	if storage.CodedBytes == 0 {
		return ""
	}
	return fmt.Sprintf("; %s of video has %s of parity and survives two machines", formatBytes(storage.CodedBytes),
		formatBytes(storage.ParityBytes))
}

func describeRepair(repair api.Repair) string {
	if repair.PendingBytes == 0 && repair.SingleCopyBytes == 0 {
		if repair.SingleDomainBytes > 0 {
			return formatBytes(repair.SingleDomainBytes) +
				" depends on one failure domain, and is spread as space allows"
		}
		return "nothing to copy"
	}
	timeLeft := "time left unknown"
	if repair.BytesPerSecond > 0 && repair.RemainingSeconds > 0 {
		timeLeft = formatSeconds(max(repair.RemainingSeconds, 1)) + " left"
	}
	return fmt.Sprintf("%d%% done, %s to copy at %s/s, %s; %s has one copy",
		100*repair.CopiedBytes/max(repair.CopiedBytes+repair.PendingBytes, 1),
		formatBytes(repair.PendingBytes), formatBytes(repair.BytesPerSecond), timeLeft, formatBytes(repair.SingleCopyBytes))
}

func (c *StatusCommand) printNodes(status api.Status) error {
	nodes := status.Nodes
	hasLeader := status.ControlLeader != ""
	if totalCount := len(nodes); !c.Nodes && totalCount > maxListedNodes {
		if !hasLeader {
			fmt.Printf("\nWithout a control leader, it is unknown which of the %d nodes are up. --nodes lists them.\n", totalCount)
			return nil
		}
		nodes = slices.DeleteFunc(nodes, func(node api.Node) bool { return node.Alive && node.State == nodeActive })
		fmt.Printf("\n%d of %d nodes are up and active. --nodes lists them.\n", totalCount-len(nodes), totalCount)
	}
	return printSection(nodes, "NODE ROLE MACHINE STATE LOAD VERSION", func(node api.Node) []any {
		if !hasLeader && node.State != "removed" {
			return []any{node.Name, node.Role, node.Machine, "unknown", "", node.Version}
		}
		if !node.Alive {
			return []any{node.Name, node.Role, node.Machine, node.State + ", DOWN", "", node.Version}
		}
		return []any{node.Name, node.Role, node.Machine, node.State, describeLoad(node), node.Version}
	})
}

func describeLoad(node api.Node) string {
	switch {
	case node.Witness:
		return "witness"
	case node.Capture != nil:
		return fmt.Sprintf("%d cameras, %.0f Mbit/s, %s spooled", node.CameraCount, node.Capture.IngestMbps,
			formatBytes(node.Capture.SpoolBytes))
	case node.Record != nil:
		return fmt.Sprintf("%s of %s, fsync %.0f ms", formatBytes(node.Record.UsedBytes),
			formatBytes(node.Record.CapacityBytes), node.Record.SyncLatencyMS)
	case node.Detect != nil:
		return fmt.Sprintf("%.0f frames/s, %.0f%% of capacity", node.Detect.FPS,
			100*node.Detect.FPS/max(node.Detect.CapacityFPS, 1))
	default:
		return ""
	}
}

func printProblems(problems []api.Health, groups []api.CoverageGroup) error {
	return errors.Join(printSection(problems, "LEVEL KIND MESSAGE", func(problem api.Health) []any {
		if problem.Notice {
			return []any{"notice", problem.Kind, problem.Message}
		}
		return []any{"PROBLEM", problem.Kind, problem.Message}
	}), printSection(groups, "SITE PROBLEM SINCE COUNT CAMERAS", func(group api.CoverageGroup) []any {
		const maxListedCameras = 3
		ids := strings.Join(group.Cameras[:min(len(group.Cameras), maxListedCameras)], ", ")
		if len(group.Cameras) > maxListedCameras {
			ids += ", ..."
		}
		return []any{group.Site, joinNonEmpty(group.Kind, group.Cause), group.Since, len(group.Cameras), ids}
	}))
}

// printSection prints an empty line and a table, unless there are no items.
func printSection[T any](items []T, header string, buildRow func(T) []any) error {
	if len(items) == 0 {
		return nil
	}
	fmt.Println()
	return printTable(items, header, buildRow)
}

// describeClusterVersion names a node that keeps the cluster version from rising.
func describeClusterVersion(status api.Status) string {
	newestVersion, olderNames := 0, []string{}
	for _, node := range status.Nodes {
		newestVersion = max(newestVersion, node.FormatVersion)
	}
	for _, node := range status.Nodes {
		if node.FormatVersion < newestVersion && node.State != "removed" {
			olderNames = append(olderNames, node.Name)
		}
	}
	switch {
	case status.ClusterVersion == 0:
		return "unknown to this gateway"
	case status.ClusterVersion >= newestVersion || len(olderNames) == 0:
		return fmt.Sprint(status.ClusterVersion)
	}
	return fmt.Sprintf("%d; rises to %d after the upgrade of %s (%d left)", status.ClusterVersion, newestVersion,
		strings.Join(olderNames[:min(len(olderNames), maxListedNodes)], ", "), len(olderNames))
}
