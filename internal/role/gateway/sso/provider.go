// Package sso is a client of an OpenID Connect provider, for the authorization code flow with PKCE.
//
// It keeps no state for a sign-in. The browser holds the code verifier, and the nonce is derived from that, so any
// gateway can finish what another began.
package sso

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"net/http"
	"net/netip"
	"net/url"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"golang.org/x/oauth2"
)

const (
	requestTimeout = 5 * time.Second
	maxReplySize   = 1 << 20
)

// Errors that callers distinguish with errors.Is.
var (
	ErrUnavailable = errors.New("the identity provider is unavailable")
	ErrRejected    = errors.New("single sign-on failed")
)

// Config holds the flags of single sign-on.
type Config struct {
	Issuer           string   `name:"oidc-issuer" placeholder:"URL" help:"OpenID Connect provider at which users can sign in to the console."`
	ClientID         string   `name:"oidc-client-id" placeholder:"ID" help:"The console's client ID at the provider."`
	ClientSecretFile string   `name:"oidc-client-secret-file" type:"path" help:"File with the client secret. Omit it for a public client."`
	Scopes           []string `name:"oidc-scopes" default:"profile" help:"Scopes to request beside openid."`
	UsernameClaim    string   `name:"oidc-username-claim" default:"preferred_username" help:"Claim with the user's name."`
	GroupsClaim      string   `name:"oidc-groups-claim" default:"groups" help:"Claim with the user's groups."`
}

// Provider is safe for concurrent use.
type Provider struct {
	config       Config
	clientSecret string
	client       *http.Client
	// discovered is nil until the first discovery succeeds, so a gateway starts while the provider is down.
	discovered atomic.Pointer[oidc.Provider]
}

// NewProvider returns nil if config names no provider.
func NewProvider(config Config) (*Provider, error) {
	if config.Issuer == "" && config.ClientID == "" {
		return nil, nil
	}
	if !isSecureURL(config.Issuer) {
		return nil, fmt.Errorf("--oidc-issuer is %q: use the provider's https:// issuer URL", config.Issuer)
	} else if config.ClientID == "" {
		return nil, errors.New("--oidc-client-id is empty: give the console's client ID at the provider")
	}
	p := &Provider{config: config, client: &http.Client{Timeout: requestTimeout, Transport: boundedTransport{}}}
	if config.ClientSecretFile != "" {
		secret, err := os.ReadFile(config.ClientSecretFile)
		if err != nil {
			return nil, fmt.Errorf("--oidc-client-secret-file: %w", err)
		}
		p.clientSecret = strings.TrimSpace(string(secret))
	}
	return p, nil
}

// isSecureURL allows plain HTTP only on loopback.
func isSecureURL(text string) bool {
	parsed, err := url.Parse(text)
	if err != nil || parsed.Host == "" {
		return false
	}
	address, _ := netip.ParseAddr(parsed.Hostname())
	return parsed.Scheme == "https" || parsed.Scheme == "http" && (address.IsLoopback() || parsed.Hostname() == "localhost")
}

// boundedTransport refuses insecure endpoints, and replies above maxReplySize.
type boundedTransport struct{}

func (boundedTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if !isSecureURL(request.URL.String()) {
		return nil, errors.New("the provider names an endpoint without HTTPS")
	}
	response, err := http.DefaultTransport.RoundTrip(request)
	if err == nil {
		response.Body = http.MaxBytesReader(nil, response.Body, maxReplySize)
	}
	return response, err
}

// GetIssuer returns Config.Issuer.
func (p *Provider) GetIssuer() string { return p.config.Issuer }

func (p *Provider) discoverEndpoints(ctx context.Context) (*oidc.Provider, error) {
	if known := p.discovered.Load(); known != nil {
		return known, nil
	}
	discovered, err := oidc.NewProvider(oidc.ClientContext(ctx, p.client), p.config.Issuer)
	if err != nil {
		return nil, fmt.Errorf("%w: sign in with a password, or check --oidc-issuer %q: %.300s", ErrUnavailable, p.config.Issuer, err.Error())
	}
	if endpoint := discovered.Endpoint().AuthURL; !isSecureURL(endpoint) { // The console navigates to it.
		return nil, fmt.Errorf("%w: its authorization_endpoint is %.200q: make it an https:// URL", ErrUnavailable, endpoint)
	}
	p.discovered.Store(discovered)
	return discovered, nil
}

func (p *Provider) buildClient(discovered *oidc.Provider, redirectURI string) *oauth2.Config {
	return &oauth2.Config{
		ClientID: p.config.ClientID, ClientSecret: p.clientSecret, Endpoint: discovered.Endpoint(), RedirectURL: redirectURI,
		Scopes: append([]string{oidc.ScopeOpenID}, p.config.Scopes...),
	}
}

func deriveNonce(codeVerifier string) string {
	sum := sha256.Sum256([]byte("faircam nonce\x00" + codeVerifier))
	return hex.EncodeToString(sum[:])
}

// Authorization is the start of a sign-in. The browser keeps State and CodeVerifier while it visits URL.
type Authorization struct{ URL, State, CodeVerifier string }

// StartAuthorization returns a new sign-in that ends at redirectURI, which the provider checks.
func (p *Provider) StartAuthorization(ctx context.Context, redirectURI string) (Authorization, error) {
	discovered, err := p.discoverEndpoints(ctx)
	if err != nil {
		return Authorization{}, err
	}
	state, verifier := rand.Text(), oauth2.GenerateVerifier()
	return Authorization{
		URL:   p.buildClient(discovered, redirectURI).AuthCodeURL(state, oauth2.S256ChallengeOption(verifier), oidc.Nonce(deriveNonce(verifier))),
		State: state, CodeVerifier: verifier,
	}, nil
}

// RedeemCode returns the identity to which the provider has issued code.
func (p *Provider) RedeemCode(ctx context.Context, code, codeVerifier, redirectURI string) (Identity, error) {
	discovered, err := p.discoverEndpoints(ctx)
	if err != nil {
		return Identity{}, err
	}
	ctx = oidc.ClientContext(ctx, p.client)
	token, err := p.buildClient(discovered, redirectURI).Exchange(ctx, code, oauth2.VerifierOption(codeVerifier))
	// The body of a refusal can repeat the request, which has the client secret.
	switch refusal, isRefusal := errors.AsType[*oauth2.RetrieveError](err); {
	case isRefusal && refusal.ErrorCode != "":
		return Identity{}, fmt.Errorf("%w: the provider refused the code with %.40q: sign in again, or check "+
			"--oidc-client-id and --oidc-client-secret-file", ErrRejected, refusal.ErrorCode)
	case isRefusal:
		return Identity{}, fmt.Errorf("%w: sign in with a password, or retry: its token_endpoint has status %d", ErrUnavailable,
			refusal.Response.StatusCode)
	case err != nil:
		return Identity{}, fmt.Errorf("%w: sign in with a password, or retry: %.300s", ErrUnavailable, err.Error())
	}
	encoded, _ := token.Extra("id_token").(string)
	idToken, err := discovered.Verifier(&oidc.Config{ClientID: p.config.ClientID}).Verify(ctx, encoded)
	if err != nil {
		return Identity{}, fmt.Errorf("%w: the provider's id_token is invalid (%.300s): check its client settings and both clocks",
			ErrRejected, err.Error())
	} else if idToken.Nonce != deriveNonce(codeVerifier) || idToken.Subject == "" {
		return Identity{}, fmt.Errorf("%w: the id_token has no sub, or another sign-in's nonce: sign in again", ErrRejected)
	}
	claims, err := p.readClaims(ctx, discovered, token, idToken)
	if err != nil {
		return Identity{}, err
	}
	return p.parseIdentity(idToken.Subject, claims)
}
