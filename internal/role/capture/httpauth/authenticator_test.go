package httpauth

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// TestDigest uses the examples of RFC 7616 section 3.9.1.
func TestDigest(t *testing.T) {
	for algorithm, expected := range map[string]string{
		"MD5":     "8ca523f5e9506fed4657c9700eebdbec",
		"SHA-256": "753927fa0e85d155564e2e272a28d1802ca10daf4496794697cf8db5856cb6c1",
	} {
		client := New("Mufasa", "Circle of Life")
		require.True(t, client.acceptChallenges([]string{`Basic realm="a"`,
			`digest realm="http-auth@example.org", qop="auth, auth-int", algorithm=` +
				algorithm + `, nonce="7ypf/xlj9XXwfDPEoM4URrv/xwf94BcCAzFZH4GiTo0v"`}))
		client.clientNonce = "f2/wE4q74E6zIJEtWaHKaf5wv/H5QzzpXusqGemxURZJ"
		require.Contains(t, client.BuildAuthorization("GET", "/dir/index.html"), `response="`+expected+`"`)
	}
}

func FuzzChallenge(f *testing.F) {
	f.Add(`Digest realm="a\"", nonce=b, qop=auth`)
	f.Fuzz(func(t *testing.T, challenge string) {
		client := New("operator", "")
		client.acceptChallenges([]string{challenge})
		require.NotContains(t, client.BuildAuthorization("PLAY", "/"), "\n")
	})
}
