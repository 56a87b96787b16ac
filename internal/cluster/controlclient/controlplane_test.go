package controlclient

import (
	"encoding/binary"
	"hash/crc32"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/testutil/clocktest"
)

func newSnapshot() *ViewUpdate {
	return &ViewUpdate{
		Snapshot: true, Revision: 1,
		Cameras:   []*cluster.Camera{{ID: "a", Epochs: []cluster.Epoch{{Number: 1, Seal: &cluster.Seal{End: 2}}}}, {ID: "b"}},
		Nodes:     []cluster.Node{{Name: "record-0", Role: cluster.RoleRecord}},
		Documents: []Document{{Kind: "token", Key: "\xff", Value: []byte{1}}},
	}
}

func TestSnapshotDeletesWhatItOmits(t *testing.T) {
	client := &Client{view: newView()}
	client.view.applyUpdate(newSnapshot(), true)
	subscription := client.Subscribe()
	<-subscription.Ready()
	assert.Equal(t, []string{"a", "b"}, subscription.TakeChanges().CameraIDs)

	client.view.applyUpdate(&ViewUpdate{Snapshot: true, Revision: 2, UnchangedCameras: []string{"a"}}, true)
	client.view.applyUpdate(&ViewUpdate{Revision: 3, Cameras: []*cluster.Camera{{ID: "c"}}}, true)
	<-subscription.Ready()
	assert.Equal(t, Changes{CameraIDs: []string{"b", "c"}, Nodes: true, Documents: true}, subscription.TakeChanges())
	assert.Equal(t, []cluster.Camera{*newSnapshot().Cameras[0], {ID: "c"}}, client.ListCameras())
	assert.Empty(t, client.ListDocuments("token"))
	assert.Empty(t, client.ListNodes(""))
	_, isResolvable := client.GetNode("record-0")
	assert.True(t, isResolvable, "a writer may still hold a camera that refers to the node")
}

func TestEveryCorruptionOfASnapshotFileIsDetected(t *testing.T) {
	expected := snapshotFile{View: newSnapshot(), WallClockOffset: time.Second}
	data, err := encodeSnapshot(expected)
	require.NoError(t, err)
	for index := range data {
		_, err := decodeSnapshot(data[:index])
		require.Error(t, err)
		data[index] ^= 4
		_, err = decodeSnapshot(data)
		require.Error(t, err)
		data[index] ^= 4
	}
	decoded, err := decodeSnapshot(data)
	require.NoError(t, err)
	assert.Equal(t, expected, decoded)
}

func FuzzDecodeSnapshot(f *testing.F) {
	data, err := encodeSnapshot(snapshotFile{View: newSnapshot()})
	require.NoError(f, err)
	f.Add(data[len(snapshotHeader) : len(data)-crc32.Size])
	f.Fuzz(func(t *testing.T, body []byte) {
		file, err := decodeSnapshot(binary.BigEndian.AppendUint32(append([]byte(snapshotHeader), body...),
			crc32.ChecksumIEEE(body)))
		if err != nil {
			return
		}
		loaded := newView()
		loaded.applyUpdate(file.View, false)
		encoded, err := encodeSnapshot(snapshotFile{View: loaded.buildSnapshot()})
		require.NoError(t, err)
		_, err = decodeSnapshot(encoded)
		require.NoError(t, err)
	})
}

func TestClockFilterIgnoresDelayedSamplesButFollowsSteps(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		local, filter := clock.New(), clockFilter{}
		addSample := func(leaderOffset, requestDelay, replyDelay time.Duration) {
			sentAt, sentTime := time.Now(), local.Now()
			time.Sleep(requestDelay)
			leaderTime := clock.FromStd(time.Now()).Add(leaderOffset)
			time.Sleep(replyDelay)
			filter.addSample(local, leaderTime.Sub(sentTime), sentAt, time.Now())
			require.LessOrEqual(t, (local.GetWallOffset() + leaderOffset).Abs(), local.ErrorBound())
		}
		addSample(time.Hour, time.Millisecond, time.Millisecond)
		addSample(time.Hour, 300*time.Millisecond, time.Millisecond)
		assert.Equal(t, time.Millisecond, local.ErrorBound())
		addSample(2*time.Hour, 300*time.Millisecond, time.Millisecond)
	})
}
