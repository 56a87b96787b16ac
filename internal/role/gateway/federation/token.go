package federation

import (
	"encoding/base64"
	"encoding/pem"
	"errors"
	"strings"

	"github.com/fxamacker/cbor/v2"

	"github.com/faircam/faircam/internal/cluster/pki"
)

const tokenPrefix = "fcc_"

var errInvalidToken = errors.New("it is not a complete cell token: use the whole output of `faircam cell token`")

// Token lets one hub enroll a cell.
type Token struct {
	// RootCertificate is in PEM, and has the cell's name.
	RootCertificate string
	Addresses       []string
	Secret          string
}

type encodedToken struct {
	RootCertificate []byte   `cbor:"1,keyasint"` // DER
	Addresses       []string `cbor:"2,keyasint"`
	Secret          string   `cbor:"3,keyasint"`
}

// GetCellName returns the name of the token's cell.
func (t Token) GetCellName() string { return pki.GetCellName(t.RootCertificate) }

// Encode returns the text that ParseToken reads.
func (t Token) Encode() string {
	block, _ := pem.Decode([]byte(t.RootCertificate))                         // The node has verified it at its start.
	data, _ := cbor.Marshal(encodedToken{block.Bytes, t.Addresses, t.Secret}) // It holds only bytes and strings.
	return tokenPrefix + base64.RawURLEncoding.EncodeToString(data)
}

// ParseToken ignores white space, with which a terminal or an email can wrap text.
func ParseToken(text string) (Token, error) {
	encoded, hasPrefix := strings.CutPrefix(strings.Join(strings.Fields(text), ""), tokenPrefix)
	data, err := base64.RawURLEncoding.DecodeString(encoded)
	var fields encodedToken
	if !hasPrefix || err != nil || cbor.Unmarshal(data, &fields) != nil {
		return Token{}, errInvalidToken
	}
	token := Token{
		RootCertificate: string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: fields.RootCertificate})),
		Addresses:       fields.Addresses, Secret: fields.Secret,
	}
	if len(token.Addresses) == 0 ||
		len(token.Addresses) > MaxAddressCount || pki.CheckCellName(token.GetCellName()) != nil {
		return Token{}, errInvalidToken
	}
	return token, nil
}
