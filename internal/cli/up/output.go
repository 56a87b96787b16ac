package up

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/api/apiclient"
	"github.com/faircam/faircam/internal/cli/launcher"
	"github.com/faircam/faircam/internal/cluster/node"
)

const (
	statusInterval = 5 * time.Second
	// storedBytesPerCameraSecond is two copies of the default 4 Mbit/s.
	storedBytesPerCameraSecond = 1e6
)

func printSummary(cluster *launcher.Cluster, dataDir string, quota node.ByteSize, cameraCount int) {
	examples := ""
	if cameraCount > 0 {
		examples = fmt.Sprintf("  Try        faircam inject intrusion %[2]s --data-dir %[1]q\n"+
			"             faircam inject outage %[2]s --data-dir %[1]q\n", dataDir,
			qualifyCameraID(listRecordingClusters(cluster)[0], "cam-001"))
	}
	for _, cell := range cluster.Cells {
		examples += fmt.Sprintf("  %-10s %s/#token=%s\n", cell.CellName, cell.APIURL, cell.AdminToken)
	}
	cameraCount = max(cameraCount, 1)
	seconds := float64(quota) * launcher.RecordQuotaShare / storedBytesPerCameraSecond / float64(cameraCount)
	fmt.Printf(`
  Console    %[1]s/#token=%[2]s
  API        %[1]s%[3]s
  Clients    export FAIRCAM_URL=%[1]s FAIRCAM_TOKEN=%[2]s
  Nodes      %[4]s
  Retention  the %[5]s disk quota holds about %[6]s of %[7]d x 4 Mbit/s, on two nodes
%[8]s
Press Ctrl-C to stop.
`, cluster.APIURL, cluster.AdminToken, api.BasePath, filepath.Join(dataDir, launcher.DescriptionFileName), quota,
		formatSeconds(seconds), cameraCount, examples)
}

func formatSeconds(seconds float64) time.Duration { return time.Duration(seconds) * time.Second }

// printActivity prints status lines, alerts and node exits until ctx ends.
func printActivity(ctx context.Context, cluster *launcher.Cluster) {
	var group sync.WaitGroup
	defer group.Wait()
	group.Go(func() {
		for ctx.Err() == nil {
			_ = cluster.API.StreamEvents(ctx, apiclient.EventOptions{Types: []string{api.EventAlert}}, printAlert)
			time.Sleep(100 * time.Millisecond)
		}
	})
	nodes := cluster.Nodes
	for _, cell := range cluster.Cells {
		nodes = slices.Concat(nodes, cell.Nodes)
	}
	for _, member := range nodes {
		group.Go(func() {
			select {
			case <-member.Exited():
				printLine("exited", "%s: see %s; its command in %s restarts it", member.Name, member.LogPath,
					launcher.DescriptionFileName)
			case <-ctx.Done():
			}
		})
	}
	for ticks := time.Tick(statusInterval); ; {
		select {
		case <-ticks:
			printStatus(ctx, cluster.API)
		case <-ctx.Done():
			return
		}
	}
}

func printAlert(event apiclient.Event) error {
	alert, err := apiclient.DecodeEvent[api.Alert](event)
	if err != nil {
		return err
	}
	suffix := ""
	if alert.Stale {
		suffix = " (stale)"
	}
	printLine("ALERT", "intrusion on %s (%s, %s), %d ms after capture%s", alert.Camera, alert.Site, alert.CameraName,
		time.Since(alert.CaptureTime).Milliseconds(), suffix)
	return nil
}

func printStatus(ctx context.Context, client *apiclient.Client) {
	status, err := client.GetStatus(ctx)
	if err != nil {
		printLine("status", "unavailable: %v", err)
		return
	}
	line := fmt.Sprintf("%d/%d cameras recording, %d/%d analyzed, lag %.1f s, frame age %.1f s, disk %s of %s",
		status.Cameras.Recording, status.Cameras.Total, status.Cameras.Analyzed, status.Cameras.Analyzable,
		status.MaxRecordingLagMS/1000, status.MaxFrameAgeMS/1000, node.ByteSize(status.Storage.UsedBytes),
		node.ByteSize(status.Storage.CapacityBytes))
	if status.Storage.CapacitySeconds > 0 {
		line += fmt.Sprintf(", retention %s", formatSeconds(status.Storage.CapacitySeconds))
	}
	if len(status.Problems) > 0 {
		line += fmt.Sprintf("; problem 1 of %d: %s", len(status.Problems), status.Problems[0].Message)
	}
	printLine("status", "%s", line)
}

func printLine(kind, format string, arguments ...any) {
	fmt.Printf("%s  %-6s  %s\n", time.Now().Format(time.TimeOnly), kind, fmt.Sprintf(format, arguments...))
}
