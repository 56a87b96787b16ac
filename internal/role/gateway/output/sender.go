package output

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"net/url"
	"time"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/cluster"
)

const attemptTimeout = 10 * time.Second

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

// newSender takes an empty outputID for a test message.
func newSender(spec api.OutputSpec, outputID string) sender {
	if target, err := url.Parse(spec.URL); err == nil && isBroker(target) {
		return newBrokerSender(spec, target, outputID)
	}
	return newWebhookSender(spec)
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
