package signing

import (
	"fmt"

	"github.com/oasisprotocol/curve25519-voi/primitives/x25519"
)

// DeriveSharedSecret returns the X25519 secret that only k and the holder of peer can compute. peer must be a key that NewVerifier accepts.
func (k *PrivateKey) DeriveSharedSecret(peer PublicKey) Hash {
	point, _ := x25519.EdPublicKeyToX25519(peer[:])
	secret, err := x25519.X25519(x25519.EdPrivateKeyToX25519(k.key), point)
	if err != nil {
		panic(fmt.Sprintf("key agreement with the invalid key %s: %v", peer, err))
	}
	return Hash(secret)
}
