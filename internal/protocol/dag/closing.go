package dag

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/internal/protocol/lattice"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
	"github.com/jinhollow/jinhollow/internal/wire"
	"github.com/jinhollow/jinhollow/signing"
)

// A closing proof shows a node without the DAG that a quorum of creators have signed their deadline events.
// It has one entry for each of them, in ascending order of creator:
//
//	creator (2) | sequence (4) | inner hash (32) | signature (64)
//
// It quotes the events themselves, because they fix which headers can be timely. A faulty node could
// sign a separate statement at once, and its deadline event only after it has read the revealed updates.
const closingEntrySize = positionSize + sha256.Size + len(signing.Signature{})

// hashDeadlineEvent returns the hash of a deadline event whose content has innerHash.
func hashDeadlineEvent(context certificate.RoundContext, innerHash signing.Hash) signing.Hash {
	return signing.NewMessage("deadline-event", context.Config.NetworkID).Hash(context.PreviousDigest).Hash(innerHash).Digest()
}

// BuildClosingProof returns nil unless the Graph has a quorum of deadline events, in a round that accepts updates.
func (g *Graph) BuildClosingProof() []byte {
	var proof []byte
	for creator := range g.chains {
		event := g.Tip(creator).DeadlineEvent()
		if event == nil || !g.isSealed {
			continue
		}
		proof = signing.Message(append(proof, event.envelope[:positionSize]...)).Hash(g.hashContent(event.envelope))
		proof = append(proof, event.envelope[prefixSize:contentOffset]...)
		if len(proof) == g.Config.Quorum()*closingEntrySize {
			return proof
		}
	}
	return nil
}

// VerifyClosingProof checks a result of BuildClosingProof. cache may be nil.
func VerifyClosingProof(context certificate.RoundContext, cache *SignatureCache, proof []byte) error {
	config := context.Config
	if expected := config.Quorum() * closingEntrySize; len(proof) != expected {
		return fmt.Errorf("closing proof has %d bytes, expected %d", len(proof), expected)
	}
	var checks []Check
	previousCreator := -1
	for reader := wire.NewReader(proof); reader.Remaining() > 0; {
		creator := readUint16(reader)
		if creator <= previousCreator || creator >= len(config.FullNodes) {
			return fmt.Errorf("closing proof lists creator %d after %d, of %d creators", creator, previousCreator, len(config.FullNodes))
		}
		previousCreator = creator
		claim := certificate.EventClaim{Creator: config.FullNodes[creator], Round: context.Round, Sequence: reader.Uint32()}
		claim.ContentHash = hashDeadlineEvent(context, signing.Hash(reader.Bytes(sha256.Size)))
		reader.Fill(claim.Signature[:])
		checks = append(checks, Check{claim.Creator, claim.Message(config.NetworkID), claim.Signature})
	}
	for index, isValid := range cache.VerifyAll(config, checks) {
		if !isValid {
			return fmt.Errorf("closing proof of round %d has an invalid signature of participant %d", context.Round, checks[index].Signer)
		}
	}
	return nil
}

// queuedDeadlines holds the deadline events in a Backlog.
type queuedDeadlines struct {
	// unverified holds at most one envelope per creator.
	unverified [][]byte
	// signers holds the creators that are known to have signed a deadline event.
	signers lattice.Bits
}

func newQueuedDeadlines(creatorCount int) queuedDeadlines {
	return queuedDeadlines{unverified: make([][]byte, creatorCount), signers: lattice.NewBits(creatorCount)}
}

// consider keeps the newest envelope with the deadline flag, so that an early forgery does not hide the real event.
func (d *queuedDeadlines) consider(creator int, envelope []byte) {
	flagsOffset := contentOffset + int(binary.BigEndian.Uint16(envelope[positionSize:]))*hintSize
	if flagsOffset < len(envelope) && envelope[flagsOffset]&flagDeadline != 0 && !d.signers.Has(creator) {
		d.unverified[creator] = envelope
	}
}

// forget releases an envelope that leaves the Backlog.
func (d *queuedDeadlines) forget(creator int, envelope []byte) {
	if kept := d.unverified[creator]; kept != nil && &kept[0] == &envelope[0] {
		d.unverified[creator] = nil
	}
}

// ProvesClosing reports whether a quorum of creators have signed deadline events that are admitted or queued.
// That is what a closing proof shows. It verifies signatures only once they can complete the quorum.
func (b *Backlog) ProvesClosing() bool {
	g, d := b.graph, &b.deadlines
	var creators []int
	for creator, envelope := range d.unverified {
		if g.Tip(creator).DeadlineEvent() != nil {
			d.signers.Add(creator)
		} else if envelope != nil {
			creators = append(creators, creator)
		}
	}
	if !g.isSealed || d.signers.Count()+len(creators) < g.Config.Quorum() {
		return false
	}
	var checks []Check
	for _, creator := range creators {
		if c, err := g.parse(machine.Take(&d.unverified[creator])); err == nil {
			checks = append(checks, g.newCheck(c))
		}
	}
	for index, isValid := range g.VerifyAll(checks) {
		if creator, _ := g.Config.CreatorIndex(checks[index].Signer); isValid {
			d.signers.Add(creator)
		}
	}
	return d.signers.Count() >= g.Config.Quorum()
}
