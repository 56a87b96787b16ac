package cameraspec

import (
	"errors"
	"fmt"
	"net/url"
	"regexp"
	"strconv"
	"strings"
)

const redactedValue = "REDACTED"

var (
	// passwordParameter matches a password in the path or the query, where some cameras require it.
	passwordParameter = regexp.MustCompile(`(?i)((?:password|passwd|pass|pwd|token|secret|auth)=)[^&]+`)
	// hostPrefix matches text that starts with a whole authority whose host cannot be a user name.
	hostPrefix   = regexp.MustCompile(`^([^/?#]*@)?(localhost|\[[0-9A-Fa-f:.]+\]|[\w-]+(\.[\w-]+)+)(:\d+)?[/?#]`)
	schemePrefix = regexp.MustCompile(`^\w+://`)
)

// streamURL is an RTSP URL with its credentials taken out.
type streamURL struct {
	text               string
	username, password string
	hasPassword        bool
}

// parseStreamURL accepts credentials both escaped and as they were typed. Its errors never repeat text.
func parseStreamURL(text string) (streamURL, error) {
	if len(text) > maxURLLength {
		return streamURL{}, fmt.Errorf("it has %d bytes: use at most %d", len(text), maxURLLength)
	}
	scheme, rest, _ := strings.Cut(text, "://")
	scheme = strings.ToLower(scheme)
	if scheme != "rtsp" && scheme != "rtsps" {
		return streamURL{}, errors.New("use an rtsp:// or rtsps:// URL, such as rtsp://192.0.2.10:554/stream1")
	}
	var stream streamURL
	if index := strings.LastIndex(rest, "@"); index >= 0 {
		stream.username, stream.password, stream.hasPassword = strings.Cut(rest[:index], ":")
		if hostPrefix.MatchString(rest[:index]) || strings.ContainsAny(stream.username, "/?") {
			return streamURL{},
				errors.New("the @ after the host is ambiguous: write it as %40, and put credentials in username and password")
		}
		stream.username, stream.password, rest = unescapeIfValid(stream.username), unescapeIfValid(stream.password),
			rest[index+1:]
	}
	stream.text = scheme + "://" + rest
	parsed, err := url.Parse(stream.text)
	if err != nil || parsed.Hostname() == "" || strings.Contains(rest, " ") {
		return streamURL{}, errors.New("use the form rtsp://HOST:PORT/PATH, with spaces and % percent-encoded")
	}
	if port, err := strconv.ParseUint(parsed.Port(), 10, 16); parsed.Port() != "" && (err != nil || port == 0) {
		return streamURL{}, errors.New("use a port from 1 to 65535")
	}
	return stream, nil
}

func unescapeIfValid(text string) string {
	if unescaped, err := url.PathUnescape(text); err == nil {
		return unescaped
	}
	return text
}

// RedactURL hides the password parameters of a stored URL.
func RedactURL(text string) string {
	if !strings.Contains(text, "=") {
		return text
	}
	return passwordParameter.ReplaceAllString(text, "${1}"+redactedValue)
}

// redactInput hides whatever may be a credential in text that need not be a valid URL.
func redactInput(text string) string {
	scheme := schemePrefix.FindString(text)
	rest := text[len(scheme):]
	if index := strings.LastIndex(rest, "@"); index >= 0 {
		rest = redactedValue + rest[index:]
	} else if name, _, hasColon := strings.Cut(rest, ":"); hasColon && !hostPrefix.MatchString(rest+"/") {
		rest = name + ":" + redactedValue
	}
	return scheme + RedactURL(rest)
}

func getHostname(text string) string {
	parsed, err := url.Parse(text)
	if err != nil {
		return ""
	}
	return strings.ToLower(parsed.Hostname())
}
