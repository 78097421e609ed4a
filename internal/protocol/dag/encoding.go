package dag

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/wire"
	"github.com/jinhollow/jinhollow/signing"
)

// An envelope is an event on the wire or in the WAL. Integers are big-endian.
//
//	creator (2) | sequence (4) | hint count (2) | hints | signature (64) | content
//
//	hint    = creator (2) | hash of the other-parent by that creator (32)
//	content = flags (1)
//	          | self-parent hash (32)                                if sequence > 1
//	          | digest (32) | bitmap | length (2) | increments       if flagParents
//	          | body items until the end
//
// Hints are not signed. They name the other-parents whose creator has forked,
// and count only if the digest then matches.
const (
	positionSize  = 6
	prefixSize    = positionSize + 2
	contentOffset = prefixSize + len(signing.Signature{}) // in an envelope without hints
	hintSize      = 2 + sha256.Size

	flagParents  = 1
	flagDeadline = 2
	flagWitness  = 4
	// With flagDeadline, two further bits hold the creator's period request.
	periodRequestShift = 3
	periodRequestMask  = certificate.MaxPeriodExponent << periodRequestShift
)

// PeekPosition returns the creator and sequence that an envelope claims, without verifying anything.
func PeekPosition(envelope []byte) (creator genesis.Creator, sequence uint32, ok bool) {
	if len(envelope) < prefixSize {
		return 0, 0, false
	}
	return genesis.Creator(binary.BigEndian.Uint16(envelope)), binary.BigEndian.Uint32(envelope[2:]), true
}

// content is a decoded event up to its body. Its slices alias the envelope.
type content struct {
	flags          uint8
	selfParentHash signing.Hash
	parentDigest   signing.Hash
	parents        parentList
	body           []byte
}

// candidate is a parsed envelope. It is immutable apart from verdicts.
type candidate struct {
	ID
	content
	Body
	signature signing.Signature
	envelope  []byte // without hints
	hints     []byte
	// verdicts is set at the first admission, so that the nodes of a simulation share it.
	verdicts *chainVerdicts
}

func readUint16(reader *wire.Reader) int {
	var buffer [2]byte
	reader.Fill(buffer[:])
	return int(binary.BigEndian.Uint16(buffer[:]))
}

func appendUint16(data []byte, value int) []byte {
	return binary.BigEndian.AppendUint16(data, uint16(value))
}

func (g *Graph) readContent(reader *wire.Reader, sequence uint32) content {
	result := content{flags: reader.Uint8()}
	knownFlags := uint8(flagParents | flagDeadline | flagWitness)
	if result.flags&flagDeadline != 0 && g.Config.Settings.Has(genesis.RulePeriodRequests) {
		knownFlags |= periodRequestMask
	}
	if result.flags&^knownFlags != 0 {
		reader.Fail("unknown flags %#x", result.flags)
	}
	if sequence > 1 {
		reader.Fill(result.selfParentHash[:])
	}
	if result.flags&flagParents != 0 {
		reader.Fill(result.parentDigest[:])
		result.parents.bitmap = reader.Bytes((len(g.heights) + 7) / 8)
		result.parents.increments = reader.Bytes(readUint16(reader))
	}
	result.body = reader.Bytes(reader.Remaining())
	return result
}

func (g *Graph) getContent(event *Event) content {
	return g.readContent(wire.NewReader(event.envelope[contentOffset:]), event.Sequence)
}

// parse decodes and hashes an envelope. It checks no signature. The result does not alias envelope.
func (g *Graph) parse(envelope []byte) (*candidate, error) {
	if c := g.sharedCandidates[string(envelope)]; c != nil {
		return c, nil
	}
	c, err := g.decodeEnvelope(envelope)
	if err == nil && g.sharedCandidates != nil {
		g.sharedCandidates[string(envelope)] = c
	}
	return c, err
}

func (g *Graph) decodeEnvelope(envelope []byte) (*candidate, error) {
	if len(envelope) > g.maxEnvelopeBytes {
		return nil, fmt.Errorf("envelope has %d bytes, the limit is %d", len(envelope), g.maxEnvelopeBytes)
	}
	reader := wire.NewReader(envelope)
	c := &candidate{ID: ID{Creator: genesis.Creator(readUint16(reader)), Sequence: reader.Uint32()}}
	c.hints = slices.Clone(reader.Bytes(readUint16(reader) * hintSize))
	if int(c.Creator) >= len(g.heights) || c.Sequence == 0 || len(c.hints) > len(g.heights)*hintSize {
		reader.Fail("creator %d, sequence %d or hint length %d is out of range", c.Creator, c.Sequence, len(c.hints))
	}
	if reader.Err() != nil {
		return nil, reader.Err()
	}
	c.envelope = slices.Concat(envelope[:positionSize], []byte{0, 0}, envelope[prefixSize+len(c.hints):])
	// Hints that another node adds must not push a valid event over the limit.
	if limit := g.maxEnvelopeBytes - len(g.heights)*hintSize; len(c.envelope) > limit {
		return nil, fmt.Errorf("event has %d bytes, the limit is %d", len(c.envelope), limit)
	}
	reader = wire.NewReader(c.envelope[prefixSize:])
	reader.Fill(c.signature[:])
	c.content = g.readContent(reader, c.Sequence)
	if reader.Err() != nil {
		return nil, reader.Err()
	}
	c.Hash = g.hashEvent(c.envelope)
	var err error
	c.Body, err = g.decodeBody(c.body)
	return c, err
}

// hashEvent returns the hash of an envelope without hints.
func (g *Graph) hashEvent(envelope []byte) signing.Hash {
	if g.requiresDeadlineFlag && envelope[contentOffset]&flagDeadline != 0 {
		return signing.NewMessage("deadline-event", g.Config.NetworkID).Hash(g.PreviousDigest).Hash(g.hashContent(envelope)).Digest()
	}
	return g.hashContent(envelope)
}

func (g *Graph) hashContent(envelope []byte) signing.Hash {
	g.hashInput = append(append(g.hashInput[:g.hashPrefixLength], envelope[:positionSize]...), envelope[contentOffset:]...)
	return signing.Sum(g.hashInput)
}

func (g *Graph) newClaim(id ID, envelope []byte) certificate.EventClaim {
	return certificate.EventClaim{
		Creator: g.Config.FullNodes[id.Creator], Round: g.Round, Sequence: id.Sequence,
		ContentHash: id.Hash, Signature: signing.Signature(envelope[prefixSize:]),
	}
}

// GetClaim returns the signed part of event, as evidence quotes it.
func (g *Graph) GetClaim(event *Event) certificate.EventClaim {
	return g.newClaim(event.ID, event.envelope)
}

// GetEnvelopeSize returns the length of event's Envelope.
func (g *Graph) GetEnvelopeSize(event *Event) int {
	return event.GetSize() + len(event.hintedParents)*hintSize
}

// GetEnvelope returns event's wire form. The caller must not modify it.
func (g *Graph) GetEnvelope(event *Event) []byte {
	hints := event.hintedParents
	if hints == nil {
		return event.envelope
	}
	envelope := appendUint16(append(make([]byte, 0, g.GetEnvelopeSize(event)), event.envelope[:positionSize]...), len(hints))
	for _, index := range hints {
		parent := g.events[index]
		envelope = append(appendUint16(envelope, int(parent.Creator)), parent.Hash[:]...)
	}
	return append(envelope, event.envelope[prefixSize:]...)
}

// Draft describes an event to sign.
type Draft struct {
	Creator    genesis.Creator
	SelfParent *Event
	// Parents are the other-parents in ascending order of creator. Each is
	// newer than the entry of its creator in the self-parent's frontier.
	Parents  []*Event
	Deadline bool
	// Witness marks the creator's next layer.
	Witness bool
	// PeriodRequest is the period exponent that the creator requests. Only a deadline event carries it.
	PeriodRequest uint8
	Body
}

// Sign returns the envelope of draft, with hints. It neither validates nor admits the event.
func (g *Graph) Sign(draft Draft, key *signing.PrivateKey) []byte {
	id := ID{Creator: draft.Creator, Sequence: draft.SelfParent.GetHeight() + 1}
	envelope := binary.BigEndian.AppendUint32(appendUint16(make([]byte, 0, 512), int(id.Creator)), id.Sequence)
	envelope = append(envelope, make([]byte, 2+len(signing.Signature{}))...)
	isDeadline := draft.Deadline || g.requiresDeadlineFlag && draft.Witness && draft.SelfParent.GetDeadlineEvent() == nil
	var flags byte
	for index, isSet := range [...]bool{len(draft.Parents) > 0, isDeadline, draft.Witness} {
		if isSet {
			flags |= 1 << index
		}
	}
	if isDeadline && g.Config.Settings.Has(genesis.RulePeriodRequests) {
		flags |= draft.PeriodRequest << periodRequestShift
	}
	envelope = append(envelope, flags)
	if draft.SelfParent != nil {
		envelope = append(envelope, draft.SelfParent.Hash[:]...)
	}
	var hints []byte
	if len(draft.Parents) > 0 {
		base := g.loadReferences(draft.SelfParent)
		writer := parentWriter{parentList: parentList{bitmap: make([]byte, (len(g.heights)+7)/8)}}
		g.parentHashes = g.parentHashes[:0]
		for _, parent := range draft.Parents {
			writer.add(parent.Creator, parent.Sequence-g.getSequence(base[parent.Creator]))
			g.parentHashes = append(g.parentHashes, parent.Hash[:]...)
			if g.isAmbiguous(parent) {
				hints = append(appendUint16(hints, int(parent.Creator)), parent.Hash[:]...)
			}
		}
		digest := signing.Sum(g.parentHashes)
		envelope = append(append(envelope, digest[:]...), writer.bitmap...)
		envelope = append(appendUint16(envelope, len(writer.increments)), writer.increments...)
	}
	envelope = g.appendBody(envelope, draft.Body)
	id.Hash = g.hashEvent(envelope)
	signature := key.Sign(g.newClaim(id, envelope).Message(g.Config.NetworkID))
	copy(envelope[prefixSize:], signature[:])
	binary.BigEndian.PutUint16(envelope[positionSize:], uint16(len(hints)/hintSize))
	return slices.Insert(envelope, prefixSize, hints...)
}
