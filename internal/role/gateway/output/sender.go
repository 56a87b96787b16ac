package output

import (
	"context"
	"crypto/sha256"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/url"
	"time"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/cluster"
)

const (
	attemptTimeout = 10 * time.Second
	// minAttemptTimeout lets a working receiver confirm an alert that is about to become stale.
	minAttemptTimeout = slowAttemptDuration / 2
)

// errRejected marks a failure that is about one message, which repeating it does not cure.
var errRejected = errors.New("the receiver rejected the message")

// message is one attempt to deliver an event.
type message struct {
	id, eventType, site, camera string
	body                        []byte
}

// sender is the connection to one receiver. It is safe for concurrent use.
type sender interface {
	// sendMessage returns nil once the receiver has confirmed the message.
	sendMessage(ctx context.Context, outgoing message) error
	// connect opens the connection of a protocol that has a lasting one.
	connect(ctx context.Context) error
	getProtocol() string
	close()
}

// newSender takes a definition without an ID for a test message.
func newSender(stored definition) sender {
	if target, err := url.Parse(stored.Spec.URL); err == nil && isBroker(target) {
		return newBrokerSender(stored, target)
	}
	return newWebhookSender(stored.Spec)
}

// setDiscardOnClose sets whether closing socket drops its unsent bytes. Otherwise the kernel retransmits them for
// minutes, and delivers a message whose attempt has ended.
func setDiscardOnClose(socket net.Conn, discards bool) {
	switch socket := socket.(type) {
	case *tls.Conn:
		setDiscardOnClose(socket.NetConn(), discards)
	case *net.TCPConn:
		lingerSeconds := -1
		if discards {
			lingerSeconds = 0
		}
		_ = socket.SetLinger(lingerSeconds) // fails only for a closed socket
	}
}

func makeMessageID(event *cluster.Event) string {
	identity := sha256.Sum256(fmt.Appendf(nil, "%q %q %q", event.Type, event.Camera, event.ID))
	return fmt.Sprintf("msg_%x", identity[:16])
}

func buildMessage(event *cluster.Event, site string, data []byte) (message, error) {
	id := makeMessageID(event)
	body, err := json.Marshal(api.OutputMessage{ID: id, Type: string(event.Type), Time: event.Time.Std(), Data: data})
	return message{id: id, eventType: string(event.Type), site: site, camera: event.Camera, body: body}, err
}
