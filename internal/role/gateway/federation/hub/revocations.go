package hub

import (
	"context"
	"maps"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/cluster/pki"
	"github.com/faircam/faircam/internal/role/gateway/federation"
)

const (
	// A cell's revocations are read every minRevocationInterval, or less often so that all cells together stay within
	// maxRevocationPollRate a second.
	minRevocationInterval = 5 * time.Second
	maxRevocationPollRate = 10
	revocationPollTimeout = 15 * time.Second
	// maxRevocationCount bounds what one cell adds to the hub's control state. A cell has at most 4,096 nodes.
	maxRevocationCount = 4096
)

// runRevocationPolls asks every gateway of the cell, because the session's own may be the revoked one.
func (l *link) runRevocationPolls(ctx context.Context) {
	getInterval := func() time.Duration {
		return max(minRevocationInterval, time.Duration(len(l.service.listLinks()))*time.Second/maxRevocationPollRate)
	}
	for delay := rand.N(getInterval()); concurrency.Sleep(ctx, delay); delay = getInterval() {
		var polls sync.WaitGroup
		for _, address := range l.listAddresses("") {
			polls.Go(func() { l.importRevocations(ctx, address) })
		}
		polls.Wait()
	}
}

// importRevocations adds those that a gateway knows to the cell's definition. Every gateway of the hub then replaces
// its link, which closes all connections. The next poll repeats what has failed.
func (l *link) importRevocations(ctx context.Context, address string) {
	ctx, cancel := context.WithTimeout(ctx, revocationPollTimeout)
	defer cancel()
	target := l.dialer.newGateway(address, nil)
	defer target.close()
	lists, _, _ := call[[]pki.RevocationList](ctx, target, l.service.env.Clock, federation.RevocationsPath, struct{}{})
	changed := l.definition
	if changed.Revocations = mergeRevocations(l.definition, lists); !maps.Equal(changed.Revocations, l.definition.Revocations) {
		if err := l.service.storeDefinition(ctx, l.name, changed, l.revision); err == nil {
			l.service.env.Logger.Info("a cell has revoked certificates", "cell", l.name, "node_count", len(changed.Revocations))
		}
	}
}

// mergeRevocations only raises versions, so an old list or a restored cell makes no certificate valid again.
func mergeRevocations(stored definition, lists []pki.RevocationList) map[string]pki.CredentialVersion {
	merged := map[string]pki.CredentialVersion{}
	maps.Copy(merged, stored.Revocations)
	for _, list := range lists[:min(len(lists), federation.MaxAddressCount)] {
		versions, _ := list.Verify(stored.RootCertificate) // A forged list has none.
		for name, version := range versions {
			if _, isKnown := merged[name]; version > merged[name] && len(name) <= 256 && (isKnown || len(merged) < maxRevocationCount) {
				merged[name] = version
			}
		}
	}
	return merged
}
