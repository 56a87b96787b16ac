package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
)

func TestDatabaseThatHasReachedAnEarlierQuotaAcceptsWritesAgain(t *testing.T) {
	t.Parallel()
	member := startNodes(t, 1)[0].waitUntilVoting(t)
	require.Negative(t, member.server.Cfg.QuotaBackendBytes, "no size raises the alarm again")
	_, err := member.server.Alarm(t.Context(), &etcdserverpb.AlarmRequest{
		Action: etcdserverpb.AlarmRequest_ACTIVATE, MemberID: uint64(member.server.MemberID()), Alarm: etcdserverpb.AlarmType_NOSPACE,
	})
	require.NoError(t, err)
	entries := []Entry{{"key", []byte("1")}}
	_, err = member.Commit(t.Context(), guardKey, 0, entries)
	require.ErrorContains(t, err, "no space")

	require.NoError(t, member.ClearSpaceAlarms(t.Context()))
	_, err = member.Commit(t.Context(), guardKey, 0, entries)
	require.NoError(t, err)
	require.Positive(t, member.GetDatabaseBytes())
}
