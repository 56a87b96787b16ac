// Package httpauth answers the authentication challenges that RTSP and HTTP have in common.
package httpauth

import (
	"crypto/md5"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// scheme is an authentication method. A greater value is preferred.
type scheme int

const (
	schemeNone scheme = iota
	schemeBasic
	schemeDigestMD5
	schemeDigestSHA256
)

var (
	challengeParameter = regexp.MustCompile(`([\w-]+)\s*=\s*(?:"((?:[^"\\]|\\.)*)"|([^\s,]*))`)
	// challengeToken matches a parameter, or else the name of a scheme, of which one header can have several.
	challengeToken    = regexp.MustCompile(challengeParameter.String() + `|[\w-]+`)
	quotedTextEscaper = strings.NewReplacer(`\`, `\\`, `"`, `\"`, "\r", "", "\n", "")
	quotedTextDecoder = strings.NewReplacer(`\\`, `\`, `\"`, `"`)
)

// Authenticator answers Basic (RFC 7617) and Digest (RFC 2069 and RFC 7616) challenges. The zero value has no credentials.
type Authenticator struct {
	username, password string
	scheme             scheme
	challenge          map[string]string
	clientNonce        string
	nonceCount         int
	// isSHA256Rejected is for a camera that offers SHA-256 and accepts only MD5.
	isSHA256Rejected bool
}

// New returns an authenticator that has not been challenged.
func New(username, password string) Authenticator {
	return Authenticator{username: username, password: password}
}

// IsChallenged reports whether BuildAuthorization returns credentials.
func (a *Authenticator) IsChallenged() bool { return a.scheme != schemeNone }

// IsBasic reports whether BuildAuthorization would disclose the password.
func (a *Authenticator) IsBasic() bool { return a.scheme == schemeBasic }

// AcceptRejection takes the WWW-Authenticate values of a 401, and reports whether a request that was challenged
// challengeCount times before should be repeated. Cameras lock an account after a few failures, so only an expired nonce or
// a second digest algorithm earns a third try.
func (a *Authenticator) AcceptRejection(challenges []string, challengeCount int) bool {
	switch rejected := a.scheme; {
	case challengeCount > 1 || !a.acceptChallenges(challenges):
		return false
	case challengeCount == 0 || a.isNonceStale():
		return true
	default:
		a.isSHA256Rejected = rejected == schemeDigestSHA256
		return a.isSHA256Rejected && a.acceptChallenges(challenges) && a.scheme == schemeDigestMD5
	}
}

// acceptChallenges selects the strongest of the WWW-Authenticate values. It returns false if there are
// no credentials or no supported challenge.
func (a *Authenticator) acceptChallenges(values []string) bool {
	if a.username == "" && a.password == "" {
		return false
	}
	a.scheme, a.clientNonce, a.nonceCount = schemeNone, rand.Text(), 0
	for _, value := range splitChallenges(strings.Join(values, ", ")) {
		if offered, challenge := parseChallenge(value); offered > a.scheme &&
			(offered != schemeDigestSHA256 || !a.isSHA256Rejected) {
			a.scheme, a.challenge = offered, challenge
		}
	}
	return a.scheme != schemeNone
}

func splitChallenges(list string) (challenges []string) {
	for _, token := range challengeToken.FindAllString(list, -1) {
		if !strings.Contains(token, "=") {
			challenges = append(challenges, token)
		} else if len(challenges) > 0 {
			challenges[len(challenges)-1] += " " + token
		}
	}
	return challenges
}

func parseChallenge(value string) (scheme, map[string]string) {
	name, parameters, _ := strings.Cut(value, " ")
	challenge := map[string]string{}
	for _, match := range slices.Backward(challengeParameter.FindAllStringSubmatch(parameters, -1)) {
		challenge[strings.ToLower(match[1])] = quotedTextDecoder.Replace(match[2]) + match[3]
	}
	switch strings.TrimSuffix(strings.ToLower(name+" "+challenge["algorithm"]), "-sess") {
	case "basic ", "basic md5", "basic sha-256":
		return schemeBasic, challenge
	case "digest ", "digest md5":
		return schemeDigestMD5, challenge
	case "digest sha-256", "digest sha256":
		return schemeDigestSHA256, challenge
	default:
		return schemeNone, nil
	}
}

// BuildAuthorization returns the Authorization value of a request, or "" before the first challenge.
func (a *Authenticator) BuildAuthorization(method, uri string) string {
	switch a.scheme {
	case schemeNone:
		return ""
	case schemeBasic:
		return "Basic " + base64.StdEncoding.EncodeToString([]byte(a.username+":"+a.password))
	}
	realm, nonce, algorithm := a.challenge["realm"], a.challenge["nonce"], a.challenge["algorithm"]
	secret := a.computeDigest(a.username, realm, a.password)
	if strings.HasSuffix(strings.ToLower(algorithm), "-sess") {
		secret = a.computeDigest(secret, nonce, a.clientNonce)
	}
	nonceFields, extra := nonce, ""
	if slices.Contains(strings.Split(strings.ReplaceAll(a.challenge["qop"], " ", ""), ","), "auth") {
		a.nonceCount++
		nonceFields = fmt.Sprintf("%s:%08x:%s:auth", nonce, a.nonceCount, a.clientNonce)
		extra = fmt.Sprintf(", qop=auth, nc=%08x, cnonce=%s", a.nonceCount, quoteText(a.clientNonce))
	}
	if algorithm != "" {
		extra += ", algorithm=" + algorithm
	}
	if opaque, found := a.challenge["opaque"]; found {
		extra += ", opaque=" + quoteText(opaque)
	}
	return fmt.Sprintf("Digest username=%s, realm=%s, nonce=%s, uri=%s, response=%s%s", quoteText(a.username),
		quoteText(realm),
		quoteText(nonce), quoteText(uri), quoteText(a.computeDigest(secret, nonceFields, a.computeDigest(method, uri))),
		extra)
}

func (a *Authenticator) computeDigest(fields ...string) string {
	input := []byte(strings.Join(fields, ":"))
	if a.scheme == schemeDigestSHA256 {
		return fmt.Sprintf("%x", sha256.Sum256(input))
	}
	return fmt.Sprintf("%x", md5.Sum(input))
}

func quoteText(text string) string { return `"` + quotedTextEscaper.Replace(text) + `"` }

func (a *Authenticator) isNonceStale() bool { return strings.EqualFold(a.challenge["stale"], "true") }
