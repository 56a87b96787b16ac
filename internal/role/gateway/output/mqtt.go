package output

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"
	"unicode"

	"golang.org/x/sync/singleflight"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
)

const (
	defaultTopicPrefix = "faircam"
	// Every broker must accept an alphanumeric client ID of this length.
	clientIDLength = 23
	// statusType is the type of the retained message that says whether a gateway is connected.
	statusType = "status"
	// namedStatusType replaces it for an output with HasNamedStatus.
	namedStatusType = "output_status"
	// willTimeOffset dates a connection's last will after its online status, also for a subscriber that parses only
	// milliseconds. The broker stores the will at the connection's start, so it cannot have the time of the end.
	willTimeOffset = time.Millisecond
)

// brokerSender replaces its connection after a failure instead of letting a library reconnect, because
// the library would queue messages and the worker must know which the broker has confirmed.
type brokerSender struct {
	options     connectOptions
	topicPrefix string
	// statusTopic is empty for a test message.
	statusTopic string
	statusType  cluster.EventType
	connecting  singleflight.Group
	lifetime    context.Context
	cancel      context.CancelFunc

	mutex   sync.Mutex
	current brokerConnection
}

// newBrokerSender announces its availability if stored has an ID. All gateways use one client ID for an output,
// so the broker publishes the last will of a lost gateway before it accepts the next one.
func newBrokerSender(stored definition, target *url.URL) *brokerSender {
	b := &brokerSender{
		options: connectOptions{
			spec: stored.Spec, target: target, clientID: ("faircam" + stored.ID + rand.Text())[:clientIDLength],
		},
		topicPrefix: getTopicPrefix(target),
	}
	if stored.HasNamedStatus {
		b.statusType, b.statusTopic = namedStatusType, b.topicPrefix+"/"+namedStatusType+"/"+stored.Name
	} else if stored.ID != "" {
		b.statusType, b.statusTopic = statusType, b.topicPrefix+"/"+statusType
	}
	b.lifetime, b.cancel = context.WithCancel(context.Background())
	return b
}

func getTopicPrefix(target *url.URL) string {
	return cmp.Or(strings.Trim(target.Path, "/"), defaultTopicPrefix)
}

// getTopicRoot identifies the broker and the topic prefix of spec, and is empty for a webhook.
func getTopicRoot(spec api.OutputSpec) string {
	target, err := url.Parse(spec.URL)
	if err != nil || !isBroker(target) {
		return ""
	}
	return strings.ToLower(getBrokerAddress(target)) + "/" + getTopicPrefix(target)
}

// needsNamedStatus reports whether stored, when it gets spec, must leave PREFIX/status to another of definitions. A
// connection has one last will, so two outputs cannot share that topic. An output keeps its status topic while its
// broker and prefix stay the same.
func needsNamedStatus(stored definition, spec api.OutputSpec, definitions []definition) bool {
	root := getTopicRoot(spec)
	if getTopicRoot(stored.Spec) == root {
		return stored.HasNamedStatus
	}
	return root != "" && slices.ContainsFunc(definitions, func(candidate definition) bool {
		return !candidate.HasNamedStatus && getTopicRoot(candidate.Spec) == root
	})
}

func (b *brokerSender) buildStatus(isOnline bool, timestamp time.Time) publication {
	event := &cluster.Event{Type: b.statusType, ID: rand.Text(), Time: clock.FromStd(timestamp)}
	outgoing, _ := buildMessage(event, "", fmt.Appendf(nil, `{"online":%t}`, isOnline)) // The data is valid JSON.
	return publication{topic: b.statusTopic, payload: outgoing.body, isRetained: true}
}

func (b *brokerSender) sendMessage(ctx context.Context, outgoing message) error {
	connection, err := b.getConnection(ctx)
	if err != nil {
		return err
	}
	err = connection.publish(ctx, publication{topic: b.buildTopic(outgoing), payload: outgoing.body})
	if err != nil && !errors.Is(err, errDenied) {
		connection.close()
	}
	return err
}

func (b *brokerSender) connect(ctx context.Context) error {
	_, err := b.getConnection(ctx)
	return err
}

func (b *brokerSender) getProtocol() string {
	if connection := b.getOpenConnection(); connection != nil {
		return connection.getProtocol()
	}
	return ""
}

func (b *brokerSender) getOpenConnection() brokerConnection {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.current == nil || !b.current.isOpen() {
		return nil
	}
	return b.current
}

func (b *brokerSender) getConnection(ctx context.Context) (brokerConnection, error) {
	if connection := b.getOpenConnection(); connection != nil {
		return connection, nil
	}
	select {
	case result := <-b.connecting.DoChan("", func() (any, error) { return b.openConnection() }):
		connection, _ := result.Val.(brokerConnection)
		return connection, result.Err
	case <-ctx.Done():
		return nil, fmt.Errorf("the broker did not reply: %w", ctx.Err())
	}
}

func (b *brokerSender) openConnection() (brokerConnection, error) {
	if connection := b.getOpenConnection(); connection != nil {
		return connection, nil
	}
	ctx, cancel := context.WithTimeout(b.lifetime, attemptTimeout)
	defer cancel()
	options, connectTime := b.options, time.Now()
	if b.statusTopic != "" {
		options.will = new(b.buildStatus(false, connectTime.Add(willTimeOffset)))
	}
	connection, err := connectVersion5(ctx, options)
	if errors.Is(err, errRetainUnsupported) {
		options.omitsRetain = true
		connection, err = connectVersion5(ctx, options)
	}
	if errors.Is(err, errUnsupportedVersion) {
		connection, err = connectVersion311(ctx, options)
	}
	if err != nil {
		return nil, err
	}
	if b.statusTopic != "" {
		status := b.buildStatus(true, connectTime)
		status.isRetained = !options.omitsRetain
		// An access list that allows only the events' topics must not stop them.
		if err = connection.publish(ctx, status); errors.Is(err, errDenied) {
			err = nil
		}
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if err = cmp.Or(err, b.lifetime.Err()); err != nil {
		go connection.close()
		return nil, err
	}
	b.current = connection
	return connection, nil
}

// close is called after the last sendMessage has returned. The broker then publishes the last will.
func (b *brokerSender) close() {
	b.cancel()
	if connection := b.getOpenConnection(); connection != nil {
		connection.close()
	}
}

func (b *brokerSender) buildTopic(outgoing message) string {
	topic := b.topicPrefix + "/" + outgoing.eventType
	if outgoing.camera != "" || outgoing.site != "" {
		topic += "/" + escapeTopicLevel(outgoing.site)
	}
	if outgoing.camera != "" {
		topic += "/" + escapeTopicLevel(outgoing.camera)
	}
	return topic
}

// escapeTopicLevel percent-encodes what would add a level, be a wildcard or make the broker disconnect.
func escapeTopicLevel(text string) string {
	var escaped strings.Builder
	for _, character := range text {
		if strings.ContainsRune("/+#%", character) || !unicode.IsGraphic(character) {
			escaped.WriteString(url.QueryEscape(string(character)))
		} else {
			escaped.WriteRune(character)
		}
	}
	return escaped.String()
}
