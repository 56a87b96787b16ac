package federation

import (
	"io"
	"math"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/pki"
)

func TestImportRefusesWhatCouldBreakTheHub(t *testing.T) {
	t.Parallel()
	makeData := func(eventType cluster.EventType, data string) func(*cluster.Event) {
		return func(event *cluster.Event) { event.Type, event.Data = eventType, []byte(data) }
	}
	importChanged := func(change func(*cluster.Event)) (cluster.Event, error) {
		event := cluster.Event{
			Type: cluster.EventAlert, ID: "1", Camera: "north.gate", Time: 1, Origin: &cluster.EventOrigin{}, Alert: &cluster.Alert{},
		}
		change(&event)
		return ImportEvent(event, "north", 0)
	}
	for name, change := range map[string]func(*cluster.Event){
		"another cell":          func(event *cluster.Event) { event.Camera = "northern.gate" },
		"a camera of the hub":   func(event *cluster.Event) { event.Camera = "north" },
		"no camera":             func(event *cluster.Event) { event.Camera = "" },
		"a line break in an ID": func(event *cluster.Event) { event.ID = "1\n" },
		"no alert":              func(event *cluster.Event) { event.Alert = nil },
		"no gap":                func(event *cluster.Event) { event.Type = cluster.EventGap },
		"no origin":             func(event *cluster.Event) { event.Origin = nil },
		"NaN":                   func(event *cluster.Event) { event.Alert.Box[1] = math.NaN() },
		"too large":             func(event *cluster.Event) { event.Alert.Object = strings.Repeat("x", maxStoredEventSize) },
		"an audit entry":        makeData(cluster.EventAudit, "{}"),
		"no JSON":               makeData(cluster.EventAlertUpdate, "{"),
		"a foreign update":      makeData(cluster.EventAlertUpdate, `{"camera": "south.gate", "state": "resolved"}`),
		"foreign health":        makeData(cluster.EventHealth, `{"cameras": ["north.gate", "south.gate"]}`),
		"the hub's health":      makeData(cluster.EventHealth, `{"kind": "node_down"}`),
	} {
		_, err := importChanged(change)
		require.Error(t, err, name)
	}
	update, err := importChanged(makeData(cluster.EventAlertUpdate, "{\"camera\": \"north.gate\",\n\n\"state\": \"open\"}"))
	require.NoError(t, err)
	require.NotContains(t, string(update.Data), "\n")
	require.Nil(t, update.Alert)
}

func TestMessageOfAStatedSizeThatNeverArrivesIsAnError(t *testing.T) {
	t.Parallel()
	for _, data := range []string{"\x00\xff\xff\xffa", "\xff\xff\xff\xff", "\x00\x00\x00\x00", "\x00"} {
		_, err := ReadMessage[Batch](strings.NewReader(data))
		require.Error(t, err)
		require.NotErrorIs(t, err, io.EOF)
	}
}

func TestTokenSurvivesLineWrapping(t *testing.T) {
	t.Parallel()
	authority, _, err := pki.NewCellAuthority("north")
	require.NoError(t, err)
	token := Token{RootCertificate: authority.Root.Certificate, Addresses: []string{"gateway:7344"}, Secret: "secret"}
	text := token.Encode()
	parsed, err := ParseToken(" " + text[:70] + "\r\n" + text[70:] + "\n")
	require.NoError(t, err)
	require.Equal(t, token, parsed)
	require.Equal(t, "north", parsed.GetCellName())
}
