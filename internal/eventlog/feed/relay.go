package feed

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/rpc"
	"github.com/faircam/faircam/internal/eventlog"
)

const (
	relayTimeout    = 400 * time.Millisecond
	maxRelayPeers   = 3
	maxRelayRecords = 2048
	// isolationThreshold is how long a running source may be unreachable by every path before the
	// gateway ends its streams. It leaves a consumer time to get an alert elsewhere within 3 s.
	isolationThreshold = 1300 * time.Millisecond
)

// relayMethod is a call to another gateway's Feed. The request maps a source to the caller's watermark.
const relayMethod rpc.Method[map[string]clock.Time, relayResponse] = "eventlog.v1/Relay"

type relayResponse struct {
	Records []eventlog.Record `cbor:"Records"`
	// Following lists the requested sources whose streams the callee receives.
	Following []string `cbor:"Following"`
}

var errIsolated = fmt.Errorf("%w: this gateway cannot reach every publisher; resume on another", eventlog.ErrClosed)

// runRelay asks other gateways for the events of running sources whose streams are silent. Unlike
// backfill, it works when the publisher or this gateway is cut off from the record nodes too.
func (f *Feed) runRelay() {
	for concurrency.Sleep(f.ctx, pollInterval) {
		watermarks, peerAddresses := f.planRelay()
		if len(watermarks) == 0 {
			continue
		}
		ctx, cancel := context.WithTimeout(f.ctx, relayTimeout)
		var calls sync.WaitGroup
		for _, address := range peerAddresses {
			calls.Go(func() {
				if response, err := relayMethod.Call(ctx, f.env.Client, address, watermarks); err == nil {
					f.receiveRelay(response)
				}
			})
		}
		calls.Wait()
		cancel()
	}
}

func (f *Feed) planRelay() (watermarks map[string]clock.Time, peerAddresses []string) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	watermarks = map[string]clock.Time{}
	for name, source := range f.sources {
		if source.isRunning() && source.isSilent(time.Now()) {
			watermarks[name] = source.watermark
		} else if f.isPeer(source) && len(peerAddresses) < maxRelayPeers {
			peerAddresses = append(peerAddresses, source.node.Address)
		}
	}
	return watermarks, peerAddresses
}

func (s *source) isRunning() bool { return s.listed && s.node.DownSince == 0 }

func (f *Feed) isPeer(source *source) bool {
	return source.isRunning() && source.node.Role == cluster.RoleGateway && source.node.Name != f.env.Name
}

func (f *Feed) handleRelay(_ context.Context, watermarks map[string]clock.Time) (response relayResponse, err error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for name := range watermarks {
		if source := f.sources[name]; source != nil && !source.isSilent(time.Now()) {
			response.Following = append(response.Following, name)
		}
	}
	for _, recent := range f.recent {
		if watermark, requested := watermarks[recent.record.Source]; requested && recent.record.Position > watermark {
			response.Records = append(response.Records, *recent.record)
		}
	}
	response.Records = response.Records[max(len(response.Records)-maxRelayRecords, 0):]
	return response, nil
}

func (f *Feed) receiveRelay(response relayResponse) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	now := time.Now()
	for _, name := range response.Following {
		f.getSource(name).coveredAt = now
	}
	for _, relayed := range response.Records {
		source := f.getSource(relayed.Source)
		source.advanceChain(relayed)
		if f.deliverRecord(source, relayed) {
			source.addUnconfirmed(relayed, now)
		}
	}
}

// shedConsumersIfIsolated ends drained subscriptions while this gateway may be missing alerts that
// another has. It refuses no new ones, so a consumer with no better gateway still gets all there is.
func (f *Feed) shedConsumersIfIsolated() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	// An outdated view proves neither that a node is down, nor that there is no other.
	isViewCurrent := f.membership.IsConnected()
	hasPeer, hasCoveredSource, hasUnknownSource := false, false, false
	f.isIsolated = false
	for _, source := range f.sources {
		switch {
		case !source.listed || source.node.Name == f.env.Name:
		case source.node.Role == cluster.RoleGateway:
			hasPeer = hasPeer || source.isRunning() || !isViewCurrent
		case min(time.Since(source.receivedAt), time.Since(source.coveredAt)) <= isolationThreshold:
			hasCoveredSource = true
		case source.isRunning():
			f.isIsolated = true
		default:
			hasUnknownSource = !isViewCurrent && f.hasBackfillFailed
		}
	}
	// In an outage, a node that is really down would otherwise end the working streams of every gateway.
	f.isIsolated = f.isIsolated || (hasUnknownSource || f.isRemotelyIsolated.Load()) && !hasCoveredSource
	if mayHavePeer := hasPeer || !isViewCurrent && !hasCoveredSource; !f.isIsolated || !mayHavePeer {
		return
	}
	for subscription := range f.subscriptions {
		if subscription.hasType(cluster.EventAlert) && !subscription.isPinned && len(subscription.resumable) == 0 {
			subscription.terminate(errIsolated)
		}
	}
}

// IsIsolated reports whether no path delivers the events of a capture node that may be running.
func (f *Feed) IsIsolated() bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.isIsolated
}

// SetRemoteIsolation says whether this gateway of a hub hears no cell, while another may. Unless it hears a capture node,
// it then ends its consumers' streams.
func (f *Feed) SetRemoteIsolation(isIsolated bool) { f.isRemotelyIsolated.Store(isIsolated) }
