package control

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/testutil/knownbug"
)

func (h *harness) holdLastMinute(cameraID, holdID, reason string) *controlclient.Error {
	return h.holds.putHold(&controlclient.HoldRequest{Camera: cameraID, Hold: cluster.Hold{
		ID: holdID, Reason: reason, Interval: clock.Interval{Start: h.clock.Now().Add(-time.Minute), End: h.clock.Now()},
	}})
}

func TestWatchSendsEachHoldOnce(t *testing.T) {
	runHarness(t, 1, 2, 1, func(t *testing.T, h *harness) {
		store := entryStore{map[string][]byte{}, newState()}
		gateway := newWatcher("gateway-0", cluster.RoleGateway, controlclient.WatchRequest{})
		for index := range 20 {
			require.Nil(t, h.holdLastMinute("0", fmt.Sprint(index), ""))
			store.commit(t, h)
			gateway.changedKeys[cameraPrefix+"0"] = struct{}{}
			update := gateway.buildUpdate(&store.follower, h.store.getLayout().Topology, cameraIndex{})
			require.Equal(t, h.store.cameras["0"].Holds[index:], update.Cameras[0].Holds)
			require.Equal(t, index, update.RetainedHoldCounts["0"])
		}
	})
}

func TestReasonsOfAllHoldsAreLimited(t *testing.T) {
	runHarness(t, 1, 2, 2, func(t *testing.T, h *harness) {
		reason := strings.Repeat("x", controlclient.MaxHoldReasonBytes/2)
		require.Nil(t, h.holdLastMinute("0", "first", reason))
		require.Nil(t, h.holdLastMinute("1", "second", reason))
		require.Nil(t, h.holdLastMinute("1", "second", reason), "a repeated request adds nothing")
		require.ErrorIs(t, h.holdLastMinute("0", "third", "x"), controlclient.ErrInvalid)
		require.Nil(t, h.holdLastMinute("0", "without reason", ""))
		require.Nil(t, h.holds.releaseHold(&controlclient.HoldRequest{Camera: "1", Hold: cluster.Hold{ID: "second"}}))
		require.Nil(t, h.holdLastMinute("0", "third", reason))
	})
}

func TestEachHoldIsWrittenOnce(t *testing.T) {
	runHarness(t, 1, 2, 1, func(t *testing.T, h *harness) {
		stored, writtenBytes := newState(), 0
		for index := range controlclient.MaxHoldsPerCamera {
			time.Sleep(time.Millisecond)
			require.Nil(t, h.holdLastMinute("0", fmt.Sprint(index), strings.Repeat("x", 1000)))
			entries, err := h.store.takeEntries()
			require.NoError(t, err)
			for _, entry := range entries {
				require.NoError(t, stored.applyEntry(entry))
				writtenBytes += len(entry.Value)
			}
		}
		require.Less(t, writtenBytes, controlclient.MaxHoldsPerCamera*3000)
		holds := h.store.cameras["0"].Holds
		require.ElementsMatch(t, holds, stored.cameras["0"].Holds)
	})
}

func TestHoldsAndCamerasShareTheDiskSpace(t *testing.T) {
	runHarness(t, 1, 3, 0, func(t *testing.T, h *harness) {
		require.Nil(t, h.retention.setRetention(time.Hour, true))
		h.setRecordCapacity(cluster.Capacity{DiskBytes: 10e9}, cluster.RecordReport{}) // 5.3 camera-hours
		for _, id := range []string{"a", "b", "c", "d"} {
			h.putCamera(id, cluster.CameraSpec{BitrateMbps: 4})
		}
		holdNext := func(id string, duration time.Duration) *controlclient.Error {
			return h.holds.putHold(&controlclient.HoldRequest{Camera: "a", Hold: cluster.Hold{
				ID: id, Interval: clock.Interval{Start: h.clock.Now(), End: h.clock.Now().Add(duration)},
			}})
		}
		require.ErrorContains(t, holdNext("day", 24*time.Hour), "need 87 GB")
		require.Nil(t, holdNext("hour", time.Hour))
		require.Nil(t, holdNext("the same hour", time.Hour))
		put := controlclient.CameraPut{ID: "e", Spec: cluster.CameraSpec{BitrateMbps: 4}}
		require.ErrorContains(t, h.admission.putCameras(&controlclient.PutCamerasRequest{Puts: []controlclient.CameraPut{put}})[0].Err,
			"disk_space")
		for _, id := range []string{"hour", "the same hour"} {
			require.Nil(t, h.holds.releaseHold(&controlclient.HoldRequest{Camera: "a", Hold: cluster.Hold{ID: id}}))
		}
		h.putCamera(put.ID, put.Spec)
	})
}

func TestHoldIsPendingUntilEveryMemberHasStoredIt(t *testing.T) {
	runHarness(t, 1, 3, 1, func(t *testing.T, h *harness) {
		require.Nil(t, h.holdLastMinute("0", "hold", ""))
		revision := h.store.cameras["0"].Holds[0].Revision
		h.running["record-0"].Report.Record = &cluster.RecordReport{StoredRevision: revision}
		h.running["record-1"].Report.Record = &cluster.RecordReport{StoredRevision: revision}
		h.running["record-2"].Report.Record = &cluster.RecordReport{StoredRevision: revision - 1}
		h.advanceTime(time.Minute)
		require.True(t, h.store.cameras["0"].Holds[0].IsPending)

		h.executeRequest(&controlclient.Request{Caller: "record-2", CallerRole: cluster.RoleRecord, StoredRevision: revision})
		require.False(t, h.store.cameras["0"].Holds[0].IsPending)
	})
}

func TestMissingDiskExpiresNothingInAClusterWithoutARetention(t *testing.T) {
	runHarness(t, 0, 4, 0, func(t *testing.T, h *harness) {
		report := cluster.RecordReport{Usage: []cluster.UsageBucket{{End: h.clock.Now(), Bytes: 7e9}}}
		h.setRecordCapacity(cluster.Capacity{DiskBytes: 10e9}, report)
		h.advanceTime(maxExpiryInterval)
		shrunk := *h.running["record-0"].Registration
		shrunk.Capacity = cluster.Capacity{DiskBytes: 1e9, HasFailedDisk: true}
		h.running["record-0"].Registration, h.running["record-0"].Report.Record = &shrunk, &cluster.RecordReport{}
		h.advanceTime(2 * maxExpiryInterval)
		require.Zero(t, h.store.header.Settings.ExpiryTime)

		h.running["record-0"].Registration = new(shrunk)
		h.running["record-0"].Registration.Capacity.HasFailedDisk = false // The admin has removed its --disk.
		h.advanceTime(maxExpiryInterval)
		require.NotZero(t, h.store.header.Settings.ExpiryTime)
	})
}

func TestMissingDiskOfOneOfThreeMachinesExpiresNothing(t *testing.T) {
	for _, thirdDiskBytes := range []int64{10e9, 4e9} {
		runHarness(t, 0, 3, 0, func(t *testing.T, h *harness) {
			setDisks := func(name string, capacity cluster.Capacity, usedBytes int64) {
				heartbeat := h.running[name]
				heartbeat.Registration = new(*heartbeat.Registration)
				heartbeat.Registration.Capacity = capacity
				heartbeat.Report.Record = &cluster.RecordReport{Usage: []cluster.UsageBucket{{End: h.clock.Now(), Bytes: usedBytes}}}
			}
			setDisks("record-0", cluster.Capacity{DiskBytes: 10e9}, 7e9)
			setDisks("record-1", cluster.Capacity{DiskBytes: 10e9}, 7e9)
			setDisks("record-2", cluster.Capacity{DiskBytes: thirdDiskBytes}, 3e9)
			h.advanceTime(2 * maxExpiryInterval)
			setDisks("record-0", cluster.Capacity{DiskBytes: 1e9, HasFailedDisk: true}, 0)
			h.advanceTime(2 * maxExpiryInterval)
			require.True(t, h.store.nodes["record-0"].Capacity.HasFailedDisk)
			require.Zero(t, h.store.header.Settings.ExpiryTime)
		})
	}
}

func TestThirdCopiesInANewRackExpireNothing(t *testing.T) {
	runHarness(t, 0, 2, 0, func(t *testing.T, h *harness) {
		for _, heartbeat := range h.running {
			heartbeat.Registration = new(*heartbeat.Registration)
			heartbeat.Registration.Domain = "rack-a"
		}
		report := cluster.RecordReport{Usage: []cluster.UsageBucket{{End: h.clock.Now(), Bytes: 8e9}}}
		h.setRecordCapacity(cluster.Capacity{DiskBytes: 10e9}, report)
		added := h.startNode("added", cluster.RoleRecord)
		added.Registration.Domain, added.Registration.Capacity.DiskBytes = "rack-b", 10e9
		h.advanceTime(2 * maxExpiryInterval)
		require.Zero(t, h.store.header.Settings.ExpiryTime)

		added.Report.Record = &report // Repair has copied all video to the new rack.
		h.advanceTime(2 * maxExpiryInterval)
		require.Zero(t, h.store.header.Settings.ExpiryTime)

		// New video has one copy in each rack, and two copies of all video now exceed the first rack's limit.
		withNewVideo := &cluster.RecordReport{Usage: []cluster.UsageBucket{report.Usage[0], {End: h.clock.Now(), Bytes: 2e9}}}
		added.Report.Record, h.running["record-0"].Report.Record = withNewVideo, withNewVideo
		h.advanceTime(2 * maxExpiryInterval)
		require.Equal(t, report.Usage[0].End, h.store.header.Settings.ExpiryTime)
	})
}

func TestEqualRacksWithoutARetentionKeepAMachineInReserve(t *testing.T) {
	for bytesPerMachine, isExpired := range map[int64]bool{7e9: false, 7.3e9: true} { // The limit is 28.5 GB.
		runHarness(t, 0, 4, 0, func(t *testing.T, h *harness) {
			for index, domain := range []string{"rack-a", "rack-a", "rack-b", "rack-b"} {
				heartbeat := h.running[fmt.Sprint("record-", index)]
				heartbeat.Registration = new(*heartbeat.Registration)
				heartbeat.Registration.Domain = domain
			}
			usage := []cluster.UsageBucket{{End: h.clock.Now(), Bytes: bytesPerMachine}}
			h.setRecordCapacity(cluster.Capacity{DiskBytes: 10e9}, cluster.RecordReport{Usage: usage})
			h.advanceTime(2 * maxExpiryInterval)
			require.Equal(t, isExpired, h.store.header.Settings.ExpiryTime != 0)
		})
	}
}

func TestSmallThirdMachineExpiresNothingInAClusterWithoutARetention(t *testing.T) {
	runHarness(t, 0, 2, 0, func(t *testing.T, h *harness) {
		report := cluster.RecordReport{Usage: []cluster.UsageBucket{{End: h.clock.Now(), Bytes: 8e9}}}
		h.setRecordCapacity(cluster.Capacity{DiskBytes: 10e9}, report)
		h.advanceTime(maxExpiryInterval)
		added := h.startNode("record-2", cluster.RoleRecord)
		added.Registration = new(*added.Registration)
		added.Registration.Capacity.DiskBytes = 2e9
		h.advanceTime(2 * maxExpiryInterval)
		require.EqualValues(t, 2e9, h.store.nodes["record-2"].Capacity.DiskBytes)
		require.Zero(t, h.store.header.Settings.ExpiryTime)
	})
}

func TestUpgradeImportsTheRetentionAndWhatHasExpired(t *testing.T) {
	runHarness(t, 1, 2, 1, func(t *testing.T, h *harness) {
		released := h.store.clone()
		released.header.Settings, released.header.Retention = cluster.Settings{Retention: time.Hour}, retentionState{}
		h.electLeader(released)
		require.Equal(t, time.Hour, h.store.header.Settings.Retention, "the leader's own flag is zero")
		require.Equal(t, h.clock.Now().Add(-time.Hour), h.store.header.Settings.ExpiryTime)
	})
}

func TestRolledBackStateDoesNotExpireVideoUnderItsOldRetention(t *testing.T) {
	runHarness(t, 1, 2, 1, func(t *testing.T, h *harness) {
		require.Nil(t, h.retention.setRetention(time.Minute, true))
		h.advanceTime(time.Second)
		image := h.store.clone()
		require.Nil(t, h.retention.setRetention(time.Hour, false))
		h.advanceTime(5 * time.Minute)
		snapshot := &controlclient.ControlSnapshot{Revision: h.store.header.Revision, Settings: h.store.header.Settings}

		h.electLeader(image)
		h.advanceTime(10 * time.Second)
		require.Greater(t, h.store.header.Settings.ExpiryTime, snapshot.Settings.ExpiryTime)
		require.True(t, h.merger.mergeControlSnapshot("record-0", snapshot))
		h.advanceTime(time.Minute)
		require.Equal(t, snapshot.Settings.ExpiryTime, h.store.header.Settings.ExpiryTime)
		require.ErrorIs(t, h.retention.setRetention(time.Minute, false), controlclient.ErrConflict)
	})
}

func TestRecordNodeCannotForgeOrReplayAnAccessCopy(t *testing.T) {
	runHarness(t, 0, 0, 0, func(t *testing.T, h *harness) {
		putUser := func(key, value string) controlclient.Document {
			user := &controlclient.Document{Kind: "user", Key: "mei", Value: []byte(value), Revision: controlclient.AnyRevision}
			h.access.setAccessKey([]byte(key))
			require.Nil(t, h.executeRequest(&controlclient.Request{CallerRole: cluster.RoleGateway, PutDocument: user}).Err)
			h.advanceTime(time.Second)
			return h.store.documents[getAccessCopyID(getDocumentID(user))]
		}
		forged, older := putUser("guessed key", "forged"), putUser("key", "admin")
		renamed := putUser("key", "viewer")
		require.NotContains(t, string(renamed.Value), "viewer")
		renamed.Key = "user\x00other"

		h.merger.mergeAccessCopies([]controlclient.Document{forged, older, renamed})
		require.Equal(t, "viewer", string(h.store.documents["user\x00mei"].Value))
		require.NotContains(t, h.store.documents, renamed.Key)
	})
}

func TestCloneWithTheSameAddressLosesTheNameToTheOriginal(t *testing.T) {
	runHarness(t, 0, 1, 0, func(t *testing.T, h *harness) {
		original := h.running["record-0"]
		clone := *original
		clone.Incarnation = "clone"
		require.Nil(t, h.monitor.recordHeartbeat(&clone).Err, "it cannot be told from a restart yet")
		for range 30 {
			h.advanceTime(tickInterval)
			h.monitor.recordHeartbeat(&clone)
		}
		require.Nil(t, h.monitor.recordHeartbeat(original).Err)
		require.ErrorIs(t, h.monitor.recordHeartbeat(&clone).Err, controlclient.ErrDuplicate)
	})
}

func TestSmallSecondRackExpiresNothingInAClusterWithoutARetention(t *testing.T) {
	for machineCount, bytesPerMachine := range map[int]int64{2: 9e9, 4: 7e9} {
		runHarness(t, 0, machineCount, 0, func(t *testing.T, h *harness) {
			for _, heartbeat := range h.running {
				heartbeat.Registration = new(*heartbeat.Registration)
				heartbeat.Registration.Domain = "rack-a"
			}
			report := cluster.RecordReport{Usage: []cluster.UsageBucket{{End: h.clock.Now(), Bytes: bytesPerMachine}}}
			h.setRecordCapacity(cluster.Capacity{DiskBytes: 10e9}, report)
			h.advanceTime(maxExpiryInterval)
			added := h.startNode("added", cluster.RoleRecord)
			added.Registration.Domain, added.Registration.Capacity.DiskBytes = "rack-b", 2e9
			h.advanceTime(2 * maxExpiryInterval)
			require.Equal(t, "rack-a", h.store.nodes["record-0"].Domain)
			require.Equal(t, "rack-b", h.store.nodes["added"].Domain)
			require.Zero(t, h.store.header.Settings.ExpiryTime)

			added.Report.Record = &cluster.RecordReport{Usage: []cluster.UsageBucket{{End: h.clock.Now(), Bytes: 2e9}}}
			h.advanceTime(2 * maxExpiryInterval)
			require.NotZero(t, h.store.header.Settings.ExpiryTime, "new video exceeds the limit")
		})
	}
}

func TestSmallRacksKeepSpaceForTheirCopyWithoutARetention(t *testing.T) {
	for _, racks := range []string{"aab", "aaaab", "aaaaaabc"} {
		runHarness(t, 0, len(racks), 0, func(t *testing.T, h *harness) {
			largeCount := int64(strings.Count(racks, "a"))
			smallCount := int64(len(racks)) - largeCount
			older, newer := h.clock.Now().Add(-time.Second), h.clock.Now()
			for index, rack := range racks {
				// Each of the two buckets has one copy in rack a, and one that takes half of the other racks' space.
				diskBytes, bucketBytes := int64(2e9), int64(1e9)
				if rack == 'a' {
					diskBytes, bucketBytes = 10e9, bucketBytes*smallCount/largeCount
				}
				heartbeat := h.running[fmt.Sprint("record-", index)]
				heartbeat.Registration = new(*heartbeat.Registration)
				heartbeat.Registration.Domain, heartbeat.Registration.Capacity.DiskBytes = string(rack), diskBytes
				heartbeat.Report.Record = &cluster.RecordReport{
					Usage: []cluster.UsageBucket{{End: older, Bytes: bucketBytes}, {End: newer, Bytes: bucketBytes}},
				}
			}
			h.advanceTime(2 * maxExpiryInterval)
			require.Equal(t, older, h.store.header.Settings.ExpiryTime, "racks %s", racks)
		})
	}
}

func TestThirdCopiesThatFillASmallRackExpireNothing(t *testing.T) {
	runHarness(t, 0, 2, 0, func(t *testing.T, h *harness) {
		for _, heartbeat := range h.running {
			heartbeat.Registration = new(*heartbeat.Registration)
			heartbeat.Registration.Domain = "rack-a"
		}
		older := cluster.UsageBucket{End: h.clock.Now().Add(-time.Second), Bytes: 6e9}
		newer := cluster.UsageBucket{End: h.clock.Now(), Bytes: 1.95e9}
		h.setRecordCapacity(cluster.Capacity{DiskBytes: 10e9}, cluster.RecordReport{Usage: []cluster.UsageBucket{older, newer}})
		added := h.startNode("added", cluster.RoleRecord)
		added.Registration.Domain, added.Registration.Capacity.DiskBytes = "rack-b", 2e9
		h.advanceTime(2 * maxExpiryInterval)
		require.Zero(t, h.store.header.Settings.ExpiryTime)

		added.Report.Record = &cluster.RecordReport{Usage: []cluster.UsageBucket{newer}}
		h.advanceTime(2 * maxExpiryInterval)
		knownbug.ExpectFailure(t, "small-rack-expires-video", func(t knownbug.T) { require.Zero(t, h.store.header.Settings.ExpiryTime) })
	})
}

func TestRetiredRackExpiresNothingThatFitsTheOther(t *testing.T) {
	for _, leavingCount := range []int{2, 1} {
		runHarness(t, 0, 4, 0, func(t *testing.T, h *harness) {
			for index, rack := range "aabb" {
				heartbeat := h.running[fmt.Sprint("record-", index)]
				heartbeat.Registration = new(*heartbeat.Registration)
				heartbeat.Registration.Domain, heartbeat.Registration.Capacity.DiskBytes = string(rack), map[rune]int64{'a': 10e9, 'b': 4e9}[rack]
				heartbeat.Report.Record = &cluster.RecordReport{Usage: []cluster.UsageBucket{{End: h.clock.Now(), Bytes: 3e9}}}
			}
			h.advanceTime(2 * maxExpiryInterval)
			require.Zero(t, h.store.header.Settings.ExpiryTime)
			for index := range leavingCount {
				h.changeNodeState(fmt.Sprint("record-", 2+index), cluster.NodeDecommissioning)
			}
			repaired := cluster.UsageBucket{End: h.clock.Now(), Bytes: 3.95e9}
			h.running["record-3"].Report.Record = &cluster.RecordReport{Usage: []cluster.UsageBucket{repaired}}
			h.advanceTime(2 * maxExpiryInterval)
			if leavingCount == 2 {
				require.Zero(t, h.store.header.Settings.ExpiryTime)
				return
			}
			knownbug.ExpectFailure(t, "small-rack-expires-video", func(t knownbug.T) { require.Zero(t, h.store.header.Settings.ExpiryTime) })
		})
	}
}

// computeBudgetExpiry accepts a domain's limit for video that is only in that domain, so an empty machine expires nothing.
func TestOnlyASecondDomainLowersTheDiskSpaceLimit(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 1000 {
		nodes, previous, previousDomainCount := map[string]cluster.Node{}, 0.0, 0
		for index := range 8 {
			name := strconv.Itoa(index)
			nodes[name] = cluster.Node{
				Name: name, Machine: name, Role: cluster.RoleRecord, State: cluster.NodeActive,
				Domain: []string{"a", "a", "a", "b", "c", ""}[random.IntN(6)], Capacity: cluster.Capacity{DiskBytes: 1e9 << random.IntN(8)},
			}
			limit, domainLimits := computeSubsetLimit(nodes), computeDomainLimits(nodes)
			if previousDomainCount == 1 && len(domainLimits) == 2 {
				require.InDelta(t, previous, domainLimits[new(nodes["0"]).GetFailureDomain()], 0, "%v", nodes)
			} else {
				require.GreaterOrEqual(t, limit, previous, "%v", nodes)
			}
			previous, previousDomainCount = limit, len(domainLimits)
		}
	}
}
