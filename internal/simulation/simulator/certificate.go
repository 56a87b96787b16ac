package simulator

import (
	"crypto/ecdsa"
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
)

// certificate is the self-signed identity with which cameras serve RTSPS.
type certificate struct {
	tlsConfig   *tls.Config
	encodedPEM  string
	fingerprint string
}

func generateCertificate(options Options) (certificate, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return certificate{}, fmt.Errorf("generate the RTSPS key: %w", err)
	}
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: "faircam simulated camera"},
		NotBefore:   time.Now().AddDate(0, 0, -1),
		NotAfter:    time.Now().AddDate(10, 0, 0),
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth},
	}
	listenHost, _, _ := net.SplitHostPort(options.ListenAddress)
	for _, host := range []string{"localhost", "127.0.0.1", "::1", listenHost, options.AdvertiseHost} {
		if address := net.ParseIP(host); address != nil {
			template.IPAddresses = append(template.IPAddresses, address)
		} else if host != "" {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return certificate{}, fmt.Errorf("create the RTSPS certificate: %w", err)
	}
	return certificate{
		tlsConfig:   &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{encoded}, PrivateKey: key}}},
		encodedPEM:  string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: encoded})),
		fingerprint: fmt.Sprintf("%x", sha256.Sum256(encoded)),
	}, nil
}
