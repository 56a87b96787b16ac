// Package cli implements the commands that are clients of the HTTP API.
package cli

import (
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"strings"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/api/apiclient"
)

// Options are the flags of every API command.
type Options struct {
	URL    []string `group:"Connection" env:"FAIRCAM_URL" default:"http://127.0.0.1:8080" help:"Gateway URL. With several, separated by commas, each host prefers them in its own order."`
	Token  string   `group:"Connection" env:"FAIRCAM_TOKEN" help:"API token."`
	CAFile string   `group:"Connection" env:"FAIRCAM_CA_FILE" name:"ca-file" placeholder:"FILE" help:"The cluster's ca.pem, for a gateway that serves its own certificate."`
	Cell   string   `group:"Connection" env:"FAIRCAM_CELL" placeholder:"NAME" help:"Send the command to this cell, through the hub at --url."`
	JSON   bool     `help:"Print the result as JSON."`
}

// Session is a command's API client and output format.
type Session struct {
	*apiclient.Client
	asJSON bool
}

// ProvideSession is called by kong for each Run method that takes a *Session.
func (o *Options) ProvideSession() (*Session, error) {
	if o.Token == "" {
		return nil, errors.New("no API token: set FAIRCAM_TOKEN to the admin token that `faircam up` or `faircam init` " +
			"printed, or to one from `faircam token create`")
	}
	// The commands of one host keep to one gateway, which has seen their earlier changes.
	hostname, _ := os.Hostname()
	client, err := apiclient.New(apiclient.Options{URLs: o.listURLs(), SpreadKey: hostname, Token: o.Token, CAFile: o.CAFile})
	return &Session{Client: client, asJSON: o.JSON}, err
}

// listURLs returns the URLs that precede the API's paths.
func (o *Options) listURLs() []string {
	if o.Cell == "" {
		return o.URL
	}
	urls := make([]string, len(o.URL))
	for index, hubURL := range o.URL {
		root := strings.TrimSuffix(strings.TrimRight(strings.TrimSpace(hubURL), "/"), api.BasePath)
		urls[index] = root + apiclient.BuildPath("cells", o.Cell)
	}
	return urls
}

// printResult prints value with --json, and otherwise the formatted line.
func (s *Session) printResult(value any, format string, arguments ...any) error {
	if s.asJSON {
		return printJSON(value)
	}
	_, err := fmt.Println(escapeControls(fmt.Sprintf(format, arguments...)))
	return err
}

func printJSON(value any) error {
	encoder := json.NewEncoder(os.Stdout)
	encoder.SetIndent("", "  ")
	encoder.SetEscapeHTML(false)
	return encoder.Encode(value)
}

// printNote writes a line that is not part of the result to standard error.
func printNote(format string, arguments ...any) {
	fmt.Fprintln(os.Stderr, escapeControls(fmt.Sprintf(format, arguments...)))
}

// ExplainError adds the fix to the errors that wrong connection options cause.
func ExplainError(err error) error {
	if _, ok := errors.AsType[x509.UnknownAuthorityError](err); ok {
		return fmt.Errorf("%w: set FAIRCAM_CA_FILE to the cluster's ca.pem", err)
	}
	if _, ok := errors.AsType[*net.OpError](err); ok && errors.Is(err, apiclient.ErrNoReply) {
		return fmt.Errorf("%w: check that the cluster runs and that FAIRCAM_URL names a gateway", err)
	}
	if apiclient.GetStatusCode(err) == http.StatusUnauthorized {
		return fmt.Errorf("%w: check FAIRCAM_TOKEN", err)
	}
	return err
}
