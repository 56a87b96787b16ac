package enrollment

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"slices"
	"strings"

	"golang.org/x/time/rate"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/cluster/node"
	"github.com/faircam/faircam/internal/cluster/pki"
)

// Config holds the flags of a control node's join server.
type Config struct {
	JoinListen string `placeholder:"HOST:PORT" help:"Address at which a control node accepts join tokens. Default: none."`
}

type server struct {
	env         *node.Env
	logThrottle *rate.Limiter
}

// StartServer serves join requests on a control node until stop is called.
func StartServer(env *node.Env, config Config) (stop func(), err error) {
	if config.JoinListen == "" {
		return func() {}, nil
	}
	credentials := env.Credentials
	if credentials.Authority == nil {
		return nil, errors.New("--join-listen needs the --credentials of a control node")
	}
	// The chain includes the root, which the client knows only by its hash.
	chain, err := pki.KeyPair{Certificate: credentials.Node.Certificate + credentials.RootCertificate,
		PrivateKey: credentials.Node.PrivateKey}.Parse()
	if err != nil {
		return nil, fmt.Errorf("parse node certificate: %w", err)
	}
	listener, err := tls.Listen("tcp", config.JoinListen, &tls.Config{
		Certificates: []tls.Certificate{chain}, MinVersion: tls.VersionTLS13,
	})
	if err != nil {
		return nil, fmt.Errorf("--join-listen %s: %w", config.JoinListen, err)
	}
	mux := http.NewServeMux()
	mux.Handle("POST "+joinPath, &server{env: env, logThrottle: rate.NewLimiter(1, 1)})
	httpServer := &http.Server{
		Handler: mux, ReadTimeout: requestTimeout, WriteTimeout: requestTimeout, ErrorLog: log.New(io.Discard, "", 0),
	}
	go func() { _ = httpServer.Serve(listener) }()
	return func() { _ = httpServer.Close() }, nil
}

func (s *server) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	membership, status, err := s.enrollMachine(request)
	if err != nil {
		if s.logThrottle.Allow() {
			s.env.Logger.Warn("join refused", "client", request.RemoteAddr, "error", err)
		}
		http.Error(writer, err.Error(), status)
		return
	}
	_ = json.NewEncoder(writer).Encode(membership) // the client retries after a write error
}

func (s *server) enrollMachine(request *http.Request) (membership Membership, status int, err error) {
	var machine Machine
	if err := json.NewDecoder(io.LimitReader(request.Body, maxMessageSize)).Decode(&machine); err != nil {
		return membership, http.StatusBadRequest, fmt.Errorf("decode the join request: %w", err)
	}
	if err := machine.Validate(); err != nil {
		return membership, http.StatusBadRequest, err
	}
	authority, token := s.env.Credentials.Authority, strings.TrimPrefix(request.Header.Get("Authorization"), "Bearer ")
	if err := verifyToken(authority, token, machine.Roles, s.env.Clock.Now().Std()); err != nil {
		return membership, http.StatusForbidden, err
	}
	verified, _ := parseToken(token)
	state, status, err := s.claimNodeNames(request.Context(), machine, verified.Grant.CredentialVersion)
	if err != nil {
		return membership, status, err
	}
	membership = describeControlNodes(state.nodes, GetNodeName(machine.Name, cluster.RoleControl))
	membership.ReplacedNodes = state.revokedNames
	if len(membership.ControlAddresses) == 0 {
		return membership, http.StatusServiceUnavailable, errors.New("no control node has registered yet")
	}
	if membership.Credentials, err = machine.IssueCredentials(authority, state.nodeCredentialVersions); err != nil {
		return membership, http.StatusInternalServerError, err
	}
	s.env.Logger.Info("machine joined", "machine", machine.Name, "roles", machine.Roles, "client", request.RemoteAddr)
	return membership, http.StatusOK, nil
}

// claimNodeNames revokes the certificates of the nodes that machine replaces, so that a machine which returns cannot
// act under their names. It returns the state after that.
func (s *server) claimNodeNames(ctx context.Context, machine Machine, tokenCredentialVersion pki.CredentialVersion) (joinState, int, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout/2)
	defer cancel()
	var revokedNames []string
	for {
		state, err := s.fetchState(ctx, machine)
		if err != nil {
			return state, http.StatusServiceUnavailable, err
		}
		if tokenCredentialVersion < state.tokenCredentialVersion {
			return state, http.StatusForbidden, errRevokedToken
		}
		replacedNames, err := checkNodeNames(machine, state.nodes)
		if err != nil {
			return state, http.StatusConflict, err
		}
		replacedNames = slices.DeleteFunc(replacedNames, func(name string) bool { return slices.Contains(revokedNames, name) })
		if len(replacedNames) == 0 {
			state.revokedNames = revokedNames
			return state, http.StatusOK, nil
		}
		for _, name := range replacedNames {
			revokedNames = append(revokedNames, name)
			if err := controlclient.AdvanceCredentialVersion(ctx, s.executeRequest, s.env.Clock.Now().Std(),
				controlclient.NodeRevocationKind, name); err != nil {
				return state, http.StatusServiceUnavailable, err
			}
		}
	}
}

// joinState is the part of the control state on which one join depends.
type joinState struct {
	nodes                  []cluster.Node
	nodeCredentialVersions map[cluster.Role]pki.CredentialVersion
	tokenCredentialVersion pki.CredentialVersion
	revokedNames           []string // by claimNodeNames
}

// fetchState reads the credential version of tokens last, and the revocation of a node raises it first. A token
// from before that revocation therefore never obtains a certificate of the new credential version.
func (s *server) fetchState(ctx context.Context, machine Machine) (joinState, error) {
	response, err := s.executeRequest(ctx, controlclient.Request{FetchNodes: true})
	if err != nil {
		return joinState{}, err
	}
	state := joinState{nodes: response.Nodes, nodeCredentialVersions: map[cluster.Role]pki.CredentialVersion{}}
	for _, role := range machine.Roles {
		if state.nodeCredentialVersions[role], err = s.fetchCredentialVersion(ctx, controlclient.NodeRevocationKind,
			GetNodeName(machine.Name, role)); err != nil {
			return joinState{}, err
		}
	}
	state.tokenCredentialVersion, err = s.fetchCredentialVersion(ctx, controlclient.JoinRevocationKind, controlclient.JoinRevocationKey)
	return state, err
}

func (s *server) fetchCredentialVersion(ctx context.Context, kind, key string) (pki.CredentialVersion, error) {
	return controlclient.DecodeCredentialVersion(s.executeRequest(ctx, controlclient.Request{
		FetchDocument: &controlclient.Document{Kind: kind, Key: key},
	}))
}

func (s *server) executeRequest(ctx context.Context, request controlclient.Request) (controlclient.Response, error) {
	response, err := controlclient.ExecuteMethod.Call(ctx, s.env.Client, s.env.Config.Advertise, request)
	if err == nil && response.Err != nil {
		err = response.Err
	}
	return response, err
}

// describeControlNodes keeps the --retention of the node that joiningName replaces, since another value is a request.
func describeControlNodes(nodes []cluster.Node, joiningName string) (membership Membership) {
	for _, member := range nodes {
		if member.Role == cluster.RoleControl && member.State != cluster.NodeRemoved {
			membership.ControlAddresses = append(membership.ControlAddresses, member.Address)
			membership.Retention = max(membership.Retention, member.Settings.Retention)
		}
	}
	if index := slices.IndexFunc(nodes, func(member cluster.Node) bool { return member.Name == joiningName }); index >= 0 {
		membership.Retention = nodes[index].Settings.Retention
	}
	return membership
}

// checkNodeNames stops a machine with a duplicate host name from taking over another's nodes. It returns the names
// that machine takes from a failed one.
func checkNodeNames(machine Machine, nodes []cluster.Node) (replacedNames []string, err error) {
	for _, member := range nodes {
		if !slices.ContainsFunc(machine.Roles, func(role cluster.Role) bool {
			return GetNodeName(machine.Name, role) == member.Name
		}) {
			continue
		}
		switch host, _, _ := net.SplitHostPort(member.Address); {
		case member.State == cluster.NodeRemoved || member.State == cluster.NodeDecommissioning:
			return nil, fmt.Errorf("node %q is %s: run `faircam undrain %[1]s` first, or choose another --machine", member.Name,
				member.State)
		case host == machine.Hosts[0]:
		case member.DownSince == 0:
			return nil, fmt.Errorf("node %q is running at %s, or was until a few seconds ago: repeat this command if it has "+
				"stopped, or choose another --machine", member.Name, member.Address)
		case !machine.Replace:
			return nil, fmt.Errorf("node %q is registered at %s and is down: add --replace if this machine replaces that one, or "+
				"choose another --machine", member.Name, member.Address)
		default:
			replacedNames = append(replacedNames, member.Name)
		}
	}
	return replacedNames, nil
}
