// Package consensus runs one member of the embedded etcd cluster. The member has no client port: its
// own process is its only client, and its peer port accepts only control nodes.
package consensus

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/storage/wal"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/node"
	"github.com/faircam/faircam/internal/cluster/rpc"
)

const (
	// peerServerName is only in the certificates that control nodes issue for their own peer port.
	peerServerName = "peer.control.faircam.internal"
	// maxTransactionBytes bounds one Commit. etcd limits the number of its keys only at the client port.
	maxTransactionBytes = 256 << 20
	// leaderTransferTimeout bounds the transfer of leadership when a member stops.
	leaderTransferTimeout = time.Second

	etcdDirectoryName = "etcd"
	// discardedSuffix marks the directory of the previous log while a learner's is incomplete.
	discardedSuffix = ".discarded"
)

// Member is a running etcd member.
type Member struct {
	env    *node.Env
	etcd   *embed.Etcd
	server *etcdserver.EtcdServer
	// cutPeers maps the members that the partition fault has cut off to their names.
	cutPeers map[types.ID]string

	generation    int64         // of its log
	announcedTerm atomic.Uint64 // the highest that another leader has announced
	superseded    <-chan struct{}
	supersede     func()
}

// memberOptions says how a member starts.
type memberOptions struct {
	// peers maps member names to peer addresses. It and clusterState matter only without a log.
	peers        map[string]string
	clusterState string
	generation   int64
	// removesOtherMembers makes this member the only voter of the cluster in its log.
	removesOtherMembers bool
}

// etcd preallocates two log files of 64 MB each by default, which would exceed a small disk quota.
func init() { wal.SegmentSizeBytes = 2 << 20 }

func startMember(env *node.Env, config Config, start memberOptions) (*Member, error) {
	var initialCluster []string
	for name, address := range start.peers {
		initialCluster = append(initialCluster, name+"=https://"+address)
	}
	options := embed.NewConfig()
	options.Name, options.Dir = env.Config.Name, getDataDirectory(env)
	options.InitialCluster, options.ClusterState = strings.Join(initialCluster, ","), start.clusterState
	if len(start.peers) == 1 { // etcd derives the IDs of a new cluster and its member from this and the peer address.
		options.InitialClusterToken = rand.Text()
	}
	options.ForceNewCluster = start.removesOtherMembers
	options.ListenPeerUrls = []url.URL{{Scheme: "https", Host: config.PeerListen}}
	options.AdvertisePeerUrls = []url.URL{{Scheme: "https", Host: config.PeerAdvertise}}
	options.ListenClientUrls, options.AdvertiseClientUrls = nil, nil
	// etcd's quota counts the free pages of its file too, and refuses every later write once it is reached, including the
	// one that prunes epochs. The limits of the control state bound the size instead.
	options.MaxRequestBytes, options.QuotaBackendBytes = maxTransactionBytes, -1
	options.AutoCompactionMode, options.AutoCompactionRetention = embed.CompactorModePeriodic, "1m"
	// Entries are batches of up to a few megabytes, so etcd's default counts would hold gigabytes.
	options.SnapshotCount, options.SnapshotCatchUpEntries = 1000, 100
	// Idle CPU is timer wakeups. The election timeout stays at 1 s, and durability comes from the log.
	options.TickMs, options.BackendBatchInterval = 200, time.Second
	options.MaxLearners = maxMemberCount
	// The strict check refuses a rejoin for 5 s after each election. Removing a voter that is not running
	// and adding a learner cannot break a quorum.
	options.StrictReconfigCheck = false
	options.SocketOpts.ReuseAddress = true
	options.ZapLoggerBuilder = embed.NewZapLoggerBuilder(newEtcdLogger(env.Logger))
	var err error
	if options.PeerTLSInfo, err = writePeerCredentials(env); err != nil {
		return nil, err
	}
	etcd, err := embed.StartEtcd(options)
	if err != nil {
		return nil, fmt.Errorf("start etcd on --peer-listen %s: %w", config.PeerListen, err)
	}
	peerPort := etcd.Peers[0].Addr().(*net.TCPAddr).Port
	go func() {
		for {
			select {
			case <-time.After(rpc.MaxRetransmissionInterval):
				limitRetransmissionInterval(peerPort, listPeerPorts(etcd.Server))
			case <-etcd.Server.StopNotify():
				return
			}
		}
	}()
	current, supersede := context.WithCancel(context.Background())
	return &Member{
		env: env, etcd: etcd, server: etcd.Server, cutPeers: map[types.ID]string{},
		generation: start.generation, superseded: current.Done(), supersede: supersede,
	}, nil
}

func listPeerPorts(server *etcdserver.EtcdServer) (ports []int) {
	for _, member := range server.Cluster().Members() {
		address := member.PeerURLs[0]
		port, _ := strconv.Atoi(address[strings.LastIndexByte(address, ':')+1:]) // etcd has validated the URL.
		ports = append(ports, port)
	}
	return ports
}

func getDataDirectory(env *node.Env) string {
	return filepath.Join(env.Config.DataDir, etcdDirectoryName)
}

// writePeerCredentials issues the certificate of the peer port, which etcd reads only from files.
func writePeerCredentials(env *node.Env) (transport.TLSInfo, error) {
	keyPairPath, rootPath := filepath.Join(env.Config.DataDir, "peer.pem"),
		filepath.Join(env.Config.DataDir, "peer-root.pem")
	info := transport.TLSInfo{
		CertFile: keyPairPath, KeyFile: keyPairPath, TrustedCAFile: rootPath, ClientCertAuth: true,
		MinVersion: tls.VersionTLS13,
		ServerName: peerServerName, AllowedHostnames: []string{peerServerName}, SkipClientSANVerify: true,
	}
	issued, err := env.Credentials.Authority.IssueCredentials(env.Config.Name, cluster.RoleControl, peerServerName)
	if err != nil {
		return info, err
	}
	return info, errors.Join(
		os.WriteFile(keyPairPath, []byte(issued.Node.Certificate+issued.Node.PrivateKey), 0o600),
		os.WriteFile(rootPath, []byte(issued.RootCertificate), 0o600),
	)
}

func (m *Member) close() {
	m.applyRules(rpc.PartitionRules{})
	timer := time.AfterFunc(leaderTransferTimeout, m.server.HardStop)
	defer timer.Stop()
	m.etcd.Close()
}

// Stopped is closed when the member has stopped, for example because its peers removed it.
func (m *Member) Stopped() <-chan struct{} { return m.server.StopNotify() }

// Superseded is closed when the node has learned of a later generation than that of this member's log.
func (m *Member) Superseded() <-chan struct{} { return m.superseded }

// LeaderChanged is closed by the next election.
func (m *Member) LeaderChanged() <-chan struct{} { return m.server.LeaderChangedNotify() }

// IsLeader reports whether this member believes that it is the leader.
func (m *Member) IsLeader() bool {
	return m.server.Leader() == m.server.MemberID() && m.server.Term() >= m.announcedTerm.Load()
}

// GetLeaderName returns the node name of the leader, or "" if none is known.
func (m *Member) GetLeaderName() string {
	if leader := m.server.Cluster().Member(m.server.Leader()); leader != nil {
		return leader.Name
	}
	return ""
}

// ListMembers maps the name of each member to whether it votes.
func (m *Member) ListMembers() map[string]bool {
	members := map[string]bool{}
	for _, member := range m.server.Cluster().Members() {
		members[member.Name] = !member.IsLearner
	}
	return members
}

func (m *Member) countVoters() (count int) {
	for _, isVoter := range m.ListMembers() {
		if isVoter {
			count++
		}
	}
	return count
}

// RemoveMember removes the named member, if there is one. It refuses the last voter, whose removal makes etcd panic.
func (m *Member) RemoveMember(ctx context.Context, name string) error {
	for _, member := range m.server.Cluster().Members() {
		if member.Name == name {
			if !member.IsLearner && m.countVoters() == 1 {
				return fmt.Errorf("etcd member %q is the last voter: undrain it, or join another control node", name)
			}
			if _, err := m.server.RemoveMember(ctx, uint64(member.ID)); err != nil {
				return fmt.Errorf("remove etcd member %q: %w", name, err)
			}
		}
	}
	return nil
}
