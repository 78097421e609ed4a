// Package signing defines Jinhollow's hashes, keys, signatures and the canonical
// layout of signed bytes.
//
// Every protocol signature is verified here under the ZIP-215 rules, on which
// single and batch verification agree. crypto/ed25519.Verify accepts a different
// set of signatures, so using it would let one lab split the honest nodes.
package signing

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
)

// Hash is a SHA-256 digest. Its text form is lowercase hex.
type Hash [sha256.Size]byte

// Sum returns the SHA-256 digest of data.
func Sum(data []byte) Hash { return sha256.Sum256(data) }

// IsZero reports whether h is the zero value.
func (h Hash) IsZero() bool { return h == Hash{} }

func (h Hash) String() string { return hex.EncodeToString(h[:]) }

// Short returns the first 12 hex digits, for display.
func (h Hash) Short() string { return hex.EncodeToString(h[:6]) }

// MarshalText implements encoding.TextMarshaler.
func (h Hash) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (h *Hash) UnmarshalText(text []byte) error { return DecodeHex("hash", h[:], text) }

// DecodeHex fills destination from exactly its length in hex digits. name is that of the value in an error.
func DecodeHex(name string, destination, text []byte) error {
	if len(text) != 2*len(destination) {
		return fmt.Errorf("%s has %d characters, expected %d hex digits", name, len(text), 2*len(destination))
	}
	if _, err := hex.Decode(destination, text); err != nil {
		return fmt.Errorf("%s is not hex: %w", name, err)
	}
	return nil
}
