package feed

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/eventlog"
)

func newOfflineFeed() *Feed {
	return &Feed{env: eventlog.Environment{Clock: clock.New()}, sources: map[string]*source{}}
}

func TestCursorNeverPassesAWatermark(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		feed := newOfflineFeed()
		drawTime := func(label string) clock.Time {
			return feed.env.Clock.Now().Add(time.Duration(rapid.IntRange(-3000, 3000).Draw(t, label)) * time.Millisecond)
		}
		for index := range rapid.IntRange(0, 120).Draw(t, "source count") {
			source := feed.getSource(fmt.Sprint("capture-", index))
			source.watermark, source.lastEvent = drawTime("watermark"), drawTime("last event")
		}
		parsed, err := parseCursor(feed.encodeCursor())
		require.NoError(t, err)
		for name, source := range feed.sources {
			position := parsed.getPosition(name, 0)
			require.LessOrEqual(t, position, source.watermark)
			if len(feed.sources) <= maxLeadingSources {
				require.GreaterOrEqual(t, position, min(source.lastEvent, source.watermark))
			}
		}
	})
}

func TestCursorLengthWith108Sources(t *testing.T) {
	for busyCount, maxLength := range map[int]int{0: 32, 1: 48, 108: 420} {
		feed := newOfflineFeed()
		now := feed.env.Clock.Now()
		for index := range 108 {
			source := feed.getSource(fmt.Sprint("capture-", index))
			source.node.JoinedAt, source.watermark = now, now.Add(-time.Duration(index)*time.Millisecond)
			if index < busyCount {
				source.lastEvent = source.watermark
			}
		}
		length := len(feed.encodeCursor())
		t.Logf("%d busy sources: %d characters", busyCount, length)
		require.LessOrEqual(t, length, maxLength)
	}
}

func TestCursorHasNoPositionForLaterSource(t *testing.T) {
	start := cursor{shared: clock.Time(10 * time.Hour), newestJoin: clock.Time(time.Hour)}
	require.Equal(t, start.shared, start.getPosition("known", clock.Time(time.Hour)))
	require.Less(t, start.getPosition("later", clock.Time(2*time.Hour)), clock.Time(2*time.Hour))
}

func TestParseCursorRejectsAlteredText(t *testing.T) {
	valid := cursor{shared: 1e18, exceptions: []cursorException{{1, 2}}}.encode()
	for _, text := range []string{"", "17", "not a cursor", valid[:len(valid)-4], valid[:4] + "AAAA" + valid[8:]} {
		_, err := parseCursor(text)
		require.ErrorIs(t, err, ErrInvalidCursor, text)
	}
}

func FuzzParseCursor(f *testing.F) {
	f.Add([]byte{2, 4, 1, 2, 3, 4, 6})
	f.Add([]byte(cursor{shared: 5}.encode()))
	f.Fuzz(func(t *testing.T, data []byte) {
		_, _ = parseCursor(string(data))
		if parsed, valid := parseCursorFields(data); valid && len(data) < maxCursorLength/2 {
			reparsed, err := parseCursor(parsed.encode())
			require.NoError(t, err)
			require.Equal(t, parsed, reparsed)
		}
	})
}

func TestCursorOfAGatewayThatIsBehindOnThousandsOfSourcesIsAccepted(t *testing.T) {
	feed := newOfflineFeed()
	for index := range 4096 {
		source := feed.getSource(fmt.Sprint("capture-", index))
		source.watermark = feed.env.Clock.Now().Add(-time.Duration(index) * time.Hour)
		if source.lastEvent = source.watermark; index%2 == 0 && index < 2*maxLaggingSources {
			source.watermark = 0 // the longest encoding
		}
	}
	parsed, err := parseCursor(feed.encodeCursor())
	require.NoError(t, err)
	for name, source := range feed.sources {
		require.LessOrEqual(t, parsed.getPosition(name, 0), source.watermark)
	}
}
