package output

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/api"
)

func TestStoredPasswordGoesOnlyToTheSameServer(t *testing.T) {
	stored, err := parseSpec("a", api.OutputSpec{URL: "https://metro:hunter2@receiver.example/a"}, api.OutputSpec{})
	require.NoError(t, err)
	require.Equal(t, "https://receiver.example/a", stored.URL)
	for target, expectedPassword := range map[string]string{
		"https://receiver.example/b": "hunter2", "http://receiver.example/a": "", "https://other.example/a": "",
	} {
		spec, err := parseSpec("a", api.OutputSpec{URL: target, Username: "metro"}, stored)
		require.NoError(t, err)
		require.Equal(t, []string{expectedPassword, stored.Secret}, []string{getPassword(spec), spec.Secret}, target)
	}
}

func TestInvalidSpecNamesItsField(t *testing.T) {
	for expected, spec := range map[string]api.OutputSpec{
		"body.url: use an http":      {URL: "receiver.example/hook"},
		"body.url: its path":         {URL: "mqtt://broker.example/alerts/+"},
		"body.url: remove the #":     {URL: "mqtt://broker.example/alerts/#"},
		`body.types is "segment"`:    {URL: "https://receiver.example", Types: []string{"segment"}},
		"body.secret: use whsec_":    {URL: "https://receiver.example", Secret: "short"},
		"body.secret: only webhooks": {URL: "mqtt://broker.example", Secret: generateSecret()},
		"body.ca_certificate":        {URL: "https://receiver.example", CACertificate: "ca.pem"},
	} {
		_, err := parseSpec("a", spec, api.OutputSpec{})
		require.ErrorContains(t, err, expected)
	}
}

// The values are the example of the Standard Webhooks reference libraries.
func TestSignatureMatchesStandardWebhooks(t *testing.T) {
	outgoing := message{id: "msg_p5jXN8AQM9LWM0D4loKWxJek", body: []byte(`{"test": 2432232314}`)}
	require.Equal(t, "v1,g0hM9SsE+OTPJTGt/tmIKtSyZlE3uFJELVlNIOLJ1OE=",
		computeSignature("whsec_MfKQ9r8GKYqrTwjUPD8ILPZIo2LaLaSw", "1614265330", outgoing))
}

func TestSitesAreTrimmedAsThoseOfCameras(t *testing.T) {
	spec, err := parseSpec("a", api.OutputSpec{URL: "https://receiver.example", Sites: []string{" B "}}, api.OutputSpec{})
	require.NoError(t, err)
	require.Equal(t, []string{"B"}, spec.Sites)
}
