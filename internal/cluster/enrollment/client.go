package enrollment

import (
	"bytes"
	"context"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/cenkalti/backoff/v5"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/pki"
)

const maxRetryInterval = 3 * time.Second

var errWrongServer = errors.New("the server is not a control node of the cluster that issued the join token: " +
	"create a new token with `faircam join-token`")

// ListServers returns the join addresses in a token.
func ListServers(joinToken string) ([]string, error) {
	parsed, err := parseToken(joinToken)
	return parsed.Grant.Servers, err
}

// Join asks the servers in turn for the machine's credentials. It retries for up to timeout while
// none is reachable or the cluster has no leader.
func Join(ctx context.Context, joinToken string, servers []string, machine Machine, timeout time.Duration) (Membership,
	error) {
	parsed, err := parseToken(joinToken)
	if err != nil {
		return Membership{}, err
	}
	client := &http.Client{Timeout: min(timeout, requestTimeout),
		Transport: &http.Transport{DisableKeepAlives: true, TLSClientConfig: &tls.Config{
			MinVersion:         tls.VersionTLS13,
			InsecureSkipVerify: true, // VerifyConnection checks the chain against the pinned root instead
			VerifyConnection: func(state tls.ConnectionState) error {
				return verifyServer(state.PeerCertificates, parsed.RootHash)
			},
		}}}
	policy, attemptCount := backoff.NewExponentialBackOff(), 0
	policy.MaxInterval = maxRetryInterval
	return backoff.Retry(ctx, func() (Membership, error) {
		address := servers[attemptCount%len(servers)]
		attemptCount++
		return requestMembership(ctx, client, address, joinToken, machine)
	}, backoff.WithBackOff(policy), backoff.WithMaxElapsedTime(timeout))
}

func verifyServer(chain []*x509.Certificate, rootHash [sha256.Size]byte) error {
	leaf, root := chain[0], chain[len(chain)-1]
	roots := x509.NewCertPool()
	roots.AddCert(root)
	_, err := leaf.Verify(x509.VerifyOptions{Roots: roots, DNSName: pki.ServerName})
	if err != nil || sha256.Sum256(root.Raw) != rootHash ||
		!slices.Contains(leaf.Subject.OrganizationalUnit, string(cluster.RoleControl)) {
		return errWrongServer
	}
	return nil
}

func requestMembership(ctx context.Context, client *http.Client, address, joinToken string,
	machine Machine) (membership Membership, err error) {
	body, _ := json.Marshal(machine) // machine holds only strings and a bool
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+address+joinPath, bytes.NewReader(body))
	if err != nil {
		return membership, backoff.Permanent(fmt.Errorf("--server %q is invalid: use HOST:PORT", address))
	}
	request.Header.Set("Authorization", "Bearer "+strings.TrimSpace(joinToken))
	response, err := client.Do(request)
	if errors.Is(err, errWrongServer) {
		return membership, backoff.Permanent(fmt.Errorf("%s: %w", address, errWrongServer))
	} else if err != nil {
		return membership, fmt.Errorf("control node %s is unreachable: check that it runs, or name another with --server: %w",
			address, err)
	}
	defer response.Body.Close()
	data, err := io.ReadAll(io.LimitReader(response.Body, maxMessageSize))
	switch {
	case err != nil:
		return membership, fmt.Errorf("read the reply of %s: %w", address, err)
	case response.StatusCode == http.StatusOK:
		return membership, json.Unmarshal(data, &membership)
	case response.StatusCode >= http.StatusInternalServerError:
		return membership, fmt.Errorf("control node %s: %s", address, bytes.TrimSpace(data))
	default:
		return membership, backoff.Permanent(fmt.Errorf("%s", bytes.TrimSpace(data)))
	}
}
