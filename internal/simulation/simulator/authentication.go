package simulator

import (
	"crypto/md5"
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/base64"
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"github.com/bluenviron/gortsplib/v5/pkg/base"

	"github.com/faircam/faircam/internal/base/clock"
)

const authenticationRealm = "faircam simulated camera"

var (
	digestParameterPattern = regexp.MustCompile(`(\w+)\s*=\s*(?:"((?:[^"\\]|\\.)*)"|([^\s,]*))`)
	quotedPairPattern      = regexp.MustCompile(`\\(.)`)
)

type authenticationResult int

const (
	credentialsAccepted authenticationResult = iota
	credentialsRejected
	nonceStale
)

// authenticator checks the credentials of one connection (RFC 7617 and RFC 7616).
type authenticator struct {
	behavior   *Behavior
	nonce      string
	issuedAt   clock.Time
	nonceCount uint64
}

func isEqualSecret(actual, expected string) bool {
	return subtle.ConstantTimeCompare([]byte(actual), []byte(expected)) == 1
}

func (a *authenticator) checkCredentials(method base.Method, header string, now clock.Time) authenticationResult {
	switch a.behavior.Authentication {
	case AuthenticationNone:
		return credentialsAccepted
	case AuthenticationBasic:
		if isEqualSecret(header,
			"Basic "+base64.StdEncoding.EncodeToString([]byte(a.behavior.Username+":"+a.behavior.Password))) {
			return credentialsAccepted
		}
		return credentialsRejected
	}
	a.refreshNonce(now)
	return a.checkDigest(method, parseDigestParameters(header))
}

func (a *authenticator) refreshNonce(now clock.Time) {
	if lifetime := a.behavior.NonceLifetime; a.nonce == "" || lifetime > 0 && now.Sub(a.issuedAt) >= lifetime {
		a.nonce, a.issuedAt, a.nonceCount = rand.Text(), now, 0
	}
}

// parseDigestParameters returns the parameters of a Digest Authorization header by lowercase name.
func parseDigestParameters(header string) map[string]string {
	parameters := map[string]string{}
	if list, ok := strings.CutPrefix(header, "Digest "); ok {
		for _, match := range digestParameterPattern.FindAllStringSubmatch(list, -1) {
			parameters[strings.ToLower(match[1])] = quotedPairPattern.ReplaceAllString(match[2], "$1") + match[3]
		}
	}
	return parameters
}

func (a *authenticator) hashFields(fields ...string) string {
	joined := []byte(strings.Join(fields, ":"))
	if a.behavior.Authentication == AuthenticationDigestSHA256 {
		return fmt.Sprintf("%x", sha256.Sum256(joined))
	}
	return fmt.Sprintf("%x", md5.Sum(joined))
}

func (a *authenticator) checkDigest(method base.Method, parameters map[string]string) authenticationResult {
	fields := []string{a.hashFields(a.behavior.Username, authenticationRealm, a.behavior.Password), parameters["nonce"]}
	if a.behavior.DigestQOP {
		fields = append(fields, parameters["nc"], parameters["cnonce"], "auth")
	}
	expected := a.hashFields(append(fields, a.hashFields(string(method), parameters["uri"]))...)
	if parameters["username"] != a.behavior.Username || !isEqualSecret(parameters["response"], expected) {
		return credentialsRejected
	}
	if parameters["nonce"] != a.nonce {
		return nonceStale
	}
	if a.behavior.DigestQOP {
		nonceCount, err := strconv.ParseUint(parameters["nc"], 16, 32)
		if err != nil || nonceCount <= a.nonceCount {
			return credentialsRejected
		}
		a.nonceCount = nonceCount
	}
	return credentialsAccepted
}

// buildChallenge returns the value of the WWW-Authenticate header.
func (a *authenticator) buildChallenge(result authenticationResult, now clock.Time) string {
	if a.behavior.Authentication == AuthenticationBasic {
		return fmt.Sprintf("Basic realm=%q", authenticationRealm)
	}
	a.refreshNonce(now)
	challenge := fmt.Sprintf("Digest realm=%q, nonce=%q", authenticationRealm, a.nonce)
	if a.behavior.Authentication == AuthenticationDigestSHA256 {
		challenge += ", algorithm=SHA-256"
	}
	if a.behavior.DigestQOP {
		challenge += `, qop="auth"`
	}
	if result == nonceStale {
		challenge += ", stale=true"
	}
	return challenge
}
