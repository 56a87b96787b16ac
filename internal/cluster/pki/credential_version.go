package pki

import (
	"crypto/x509"
	"strconv"
	"time"
)

// CredentialVersion orders the certificates of one node name, or the join tokens of a cluster. A revocation raises
// the current credential version and invalidates all lower ones. It is zero until the first revocation.
type CredentialVersion int64

// NewCredentialVersion returns the credential version of a revocation at now. Its certificates are valid despite any earlier
// revocation.
func NewCredentialVersion(now time.Time) CredentialVersion { return CredentialVersion(now.UnixMicro()) }

// String returns the credential version in decimal.
func (g CredentialVersion) String() string { return strconv.FormatInt(int64(g), 10) }

// ParseCredentialVersion is the inverse of CredentialVersion.String. Text that is not a number gives zero.
func ParseCredentialVersion(text string) CredentialVersion {
	value, err := strconv.ParseInt(text, 10, 64)
	if err != nil {
		return 0
	}
	return CredentialVersion(value)
}

// GetCredentialVersion returns the credential version of a node certificate, which is zero if it states none.
func GetCredentialVersion(certificate *x509.Certificate) CredentialVersion {
	return ParseCredentialVersion(certificate.Subject.SerialNumber)
}
