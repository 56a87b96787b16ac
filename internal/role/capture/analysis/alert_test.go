package analysis

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/rpc"
	"github.com/faircam/faircam/internal/detector"
	"github.com/faircam/faircam/internal/media"
)

const decodingDetector cluster.Detector = "decoding"

// testDecoder emits frames unchanged.
type testDecoder struct{ sink detector.Sink }

func (d testDecoder) Decode(frame media.Frame)                               { d.sink.Emit(frame.Time, frame.Data) }
func (testDecoder) GetError() error                                          { return nil }
func (testDecoder) Close()                                                   {}
func (testDecoder) EncodeSnapshot(_ clock.Time, data []byte) ([]byte, error) { return data, nil }

func init() {
	decoders[decodingDetector] = func(options detector.DecoderOptions) detector.Decoder {
		return testDecoder{options.Sink}
	}
}

func TestEachIntrusionRaisesOneAlertWithSnapshot(t *testing.T) {
	c := newTestCluster(t, 1)
	lane := c.openLane(c.startDispatcher("capture-0"), "camera", decodingDetector)
	var onsets []clock.Time
	for range 2 {
		lane.analyzeFrames(12, emptyPicture)
		onsets = append(onsets, lane.captureTime.Add(slotDuration))
		lane.analyzeFrames(10, intrusionPicture)
	}
	alerts := c.waitForEvents(cluster.EventAlert, 2)
	require.Len(t, alerts, 2)
	for index, alert := range alerts {
		require.Equal(t, onsets[index], alert.Time)
		require.True(t, alert.Alert.HasSnapshot)
		snapshot, err := c.query.ReadSnapshot(t.Context(), &alert, true)
		require.NoError(t, err)
		require.Equal(t, intrusionPicture, string(snapshot))
	}
}

func TestMutedLaneHoldsItsAlertAndKeepsTheOnset(t *testing.T) {
	c := newTestCluster(t, 1)
	lane := c.openLane(c.startDispatcher("capture-0"), "camera", decodingDetector)
	analyzeMuted := func(frameCount int, picture string) {
		for range frameCount {
			lane.captureTime = lane.captureTime.Add(slotDuration)
			lane.OfferMuted(media.Frame{Time: lane.captureTime, Data: []byte(picture)})
			lane.waitUntilAnalyzed()
		}
	}
	analyzeMuted(2, intrusionPicture)
	analyzeMuted(12, emptyPicture)
	onset := lane.captureTime.Add(slotDuration)
	analyzeMuted(3, intrusionPicture)
	unmutedAt := lane.dispatcher.env.Clock.Now()
	lane.analyzeFrames(1, emptyPicture)
	alerts := c.waitForEvents(cluster.EventAlert, 1)
	require.Len(t, alerts, 1)
	require.Equal(t, onset, alerts[0].Time)
	require.Greater(t, alerts[0].Alert.RaisedAt, unmutedAt)
}

func TestDisarmedZoneAlertsWhenItIsArmedAgain(t *testing.T) {
	c := newTestCluster(t, 1)
	lane := c.openLane(c.startDispatcher("capture-0"), "camera", cluster.DetectorSynthetic)
	camera, armedAt := lane.camera, lane.captureTime.Add(5*slotDuration)
	camera.DisarmedUntil = map[int]clock.Time{0: armedAt}
	lane.Update(camera)
	lane.analyzeFrames(8, intrusionPicture)
	require.Equal(t, armedAt, c.waitForEvents(cluster.EventAlert, 1)[0].Time)
}

func (l *testLane) waitForAlertID() (id string) {
	l.cluster.waitUntil(func() bool {
		l.dispatcher.mutex.Lock()
		defer l.dispatcher.mutex.Unlock()
		if alert := l.tracker.intrusions[0].alert; alert != nil {
			id = alert.ID
		}
		return id != ""
	})
	return id
}

func TestParallelAnalyzersAndSuccessorAgreeOnTheAlert(t *testing.T) {
	c := newTestCluster(t, 1)
	var lanes []*testLane
	for _, name := range []string{"owner", "standby", "successor"} {
		dispatcher := c.startDispatcher(name)
		dispatcher.recoveryTimeout, dispatcher.overlapTimeout = time.Minute, 0
		lanes = append(lanes, c.openLane(dispatcher, "camera", cluster.DetectorSynthetic))
	}
	owner, standby, successor := lanes[0], lanes[1], lanes[2]
	standby.captureTime = standby.captureTime.Add(time.Millisecond)
	for _, lane := range []*testLane{owner, standby} {
		lane.analyzeFrames(2, emptyPicture)
		lane.analyzeFrames(41, intrusionPicture)
	}
	require.Equal(t, owner.waitForAlertID(), standby.waitForAlertID())
	c.waitUntil(func() bool {
		states := c.waitForEvents(cluster.EventIntrusion, 1)
		return owner.captureTime.Sub(states[len(states)-1].Time) < intrusionSaveInterval
	})

	successor.captureTime = owner.captureTime.Add(4 * time.Second)
	successor.analyzeFrames(2, intrusionPicture)
	require.Equal(t, owner.waitForAlertID(), successor.waitForAlertID())
	require.Len(t, c.waitForEvents(cluster.EventAlert, 1), 1)
}

func TestDistinctIntrusionsHaveDistinctIDs(t *testing.T) {
	for slot := range int64(20) {
		id := makeAlertID("camera", 0, slot)
		require.NotContains(t, []string{
			makeAlertID("camera", 0, slot+int64(clearDuration/slotDuration)), makeAlertID("camera", 1, slot),
			makeAlertID("other", 0, slot),
		}, id)
	}
}

func TestFindContinuedAlert(t *testing.T) {
	const second = clock.Time(time.Second)
	alert := cluster.Event{ID: "earlier", Time: 10 * second, Alert: &cluster.Alert{}}
	open := cluster.Event{Time: 20 * second, Intrusion: &cluster.Intrusion{AlertEvent: alert, Open: true}}
	ended := cluster.Event{Time: 20 * second, Intrusion: &cluster.Intrusion{AlertEvent: alert}}
	for name, test := range map[string]struct {
		states    []cluster.Event
		zone      int
		seen      clock.Time
		continued bool
	}{
		"open":                   {[]cluster.Event{open}, 0, 25 * second, true},
		"open too long ago":      {[]cluster.Event{open}, 0, 26 * second, false},
		"other zone":             {[]cluster.Event{open}, 1, 21 * second, false},
		"ended":                  {[]cluster.Event{ended, open}, 0, 23 * second, false},
		"buffered frame":         {[]cluster.Event{ended, open}, 0, 19 * second, true},
		"frame before the alert": {[]cluster.Event{open}, 0, 3 * second, false},
	} {
		found := findContinuedAlert(test.states, test.zone, clock.Interval{Start: test.seen, End: test.seen})
		require.Equal(t, test.continued, found != nil, name)
	}
}

func TestSuccessorWithSlowRecordNodesRepeatsTheAlert(t *testing.T) {
	c := newTestCluster(t, 1)
	owner := c.openLane(c.startDispatcher("owner"), "camera", cluster.DetectorSynthetic)
	owner.analyzeFrames(2, emptyPicture)
	owner.analyzeFrames(2, intrusionPicture)
	c.waitForEvents(cluster.EventIntrusion, 1)

	dispatcher := c.startDispatcher("successor")
	require.GreaterOrEqual(t, dispatcher.recoveryTimeout, time.Second, "the default outlasts the partition below")
	dispatcher.recoveryTimeout = time.Minute // A stall of the host prolongs the partition.
	successor := c.openLane(dispatcher, "camera", cluster.DetectorSynthetic)
	var rules rpc.PartitionRules
	for _, record := range c.ListNodes(cluster.RoleRecord) {
		rules.BlockFrom = append(rules.BlockFrom, record.Name)
	}
	partition := successor.dispatcher.env.Partition
	partition.SetRules(rules)
	successor.captureTime = owner.captureTime.Add(4 * time.Second)
	successor.analyzeFrames(1, intrusionPicture)
	time.Sleep(200 * time.Millisecond)
	partition.SetRules(rpc.PartitionRules{})
	require.Equal(t, owner.waitForAlertID(), successor.waitForAlertID())
}
