package rtsp

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// connectionDelay separates the connections to a name's addresses, as in RFC 8305.
	connectionDelay = 150 * time.Millisecond
	// staleAnswerDelay is the wait for DNS after which the previous answer is tried, as in RFC 8767.
	staleAnswerDelay = 250 * time.Millisecond
)

// hostDialer connects to the first address of a name that accepts. It remembers the latest answer of DNS, for use
// during an outage of DNS. Its methods may be called concurrently.
type hostDialer struct {
	// lookUp and connect replace the network in tests.
	lookUp  func(ctx context.Context, host string) ([]netip.Addr, error)
	connect func(ctx context.Context, address string) (Socket, error)
	latest  atomic.Pointer[hostAnswer]
}

type hostAnswer struct {
	host      string
	addresses []netip.Addr
	err       error
}

type connectionResult struct {
	socket Socket
	err    error
}

func newHostDialer() *hostDialer {
	return &hostDialer{connect: dialTCP, lookUp: func(ctx context.Context, host string) ([]netip.Addr, error) {
		return net.DefaultResolver.LookupNetIP(ctx, "ip", host)
	}}
}

// dial keeps isResolving true while the lookup of the host is unanswered and no connection is established.
func (d *hostDialer) dial(ctx context.Context, address string, isResolving *atomic.Bool) (Socket, error) {
	host, port, _ := net.SplitHostPort(address)
	if _, err := netip.ParseAddr(host); err == nil {
		return d.connect(ctx, address)
	}
	isResolving.Store(true)
	defer isResolving.Store(false)
	ctx, cancel := context.WithCancel(ctx)
	var group sync.WaitGroup
	defer group.Wait()
	defer cancel()
	answers, results := make(chan hostAnswer, 1), make(chan connectionResult)
	group.Go(func() {
		addresses, err := d.lookUp(ctx, host)
		answers <- hostAnswer{host, addresses, err}
	})

	var queued, started []netip.Addr
	if latest := d.latest.Load(); latest != nil && latest.host == host {
		queued = latest.addresses
	}
	var lookupErr, connectionErr error
	next, canceled := time.After(staleAnswerDelay), ctx.Done()
	for activeCount := 0; answers != nil || activeCount+len(queued) > 0; {
		select {
		case answer := <-answers:
			isResolving.Store(false)
			answers, lookupErr = nil, answer.err
			if failure, isDNS := errors.AsType[*net.DNSError](answer.err); answer.err == nil || isDNS && failure.IsNotFound {
				d.latest.Store(&answer) // The address of a name that no longer exists may be another device's.
				queued = slices.DeleteFunc(slices.Clone(answer.addresses), func(candidate netip.Addr) bool {
					return slices.Contains(started, candidate)
				})
			}
		case result := <-results:
			if activeCount--; result.err == nil {
				return result.socket, nil
			}
			connectionErr = cmp.Or(connectionErr, result.err)
		case <-next:
		case <-canceled: // A canceled connection may send no result.
			canceled = nil
		}
		if len(queued) > 0 {
			target := net.JoinHostPort(queued[0].Unmap().String(), port)
			started, queued, next = append(started, queued[0]), queued[1:], time.After(connectionDelay)
			activeCount++
			group.Go(func() { d.offerConnection(ctx, target, results) })
		}
		if ctx.Err() != nil && answers == nil {
			break
		}
	}
	if lookupErr != nil {
		return nil, fmt.Errorf("the DNS lookup of the camera's name failed: check the name and the capture node's DNS servers: %w",
			lookupErr)
	}
	return nil, cmp.Or(connectionErr, ctx.Err(), fmt.Errorf("DNS has no address for %s", host))
}

func (d *hostDialer) offerConnection(ctx context.Context, address string, results chan<- connectionResult) {
	socket, err := d.connect(ctx, address)
	select {
	case results <- connectionResult{socket, err}:
	case <-ctx.Done():
		if err == nil {
			_ = socket.Close()
		}
	}
}
