package gateway

import (
	"bytes"
	"reflect"
	"testing"
	"time"

	"github.com/danielgtaylor/huma/v2"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/base/clock"
)

// The generators fill every field by reflection, so a field that marshalTimeline lacks fails the test.
func TestTimelineHasTheBytesOfTheStandardEncoder(t *testing.T) {
	times := rapid.Map(rapid.Int64Min(0), func(value int64) time.Time { return clock.Time(value).Std() })
	config := rapid.MakeConfig{Types: map[reflect.Type]*rapid.Generator[any]{reflect.TypeFor[time.Time](): times.AsAny()}}
	rapid.Check(t, func(t *rapid.T) {
		timeline := api.Timeline{
			Recorded: rapid.SliceOf(rapid.MakeCustom[api.Interval](config)).Draw(t, "recorded"),
			Gaps:     rapid.SliceOf(rapid.MakeCustom[api.Gap](config)).Draw(t, "gaps"),
			Holds:    []api.Hold{{ID: `"recorded":null,"gaps":null`}},
		}
		for _, body := range []any{timeline, api.Activity{Items: timeline.Recorded, Unindexed: timeline.Recorded, NextCursor: `"items":null`}} {
			var expected, actual bytes.Buffer
			require.NoError(t, huma.DefaultJSONFormat.Marshal(&expected, body))
			require.NoError(t, marshalBody(&actual, body))
			require.Equal(t, expected.String(), actual.String())
		}
	})
}

func TestNearbyTimesHaveTheStandardFormat(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var encoder timelineEncoder
		value := time.Unix(rapid.Int64Range(0, 1<<32).Draw(t, "start"), 0).UTC()
		for range 20 {
			unit := rapid.SampledFrom([]time.Duration{time.Nanosecond, time.Millisecond, time.Second}).Draw(t, "unit")
			value = value.Add(unit * time.Duration(rapid.IntRange(-70, 70).Draw(t, "step")))
			require.Equal(t, value.Format(time.RFC3339Nano), string(encoder.appendTime(nil, value)))
		}
	})
}
