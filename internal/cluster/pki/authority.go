// Package pki creates the cluster's secrets and the credentials of its nodes.
package pki

import (
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"net"
	"time"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/media/segment"
)

// KeyPair is a certificate with its private key, both in PEM.
type KeyPair struct {
	Certificate string `json:"certificate"`
	PrivateKey  string `json:"private_key"`
}

// Parse returns the pair in the form that crypto/tls uses.
func (p KeyPair) Parse() (tls.Certificate, error) {
	return tls.X509KeyPair([]byte(p.Certificate), []byte(p.PrivateKey))
}

// Authority holds every secret of a cluster. Each control node has a copy, so losing one machine
// loses no key.
type Authority struct {
	Root           KeyPair            `json:"root"`
	DataKey        []byte             `json:"data_key"`
	SigningKey     ed25519.PrivateKey `json:"signing_key"`
	AdminTokenHash []byte             `json:"admin_token_sha256"`
}

// NewAuthority creates the secrets of a new cluster and its first admin token.
func NewAuthority() (authority *Authority, adminToken string, err error) { return NewCellAuthority("") }

// NewCellAuthority is NewAuthority for the named cell or, if cellName is empty, for a cluster that is no cell.
func NewCellAuthority(cellName string) (authority *Authority, adminToken string, err error) {
	subject := pkix.Name{CommonName: "faircam cluster " + rand.Text()[:8]}
	if cellName != "" {
		if err := CheckCellName(cellName); err != nil {
			return nil, "", err
		}
		subject.OrganizationalUnit = []string{cellName}
	}
	root, err := createKeyPair(&x509.Certificate{
		Subject: subject,
		IsCA:    true, BasicConstraintsValid: true, MaxPathLenZero: true, KeyUsage: x509.KeyUsageCertSign,
	}, nil)
	if err != nil {
		return nil, "", err
	}
	_, signingKey, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, "", fmt.Errorf("generate signing key: %w", err)
	}
	dataKey := make([]byte, segment.KeySize)
	_, _ = rand.Read(dataKey) // never fails
	adminToken = "fc_" + rand.Text()
	hash := sha256.Sum256([]byte(adminToken))
	return &Authority{Root: root, DataKey: dataKey, SigningKey: signingKey, AdminTokenHash: hash[:]}, adminToken, nil
}

// IssueCredentials returns a node's certificate with the secrets that its role needs. The
// certificate is also valid for hosts, which are DNS names or IP addresses. Its credential version is zero.
func (a *Authority) IssueCredentials(name string, role cluster.Role, hosts ...string) (*Credentials, error) {
	return a.IssueCredentialsWithVersion(0, name, role, hosts...)
}

// IssueCredentialsWithVersion is IssueCredentials for a name whose certificates may have been revoked.
func (a *Authority) IssueCredentialsWithVersion(credentialVersion CredentialVersion, name string, role cluster.Role,
	hosts ...string) (*Credentials, error) {
	root, err := a.Root.Parse()
	if err != nil {
		return nil, fmt.Errorf("parse root certificate: %w", err)
	}
	template := &x509.Certificate{
		Subject: pkix.Name{
			CommonName: name, OrganizationalUnit: []string{string(role)}, SerialNumber: credentialVersion.String(),
		},
		DNSNames:    []string{ServerName},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
	for _, host := range hosts {
		if address := net.ParseIP(host); address != nil {
			template.IPAddresses = append(template.IPAddresses, address)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	pair, err := createKeyPair(template, &root)
	if err != nil {
		return nil, err
	}
	credentials := &Credentials{Version: credentialsVersion, RootCertificate: a.Root.Certificate, Node: pair}
	if role != cluster.RoleDetect {
		credentials.DataKey = a.DataKey
	}
	switch role {
	case cluster.RoleGateway:
		credentials.SigningKey, credentials.AdminTokenHash = a.SigningKey, a.AdminTokenHash
	case cluster.RoleControl:
		credentials.Authority = a
	}
	return credentials, nil
}

// createKeyPair signs template with issuer, or with its own key when issuer is nil. The validity
// covers any plausible clock, because a machine with a wrong clock must still connect.
func createKeyPair(template *x509.Certificate, issuer *tls.Certificate) (KeyPair, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return KeyPair{}, fmt.Errorf("generate private key: %w", err)
	}
	if issuer == nil {
		issuer = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	template.NotBefore, template.NotAfter = time.Unix(0, 0), time.Now().AddDate(50, 0, 0)
	certificate, err := x509.CreateCertificate(rand.Reader, template, issuer.Leaf, key.Public(), issuer.PrivateKey)
	if err != nil {
		return KeyPair{}, fmt.Errorf("create certificate for %q: %w", template.Subject.CommonName, err)
	}
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return KeyPair{}, fmt.Errorf("encode private key: %w", err)
	}
	return KeyPair{
		Certificate: string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate})),
		PrivateKey:  string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey})),
	}, nil
}
