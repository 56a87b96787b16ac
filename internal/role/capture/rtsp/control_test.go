package rtsp

import (
	"testing"

	"github.com/bluenviron/gortsplib/v5/pkg/base"
	"github.com/stretchr/testify/require"
)

func TestRTPInfoShowsDiscardedFirstPackets(t *testing.T) {
	for header, expected := range map[string]bool{
		"RTP-Info: url=rtsp://camera/video;seq=100;rtptime=5": false,
		"RTP-Info: url=rtsp://camera/video;seq=75;rtptime=5":  true,
		"RTP-Info: url=;seq=-1;rtptime=,":                     false,
		"Range: npt=0.000-":                                   false,
	} {
		parsed, _, err := parseMessage([]byte("RTSP/1.0 200 OK\r\n" + header + "\r\n\r\n"))
		require.NoError(t, err)
		control := sessionControl{negotiation: &negotiation{connection: &connection{}}, method: base.Play, unanswered: true}
		require.NoError(t, control.handleResponse(parsed.response))
		require.Equal(t, expected, control.isStartMissing(100), header)
	}
}
