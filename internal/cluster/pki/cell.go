package pki

import (
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"regexp"
	"strings"
)

// A cell's name is in the subject of its root certificate. Every node, backup and token therefore has it, and it cannot
// change without a new authority.

// cellNamePattern has no dot, which ends the name in a camera ID.
var cellNamePattern = regexp.MustCompile(`^[a-z0-9][a-z0-9_-]{0,31}$`)

// CheckCellName returns an error unless name is valid for a cell.
func CheckCellName(name string) error {
	if !cellNamePattern.MatchString(name) {
		return fmt.Errorf("cell name %.64q is invalid: use 1 to 32 lower-case letters, digits, dashes and underscores, "+
			"starting with a letter or digit", name)
	}
	return nil
}

// GetCellName returns the name in a PEM root certificate, or "" if the cluster is no cell.
func GetCellName(rootCertificate string) string {
	block, _ := pem.Decode([]byte(rootCertificate))
	if block == nil {
		return ""
	}
	certificate, err := x509.ParseCertificate(block.Bytes)
	if err != nil {
		return ""
	}
	return strings.Join(certificate.Subject.OrganizationalUnit, ".")
}

// GetCellName returns the name of the node's cell, or "".
func (c *Credentials) GetCellName() string { return GetCellName(c.RootCertificate) }
