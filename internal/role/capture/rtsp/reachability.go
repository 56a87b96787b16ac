package rtsp

import (
	"context"
	"net"

	"github.com/bluenviron/gortsplib/v5/pkg/base"

	"github.com/faircam/faircam/internal/cluster"
)

// CheckReachability opens and closes a TCP connection to the camera of streamURL. It sends no request,
// so its result depends only on the network path, and it cannot count as a failed login.
func CheckReachability(ctx context.Context, streamURL string) error {
	target, err := base.ParseURL(streamURL)
	if err != nil { // err would quote the URL, which may hold a secret.
		return newError(cluster.CauseUnsupportedStream, "stream URL is invalid")
	}
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", getAddress(target))
	if err != nil {
		return err
	}
	return conn.Close()
}
