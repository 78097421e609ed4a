package signing

import (
	standard "crypto/ed25519"
	"crypto/rand"
	"encoding/hex"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

// PublicKey is an Ed25519 public key. Its text form is lowercase hex.
type PublicKey [ed25519.PublicKeySize]byte

func (k PublicKey) String() string { return hex.EncodeToString(k[:]) }

// MarshalText implements encoding.TextMarshaler.
func (k PublicKey) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, k[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (k *PublicKey) UnmarshalText(text []byte) error { return DecodeHex("public key", k[:], text) }

// Signature is an Ed25519 signature. Its text form is lowercase hex.
type Signature [ed25519.SignatureSize]byte

// MarshalText implements encoding.TextMarshaler.
func (s Signature) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, s[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *Signature) UnmarshalText(text []byte) error { return DecodeHex("signature", s[:], text) }

// PrivateKey is a lab's signing key. It is safe for concurrent use.
type PrivateKey struct {
	key ed25519.PrivateKey
}

// GenerateKey returns a random key.
func GenerateKey() *PrivateKey {
	var seed Hash
	rand.Read(seed[:])
	return NewKeyFromSeed(seed)
}

// NewKeyFromSeed returns the RFC 8032 key for seed.
func NewKeyFromSeed(seed [32]byte) *PrivateKey {
	return &PrivateKey{key: ed25519.NewKeyFromSeed(seed[:])}
}

// Public returns the public key.
func (k *PrivateKey) Public() PublicKey { return PublicKey(k.key[ed25519.SeedSize:]) }

// Sign returns the deterministic signature of message.
func (k *PrivateKey) Sign(message Message) Signature { return Signature(ed25519.Sign(k.key, message)) }

// Standard returns the key as the standard library's type, for TLS.
func (k *PrivateKey) Standard() standard.PrivateKey { return standard.PrivateKey(k.key) }

// DeriveSecret returns a secret that only the key's holder can compute, distinct for each message.
func (k *PrivateKey) DeriveSecret(message Message) Hash {
	return Sum(append(k.key.Seed(), message...))
}

// String identifies the key without revealing it, so that logging a key is harmless.
func (k *PrivateKey) String() string { return "private key of " + k.Public().String() }
