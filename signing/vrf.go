package signing

import (
	"fmt"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519/extra/ecvrf"
)

// VRFProof is a proof of ECVRF-EDWARDS25519-SHA512-ELL2 (RFC 9381). A key's holder can make
// any number of valid proofs of one output, so only Output may be ordered or hashed.
type VRFProof [ecvrf.ProofSize]byte

// Prove returns the proof of the key's VRF output for message.
func (k *PrivateKey) Prove(message Message) VRFProof { return VRFProof(ecvrf.Prove(k.key, message)) }

// Verify reports whether p proves key's output for message.
func (p VRFProof) Verify(key PublicKey, message Message) bool {
	isValid, _ := ecvrf.Verify(key[:], p[:], message)
	return isValid
}

// IsWellFormed reports whether p decodes, which Output requires and Verify implies.
func (p VRFProof) IsWellFormed() bool {
	_, err := ecvrf.ProofToHash(p[:])
	return err == nil
}

// Output returns the first 32 bytes of the output of a verified proof.
func (p VRFProof) Output() Hash {
	output, err := ecvrf.ProofToHash(p[:])
	if err != nil {
		panic(fmt.Sprintf("output of unverified VRF proof %x: %v", p, err))
	}
	return Hash(output)
}
