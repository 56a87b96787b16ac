package capture

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/rpc"
	"github.com/faircam/faircam/internal/testutil/clocktest"
	"github.com/faircam/faircam/internal/testutil/knownbug"
)

func TestCutOffOwnerStoresNoVideoFromAfterARemovalOrAChangeOfURL(t *testing.T) {
	for _, isRemoved := range []bool{false, true} {
		clocktest.Run(t, func(t *testing.T) {
			c, nodes := startNodes(t, cluster.PriorityNormal, cameraModel{gopLength: 25})
			c.updateCamera(func(camera *cluster.Camera) { camera.AdmittedAt = c.origin })
			c.assignCamera("capture-0", "")
			time.Sleep(5 * time.Second)
			nodes[0].setPartitioned(true)
			nodes[1].isStalled.Store(true)
			c.moveCamera("capture-1", "", cluster.Move{Reason: cluster.MoveOwnerDead})
			time.Sleep(5 * time.Second)
			changeIndex := c.getFrameIndex()
			c.updateCamera(func(camera *cluster.Camera) {
				if isRemoved {
					camera.RemovedAt = c.clock.Now()
				} else {
					c.changeMainURL(camera)
				}
			})
			time.Sleep(10 * time.Second)
			nodes[0].setPartitioned(false)
			nodes[1].isStalled.Store(false)
			time.Sleep(time.Minute)
			summary := c.requireValidLog()
			require.True(t, summary.isStored[changeIndex-1])
			require.False(t, summary.isStored[changeIndex+50])
		})
	}
}

// changeSourceDuringPartition calls change while capture-0, which no node replaces, misses 10 s of its view. It returns
// the index of the frame at that time and the final log.
func (c *testCluster) changeSourceDuringPartition(setPartitioned func(bool), change func(*cluster.Camera)) (int,
	logSummary) {
	c.updateCamera(func(camera *cluster.Camera) { camera.AdmittedAt = c.origin })
	c.assignCamera("capture-0", "")
	time.Sleep(5 * time.Second)
	setPartitioned(true)
	time.Sleep(2 * time.Second)
	changeIndex := c.getFrameIndex()
	c.updateCamera(change)
	time.Sleep(10 * time.Second)
	setPartitioned(false)
	time.Sleep(30 * time.Second)
	return changeIndex, c.requireValidLog()
}

func (c *testCluster) changeMainURL(camera *cluster.Camera) {
	camera.MainURLChanges = camera.ExtendMainURLChanges(c.clock.Now())
}

// countStoredFrames counts the frames from first to before limit.
func (s logSummary) countStoredFrames(first, limit int) (count int) {
	for index := first; index < limit; index++ {
		if s.isStored[index] {
			count++
		}
	}
	return count
}

func TestCutOffWriterThatNobodyFencedStoresNoVideoOfAFormerSource(t *testing.T) {
	for _, partition := range []string{"everything", "control", "all but one stale record node"} {
		for _, change := range []string{"main_url", "two changes of main_url", "removal"} {
			t.Run(partition+"/"+change, func(t *testing.T) {
				clocktest.Run(t, func(t *testing.T) {
					c, nodes := startNodes(t, cluster.PriorityNormal, cameraModel{gopLength: 25})
					changeIndex, summary := c.changeSourceDuringPartition(func(isPartitioned bool) {
						nodes[0].client.isPartitioned.Store(isPartitioned)
						var rules rpc.PartitionRules
						if isPartitioned && partition == "everything" {
							rules.BlockTo = testNodeset
						} else if isPartitioned && partition != "control" {
							rules.BlockTo = testNodeset[1:]
							c.replicaControls[0].view.Store(new(c.getCamera()))
						} else if partition == "all but one stale record node" {
							rules.BlockTo = testNodeset[2:] // A recovery must then assume that it has the second copies.
						}
						nodes[0].env.Partition.SetRules(rules)
					}, func(camera *cluster.Camera) {
						if change == "removal" {
							camera.RemovedAt = c.clock.Now()
							return
						}
						c.changeMainURL(camera)
						if change != "main_url" {
							time.AfterFunc(5*time.Second, func() { c.updateCamera(c.changeMainURL) })
						}
					})
					require.Equal(t, 100, summary.countStoredFrames(changeIndex-100, changeIndex))
					require.Zero(t, summary.countStoredFrames(changeIndex+26, changeIndex+225))
					require.Equal(t, change != "removal", summary.last > c.getFrameIndex()-50, "recording has resumed")
				})
			})
		}
	}
}

func TestChangeOfURLThatTheOwnerSeesKeepsItsEpoch(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		c, _ := startNodes(t, cluster.PriorityNormal, cameraModel{gopLength: 25})
		c.changeSourceDuringPartition(func(bool) {}, c.changeMainURL)
		c.requireEveryFrame(c.getFrameIndex() - 50)
		require.Len(t, c.getCamera().Epochs, 1)
	})
}

func TestViewFromAnEarlierReleaseLosesNoVideoAfterAChangeOfURL(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		c, _ := startNodes(t, cluster.PriorityNormal, cameraModel{gopLength: 25})
		c.updateCamera(func(camera *cluster.Camera) { camera.AdmittedAt, camera.DeclaredRevision = c.origin, 0 })
		c.assignCamera("capture-0", "")
		time.Sleep(5 * time.Second)
		completeView := c.getCamera()
		c.changeMainURL(&completeView) // Only the record nodes' control node keeps that field.
		for _, control := range c.replicaControls {
			control.view.Store(&completeView)
		}
		time.Sleep(20 * time.Second)
		c.requireEveryFrame(c.getFrameIndex() - 50)
	})
}

// changeSourceBehindWriteQuorum is changeSourceDuringPartition with the record nodes on the side of owner.
func (c *testCluster) changeSourceBehindWriteQuorum(owner *testNode, change func(*cluster.Camera)) (int, logSummary) {
	return c.changeSourceDuringPartition(func(isPartitioned bool) {
		owner.client.isPartitioned.Store(isPartitioned)
		for _, control := range c.replicaControls {
			if control.view.Store(nil); isPartitioned {
				control.view.Store(new(c.getCamera()))
			}
		}
	}, change)
}

func TestWriteQuorumThatIsCutOffFromControlStoresNoVideoOfAFormerSource(t *testing.T) {
	for _, isRemoved := range []bool{false, true} {
		clocktest.Run(t, func(t *testing.T) {
			c, nodes := startNodes(t, cluster.PriorityNormal, cameraModel{gopLength: 25})
			changeIndex, summary := c.changeSourceBehindWriteQuorum(nodes[0], func(camera *cluster.Camera) {
				if isRemoved {
					camera.RemovedAt = c.clock.Now()
				} else {
					c.changeMainURL(camera)
				}
			})
			require.Equal(t, 100, summary.countStoredFrames(changeIndex-100, changeIndex))
			knownbug.ExpectFailure(t, "unfenced-writer-keeps-old-source", func(t knownbug.T) {
				require.Zero(t, summary.countStoredFrames(changeIndex+26, changeIndex+225))
			})
		})
	}
}

func TestVideoOfAFormerSourceFromACutOffWriteQuorumPrecedesTheEndThatReadersUse(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		c, nodes := startNodes(t, cluster.PriorityNormal, cameraModel{gopLength: 25})
		changeIndex, summary := c.changeSourceBehindWriteQuorum(nodes[0], func(camera *cluster.Camera) { // as control does for a change of the site too
			c.changeMainURL(camera)
			camera.Epochs = slices.Clone(camera.Epochs)
			camera.Epochs[0].Outdated = true
		})
		camera := c.getCamera()
		end := camera.FindFormerSourceEnd(c.clock.Now(), func(string) bool { return true })
		require.Equal(t, 199, summary.countStoredFrames(changeIndex+26, changeIndex+225), "acknowledged video is kept")
		require.InDelta(t, 10, end.Sub(camera.MainURLChanges[0]).Seconds(), 1.5)
		require.Greater(t, summary.last, c.getFrameIndex()-50, "recording continues")
	})
}

// Nothing follows the log, so only the status can show the hole before the open gap.
func TestDiscardedVideoBeforeAnOutageIsReportedAsDiscarded(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		c, nodes := startNodes(t, cluster.PriorityNormal, cameraModel{gopLength: 25})
		c.changeSourceDuringPartition(func(isPartitioned bool) {
			if !isPartitioned {
				nodes[0].isStalled.Store(true)
				time.Sleep(time.Second)
			}
			nodes[0].setPartitioned(isPartitioned)
		}, c.changeMainURL)
		status := nodes[0].getPipeline(testCameraID).getStatus(c.clock.Now(), false)
		require.Greater(t, status.ReceivedUntil.Sub(status.AcknowledgedUntil), 5*time.Second)
		require.Equal(t, []clock.Interval{{Start: status.AcknowledgedUntil, End: status.ReceivedUntil}}, status.DiscardedIntervals)
	})
}
