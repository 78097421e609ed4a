package update

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"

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

// Cipher is AES-256 in counter mode, with one key stream per stripe. It is safe for concurrent use.
type Cipher struct{ block cipher.Block }

// NewCipher returns the cipher of origin's payload.
func NewCipher(origin Origin, key SealKey) *Cipher {
	cipherKey := origin.newMessage("seal-cipher").Hash(signing.Hash(key)).Digest()
	block, err := aes.NewCipher(cipherKey[:])
	if err != nil {
		panic(err) // The key length is constant.
	}
	return &Cipher{block}
}

// XORKeyStream encrypts or decrypts source, the bytes of a piece from offset on, into destination.
// The two overlap entirely or not at all.
func (c *Cipher) XORKeyStream(destination, source []byte, stripe, offset int) {
	var counter, skipped [aes.BlockSize]byte
	binary.BigEndian.PutUint64(counter[:], uint64(stripe))
	binary.BigEndian.PutUint64(counter[8:], uint64(offset/aes.BlockSize))
	stream := cipher.NewCTR(c.block, counter[:])
	stream.XORKeyStream(skipped[:], skipped[:offset%aes.BlockSize])
	stream.XORKeyStream(destination, source)
}
