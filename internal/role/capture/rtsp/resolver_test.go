package rtsp

import (
	"context"
	"net"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/testutil/clocktest"
	"github.com/faircam/faircam/internal/testutil/memorynet"
)

// newNamedClient returns a client of a camera with a name, of which only the address 192.0.2.1 answers.
func newNamedClient(t *testing.T, lookUp func(context.Context) ([]netip.Addr, error)) *Client {
	listener := memorynet.Listen()
	go (&scriptedCamera{}).serve(listener)
	client := NewClient(Options{URL: "rtsp://gate.test/main"})
	t.Cleanup(func() {
		client.Close()
		_ = listener.Close()
	})
	client.dialer.hosts.lookUp = func(ctx context.Context, _ string) ([]netip.Addr, error) { return lookUp(ctx) }
	client.dialer.hosts.connect = func(ctx context.Context, address string) (Socket, error) {
		if address != "192.0.2.1:554" {
			<-ctx.Done()
			return nil, ctx.Err()
		}
		return dialMemory(ctx, listener.Addr().String())
	}
	return client
}

func dialWithin(t *testing.T, client *Client, timeout time.Duration) (err error) {
	for deadline := time.Now().Add(timeout); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		var session *Session
		if session, err = client.Dial(t.Context()); err == nil {
			session.Close()
			return nil
		}
	}
	return err
}

func TestAddressesOfANameAreTriedInParallel(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		client := newNamedClient(t, func(context.Context) (addresses []netip.Addr, _ error) {
			for last := byte(8); last > 0; last-- {
				addresses = append(addresses, netip.AddrFrom4([4]byte{192, 0, 2, last}))
			}
			return addresses, nil
		})
		require.NoError(t, dialWithin(t, client, 2*time.Second))
	})
}

func TestPreviousAddressServesDuringAnOutageOfDNS(t *testing.T) {
	for name, test := range map[string]struct {
		lookUp      func(context.Context) error
		keepsAnswer bool
	}{
		"silent":  {func(ctx context.Context) error { <-ctx.Done(); return ctx.Err() }, true},
		"failing": {func(context.Context) error { return &net.DNSError{IsTemporary: true} }, true},
		"removed": {func(context.Context) error { return &net.DNSError{IsNotFound: true} }, false},
	} {
		clocktest.Run(t, func(t *testing.T) {
			fail := func(ctx context.Context) ([]netip.Addr, error) { return nil, test.lookUp(ctx) }
			require.ErrorContains(t, dialWithin(t, newNamedClient(t, fail), 5*time.Second), "DNS lookup", name)

			outageStart := time.Now().Add(time.Second)
			client := newNamedClient(t, func(ctx context.Context) ([]netip.Addr, error) {
				if time.Now().Before(outageStart) {
					return []netip.Addr{netip.MustParseAddr("192.0.2.1")}, nil
				}
				return fail(ctx)
			})
			require.NoError(t, dialWithin(t, client, time.Second))
			time.Sleep(time.Second)
			err := dialWithin(t, client, time.Second)
			require.Equal(t, test.keepsAnswer, err == nil, "%s: %v", name, err)
		})
	}
}

// The outcome of one cancellation depends on a select's random choice, so the test repeats it.
func TestCanceledDialOfANameReturns(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		hosts := newNamedClient(t, func(context.Context) ([]netip.Addr, error) {
			return []netip.Addr{netip.MustParseAddr("192.0.2.2")}, nil
		}).dialer.hosts
		for range 50 {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			_, err := hosts.dial(ctx, "gate.test:554", &atomic.Bool{})
			cancel()
			require.ErrorIs(t, err, context.DeadlineExceeded)
		}
	})
}
