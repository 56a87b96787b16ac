package output

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"net"
	"net/url"
	"strings"
	"sync"
	"unicode"

	mqtt "github.com/eclipse/paho.mqtt.golang"

	"github.com/faircam/faircam/internal/api"
)

const (
	defaultTopicPrefix = "faircam"
	qosAtLeastOnce     = 1
	protocolVersion311 = 4
	// Every broker must accept an alphanumeric client ID of this length.
	clientIDLength = 23
)

var defaultBrokerPorts = map[string]string{"mqtt": "1883", "mqtts": "8883"}

// brokerSender replaces its client after any failure instead of letting the library reconnect, because
// the library would queue messages and the worker must know which the broker has confirmed.
type brokerSender struct {
	options     *mqtt.ClientOptions
	topicPrefix string

	mutex   sync.Mutex
	current *brokerConnection
}

type brokerConnection struct {
	client    mqtt.Client
	connected mqtt.Token
}

func newBrokerSender(spec api.OutputSpec, target *url.URL) *brokerSender {
	address := net.JoinHostPort(target.Hostname(), cmp.Or(target.Port(), defaultBrokerPorts[target.Scheme]))
	options := mqtt.NewClientOptions().AddBroker(target.Scheme + "://" + address).SetProtocolVersion(protocolVersion311).
		SetUsername(spec.Username).SetPassword(getPassword(spec)).SetTLSConfig(buildTLSConfig(spec)).
		SetAutoReconnect(false).SetConnectTimeout(attemptTimeout).SetWriteTimeout(attemptTimeout)
	return &brokerSender{options: options, topicPrefix: cmp.Or(strings.Trim(target.Path, "/"), defaultTopicPrefix)}
}

func (b *brokerSender) sendMessage(ctx context.Context, outgoing message) error {
	connection := b.getConnection()
	err := waitForToken(ctx, connection.connected)
	if err == nil {
		err = waitForToken(ctx, connection.client.Publish(b.buildTopic(outgoing), qosAtLeastOnce, false, outgoing.body))
	}
	if err != nil {
		b.dropConnection(connection)
	}
	return err
}

func (b *brokerSender) getConnection() *brokerConnection {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.current == nil {
		client := mqtt.NewClient(b.options.SetClientID(("faircam" + rand.Text())[:clientIDLength]))
		b.current = &brokerConnection{client, client.Connect()}
	}
	return b.current
}

func (b *brokerSender) dropConnection(connection *brokerConnection) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if connection != nil && b.current == connection {
		b.current = nil
		go func() {
			connection.connected.Wait()
			connection.client.Disconnect(0)
		}()
	}
}

// close is called after the last sendMessage has returned.
func (b *brokerSender) close() { b.dropConnection(b.current) }

func waitForToken(ctx context.Context, token mqtt.Token) error {
	select {
	case <-token.Done():
		return token.Error()
	case <-ctx.Done():
		return fmt.Errorf("the broker did not reply: %w", ctx.Err())
	}
}

func (b *brokerSender) buildTopic(outgoing message) string {
	topic := b.topicPrefix + "/" + outgoing.eventType
	if outgoing.camera == "" {
		return topic
	}
	return topic + "/" + escapeTopicLevel(outgoing.site) + "/" + escapeTopicLevel(outgoing.camera)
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
