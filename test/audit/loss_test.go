//go:build linux

package audit

import (
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// TestFullDisks adds disks under a quota, and then records more than the disks hold within the retention.
func TestFullDisks(t *testing.T) {
	t.Parallel()
	c, cameras := startCluster(t, getExecutable(), layout{1, 1, 3, 1, 1}, "--disk-quota", "200MB"), startSimulator(t, 4, 4)
	gateway := c.getClients()[0]
	cameras.admitCameras(t, gateway)
	held := waitForSegments(t, gateway, "cam-001")[:1]
	response := gateway.sendRequest("POST", "cameras/cam-001/holds", object{"start": held[0].Start, "end": held[0].End})
	require.True(t, response.isSuccess(), "%s", response)
	c.setRetention(auditRetention)
	response = gateway.sendRequest("POST", "cameras/cam-001/holds", object{
		"start": time.Now(), "end": time.Now().Add(24 * time.Hour),
	})
	assert.Contains(t, string(response.body), "disk_space", "a hold that exceeds the disks: %s", response)
	var storage struct {
		Storage struct {
			Used     int64 `json:"used_bytes"`
			Capacity int64 `json:"capacity_bytes"`
		}
	}
	require.Eventually(t, func() bool {
		return gateway.getJSON("status", &storage) == nil && storage.Storage.Used > storage.Storage.Capacity*11/20
	}, processTimeout, 100*time.Millisecond)
	c.restartNodesInTurn(c.getNodes("record"), func(member *node) {
		member.setFlag("disk", member.DataDir+"/volumes", member.DataDir+".added")
	})
	before := waitForSegments(t, gateway, "cam-002")
	require.NoError(t, gateway.getJSON("status", &storage))
	if storage.Storage.Used < storage.Storage.Capacity*3/4 { // A slow machine may have filled the disks by now.
		gaps, err := listItems[gap](gateway, "cameras/cam-002/gaps?")
		require.NoError(t, err)
		assert.False(t, slices.ContainsFunc(gaps, func(listed gap) bool {
			return listed.Cause != "starting"
		}), "gaps after disks were added: %v", gaps)
	}

	require.Eventually(t, func() bool {
		segments, err := listItems[segment](gateway, "cameras/cam-002/segments?"+before[0].getQuery())
		return err == nil && len(segments) == 0
	}, processTimeout, 200*time.Millisecond, "nothing was evicted")
	found, err := c.waitForProblem("video_lost", "")
	require.NoError(t, err)
	assert.True(t, found.Critical)
	_, err = c.runCLI("status", "--check")
	assert.Error(t, err, "status --check accepts lost video")
	requireReadable(t, gateway, held)
	for _, id := range cameras.cameraIDs {
		waitForSegments(t, gateway, id)
	}
	assert.EventuallyWithT(t, func(t *assert.CollectT) {
		gaps, err := listItems[gap](gateway, "cameras/cam-002/gaps?"+before[0].getQuery())
		require.NoError(t, err)
		require.NotEmpty(t, gaps)
		for _, listed := range gaps {
			assert.Equal(t, "disk_full", listed.Cause, "%s", listed.interval)
		}
	}, problemLimit, 200*time.Millisecond)
}

// TestColdStartWithWrongClocks starts all nodes with clocks that are two retentions behind, and then ahead.
func TestColdStartWithWrongClocks(t *testing.T) {
	t.Parallel()
	c, cameras := startCluster(t, getExecutable(), layout{1, 1, 2, 1, 1}), startSimulator(t, 3, 0.25)
	gateway := c.getClients()[0]
	c.setRetention(auditRetention)
	cameras.admitCameras(t, gateway)
	stored := waitForSegments(t, gateway, "cam-001")
	for _, skew := range []time.Duration{-2 * auditRetention, 2 * auditRetention, 0} {
		c.stopNodes(syscall.SIGKILL, c.Nodes...)
		for _, member := range c.Nodes {
			c.setClockSkew(member, skew)
		}
		c.startNodes(c.Nodes...)
		var segments []segment
		require.Eventually(t, func() bool {
			segments, _ = listItems[segment](gateway, "cameras/cam-001/segments?end=2100-01-01T00:00:00Z")
			return len(segments) >= len(stored)+6
		}, processTimeout, 200*time.Millisecond, "video is lost or not recorded with a skew of %s", skew)
		requireReadable(t, gateway, stored)
		for index, listed := range segments[1:] {
			require.False(t, listed.Start.Before(segments[index].End), "skew %s: %s follows %s", skew, listed.interval,
				segments[index].interval)
		}
		stored = segments
	}
}
