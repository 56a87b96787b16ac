package output

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"github.com/faircam/faircam/internal/api"
)

var (
	namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,63}$`)
	eventTypes  = []string{api.EventAlert, api.EventAlertUpdate, api.EventEscalation, api.EventGap, api.EventHealth}
	schemes     = []string{"http", "https", "mqtt", "mqtts"}
)

// parseSpec validates spec and applies its defaults. stored is the output's current spec, if any.
// Errors are *api.FieldError values, which never repeat a URL or a secret.
func parseSpec(name string, spec, stored api.OutputSpec) (api.OutputSpec, error) {
	target, err := url.Parse(strings.TrimSpace(spec.URL))
	if err != nil || !slices.Contains(schemes, target.Scheme) || target.Hostname() == "" {
		return spec, &api.FieldError{
			Location: "body.url",
			Message:  "use an http, https, mqtt or mqtts URL, such as https://example.org/hook or mqtt://broker:1883/faircam",
		}
	}
	if strings.Contains(spec.URL, "#") {
		return spec, &api.FieldError{Location: "body.url", Message: "remove the #, or write it as %23 in a password"}
	}
	if target.User != nil {
		if password, found := target.User.Password(); found {
			spec.Password = &password
		}
		spec.Username, target.User = target.User.Username(), nil
	}
	// A stored password never goes to another server, which would disclose it.
	if previous, err := url.Parse(stored.URL); err == nil && spec.Password == nil && spec.Username == stored.Username &&
		previous.Scheme == target.Scheme && previous.Host == target.Host {
		spec.Password = stored.Password
	}
	spec.URL, spec.Sites = target.String(), slices.Clone(spec.Sites)
	for index, site := range spec.Sites {
		spec.Sites[index] = strings.TrimSpace(site) // as in a camera's spec
	}
	if len(spec.Types) == 0 {
		spec.Types = []string{api.EventAlert}
	}
	if !isBroker(target) {
		spec.Secret = cmp.Or(spec.Secret, stored.Secret, generateSecret())
	}
	return spec, checkSpec(name, spec, target)
}

func checkSpec(name string, spec api.OutputSpec, target *url.URL) error {
	typeIndex := slices.IndexFunc(spec.Types, func(eventType string) bool {
		return !slices.Contains(eventTypes, eventType)
	})
	switch {
	case !namePattern.MatchString(name):
		return &api.FieldError{
			Location: "path.name", Value: name,
			Message: "use 1 to 64 letters, digits, dots, dashes and underscores, starting with a letter or digit",
		}
	case typeIndex >= 0:
		return &api.FieldError{
			Location: "body.types", Value: spec.Types[typeIndex], Message: "use " + strings.Join(eventTypes, ", "),
		}
	case slices.Contains(spec.Sites, ""):
		return &api.FieldError{Location: "body.sites", Value: "", Message: "name a site, or omit sites"}
	case spec.Password != nil && spec.Username == "":
		return &api.FieldError{
			Location: "body.username", Value: "", Message: "a password needs a username: add it, or omit the password",
		}
	case spec.CACertificate != "" && !x509.NewCertPool().AppendCertsFromPEM([]byte(spec.CACertificate)):
		return &api.FieldError{Location: "body.ca_certificate", Message: "use one or more certificates in PEM"}
	case isBroker(target) && (strings.ContainsAny(target.Path, "+#$") || target.RawQuery != "" ||
		strings.ContainsFunc(target.Path, unicode.IsControl)):
		return &api.FieldError{
			Location: "body.url", Message: "its path is the topic prefix: remove +, #, $, ? and control characters",
		}
	case isBroker(target) && spec.Secret != "":
		return &api.FieldError{Location: "body.secret", Message: "only webhooks are signed: omit it"}
	case !isBroker(target) && decodeSecret(spec.Secret) == nil:
		return &api.FieldError{
			Location: "body.secret",
			Message:  "use " + secretPrefix + " and the base64 of at least 24 random bytes, or omit it to get one",
		}
	}
	return nil
}

func isBroker(target *url.URL) bool { return strings.HasPrefix(target.Scheme, "mqtt") }

func getPassword(spec api.OutputSpec) string { return *cmp.Or(spec.Password, new(string)) }

func buildTLSConfig(spec api.OutputSpec) *tls.Config {
	config := &tls.Config{MinVersion: tls.VersionTLS12}
	if spec.CACertificate != "" {
		config.RootCAs = x509.NewCertPool()
		config.RootCAs.AppendCertsFromPEM([]byte(spec.CACertificate))
	}
	return config
}
