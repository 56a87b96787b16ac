package eventlog

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/rpc"
)

const (
	// RetryInterval separates the attempts of a write or read.
	RetryInterval = 50 * time.Millisecond
	// transitionTimeout is how long a call is repeated while members change their version or catch up.
	transitionTimeout = 2 * time.Second
	maxReportedErrors = 4
	// maxLateWriteCount bounds the writes to one member that continue after their quorum.
	maxLateWriteCount = 128
)

var (
	errRestoring = errors.New("it is copying events from the other members")
	errNoAnswer  = errors.New("no answer")
)

// Client writes and reads the event group.
type Client struct {
	client *rpc.Client
	// snapshotClient has separate connections, so that no event queues behind images and backgrounds.
	snapshotClient *rpc.Client
	membership     Membership

	mutex sync.Mutex
	// learnedGroup is the newest group that a member has sent. It can be ahead of the view while control is down.
	learnedGroup cluster.EventGroup
	// writeCounts has the unfinished writes to each address.
	writeCounts map[string]int
}

// NewClient returns a client with its own connections.
func NewClient(client *rpc.Client, membership Membership) *Client {
	return &Client{client: client.Clone(), snapshotClient: client.Clone(), membership: membership, writeCounts: map[string]int{}}
}

// Close ends the client's connections.
func (c *Client) Close() {
	c.client.Close()
	c.snapshotClient.Close()
}

func (c *Client) getGroup() cluster.EventGroup {
	group := c.membership.GetEventGroup()
	c.mutex.Lock()
	if c.learnedGroup.Version > group.Version {
		group = c.learnedGroup
	}
	c.mutex.Unlock()
	if group.Version == 0 {
		nodes := c.membership.ListNodes(cluster.RoleRecord)
		group.Current = cluster.NewPairQuorum(slices.Concat(
			slices.DeleteFunc(slices.Clone(nodes), func(node cluster.Node) bool { return !node.IsAvailable() }),
			slices.DeleteFunc(nodes, cluster.Node.IsAvailable)), c.membership.HasRemovedNode(cluster.RoleRecord))
	}
	return group
}

func (c *Client) learnGroup(ctx context.Context, address string) {
	group, err := GetGroupMethod.Call(ctx, c.client, address, rpc.Empty{})
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err == nil && group.Version > c.learnedGroup.Version {
		c.learnedGroup = group
	}
}

// quorumError lists the members that did not count toward a quorum.
type quorumError struct {
	failures map[string]error // by node name
	// isTransient means that a member has a newer version or is catching up, so another attempt may succeed.
	isTransient bool
}

func (e *quorumError) Error() string {
	if len(e.failures) == 0 {
		return "fewer than 2 record machines are registered"
	}
	var reasons []string
	for _, name := range slices.Sorted(maps.Keys(e.failures))[:min(len(e.failures), maxReportedErrors)] {
		reasons = append(reasons, fmt.Sprintf("%s: %v", name, e.failures[name]))
	}
	return fmt.Sprintf("%d members of the event group are unavailable (%s)", len(e.failures), strings.Join(reasons, "; "))
}

// callMembers calls all members at once, and returns when those that succeeded satisfy isComplete, when one reports
// a newer group, or when all have ended. The other calls continue until ctx ends.
func (c *Client) callMembers(ctx context.Context, members []cluster.EventMember, isComplete func(map[string]bool) bool,
	call func(address string) error) error {
	type result struct {
		name string
		err  error
	}
	results := make(chan result, len(members))
	for _, member := range members {
		go func() {
			err := call(member.Address)
			if status.Code(err) == codes.FailedPrecondition {
				c.learnGroup(ctx, member.Address)
			}
			results <- result{member.Name, err}
		}()
	}
	succeeded, failure := map[string]bool{}, &quorumError{failures: map[string]error{}}
	for range members {
		var ended result
		select {
		case ended = <-results:
		case <-ctx.Done():
			for _, member := range members {
				if !succeeded[member.Name] && failure.failures[member.Name] == nil {
					failure.failures[member.Name] = errNoAnswer
				}
			}
			return fmt.Errorf("%w: %w", ctx.Err(), failure)
		}
		if ended.err == nil {
			if succeeded[ended.name] = true; isComplete(succeeded) {
				return nil
			}
			continue
		}
		isOldGroup := status.Code(ended.err) == codes.FailedPrecondition
		failure.failures[ended.name] = ended.err
		failure.isTransient = failure.isTransient || isOldGroup || errors.Is(ended.err, errRestoring)
		if isOldGroup {
			break
		}
	}
	return failure
}

// repeatWhileTransient calls attempt with the current group until it succeeds or fails for a lasting reason.
func (c *Client) repeatWhileTransient(ctx context.Context, attempt func(cluster.EventGroup) error) error {
	for deadline := time.Now().Add(transitionTimeout); ; {
		group := c.getGroup()
		err := attempt(group)
		if err == nil || time.Now().After(deadline) || ctx.Err() != nil {
			return err
		}
		if c.getGroup().Version > group.Version {
			continue
		}
		if failure, ok := errors.AsType[*quorumError](err); !ok || !failure.isTransient ||
			!concurrency.Sleep(ctx, RetryInterval) {
			return err
		}
	}
}

// Write returns nil once records are stored. After an error they may be on some members.
func (c *Client) Write(ctx context.Context, records []Record) error {
	writeContext, cancel := context.WithCancel(ctx)
	defer cancel()
	return c.repeatWhileTransient(ctx, func(group cluster.EventGroup) error {
		request := WriteRequest{GroupVersion: group.Version, Records: records}
		// Only a quorum of version zero is larger. Any two of its machines suffice.
		members := group.ListMembers()
		members = members[:min(len(members), 2*cluster.MaxEventGroupSize)]
		return c.callMembers(ctx, members, group.IsStored, func(address string) error {
			return c.writeMember(writeContext, address, request)
		})
	})
}

// writeMember outlasts ctx, which saves a member beyond the quorum copying the events, unless that member is far behind.
func (c *Client) writeMember(ctx context.Context, address string, request WriteRequest) error {
	if c.addWriteCount(address, 1) <= maxLateWriteCount {
		ctx = context.WithoutCancel(ctx)
	}
	defer c.addWriteCount(address, -1)
	ctx, cancel := context.WithTimeout(ctx, WriteTimeout)
	defer cancel()
	_, err := WriteMethod.Call(ctx, c.client, address, request)
	return err
}

func (c *Client) addWriteCount(address string, change int) int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.writeCounts[address] += change; c.writeCounts[address] == 0 {
		delete(c.writeCounts, address)
	}
	return c.writeCounts[address]
}

// readQuorum returns the responses of a read quorum, or what it received and ErrIncomplete.
func readQuorum[Request any](ctx context.Context, c *Client, method rpc.Method[Request, ReadResponse],
	buildRequest func(*cluster.EventGroup) Request) ([]ReadResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, ReadTimeout)
	defer cancel()
	var mutex sync.Mutex
	var responses []ReadResponse
	err := c.repeatWhileTransient(ctx, func(group cluster.EventGroup) error {
		request := buildRequest(&group)
		spares := c.chooseSpareMembers(&group, string(method) != string(GetMethod))
		return c.callMembers(ctx, group.ListMembers(), group.IsRead, func(address string) error {
			if err := spares.waitUntilNeeded(ctx, address); err != nil {
				return err
			}
			response, err := method.Call(ctx, c.client, address, request)
			if err != nil || response.Restoring {
				spares.release()
			}
			if err != nil {
				return err
			}
			mutex.Lock()
			defer mutex.Unlock()
			responses = append(responses, response)
			if response.Restoring {
				return errRestoring
			}
			return nil
		})
	})
	if err != nil {
		err = fmt.Errorf("%w: %w; start them, or remove those that are lost", ErrIncomplete, err)
	}
	mutex.Lock()
	defer mutex.Unlock()
	return slices.Clone(responses), err
}

// mergeResponses returns the distinct records in order, up to the earliest point at which a limit
// cut a response. more reports whether there was such a point.
func mergeResponses(responses []ReadResponse, compare func(a, b Record) int) (records []Record, more bool) {
	if len(responses) == 1 {
		return responses[0].Records, responses[0].More && len(responses[0].Records) > 0
	}
	var cutoff *Record
	for _, response := range responses {
		if response.More && len(response.Records) > 0 {
			if last := &response.Records[len(response.Records)-1]; cutoff == nil || compare(*last, *cutoff) < 0 {
				cutoff = last
			}
		}
	}
	var candidates []*Record
	for _, response := range responses {
		for index := range response.Records {
			if cutoff == nil || compare(response.Records[index], *cutoff) <= 0 {
				candidates = append(candidates, &response.Records[index])
			}
		}
	}
	slices.SortFunc(candidates, func(a, b *Record) int { return compare(*a, *b) })
	for index, candidate := range candidates {
		if index == 0 || compare(*candidates[index-1], *candidate) != 0 {
			records = append(records, *candidate)
		}
	}
	return records, cutoff != nil
}
