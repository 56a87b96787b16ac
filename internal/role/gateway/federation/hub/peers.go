package hub

import (
	"context"
	"maps"
	"sync"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/rpc"
)

// getLinksMethod returns a gateway's links by cell. Only a cluster with cluster.FormatVersion3 has any.
const getLinksMethod rpc.Method[rpc.Empty, map[string]linkReport] = "hub.v1/GetLinks"

const (
	peerPollInterval = time.Second
	// peerTimeout is how long a report counts, and so how soon a failed synchronizer is replaced.
	peerTimeout = 3 * time.Second
)

// linkReport is the state of one link. Its times are the hub's.
type linkReport struct {
	IsConnected     bool       `cbor:"1,keyasint,omitempty"`
	IsSynchronizing bool       `cbor:"2,keyasint,omitempty"`
	LastContact     clock.Time `cbor:"3,keyasint,omitempty"`
	CompleteUntil   clock.Time `cbor:"4,keyasint,omitempty"`
}

// peerReport is another gateway's reply. It is immutable.
type peerReport struct {
	links      map[string]linkReport // by cell
	receivedAt time.Time
}

// peerReports has the latest replies of the other gateways. The zero value is ready to use.
type peerReports struct {
	mutex  sync.Mutex
	byName map[string]peerReport
}

func (p *peerReports) add(gatewayName string, links map[string]linkReport) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.byName == nil {
		p.byName = map[string]peerReport{}
	}
	p.byName[gatewayName] = peerReport{links, time.Now()}
}

// listCurrent returns the reports by the name of their gateway.
func (p *peerReports) listCurrent() map[string]peerReport {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	maps.DeleteFunc(p.byName, func(_ string, report peerReport) bool { return time.Since(report.receivedAt) > peerTimeout })
	return maps.Clone(p.byName)
}

func (s *Service) reportLinks(context.Context, rpc.Empty) (map[string]linkReport, error) {
	reports := map[string]linkReport{}
	for _, cell := range s.listLinks() {
		reports[cell.name] = cell.checkContact()
	}
	return reports, nil
}

// runPeerPolls needs no control leader, so the hub synchronizes without one.
func (s *Service) runPeerPolls() {
	for isRunning := true; isRunning; isRunning = concurrency.Sleep(s.lifetime, peerPollInterval) {
		for _, peer := range s.control.ListNodes(cluster.RoleGateway) {
			if !s.HasCells() || peer.Name == s.env.Config.Name || peer.State == cluster.NodeRemoved {
				continue
			}
			s.tasks.Go(func() {
				ctx, cancel := context.WithTimeout(s.lifetime, peerTimeout)
				defer cancel()
				if links, err := getLinksMethod.Call(ctx, s.env.Client, peer.Address, rpc.Empty{}); err == nil {
					s.peers.add(peer.Name, links)
				}
			})
		}
	}
}

// shouldSynchronize reports whether the named gateway, whose link to the cell is own, synchronizes it from now on.
// While none does, the first by name that reaches the cell starts, so a gateway that restarts takes nothing over.
// Of two that do, the later name stops.
func shouldSynchronize(gatewayName string, own linkReport, peers map[string]peerReport, cellName string) bool {
	for peerName, peer := range peers {
		other, isEarlier := peer.links[cellName], peerName < gatewayName
		if other.IsSynchronizing && (isEarlier || !own.IsSynchronizing) ||
			other.IsConnected && isEarlier && !own.IsSynchronizing {
			return false
		}
	}
	return own.IsConnected
}
