package rtsp

import (
	"context"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"

	"github.com/faircam/faircam/internal/cluster"
)

// StartTLS verifies the camera's certificate against fingerprint, or else against the system roots.
func StartTLS(ctx context.Context, conn net.Conn, serverName, fingerprint string) (net.Conn, error) {
	config := &tls.Config{ServerName: serverName}
	if expected := strings.ReplaceAll(fingerprint, ":", ""); expected != "" {
		config.InsecureSkipVerify = true
		// Go omits RSA key exchange by default. It still prefers the others, which are forward secret.
		for _, suite := range slices.Concat(tls.CipherSuites(), tls.InsecureCipherSuites()) {
			if strings.Contains(suite.Name, "_AES_") || !suite.Insecure {
				config.CipherSuites = append(config.CipherSuites, suite.ID)
			}
		}
		config.VerifyConnection = func(state tls.ConnectionState) error {
			if actual := computeCertificateFingerprint(state.PeerCertificates[0]); !strings.EqualFold(actual, expected) {
				return newError(cluster.CauseAuthenticationFailed,
					"camera certificate has SHA-256 fingerprint %s, not tls_fingerprint %s: update it if the certificate was "+
						"replaced", actual, expected)
			}
			return nil
		}
	}
	secured := tls.Client(conn, config)
	err := secured.HandshakeContext(ctx)
	if rejected, ok := errors.AsType[*tls.CertificateVerificationError](err); ok {
		err = newError(cluster.CauseAuthenticationFailed,
			"camera certificate is not trusted (%w): install its CA, or set tls_fingerprint to %s",
			rejected.Err, computeCertificateFingerprint(rejected.UnverifiedCertificates[0]))
	} else if isTLSProtocolError(err) {
		err = newError(cluster.CauseUnsupportedStream, "TLS handshake failed (%w): enable TLS 1.2 with AES on the "+
			"camera, and set tls_fingerprint if it has only RSA key exchange", err)
	}
	return secured, err
}

// isTLSProtocolError reports whether a handshake failed on what the camera sent, and not on the network.
func isTLSProtocolError(err error) bool {
	if networkError, ok := errors.AsType[*net.OpError](err); ok {
		return networkError.Op == "remote error" // an alert
	}
	return err != nil && strings.HasPrefix(err.Error(), "tls: ")
}

func computeCertificateFingerprint(certificate *x509.Certificate) string {
	return fmt.Sprintf("%x", sha256.Sum256(certificate.Raw))
}
