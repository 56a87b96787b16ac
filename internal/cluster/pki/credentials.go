package pki

import (
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"os"

	"github.com/google/renameio/v2"
)

// ServerName is in every node certificate, so that nodes verify each other whatever their address.
const ServerName = "node.faircam.internal"

const credentialsVersion = 1

// Credentials is the content of a node's credentials file.
type Credentials struct {
	Version         int     `json:"version"`
	RootCertificate string  `json:"root_certificate"` // PEM
	Node            KeyPair `json:"node"`
	// DataKey encrypts segments. Detect nodes do not have it.
	DataKey []byte `json:"data_key,omitempty"`
	// SigningKey signs evidence, and AdminTokenHash is the SHA-256 of the first admin token. Only
	// gateways have them.
	SigningKey     ed25519.PrivateKey `json:"signing_key,omitempty"`
	AdminTokenHash []byte             `json:"admin_token_sha256,omitempty"`
	// Authority is set on control nodes.
	Authority *Authority `json:"authority,omitempty"`
}

// LoadCredentials reads a file that Save wrote.
func LoadCredentials(path string) (*Credentials, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read credentials: %w", err)
	}
	var credentials Credentials
	if err := json.Unmarshal(data, &credentials); err != nil {
		return nil, fmt.Errorf("parse credentials %s: %w", path, err)
	}
	if credentials.Version != credentialsVersion {
		return nil, fmt.Errorf("credentials %s have version %d, expected %d", path, credentials.Version, credentialsVersion)
	}
	return &credentials, nil
}

// Save writes the credentials atomically with mode 0600.
func (c *Credentials) Save(path string) error {
	data, err := json.MarshalIndent(c, "", "  ")
	if err != nil {
		return fmt.Errorf("encode credentials: %w", err)
	}
	return renameio.WriteFile(path, data, 0o600)
}

// NewTLSConfig returns a mutual TLS 1.3 configuration for both ends of a node connection.
func (c *Credentials) NewTLSConfig() (*tls.Config, error) {
	certificate, err := c.Node.Parse()
	if err != nil {
		return nil, fmt.Errorf("parse node certificate: %w", err)
	}
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM([]byte(c.RootCertificate)) {
		return nil, errors.New("root_certificate in the credentials is not a PEM certificate")
	}
	return &tls.Config{
		Certificates: []tls.Certificate{certificate},
		RootCAs:      roots, ServerName: ServerName,
		ClientCAs: roots, ClientAuth: tls.RequireAndVerifyClientCert,
		MinVersion: tls.VersionTLS13, SessionTicketsDisabled: true, DynamicRecordSizingDisabled: true,
	}, nil
}
