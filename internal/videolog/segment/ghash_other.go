//go:build !amd64 || purego

package segment

import "crypto/cipher"

// confirmTag leaves every verification to crypto/cipher on this architecture.
func confirmTag(_ cipher.Block, _, _, _ []byte) bool { return false }
