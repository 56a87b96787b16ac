package consensus

import (
	"context"
	"errors"
	"fmt"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
)

// ErrGuardChanged means that another writer has committed since the caller read the guard key.
var ErrGuardChanged = errors.New("another leader has changed the control state")

// allKeysStart and allKeysEnd enclose every key.
var allKeysStart, allKeysEnd = []byte{0}, []byte{0xff}

// Entry is the value of a key. An empty Value means that the key is deleted.
type Entry struct {
	Key   string
	Value []byte
}

// GetModRevision linearizably reads the etcd revision of the last change of key, or zero if it is absent.
func (m *Member) GetModRevision(ctx context.Context, key string) (int64, error) {
	defer m.startLogProbes()()
	response, err := m.server.Range(ctx, &etcdserverpb.RangeRequest{Key: []byte(key)})
	if err != nil || len(response.Kvs) == 0 {
		return 0, err
	}
	return response.Kvs[0].ModRevision, nil
}

// Commit writes entries atomically if guardKey last changed at guardRevision, and returns the new etcd
// revision. Without entries it writes nothing and only checks the guard linearizably.
func (m *Member) Commit(ctx context.Context, guardKey string, guardRevision int64, entries []Entry) (int64, error) {
	request := &etcdserverpb.TxnRequest{Compare: []*etcdserverpb.Compare{{
		Key: []byte(guardKey), Target: etcdserverpb.Compare_MOD, Result: etcdserverpb.Compare_EQUAL,
		TargetUnion: &etcdserverpb.Compare_ModRevision{ModRevision: guardRevision},
	}}}
	if len(entries) == 0 {
		// etcd evaluates a transaction on the local state unless it has a write or a linearizable range.
		guardRange := &etcdserverpb.RequestOp_RequestRange{
			RequestRange: &etcdserverpb.RangeRequest{Key: []byte(guardKey), CountOnly: true},
		}
		request.Success = []*etcdserverpb.RequestOp{{Request: guardRange}}
	}
	for _, entry := range entries {
		operation := &etcdserverpb.RequestOp{}
		if len(entry.Value) == 0 {
			operation.Request = &etcdserverpb.RequestOp_RequestDeleteRange{
				RequestDeleteRange: &etcdserverpb.DeleteRangeRequest{Key: []byte(entry.Key)},
			}
		} else {
			operation.Request = &etcdserverpb.RequestOp_RequestPut{
				RequestPut: &etcdserverpb.PutRequest{Key: []byte(entry.Key), Value: entry.Value},
			}
		}
		request.Success = append(request.Success, operation)
	}
	defer m.startLogProbes()()
	response, err := m.server.Txn(ctx, request)
	if err != nil {
		return 0, fmt.Errorf("commit %d keys: %w", len(entries), err)
	}
	if !response.Succeeded {
		return 0, ErrGuardChanged
	}
	return response.Header.Revision, nil
}

// Changes is the content of one or more whole transactions.
type Changes struct {
	Entries  []Entry
	Revision int64 // the etcd revision of the last entry
}

// Watch calls apply with the member's local content, and then with every change, until an error occurs.
func (m *Member) Watch(ctx context.Context, apply func(Changes) error) error {
	revision, err := m.readAll(ctx, apply)
	if err != nil {
		return err
	}
	stream := m.server.Watchable().NewWatchStream()
	defer stream.Close()
	if _, err := stream.Watch(ctx, 0, allKeysStart, allKeysEnd, revision+1); err != nil {
		return fmt.Errorf("watch etcd: %w", err)
	}
	for {
		var response mvcc.WatchResponse
		select {
		case response = <-stream.Chan():
		case <-ctx.Done():
			return ctx.Err()
		}
		if response.CompactRevision != 0 {
			return fmt.Errorf("the etcd watch fell behind compacted revision %d", response.CompactRevision)
		}
		var changes Changes
		for _, event := range response.Events {
			changes.Entries = append(changes.Entries, Entry{string(event.Kv.Key), event.Kv.Value})
			changes.Revision = event.Kv.ModRevision
		}
		if err := apply(changes); err != nil {
			return err
		}
	}
}

func (m *Member) readAll(ctx context.Context, apply func(Changes) error) (int64, error) {
	response, err := m.server.Range(ctx, &etcdserverpb.RangeRequest{
		Key: allKeysStart, RangeEnd: allKeysEnd, Serializable: true,
	})
	if err != nil {
		return 0, fmt.Errorf("read etcd: %w", err)
	}
	changes := Changes{Revision: response.Header.Revision}
	for _, pair := range response.Kvs {
		changes.Entries = append(changes.Entries, Entry{string(pair.Key), pair.Value})
	}
	return changes.Revision, apply(changes)
}

// ClearSpaceAlarms lets a database that has reached the quota of an earlier release accept writes again.
func (m *Member) ClearSpaceAlarms(ctx context.Context) error {
	for _, alarm := range m.server.Alarms() {
		if alarm.Alarm != etcdserverpb.AlarmType_NOSPACE {
			continue
		}
		if _, err := m.server.Alarm(ctx, &etcdserverpb.AlarmRequest{
			Action: etcdserverpb.AlarmRequest_DEACTIVATE, MemberID: alarm.MemberID, Alarm: alarm.Alarm,
		}); err != nil {
			return fmt.Errorf("clear etcd's space alarm: %w", err)
		}
	}
	return nil
}

// GetDatabaseBytes returns the size of the member's database file.
func (m *Member) GetDatabaseBytes() int64 { return m.server.Backend().Size() }
