package eventlog

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
)

func makeGapRecord(eventTime clock.Time) Record {
	return Record{Event: cluster.Event{
		Type: cluster.EventGap, Camera: "a", Time: eventTime, ID: fmt.Sprint(int64(eventTime)),
		Gap: &cluster.Gap{Cause: cluster.CauseCameraStalled, Message: "no frame", End: eventTime + 1, IsConfirmed: true},
	}}
}

func packGaps(times ...clock.Time) (list []byte) {
	for _, eventTime := range times {
		event := makeGapRecord(eventTime).Event
		list = AppendPackedGap(list, event.Time, []byte(event.ID), PackGap(event.Gap))
	}
	return list
}

func TestPackedGapsMergeWithOtherMembersRecords(t *testing.T) {
	responses, err := unpackResponses([]ReadResponse{
		{PackedGaps: packGaps(1, 3)},
		{PackedGaps: packGaps(1, 3)},
		{PackedGaps: packGaps(3, 4), More: true},
		{Records: []Record{makeGapRecord(2), makeGapRecord(5)}},
		{},
	}, "a")
	require.NoError(t, err)
	records, more := mergeResponses(responses, ListOptions{}.compareRecords)
	require.Equal(t, []Record{makeGapRecord(1), makeGapRecord(2), makeGapRecord(3), makeGapRecord(4)}, records)
	require.True(t, more)
}

func TestInvalidPackedGapsAreRefused(t *testing.T) {
	list := packGaps(1)
	for size := 1; size < len(list); size++ {
		_, err := unpackGaps(list[:size], "a")
		require.ErrorIs(t, err, errPackedGap, size)
	}
	newer := slices.Concat([]byte{packedGapVersion + 1}, PackGap(&cluster.Gap{})[1:])
	_, err := unpackGaps(AppendPackedGap(nil, 1, nil, newer), "a")
	require.ErrorIs(t, err, errPackedGap)
}
