package eventlog

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/rpc"
)

const (
	readTimeout = 5 * time.Second
	// stragglerTimeout is how long a complete read still waits for the last machine, which may have
	// the first copy of an event that is being written.
	stragglerTimeout = 10 * time.Millisecond
)

// gatherResponses asks every node. It succeeds when the nodes that failed, stayed silent or are
// restoring all share one machine, because every stored event then has a copy in the responses.
// Otherwise it returns what it received and ErrIncomplete.
func gatherResponses[Request any](ctx context.Context, client *rpc.Client, nodes []cluster.Node,
	method rpc.Method[Request, readResponse], request Request) ([]readResponse, error) {
	type reply struct {
		node     cluster.Node
		response readResponse
		err      error
	}
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	replies := make(chan reply, len(nodes))
	missing := missingNodes{}
	for _, node := range nodes {
		missing.set(node, "no answer")
		go func() {
			response, err := method.Call(ctx, client, node.Address, request)
			replies <- reply{node, response, err}
		}()
	}
	var responses []readResponse
	var stragglerTimer *time.Timer
	for range nodes {
		switch reply := <-replies; {
		case reply.err != nil:
			missing.set(reply.node, reply.err.Error())
		case reply.response.Restoring:
			responses = append(responses, reply.response)
			missing.set(reply.node, "restoring its events")
		default:
			responses = append(responses, reply.response)
			missing.remove(reply.node)
		}
		if stragglerTimer == nil && len(missing) <= 1 && len(responses) > 0 {
			stragglerTimer = time.AfterFunc(stragglerTimeout, cancel)
		}
	}
	if stragglerTimer == nil {
		return responses, fmt.Errorf("%w: %s; retry when at most one record machine is down", ErrIncomplete, missing)
	}
	stragglerTimer.Stop()
	return responses, nil
}

// missingNodes maps a machine and a node name to the reason why the node's answer is missing.
type missingNodes map[string]map[string]string

func (m missingNodes) set(node cluster.Node, reason string) {
	if m[node.Machine] == nil {
		m[node.Machine] = map[string]string{}
	}
	m[node.Machine][node.Name] = reason
}

func (m missingNodes) remove(node cluster.Node) {
	delete(m[node.Machine], node.Name)
	if len(m[node.Machine]) == 0 {
		delete(m, node.Machine)
	}
}

func (m missingNodes) String() string {
	const maxListed = 4
	var reasons []string
	for _, nodes := range m {
		for name, reason := range nodes {
			reasons = append(reasons, name+": "+reason)
		}
	}
	if len(reasons) == 0 {
		return "no record node is registered"
	}
	slices.Sort(reasons)
	return fmt.Sprintf("%d record machines are unavailable (%s)", len(m),
		strings.Join(reasons[:min(len(reasons), maxListed)], "; "))
}

// mergeResponses returns the distinct records in order, up to the earliest point at which a limit
// cut a response. more reports whether there was such a point.
func mergeResponses(responses []readResponse, compare func(a, b record) int) (records []record, more bool) {
	var cutoff *record
	for _, response := range responses {
		if response.More && len(response.Records) > 0 {
			if last := &response.Records[len(response.Records)-1]; cutoff == nil || compare(*last, *cutoff) < 0 {
				cutoff = last
			}
		}
	}
	for _, response := range responses {
		for _, candidate := range response.Records {
			if cutoff == nil || compare(candidate, *cutoff) <= 0 {
				records = append(records, candidate)
			}
		}
	}
	slices.SortFunc(records, compare)
	return slices.CompactFunc(records, func(a, b record) bool { return compare(a, b) == 0 }), cutoff != nil
}
