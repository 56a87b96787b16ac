package eventlog

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"

	"github.com/faircam/faircam/internal/cluster"
)

// snapshotCopyCount record machines store each snapshot. They need not be in the event group.
const snapshotCopyCount = 2

// ChooseSnapshotNodes returns random available record nodes on distinct machines, in distinct failure domains if possible.
func (c *Client) ChooseSnapshotNodes() []string { return c.chooseSnapshotNodes(nil) }

// chooseSnapshotNodes omits the nodes that have an entry in failures.
func (c *Client) chooseSnapshotNodes(failures map[string]error) (names []string) {
	nodes := slices.DeleteFunc(c.membership.ListSubset(cluster.RoleRecord), func(node cluster.Node) bool { return failures[node.Name] != nil })
	rand.Shuffle(len(nodes), func(a, b int) { nodes[a], nodes[b] = nodes[b], nodes[a] })
	for _, node := range cluster.AddCopyNodes(nil, nodes, snapshotCopyCount) {
		names = append(names, node.Name)
	}
	return names
}

// CopySnapshots returns nil once the snapshots of records have all their copies. It replaces each node whose write fails,
// since the only node of a failure domain would otherwise be chosen every time.
func (c *Client) CopySnapshots(ctx context.Context, records []Record) (err error) {
	for failures := map[string]error{}; ; {
		names := c.chooseSnapshotNodes(failures)
		if len(names) < snapshotCopyCount {
			return errors.Join(err,
				fmt.Errorf("%d record machines are available, and snapshots need %d", len(names), snapshotCopyCount))
		}
		err = c.WriteSnapshots(ctx, names, snapshotCopyCount, records)
		failure, isFailure := errors.AsType[*quorumError](err)
		if !isFailure || len(failure.failures) == 0 || ctx.Err() != nil {
			return err
		}
		maps.Copy(failures, failure.failures)
	}
}

// WriteSnapshots stores the snapshots of records on the named nodes. It returns when requiredCount of them have
// succeeded; the other writes continue.
func (c *Client) WriteSnapshots(ctx context.Context, names []string, requiredCount int, records []Record) error {
	isComplete := func(succeeded map[string]bool) bool { return len(succeeded) >= requiredCount }
	return c.callMembers(ctx, c.resolveNodes(names), isComplete, func(address string) error {
		callContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), WriteTimeout)
		defer cancel()
		_, err := WriteMethod.Call(callContext, c.snapshotClient, address, WriteRequest{Records: records, SnapshotsOnly: true})
		return err
	})
}

func (c *Client) resolveNodes(names []string) (members []cluster.EventMember) {
	for _, name := range names {
		if node, found := c.membership.GetNode(name); found {
			members = append(members, cluster.EventMember{Name: name, Address: node.Address})
		}
	}
	return members
}

// ReadSnapshot returns an alert's JPEG, or ErrNotFound or ErrIncomplete. It asks the nodes that the alert names.
// If searchesAll is true it asks every record node instead, which also finds a snapshot that was moved.
func (c *Client) ReadSnapshot(ctx context.Context, alert *cluster.Event, searchesAll bool) ([]byte, error) {
	members, copyCount := c.resolveNodes(alert.Alert.SnapshotNodes), snapshotCopyCount
	if searchesAll {
		members = cluster.NewPairQuorum(c.membership.ListNodes(cluster.RoleRecord), false).Members
		if c.mayHaveLostCopy(alert) {
			copyCount = 1
		}
	}
	ctx, cancel := context.WithTimeout(ctx, ReadTimeout)
	defer cancel()
	request := GetRequest{Type: cluster.EventAlert, ID: alert.ID, SnapshotKey: new(GetKey(alert))}
	var snapshot atomic.Pointer[[]byte]
	var answerCount atomic.Int64
	isComplete := func(answered map[string]bool) bool { return snapshot.Load() != nil || len(answered) == len(members) }
	err := c.callMembers(ctx, members, isComplete, func(address string) error {
		response, err := GetMethod.Call(ctx, c.snapshotClient, address, request)
		if index := slices.IndexFunc(response.Records, hasSnapshot); index >= 0 {
			snapshot.Store(&response.Records[index].Event.Snapshot)
		} else if err == nil {
			answerCount.Add(1)
		}
		return err
	})
	switch {
	case snapshot.Load() != nil:
		return *snapshot.Load(), nil
	case len(members)-int(answerCount.Load()) < copyCount: // too few are silent to have every copy
		return nil, ErrNotFound
	default:
		return nil, errors.Join(ErrIncomplete, fmt.Errorf("read the snapshot of alert %q: %w", alert.ID, err))
	}
}

// mayHaveLostCopy reports whether a removed node had the snapshot of alert. The first release does not name the nodes.
func (c *Client) mayHaveLostCopy(alert *cluster.Event) bool {
	if len(alert.Alert.SnapshotNodes) == 0 {
		return c.membership.HasRemovedNode(cluster.RoleRecord)
	}
	return slices.ContainsFunc(alert.Alert.SnapshotNodes, func(name string) bool {
		node, found := c.membership.GetNode(name)
		return !found || node.State == cluster.NodeRemoved
	})
}

func hasSnapshot(record Record) bool { return len(record.Event.Snapshot) > 0 }
