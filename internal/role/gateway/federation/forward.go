package federation

import (
	"encoding/base64"
	"encoding/json"
	"net/http"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/role/gateway/auth"
)

// A hub forwards a call of the public API under its own path, without the caller's credential.
const (
	// CallerHeader has the Caller of a forwarded call.
	CallerHeader = "Faircam-Principal"
	// ReceiptHeader has the Receipt in its reply.
	ReceiptHeader = "Faircam-Receipt"
)

// Caller is who the hub has authenticated. The cell authorizes the role and the sites.
type Caller struct {
	Name    string    `json:"name"`
	Role    auth.Role `json:"role"`
	Sites   []string  `json:"sites,omitempty"`
	Address string    `json:"address"`
	// Link is the scope of the hub's signed link, if one authenticated the call.
	Link *auth.LinkScope `json:"link,omitempty"`
}

// Receipt is what a forwarded call has read or changed, for the hub's audit entry and links.
type Receipt struct {
	Site   string `json:"site,omitempty"`
	Detail string `json:"detail,omitempty"`
	// Played and Readable are the intervals of a playback link, which the hub signs.
	Played   clock.Interval `json:"played,omitzero"`
	Readable clock.Interval `json:"readable,omitzero"`
}

// SetHeader stores value in the named header.
func SetHeader[Value Caller | Receipt](header http.Header, name string, value Value) {
	data, _ := json.Marshal(value) // Both types hold only strings and integers.
	header.Set(name, base64.RawURLEncoding.EncodeToString(data))
}

// GetHeader returns what SetHeader has stored, and false if the header is absent or invalid.
func GetHeader[Value Caller | Receipt](header http.Header, name string) (value Value, isValid bool) {
	data, err := base64.RawURLEncoding.DecodeString(header.Get(name))
	isValid = err == nil && json.Unmarshal(data, &value) == nil
	return value, isValid
}
