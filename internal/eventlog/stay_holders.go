package eventlog

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
)

// A camera's reports are held by members of its recent epochs' nodesets, so each record node holds those of about as many
// cameras as it records. The event group holds them before the first epoch, and before cluster.FormatVersion3.
const (
	// holdersPerEpoch nodes survive the failure of two machines, or of a failure domain.
	holdersPerEpoch = 3
	// maxHolderEpochCount bounds the calls for a camera that moves often.
	maxHolderEpochCount = 4
	stayTimeout         = time.Second
)

// holderSet is record nodes that all get the same reports.
type holderSet []cluster.EventMember

// listHolderSets returns one set for each epoch of the camera of key that was the latest at some time after since.
// reachesAdmission is true if the camera had no epoch at such a time.
func (c *Client) listHolderSets(key string, since clock.Time) (sets []holderSet, reachesAdmission bool) {
	if !c.membership.GetSettings().HasClusterVersion(cluster.FormatVersion3) {
		return nil, true
	}
	camera, _ := c.membership.GetCamera(key[strings.LastIndexByte(key, '/')+1:])
	for _, epoch := range slices.Backward(camera.Epochs) {
		if epoch.Import {
			continue
		}
		names := epoch.Nodeset[:min(len(epoch.Nodeset), holdersPerEpoch)]
		if slices.ContainsFunc(names, c.isNodeUp) {
			sets = append(sets, c.resolveNodes(names))
		} else {
			sets = append(sets, c.getGroupHolders())
		}
		if epoch.OpenedAt <= since || len(sets) == maxHolderEpochCount {
			return sets, false
		}
	}
	return sets, true
}

func (c *Client) isNodeUp(name string) bool {
	node, found := c.membership.GetNode(name)
	return found && node.DownSince == 0
}

func (c *Client) getGroupHolders() holderSet {
	group := c.getGroup()
	members := group.ListMembers()
	return members[:min(len(members), 2*cluster.MaxEventGroupSize)]
}

// stayPlan divides an exchange into one call for each holder.
type stayPlan struct {
	sets    []holderSet
	holders []cluster.EventMember
	parts   map[string]*StayExchange // by the holder's address
}

func (p *stayPlan) addKey(exchange *StayExchange, sets []holderSet, addToPart func(*StayExchange)) {
	p.sets = append(p.sets, sets...)
	for _, holder := range slices.Concat(sets...) {
		if p.parts[holder.Address] == nil {
			p.holders = append(p.holders, holder)
			p.parts[holder.Address] = &StayExchange{Node: exchange.Node, Retention: exchange.Retention, Reports: map[string][]byte{}}
		}
		addToPart(p.parts[holder.Address])
	}
}

// planExchange writes to the previous epoch's holders too for StayRetention, since its owner may not know of the next.
func (c *Client) planExchange(exchange *StayExchange, now clock.Time) *stayPlan {
	plan := &stayPlan{parts: map[string]*StayExchange{}}
	for key, report := range exchange.Reports {
		sets, _ := c.listHolderSets(key, now.Add(-StayRetention))
		if len(sets) == 0 {
			sets = append(sets, c.getGroupHolders())
		}
		plan.addKey(exchange, sets, func(part *StayExchange) { part.Reports[key] = report })
	}
	for _, key := range exchange.Cameras {
		sets, reachesAdmission := c.listHolderSets(key, now.Add(-cmp.Or(exchange.Retention, StayRetention)))
		if reachesAdmission {
			sets = append(sets, c.getGroupHolders())
		}
		plan.addKey(exchange, sets, func(part *StayExchange) {
			if !slices.Contains(part.Cameras, key) {
				part.Cameras = append(part.Cameras, key)
			}
		})
	}
	return plan
}

// hasAnswers reports whether requiredCount holders of each set, or all of them, are in answered.
func (p *stayPlan) hasAnswers(answered map[string]bool, requiredCount int) bool {
	return !slices.ContainsFunc(p.sets, func(set holderSet) bool {
		missingCount := min(requiredCount, len(set))
		for _, holder := range set {
			if answered[holder.Name] {
				missingCount--
			}
		}
		return missingCount > 0
	})
}

// ExchangeStays calls the holders of the cameras of exchange, and returns the distinct reports once a holder of each epoch
// has answered. It fails only if no holder answers, so the unreachable nodeset of one camera stops no other. now is the
// cluster time.
func (c *Client) ExchangeStays(ctx context.Context, exchange StayExchange, now clock.Time) (StayReports, error) {
	plan := c.planExchange(&exchange, now)
	var mutex sync.Mutex
	var answers []StayReports
	hasAnswer := false
	isComplete := func(succeeded map[string]bool) bool {
		mutex.Lock()
		defer mutex.Unlock()
		if hasAnswer = true; !exchange.PrefersReports {
			return plan.hasAnswers(succeeded, 1)
		}
		// Of several sets, one answer may be a restarted holder's, and the report an outdated one of another set.
		return len(answers) > 0 && plan.hasAnswers(succeeded, min(len(plan.sets), 2))
	}
	err := c.callMembers(ctx, plan.holders, isComplete, func(address string) error {
		callContext, cancel := context.WithTimeout(ctx, stayTimeout)
		defer cancel()
		call := ExchangeStaysMethod.Call
		if len(exchange.Cameras) == 0 && c.membership.GetSettings().HasClusterVersion(cluster.FormatVersion3) {
			call = ExchangeStaysMethod.CallAtTicks // A copy is needed only after a failover, which takes longer.
		}
		reports, err := call(callContext, c.snapshotClient, address, *plan.parts[address])
		mutex.Lock()
		defer mutex.Unlock()
		if len(reports) > 0 {
			answers = append(answers, reports)
		}
		return err
	})
	if !hasAnswer {
		return nil, err
	}
	mutex.Lock()
	defer mutex.Unlock()
	return mergeStayReports(answers), nil
}

func mergeStayReports(answers []StayReports) StayReports {
	merged := StayReports{}
	for _, answer := range answers {
		for key, reports := range answer {
			for _, report := range reports {
				if !slices.ContainsFunc(merged[key], func(other []byte) bool { return bytes.Equal(report, other) }) {
					merged[key] = append(merged[key], report)
				}
			}
		}
	}
	return merged
}
