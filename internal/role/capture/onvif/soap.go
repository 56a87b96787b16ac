// Package onvif finds ONVIF devices, reads their streams and controls them, by the Core, Media, Media2, PTZ,
// Recording Control and Replay Control specifications.
//
// A device's replies are bounded in size and time. Credentials go only to the host of the configured URL: it replaces the
// host of every address that the device reports, and no redirect or proxy is followed. No error quotes a device's text.
package onvif

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha1"
	"encoding/base64"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"regexp"
	"strings"
	"time"

	"golang.org/x/text/encoding/htmlindex"

	"github.com/faircam/faircam/internal/cluster/captureapi"
	"github.com/faircam/faircam/internal/role/capture/httpauth"
	"github.com/faircam/faircam/internal/role/capture/rtsp"
)

const (
	connectTimeout = 2 * time.Second
	// maxReplySize holds three profiles for each of maxSensorCount sensors.
	maxReplySize  = 4 << 20
	maxHeaderSize = 64 << 10

	soapNamespace = "http://www.w3.org/2003/05/soap-envelope"
	securityBase  = "http://docs.oasis-open.org/wss/2004/01/oasis-200401-wss-"
)

// ErrLoginRejected counts toward a lockout of the account.
var ErrLoginRejected = errors.New("the device refuses the login: check username and password, and that the user may use ONVIF")

var (
	errLoginNeeded = errors.New("the device needs a login to list its sensors")
	errBasicLogin  = errors.New("the device asks for the password in plain text, which a search does not send: add it by its URL")
	errNoService   = errors.New("the reply is not from an ONVIF service: check the port and path, and enable ONVIF on the device")
	errFault       = errors.New("the device answered with a SOAP fault")

	// faultCode matches the codes that are safe to quote.
	faultCode = regexp.MustCompile(`^[A-Za-z]{1,40}$`)
	// authenticationFaults are the codes of ONVIF Core and WS-Security.
	authenticationFaults = regexp.MustCompile(`NotAuthorized|FailedAuthentication|InvalidSecurity|FailedCheck|SecurityTokenUnavailable`)
)

// client calls the services of one device, from one goroutine.
type client struct {
	request   captureapi.DeviceRequest
	deviceURL *url.URL
	transport *http.Transport
	digest    httpauth.Authenticator
	// usesToken is set once the device has asked for a WS-Security UsernameToken, which is dated by clockOffset.
	usesToken   bool
	clockOffset time.Duration
	services    map[string]service // by namespace
	hasAnswered bool               // as an ONVIF service
}

type envelope struct {
	XMLName xml.Name `xml:"Envelope"`
	Body    struct {
		Fault *struct {
			Code       string `xml:"Code>Value"`
			Subcode    string `xml:"Code>Subcode>Value"`
			DetailCode string `xml:"Code>Subcode>Subcode>Value"`
		}
		Content []byte `xml:",innerxml"`
	}
}

func newClient(request captureapi.DeviceRequest, deviceURL *url.URL) *client {
	dialer := &net.Dialer{Timeout: connectTimeout}
	return &client{
		request: request, deviceURL: deviceURL, digest: httpauth.New(request.Username, request.Password),
		transport: &http.Transport{
			// Small devices close an idle connection without notice, and a POST is not repeated.
			DisableKeepAlives: true, MaxResponseHeaderBytes: maxHeaderSize, DialContext: dialer.DialContext,
			DialTLSContext: func(ctx context.Context, network, address string) (net.Conn, error) {
				conn, err := dialer.DialContext(ctx, network, address)
				if err != nil {
					return nil, err
				}
				ctx, cancel := context.WithTimeout(ctx, readTimeout) // The transport has detached it from the request.
				defer cancel()
				secured, err := rtsp.StartTLS(ctx, conn, deviceURL.Hostname(), request.TLSFingerprint)
				if err != nil {
					return nil, errors.Join(err, conn.Close())
				}
				return secured, nil
			},
		},
	}
}

// service is a namespace at an address.
type service struct {
	namespace string
	url       *url.URL
}

// call decodes the operation's response element into result. Like ONVIF Core 5.9.1, it first sends no credentials, and
// takes a 401 as a request for Digest and a fault as one for a UsernameToken.
func (c *client) call(ctx context.Context, target service, operation, arguments string, result any) error {
	for challengeCount := 0; ; challengeCount++ {
		header, status, data, err := c.post(ctx, target, operation, arguments)
		if err != nil {
			return fmt.Errorf("%s: %w", operation, err)
		}
		var reply envelope
		isSOAP := decodeXML(data, &reply) == nil
		c.hasAnswered = c.hasAnswered || isSOAP
		fault, challenges := reply.Body.Fault, header.Values("WWW-Authenticate")
		isRefused := status == http.StatusUnauthorized || status == http.StatusForbidden ||
			fault != nil && authenticationFaults.MatchString(fault.Code+fault.Subcode+fault.DetailCode)
		switch {
		case isRefused && !c.hasAnswered && (len(challenges) == 0 || c.request.IsSearch):
			return errNoService
		case isRefused && c.request.Password == "" && c.request.IsSearch: // An empty password would count as a failed login.
			return errLoginNeeded
		case isRefused && len(challenges) > 0 && !c.usesToken:
			if !c.digest.AcceptRejection(challenges, challengeCount) {
				return ErrLoginRejected
			} else if c.request.IsSearch && c.digest.IsBasic() {
				return errBasicLogin
			}
		case isRefused && (c.usesToken || c.digest.IsChallenged() || c.request.Username == ""):
			return ErrLoginRejected
		case isRefused:
			c.usesToken = true
		case fault != nil:
			return fmt.Errorf("%s: %w%s", operation, errFault, formatFaultCode(fault.DetailCode, fault.Subcode, fault.Code))
		case !isSOAP || status != http.StatusOK:
			return fmt.Errorf("%s got HTTP status %d: %w", operation, status, errNoService)
		case decodeXML(reply.Body.Content, result) != nil:
			return fmt.Errorf("%s: the reply is malformed", operation)
		default:
			return nil
		}
	}
}

func (c *client) post(ctx context.Context, target service, operation, arguments string) (http.Header, int, []byte, error) {
	body := fmt.Sprintf(`%s<s:Envelope xmlns:s="%s">%s<s:Body><%s xmlns="%s">%s</%[4]s></s:Body></s:Envelope>`,
		xml.Header, soapNamespace, c.buildSecurityHeader(), operation, target.namespace, arguments)
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, target.url.String(), strings.NewReader(body))
	if err != nil {
		return nil, 0, nil, err
	}
	request.Header.Set("Content-Type", fmt.Sprintf(`application/soap+xml; charset=utf-8; action="%s/%s"`, target.namespace, operation))
	if authorization := c.digest.BuildAuthorization(http.MethodPost, target.url.RequestURI()); authorization != "" {
		request.Header.Set("Authorization", authorization)
	}
	response, err := c.transport.RoundTrip(request)
	if err != nil {
		return nil, 0, nil, describeTransportError(ctx, err)
	}
	defer response.Body.Close()
	if date, err := http.ParseTime(response.Header.Get("Date")); err == nil && !c.hasAnswered {
		c.clockOffset = time.Until(date) // for a device that wants a login even for its time
	}
	data, err := io.ReadAll(io.LimitReader(response.Body, maxReplySize+1))
	if err != nil {
		return nil, 0, nil, describeTransportError(ctx, err)
	} else if len(data) > maxReplySize {
		return nil, 0, nil, fmt.Errorf("the reply exceeds %d MiB", maxReplySize>>20)
	}
	return response.Header, response.StatusCode, data, nil
}

// describeTransportError hides the errors of net/http's parser, which quote what the peer has sent.
func describeTransportError(ctx context.Context, err error) error {
	_, isNetworkError := errors.AsType[*net.OpError](err)
	switch {
	case ctx.Err() != nil:
		return errors.New("the device did not answer in time")
	case rtsp.IsClassified(err):
		return err
	case isNetworkError:
		return fmt.Errorf("%w: check the device's address, HTTP port and network", err)
	default:
		return errNoService
	}
}

func formatFaultCode(codes ...string) string {
	for _, code := range codes {
		if name := strings.TrimSpace(code[strings.LastIndex(code, ":")+1:]); faultCode.MatchString(name) {
			return " " + name
		}
	}
	return ""
}

// buildSecurityHeader returns a PasswordDigest by the UsernameToken Profile 1.0, or "".
func (c *client) buildSecurityHeader() string {
	if !c.usesToken {
		return ""
	}
	nonce, created := rand.Text()[:16], time.Now().Add(c.clockOffset).UTC().Format(time.RFC3339)
	digest := sha1.Sum([]byte(nonce + created + c.request.Password))
	return fmt.Sprintf(`<s:Header><Security s:mustUnderstand="1" xmlns="%[1]swssecurity-secext-1.0.xsd"><UsernameToken>`+
		`<Username>%s</Username><Password Type="%[1]susername-token-profile-1.0#PasswordDigest">%[3]s</Password>`+
		`<Nonce EncodingType="%[1]ssoap-message-security-1.0#Base64Binary">%[4]s</Nonce>`+
		`<Created xmlns="%[1]swssecurity-utility-1.0.xsd">%[5]s</Created></UsernameToken></Security></s:Header>`,
		securityBase, escapeText(c.request.Username), base64.StdEncoding.EncodeToString(digest[:]),
		base64.StdEncoding.EncodeToString([]byte(nonce)), created)
}

func escapeText(text string) string {
	var escaped strings.Builder
	_ = xml.EscapeText(&escaped, []byte(text))
	return escaped.String()
}

// decodeXML tolerates the unescaped & that some devices have in their URIs.
func decodeXML(data []byte, result any) error {
	decoder := xml.NewDecoder(bytes.NewReader(data))
	decoder.Strict = false
	decoder.CharsetReader = func(name string, input io.Reader) (io.Reader, error) {
		encoding, err := htmlindex.Get(name)
		if err != nil {
			return nil, err
		}
		return encoding.NewDecoder().Reader(input), nil
	}
	return decoder.Decode(result)
}
