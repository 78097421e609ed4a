package update

import (
	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/fingerprint"
	"github.com/jinhollow/jinhollow/signing"
)

// SealKey encrypts one lab's update of one round.
type SealKey signing.Hash

// DeriveSealKey returns the seal key of the lab whose roster key is key. A restarted lab derives the same one.
func DeriveSealKey(key *signing.PrivateKey, networkID signing.Hash, round uint64) SealKey {
	return SealKey(key.DeriveSecret(signing.NewMessage("seal-key", networkID).Uint64(round)))
}

// Origin is what every hash and the key stream of a payload are bound to. A lab that copies another's
// ciphertext, key commitment or payload hash therefore does not obtain its plaintext.
type Origin struct {
	NetworkID   signing.Hash
	Round       uint64
	Participant genesis.Participant
}

func (o Origin) newMessage(domain string) signing.Message {
	return signing.NewMessage(domain, o.NetworkID).Uint64(o.Round).Uint32(uint32(o.Participant))
}

// CommitToKey returns the commitment to key that the frames and the payload hash contain.
func (o Origin) CommitToKey(key SealKey) signing.Hash {
	return o.newMessage("seal").Hash(signing.Hash(key)).Digest()
}

func (o Origin) hashPayload(root, keyCommitment signing.Hash) signing.Hash {
	return fingerprint.FromPayloadHash(root).Embed(o.newMessage("payload").Hash(root).Hash(keyCommitment).Digest())
}

// Reveal publishes a seal key: segment root (32) | seal key (32). It verifies against the payload hash alone.
type Reveal [2 * hashBytes]byte

// NewReveal returns the Reveal of the payload whose segment tree has that root.
func NewReveal(root signing.Hash, key SealKey) Reveal {
	return Reveal(append(root[:], key[:]...))
}

// GetRoot returns the root of the segment tree.
func (r Reveal) GetRoot() signing.Hash { return signing.Hash(r[:hashBytes]) }

// GetKey returns the seal key.
func (r Reveal) GetKey() SealKey { return SealKey(r[hashBytes:]) }

// ComputePayloadHash returns the only payload hash of origin for which r is valid.
func (r Reveal) ComputePayloadHash(origin Origin) signing.Hash {
	return origin.hashPayload(r.GetRoot(), origin.CommitToKey(r.GetKey()))
}

// VerifyReveal reports whether reveal is the encoded Reveal of header's payload.
func VerifyReveal(networkID signing.Hash, header certificate.Header, reveal []byte) bool {
	origin := Origin{networkID, header.Round, header.Participant}
	return len(reveal) == len(Reveal{}) && Reveal(reveal).ComputePayloadHash(origin) == header.PayloadHash
}
