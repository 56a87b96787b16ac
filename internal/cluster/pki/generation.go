package pki

import (
	"crypto/x509"
	"strconv"
	"time"
)

// Generation orders the certificates of one node name, or the join tokens of a cluster. A revocation raises
// the current generation and invalidates all lower ones. It is zero until the first revocation.
type Generation int64

// NewGeneration returns the generation of a revocation at now. Its certificates are valid despite any earlier
// revocation.
func NewGeneration(now time.Time) Generation { return Generation(now.UnixMicro()) }

// String returns the generation in decimal.
func (g Generation) String() string { return strconv.FormatInt(int64(g), 10) }

// ParseGeneration is the inverse of Generation.String. Text that is not a number gives zero.
func ParseGeneration(text string) Generation {
	value, err := strconv.ParseInt(text, 10, 64)
	if err != nil {
		return 0
	}
	return Generation(value)
}

// GetGeneration returns the generation of a node certificate, which is zero if it states none.
func GetGeneration(certificate *x509.Certificate) Generation {
	return ParseGeneration(certificate.Subject.SerialNumber)
}
