package pki

import (
	"crypto"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"

	"github.com/fxamacker/cbor/v2"
)

// revocationListContext separates the signature of a RevocationList from that of a certificate.
const revocationListContext = "faircam revocation list 1\x00"

// RevocationList tells another cluster the lowest valid CredentialVersion of each revoked node name. The root key signs
// it, so the node that passes it on can withhold it, but cannot revoke another.
type RevocationList struct {
	// Versions is the CBOR of a map by node name.
	Versions  []byte `cbor:"1,keyasint,omitempty"`
	Signature []byte `cbor:"2,keyasint,omitempty"`
}

// SignRevocations returns the list of versions.
func (a *Authority) SignRevocations(versions map[string]CredentialVersion) (list RevocationList, err error) {
	root, err := a.Root.Parse()
	if err != nil {
		return list, fmt.Errorf("parse root certificate: %w", err)
	}
	list.Versions, _ = cbor.Marshal(versions) // It has only strings and integers.
	digest := sha256.Sum256(append([]byte(revocationListContext), list.Versions...))
	list.Signature, err = root.PrivateKey.(crypto.Signer).Sign(rand.Reader, digest[:], crypto.SHA256)
	return list, err
}

// Verify returns the versions by node name, if the key of rootCertificate has signed them.
func (l RevocationList) Verify(rootCertificate string) (versions map[string]CredentialVersion, _ error) {
	block, _ := pem.Decode([]byte(rootCertificate))
	if block == nil {
		return nil, errors.New("the root certificate is not in PEM")
	}
	root, err := x509.ParseCertificate(block.Bytes)
	if err == nil {
		err = root.CheckSignature(x509.ECDSAWithSHA256, append([]byte(revocationListContext), l.Versions...), l.Signature)
	}
	if err != nil {
		return nil, fmt.Errorf("verify the revocation list: %w", err)
	}
	err = cbor.Unmarshal(l.Versions, &versions)
	return versions, err
}
