package volume

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cli/launcher"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/cluster/node"
	"github.com/faircam/faircam/internal/cluster/pki"
	eventpublisher "github.com/faircam/faircam/internal/eventlog/publisher"
	"github.com/faircam/faircam/internal/media"
	"github.com/faircam/faircam/internal/media/segment"
	"github.com/faircam/faircam/internal/testutil/launchertest"
)

const (
	framesPerSegment = 25
	archiveGap       = 500 * time.Millisecond
	secondsPerAlert  = 900
)

var archiveParameters = &media.Parameters{
	Codec: media.H264, SPS: []byte{0x67, 0x42, 0xc0, 0x0a, 0xda, 0x7b, 0x01, 0x10}, PPS: []byte{0x68, 0xce, 0x0f, 0xc8},
}

// position identifies one generated segment.
type position struct{ feed, second int }

// getFrameLabel returns the text with which the payload of a frame starts.
func (p position) getFrameLabel(frameIndex int) []byte {
	return fmt.Appendf(nil, "frame %d/%d/%d;", p.feed, p.second, frameIndex)
}

// archive is a multi-process cluster in which two record nodes each hold a generated index, with the
// cameras, epochs, seals, gap causes and alerts that belong to it.
type archive struct {
	*launcher.Cluster
	start clock.Time
}

// startArchive gives the segments at the playable positions real, encrypted bodies.
func startArchive(b *testing.B, playable map[position]bool) *archive {
	require.NoError(b, os.Mkdir(*indexDirectory, 0o700))
	b.Cleanup(func() { require.NoError(b, os.RemoveAll(*indexDirectory)) })
	specs := launcher.NodeCounts{Control: 1, Record: 2, Gateway: 1}.BuildSpecs()
	for index := range specs {
		specs[index].Args = map[cluster.Role][]string{
			cluster.RoleRecord:  {"--scrub-period=0"},
			cluster.RoleGateway: {"--video-stream-mbps=0", "--network-mbps=100000"},
		}[specs[index].Role]
	}
	a := &archive{start: clock.FromStd(time.Now().AddDate(0, 0, -*indexDays).Add(-time.Hour))}
	a.Cluster = launchertest.StartCluster(b, launcher.Options{
		DataDir: *indexDirectory, Nodes: specs, DiskQuota: 250e12, EnableFaultInjection: true,
	})
	env := a.openEnv(b)

	a.restartNodes(b, func() { a.writeVolumes(b, env.Cipher, playable) })
	a.restoreCameras(b, env)
	// No restart follows: it would reconcile the events written in the last minute, which are all of them.
	a.storeEvents(b, env)
	return a
}

// openEnv returns an environment with the gateway's credentials, which may restore state and store events.
func (a *archive) openEnv(b *testing.B) *node.Env {
	credentials, err := pki.LoadCredentials(filepath.Join(*indexDirectory, "credentials", "gateway-0.json"))
	require.NoError(b, err)
	config := node.Config{Name: "gateway-0", Role: cluster.RoleGateway, DataDir: b.TempDir(), Listen: "127.0.0.1:0"}
	env, err := node.Open(config, credentials, slog.New(slog.DiscardHandler))
	require.NoError(b, err)
	b.Cleanup(env.Close)
	env.Clock.Adjust(0, 0)
	return env
}

func (a *archive) listServingNodes() []*launcher.Node {
	return a.ListNodes(cluster.RoleRecord, cluster.RoleGateway)
}

func (a *archive) restartNodes(b *testing.B, whileStopped func()) {
	for _, member := range a.listServingNodes() {
		require.NoError(b, member.Signal(os.Interrupt))
		<-member.Exited()
	}
	whileStopped()
	for _, member := range a.listServingNodes() {
		require.NoError(b, member.Start())
	}
	for _, member := range a.listServingNodes() {
		require.NoError(b, member.WaitUntilReady(b.Context()))
	}
}

// writeVolumes generates each node's files separately, so that the nodes share no cached page.
func (a *archive) writeVolumes(b *testing.B, cipher *segment.Cipher, playable map[position]bool) {
	for _, member := range a.ListNodes(cluster.RoleRecord) {
		g := newGenerator(filepath.Join(member.DataDir, "volumes"), a.start)
		g.holeGap = archiveGap
		g.buildSegment = func(feed, second int, header segment.Header) (built segment.Segment) {
			if playable[position{feed, second}] {
				built = buildPlayableSegment(position{feed, second}, header)
				cipher.Encrypt(&built)
			}
			return built
		}
		require.NoError(b, os.RemoveAll(g.directory))
		require.NoError(b, g.writeVolumes())
	}
}

func buildPlayableSegment(at position, header segment.Header) segment.Segment {
	var builder segment.Builder
	for index := range framesPerSegment {
		unit := slices.Repeat([]byte{0x41}, referenceSegmentBytes/framesPerSegment)
		copy(unit[1:], at.getFrameLabel(index))
		builder.AddFrame(media.Frame{
			Time:     header.Start.Add(header.End.Sub(header.Start) * time.Duration(index) / framesPerSegment),
			Keyframe: index == 0, Data: media.AppendNALUnit(nil, unit), Parameters: archiveParameters,
		})
	}
	built := builder.Finish(header.Camera, header.Interval())
	built.Epoch, built.Sequence, built.Watermark = header.Epoch, header.Sequence, header.Watermark
	return built
}

// restoreCameras uses the call with which a backup is restored, because only that can set past times.
func (a *archive) restoreCameras(b *testing.B, env *node.Env) {
	request := controlclient.RecoverRequest{FromBackup: true}
	for feed := range referenceFeedCount {
		camera := &cluster.Camera{
			ID: getFeedName(feed), Revision: 1, AdmittedAt: a.start, LastEpoch: uint32(*indexDays),
			Spec: cluster.CameraSpec{BitrateMbps: 4, Priority: cluster.PriorityNormal},
		}
		for day := range *indexDays {
			start, end := getBoundary(a.start, feed, day*secondsPerDay), getBoundary(a.start, feed, (day+1)*secondsPerDay)
			camera.Epochs = append(camera.Epochs, cluster.Epoch{
				Number: uint32(day + 1), Nodeset: []string{fmt.Sprint("record-", feed%2), fmt.Sprint("record-", 1-feed%2)},
				OpenedAt: start, Seal: &cluster.Seal{LastSequence: secondsPerDay, Start: start, End: end, SealedAt: end},
			})
		}
		request.Cameras = append(request.Cameras, camera)
	}
	_, err := controlclient.ExecuteMethod.Call(b.Context(), env.Client, a.GetNode("control-0").Address,
		controlclient.Request{Recover: &request})
	require.NoError(b, err)
}

func (a *archive) storeEvents(b *testing.B, env *node.Env) {
	control := controlclient.ConnectAdministrator(env.GetControlEnvironment(), a.GetNode("control-0").Address)
	defer control.Close()
	require.NoError(b, control.SyncView(b.Context()))
	require.Len(b, control.ListCameras(), referenceFeedCount)
	publisher := eventpublisher.New(env.GetEventEnvironment(), control)
	defer publisher.Close()
	var writers errgroup.Group
	writers.SetLimit(2048)
	storeEvent := func(event cluster.Event) {
		event.ID = fmt.Sprint(event.Camera, int64(event.Time))
		writers.Go(func() error { return publisher.Store(b.Context(), event) })
	}
	for second := range *indexDays * secondsPerDay {
		for feed := range referenceFeedCount {
			if isHole(feed, second) {
				start := getBoundary(a.start, feed, second+1).Add(-archiveGap)
				storeEvent(cluster.Event{
					Type: cluster.EventGap, Camera: getFeedName(feed), Time: start,
					Gap: &cluster.Gap{Cause: cluster.CauseCameraStalled},
				})
			}
			if (second+feed)%secondsPerAlert == 0 {
				at := getBoundary(a.start, feed, second)
				storeEvent(cluster.Event{
					Type: cluster.EventAlert, Camera: getFeedName(feed), Time: at,
					Alert: &cluster.Alert{Detector: cluster.DetectorMotion, RaisedAt: at},
				})
			}
		}
	}
	require.NoError(b, writers.Wait())
}
