package signing

import (
	"fmt"
	"sync"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

var zip215 = &ed25519.Options{Verify: ed25519.VerifyOptionsZIP_215}

// Verifier checks one key's signatures. It is safe for concurrent use. A nil
// Verifier rejects every signature.
type Verifier struct {
	getExpandedKey func() *ed25519.ExpandedPublicKey
}

// NewVerifier returns the Verifier of key. It refuses a small-order key, for
// which anyone can sign, and a non-canonical encoding, which would give one key two names.
func NewVerifier(key PublicKey) (*Verifier, error) {
	compressed := curve.CompressedEdwardsY(key)
	var point curve.EdwardsPoint
	if _, err := point.SetCompressedY(&compressed); err != nil || !compressed.IsCanonicalVartime() {
		return nil, fmt.Errorf("public key %s is not a canonical Ed25519 point", key)
	}
	if point.IsSmallOrder() {
		return nil, fmt.Errorf("public key %s has small order", key)
	}
	return &Verifier{getExpandedKey: sync.OnceValue(func() *ed25519.ExpandedPublicKey {
		expanded, err := ed25519.NewExpandedPublicKey(key[:])
		if err != nil {
			panic(fmt.Sprintf("expand validated public key %s: %v", key, err))
		}
		return expanded
	})}, nil
}

// Verify reports whether signature is valid for message.
func (v *Verifier) Verify(message Message, signature Signature) bool {
	return v != nil && ed25519.VerifyExpandedWithOptions(v.getExpandedKey(), message, signature[:], zip215)
}

// Batch verifies many signatures at about half the cost of single checks, with
// identical results. The zero value is empty and ready for use.
type Batch struct {
	entries []batchEntry
}

type batchEntry struct {
	verifier  *Verifier
	message   Message
	signature Signature
}

// minBatchSize is the size below which single checks are faster.
const minBatchSize = 3

// Add queues one check. message must not change before Verify.
func (b *Batch) Add(verifier *Verifier, message Message, signature Signature) {
	b.entries = append(b.entries, batchEntry{verifier, message, signature})
}

// Verify returns whether all queued signatures are valid and each one's result,
// in the order of Add. It empties the batch.
func (b *Batch) Verify() (allValid bool, valid []bool) {
	entries := b.entries
	b.entries = b.entries[:0]
	batchValid := len(entries) >= minBatchSize && verifyTogether(entries)
	allValid, valid = true, make([]bool, len(entries))
	for index, entry := range entries {
		valid[index] = batchValid || entry.verifier.Verify(entry.message, entry.signature)
		allValid = allValid && valid[index]
	}
	return allValid, valid
}

func verifyTogether(entries []batchEntry) bool {
	batch := ed25519.NewBatchVerifierWithCapacity(len(entries))
	for index := range entries {
		entry := &entries[index]
		if entry.verifier == nil {
			return false
		}
		batch.AddExpandedWithOptions(entry.verifier.getExpandedKey(), entry.message, entry.signature[:], zip215)
	}
	return batch.VerifyBatchOnly(nil)
}
