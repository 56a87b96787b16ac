package output

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/url"
	"sync/atomic"
	"time"

	"github.com/eclipse/paho.golang/packets"
	"github.com/eclipse/paho.golang/paho"
	mqtt311 "github.com/eclipse/paho.mqtt.golang"

	"github.com/faircam/faircam/internal/api"
)

const (
	qosAtLeastOnce     = 1
	protocolVersion311 = 4
	// unacceptableVersion311 is the return code with which a 3.1.1 broker refuses MQTT 5.
	unacceptableVersion311 = 1
	keepaliveInterval      = attemptTimeout
)

var (
	defaultBrokerPorts    = map[string]string{"mqtt": "1883", "mqtts": "8883"}
	errUnsupportedVersion = errors.New("the broker does not support MQTT 5")
	errRetainUnsupported  = errors.New("the broker does not support retained messages")
	// errDenied is the broker's refusal of one message, after which the connection still works.
	errDenied = errors.New("the broker denied the message")
)

type publication struct {
	topic      string
	payload    []byte
	isRetained bool
}

type connectOptions struct {
	spec        api.OutputSpec
	target      *url.URL
	clientID    string
	will        *publication // nil for none
	omitsRetain bool
}

// brokerConnection is one MQTT session. It is safe for concurrent use.
type brokerConnection interface {
	// publish returns nil once the broker has confirmed the message.
	publish(ctx context.Context, outgoing publication) error
	isOpen() bool
	getProtocol() string
	// close ends the connection without a DISCONNECT packet, which would discard the last will.
	close()
}

func getBrokerAddress(target *url.URL) string {
	return net.JoinHostPort(target.Hostname(), cmp.Or(target.Port(), defaultBrokerPorts[target.Scheme]))
}

func (o connectOptions) dialBroker(ctx context.Context) (net.Conn, error) {
	address := getBrokerAddress(o.target)
	if o.target.Scheme == "mqtts" {
		return (&tls.Dialer{Config: buildTLSConfig(o.spec)}).DialContext(ctx, "tcp", address)
	}
	return (&net.Dialer{}).DialContext(ctx, "tcp", address)
}

// brokerSocket implements brokerConnection.close.
type brokerSocket struct {
	socket   net.Conn
	isClosed atomic.Bool
}

func (s *brokerSocket) close() {
	s.isClosed.Store(true)
	setDiscardOnClose(s.socket, true)
	_ = s.socket.Close() // It may be closed already.
}

type connection5 struct {
	client *paho.Client
	*brokerSocket
}

func connectVersion5(ctx context.Context, options connectOptions) (brokerConnection, error) {
	socket, err := options.dialBroker(ctx)
	if err != nil {
		return nil, err
	}
	request := &paho.Connect{
		ClientID: options.clientID, CleanStart: true, KeepAlive: uint16(keepaliveInterval / time.Second),
		Username: options.spec.Username, UsernameFlag: options.spec.Username != "",
		Password: []byte(getPassword(options.spec)), PasswordFlag: options.spec.Password != nil,
	}
	if will := options.will; will != nil {
		request.WillMessage = &paho.WillMessage{
			Topic: will.topic, Payload: will.payload, Retain: !options.omitsRetain, QoS: qosAtLeastOnce,
		}
	}
	client := paho.NewClient(paho.ClientConfig{Conn: packets.NewThreadSafeConn(socket), PacketTimeout: attemptTimeout})
	reply, err := client.Connect(ctx, request)
	if err == nil && reply.ReasonCode == 0 {
		return &connection5{client: client, brokerSocket: &brokerSocket{socket: socket}}, nil
	}
	_ = socket.Close() // The library has usually closed it.
	switch {
	case ctx.Err() != nil:
		return nil, fmt.Errorf("the broker did not reply: %w", ctx.Err())
	// A 3.1.1 broker closes the connection, possibly after a reply that is not valid MQTT 5.
	case reply == nil, reply.ReasonCode == unacceptableVersion311,
		reply.ReasonCode == packets.ConnackUnsupportedProtocolVersion:
		return nil, errUnsupportedVersion
	case reply.ReasonCode == packets.ConnackRetainNotSupported:
		return nil, errRetainUnsupported
	default:
		return nil, fmt.Errorf("the broker refused the connection: %s",
			(&packets.Connack{ReasonCode: reply.ReasonCode}).Reason())
	}
}

func (c *connection5) publish(ctx context.Context, outgoing publication) error {
	defer context.AfterFunc(ctx, c.close)() // ends a write to a broker that has stopped reading
	reply, err := c.client.Publish(ctx, &paho.Publish{
		Topic: outgoing.topic, Payload: outgoing.payload, Retain: outgoing.isRetained, QoS: qosAtLeastOnce,
	})
	if err != nil && reply != nil {
		return fmt.Errorf("%w on topic %q: %s", errDenied, outgoing.topic,
			(&packets.Puback{ReasonCode: reply.ReasonCode}).Reason())
	}
	return err
}

func (c *connection5) isOpen() bool {
	select {
	case <-c.client.Done():
		return false
	default:
		return !c.isClosed.Load()
	}
}

func (*connection5) getProtocol() string { return "MQTT 5" }

type connection311 struct {
	client mqtt311.Client
	*brokerSocket
}

func connectVersion311(ctx context.Context, options connectOptions) (brokerConnection, error) {
	socket, err := options.dialBroker(ctx)
	if err != nil {
		return nil, err
	}
	config := mqtt311.NewClientOptions().AddBroker(options.target.Host).SetProtocolVersion(protocolVersion311).
		SetClientID(options.clientID).SetUsername(options.spec.Username).SetPassword(getPassword(options.spec)).
		SetAutoReconnect(false).SetKeepAlive(keepaliveInterval).SetWriteTimeout(attemptTimeout).
		SetCustomOpenConnectionFn(func(*url.URL, mqtt311.ClientOptions) (net.Conn, error) { return socket, nil })
	if will := options.will; will != nil {
		config.SetBinaryWill(will.topic, will.payload, qosAtLeastOnce, true)
	}
	connection := &connection311{client: mqtt311.NewClient(config), brokerSocket: &brokerSocket{socket: socket}}
	if err := waitForToken(ctx, connection.client.Connect()); err != nil {
		connection.close()
		return nil, err
	}
	return connection, nil
}

func (c *connection311) publish(ctx context.Context, outgoing publication) error {
	defer context.AfterFunc(ctx, c.close)() // ends a write to a broker that has stopped reading
	return waitForToken(ctx, c.client.Publish(outgoing.topic, qosAtLeastOnce, outgoing.isRetained, outgoing.payload))
}

func (c *connection311) isOpen() bool { return !c.isClosed.Load() && c.client.IsConnectionOpen() }

func (*connection311) getProtocol() string { return "MQTT 3.1.1" }

func waitForToken(ctx context.Context, token mqtt311.Token) error {
	select {
	case <-token.Done():
		return token.Error()
	case <-ctx.Done():
		return fmt.Errorf("the broker did not reply: %w", ctx.Err())
	}
}
