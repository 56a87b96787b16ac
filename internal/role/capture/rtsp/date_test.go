package rtsp

import (
	"net/textproto"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/testutil/clocktest"
)

func TestDateHeadersSeparateTransitDelayFromStartDelay(t *testing.T) {
	const setupDate = "Thu, 01 Jan 1970 00:00:07 GMT"
	parseDate := func(value string, arrivalSecond int64) responseDate {
		return parseResponseDate(&response{header: textproto.MIMEHeader{"Date": {value}}}, time.Unix(arrivalSecond, 0))
	}
	for name, test := range map[string]struct {
		setupDate, playDate string
		expected            time.Duration
	}{
		"stalled link":       {setupDate, setupDate, 3 * time.Second},
		"slow camera":        {setupDate, "Thu, 01 Jan 1970 00:00:10 GMT", 0},
		"month before day":   {"Fri, Jan 08 2027 14:30:18 GMT", "Fri, Jan 08 2027 14:30:19 GMT", 2 * time.Second},
		"forward clock step": {setupDate, "Fri, 08 Jan 9999 14:30:18 GMT", 0},
		"backward step":      {setupDate, "Thu, 01 Jan 1970 00:00:01 GMT", 3 * time.Second},
		"malformed":          {setupDate, "Thu, Jan 00 1970 25:61:00", 3 * time.Second},
		"no header":          {"", "", 3 * time.Second},
	} {
		require.Equal(t, test.expected, parseDate(test.playDate, 103).estimateTransitDelay(parseDate(test.setupDate, 100)),
			name)
	}
}

func TestPlayResponseDatesACongestedFirstSession(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		server, options := startCamera(t, stream{BitrateMbps: 1},
			behavior{NoSenderReports: true, BufferDuration: time.Minute})
		var chunkCount atomic.Int32
		options.URL = strings.Replace(options.URL, server.GetAddress(), startProxy(t, server.GetAddress(), 0, func() {
			const playResponseNumber = 8 // after four requests and three responses
			switch number := chunkCount.Add(1); {
			case number == playResponseNumber:
				time.Sleep(1500 * time.Millisecond)
			case number > playResponseNumber:
				time.Sleep(80 * time.Millisecond) // 0.4 Mbit/s, so that the delay grows
			}
		}), 1)
		require.LessOrEqual(t, recordFrames(t, options, 4*time.Second, func() {}).timeError, 40*time.Millisecond)
	})
}
