package gossip

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/dag"
	"github.com/jinhollow/jinhollow/signing"
)

// A closing proof shows a node without the DAG that the round is closed. It holds the NoteClosed of f+1 creators:
//
//	participant (4) | signature (64)
//
// One of them is honest and has admitted a quorum of deadline events, so a further deadline event of any of those
// creators is a provable fork. Quoting the events instead would let faulty nodes quote ones that are in no chain.
const closingEntrySize = 4 + len(signing.Signature{})

// ClosingProof is a closing proof, or the entries of one that is incomplete. The zero value is empty.
type ClosingProof []byte

// IsComplete reports whether the proof has f+1 entries.
func (p ClosingProof) IsComplete(config *genesis.Config) bool {
	return len(p) == (config.FaultBound()+1)*closingEntrySize
}

// Append adds a verified NoteClosed of a further creator.
func (p ClosingProof) Append(note Note) ClosingProof {
	return append(binary.BigEndian.AppendUint32(p, uint32(note.Creator)), note.Signature[:]...)
}

// HasSigner reports whether the proof has an entry of participant.
func (p ClosingProof) HasSigner(participant genesis.Participant) bool {
	for entry := range slices.Chunk(p, closingEntrySize) {
		if genesis.Participant(binary.BigEndian.Uint32(entry)) == participant {
			return true
		}
	}
	return false
}

// Verify checks a peer's proof. cache may be nil.
func (p ClosingProof) Verify(round certificate.RoundContext, cache *dag.SignatureCache) error {
	config := round.Config
	if !p.IsComplete(config) {
		return fmt.Errorf("closing proof has %d bytes, expected %d entries of %d", len(p), config.FaultBound()+1, closingEntrySize)
	}
	var checks []dag.Check
	isListed := map[genesis.Participant]bool{}
	for entry := range slices.Chunk(p, closingEntrySize) {
		note := Note{Kind: NoteClosed, Creator: genesis.Participant(binary.BigEndian.Uint32(entry))}
		if !config.IsFull(note.Creator) || isListed[note.Creator] {
			return fmt.Errorf("closing proof lists participant %d, which is repeated or no full node", note.Creator)
		}
		isListed[note.Creator] = true
		checks = append(checks, dag.Check{
			Signer: note.Creator, Message: buildNoteMessage(config, round.Round, note, 1), Signature: signing.Signature(entry[4:]),
		})
	}
	if index := slices.Index(cache.VerifyAll(config, checks), false); index >= 0 {
		return fmt.Errorf("closing proof of round %d has an invalid signature of participant %d", round.Round, checks[index].Signer)
	}
	return nil
}
