package store_test

import (
	"archive/zip"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/eventlog"
	"github.com/faircam/faircam/internal/eventlog/store"
	"github.com/faircam/faircam/internal/testutil/eventlogtest"
)

// firstReleaseHistory is what the API of the first release listed before its record nodes stopped.
type firstReleaseHistory struct {
	Alerts []struct {
		ID, State      string
		SnapshotSHA256 string `json:"snapshot_sha256"`
	}
	AuditIDs []string `json:"audit_ids"`
}

func makeLabelOptions(eventType cluster.EventType, field eventlog.LabelField, value string) eventlog.ListOptions {
	return eventlog.ListOptions{Type: eventType, Labels: [][]eventlog.Label{{eventlog.MakeLabel(field, value)}}}
}

// testdata/first-release.zip has the event databases of the three record nodes of a `faircam up` of the first release.
func TestDatabasesOfTheFirstReleaseMoveIntoTheGroupWhole(t *testing.T) {
	t.Parallel()
	archive, err := zip.OpenReader("testdata/first-release.zip")
	require.NoError(t, err)
	defer archive.Close()
	var history firstReleaseHistory
	data, err := fs.ReadFile(archive, "expected.json")
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(data, &history))
	directory, c := t.TempDir(), eventlogtest.NewCluster(t, 0)
	require.NoError(t, os.CopyFS(directory, archive))
	c.IsControlDown.Store(true)
	original := []string{"record-0", "record-1", "record-2"}
	for _, name := range original {
		c.StartStore(name, store.Options{Directory: filepath.Join(directory, name)})
	}
	idsByState := map[string][]string{}
	var alertIDs []string
	for _, alert := range history.Alerts {
		alertIDs, idsByState[alert.State] = append(alertIDs, alert.ID), append(idsByState[alert.State], alert.ID)
	}
	require.Len(t, idsByState, len(eventlog.AlertStates))
	c.WaitUntilListed(alertIDs...)
	gapIDs := c.ListIDs(t, eventlog.ListOptions{Type: cluster.EventGap, Cameras: []string{"unreachable"}})
	require.NotEmpty(t, gapIDs)

	c.IsControlDown.Store(false)
	for index := range 3 {
		c.StartStore(fmt.Sprint("new-", index), store.Options{})
	}
	for _, name := range original {
		c.UpdateNode(name, func(node *cluster.Node) { node.State = cluster.NodeDecommissioning })
	}
	for _, name := range original {
		c.WaitUntil(c.GetStore(name).IsEvacuated)
		counts, err := c.GetStore(name).CountKeys()
		require.NoError(t, err)
		require.Subset(t, []string{"t", "l", "i", "r", "w", "b"}, slices.Collect(maps.Keys(counts)))
	}
	c.WaitForGroup(3, original...)
	for _, name := range original {
		c.StopStore(name)
		c.UpdateNode(name, func(node *cluster.Node) { node.State = cluster.NodeRemoved })
	}

	for state, expected := range idsByState {
		require.Equal(t, expected, c.ListIDs(t, makeLabelOptions(cluster.EventAlert, eventlog.StateField, state)), state)
	}
	require.Equal(t, history.AuditIDs, c.ListIDs(t, eventlog.ListOptions{Type: cluster.EventAudit}))
	require.Len(t, c.ListIDs(t, makeLabelOptions(cluster.EventAudit, eventlog.ActionField, "acknowledge_alert")), 2)
	require.Equal(t, gapIDs, c.ListIDs(t, eventlog.ListOptions{Type: cluster.EventGap, Cameras: []string{"unreachable"}}))
	for _, expected := range history.Alerts {
		alert, err := c.Client.GetAlert(t.Context(), expected.ID)
		require.NoError(t, err)
		snapshot, err := c.Client.ReadSnapshot(t.Context(), &alert, true)
		require.NoError(t, err)
		require.Equal(t, expected.SnapshotSHA256, fmt.Sprintf("%x", sha256.Sum256(snapshot)))
	}
}

// Until the group exists, an alert and its update can be on different pairs of record nodes.
func TestListByStateHasAlertsWhoseUpdateIsOnAnotherPair(t *testing.T) {
	t.Parallel()
	c := eventlogtest.NewCluster(t, 0)
	c.IsControlDown.Store(true)
	alert := eventlogtest.MakeAlert("first", 1)
	for index, event := range []cluster.Event{alert, makeUpdate(t, "update", alert, api.AlertResolved, 0)} {
		for _, name := range []string{fmt.Sprint(index, "-a"), fmt.Sprint(index, "-b")} {
			require.NoError(t, writeEvents(c.StartStore(name, store.Options{}), event))
		}
	}
	resolved := makeLabelOptions(cluster.EventAlert, eventlog.StateField, api.AlertResolved)
	require.Equal(t, []string{"first"}, c.ListIDs(t, resolved))
	c.IsControlDown.Store(false)
	c.WaitForGroup(4)
	require.Equal(t, []string{"first"}, c.ListIDs(t, resolved))
}

// Until the group exists, nothing restores the copies of a record node that has failed and is removed.
func TestEventsOfARemovedNodeAreReadAndCopiedFromItsPartner(t *testing.T) {
	t.Parallel()
	c := eventlogtest.NewCluster(t, 0)
	c.IsControlDown.Store(true)
	for index := range cluster.MaxEventGroupSize {
		c.StartStore(fmt.Sprint("other-", index), store.Options{})
	}
	alert := eventlogtest.MakeAlert("first", clock.FromStd(time.Now()))
	for _, name := range []string{"failed", "partner"} {
		require.NoError(t, writeEvents(c.StartStore(name, store.Options{}), alert))
	}
	c.StopStore("failed")
	c.UpdateNode("failed", func(node *cluster.Node) { node.State = cluster.NodeRemoved })
	c.WaitUntilListed(alert.ID)
	c.StopStore("partner")
	requireIncomplete := func() {
		t.Helper()
		_, err := c.Client.List(t.Context(), eventlog.ListOptions{Type: cluster.EventAlert})
		require.ErrorIs(t, err, eventlog.ErrIncomplete)
		_, err = c.Client.ReadSnapshot(t.Context(), &alert, true)
		require.ErrorIs(t, err, eventlog.ErrIncomplete)
	}
	requireIncomplete()

	c.IsControlDown.Store(false)
	c.WaitUntil(func() bool { return c.GetEventGroup().Version > 0 })
	requireIncomplete()
	c.RestartStore("partner")
	c.WaitForGroup(cluster.MaxEventGroupSize, "partner")
	c.StopStore("partner")
	c.WaitUntilListed(alert.ID)
}
