package rtsp

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bluenviron/gortsplib/v5"
	"github.com/bluenviron/gortsplib/v5/pkg/base"
	"github.com/bluenviron/gortsplib/v5/pkg/format"
	"github.com/pion/rtp"

	"github.com/faircam/faircam/internal/media"
)

// BenchmarkLibrary is BenchmarkReceive for gortsplib's client and depacketizer.
func BenchmarkLibrary(b *testing.B) {
	for _, load := range []string{"main", "main_per_packet"} {
		for _, batchReads := range []bool{false, true} {
			b.Run(fmt.Sprintf("%s/batch=%t", load, batchReads), func(b *testing.B) {
				measureReceiver(b, load, func(ctx context.Context, url string, handler FrameHandler) {
					if err := receiveWithLibrary(ctx, url, batchReads, handler); err != nil {
						b.Error(err)
					}
				})
			})
		}
	}
}

// batchingConn serves the library's small reads from one large read per batch interval.
type batchingConn struct {
	*socket
	enabled        *atomic.Bool
	phase          time.Duration
	buffer, unread []byte
	drained        bool
}

func (c *batchingConn) Read(destination []byte) (int, error) {
	if !c.enabled.Load() {
		return c.TCPConn.Read(destination)
	}
	if c.buffer == nil {
		c.buffer, c.nonBlocking = make([]byte, batchReadSize), true
		c.suppressWakeups(true)
	}
	for len(c.unread) == 0 {
		if c.drained {
			time.Sleep(batchInterval - (time.Duration(time.Now().UnixNano())+c.phase)%batchInterval)
		}
		count, err := c.socket.Read(c.buffer)
		if err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
			return 0, err
		}
		c.unread, c.drained = c.buffer[:count], count < len(c.buffer)
	}
	count := copy(destination, c.unread)
	c.unread = c.unread[count:]
	return count, nil
}

func receiveWithLibrary(ctx context.Context, url string, batchReads bool, handler FrameHandler) error {
	target, err := base.ParseURL(url)
	if err != nil {
		return err
	}
	var batching atomic.Bool
	client := gortsplib.Client{Scheme: target.Scheme, Host: target.Host, Protocol: new(gortsplib.ProtocolTCP)}
	client.DialContext = func(ctx context.Context, _, address string) (net.Conn, error) {
		socket, err := dialSocket(ctx, address)
		return &batchingConn{socket: socket, enabled: &batching, phase: batchInterval / batchPhaseCount * rand.N[time.Duration](batchPhaseCount)}, err
	}
	if err := client.Start(); err != nil {
		return err
	}
	defer client.Close()
	description, _, err := client.Describe(target)
	if err != nil {
		return err
	}
	var video *format.H264
	track := description.FindFormat(&video)
	decoder, err := video.CreateDecoder()
	if err != nil {
		return err
	}
	if _, err := client.Setup(description.BaseURL, track, 0, 0); err != nil {
		return err
	}
	var data []byte
	client.OnPacketRTP(track, video, func(packet *rtp.Packet) {
		if nalUnits, err := decoder.Decode(packet); err == nil {
			data = data[:0]
			for _, nalUnit := range nalUnits {
				data = media.AppendNALUnit(data, nalUnit)
			}
			_ = handler(media.Frame{Data: data}, "")
		}
	})
	if _, err := client.Play(nil); err != nil {
		return err
	}
	batching.Store(batchReads)
	<-ctx.Done()
	return nil
}
