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

// errRejected marks a failure that is about one message, so that repeating it would block the others.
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
	close()
}

func newSender(spec api.OutputSpec) sender {
	if target, err := url.Parse(spec.URL); err == nil && isBroker(target) {
		return newBrokerSender(spec, target)
	}
	return newWebhookSender(spec)
}

func buildMessage(event *cluster.Event, site string, data []byte) (message, error) {
	identity := sha256.Sum256(fmt.Appendf(nil, "%q %q %q", event.Type, event.Camera, event.ID))
	id := fmt.Sprintf("msg_%x", identity[:16])
	body, err := json.Marshal(api.OutputMessage{ID: id, Type: string(event.Type), Time: event.Time.Std(), Data: data})
	return message{id: id, eventType: string(event.Type), site: site, camera: event.Camera, body: body}, err
}
