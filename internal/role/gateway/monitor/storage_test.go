package monitor

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
)

func TestCapacityExcludesTheCamerasWithTheirOwnRetention(t *testing.T) {
	storage := api.Storage{CapacityBytes: 1000, CapacitySeconds: 100}
	completeStorage(&storage, cluster.Settings{}, controlclient.RetentionStatus{})
	require.InDelta(t, 100, storage.CapacitySeconds, 0)
	completeStorage(&storage, cluster.Settings{}, controlclient.RetentionStatus{OwnRetentionBytes: 600, ClusterRetentionBytesPerSecond: 8})
	require.InDelta(t, 50, storage.CapacitySeconds, 0)
}

func TestStoredVideoThatTheByteBudgetHasExpiredIsReportedAsUnprotected(t *testing.T) {
	storage, expiryTime := api.Storage{OldestVideo: new(time.Unix(100, 0))}, time.Unix(200, 0)
	completeStorage(&storage, cluster.Settings{Retention: time.Hour, ExpiryTime: clock.FromStd(expiryTime)}, controlclient.RetentionStatus{})
	require.Nil(t, storage.ProtectedSince)
	completeStorage(&storage, cluster.Settings{ExpiryTime: clock.FromStd(expiryTime)}, controlclient.RetentionStatus{})
	require.True(t, storage.ProtectedSince.Equal(expiryTime))
}
