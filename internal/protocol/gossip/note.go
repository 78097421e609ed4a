package gossip

import (
	"bytes"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/signing"
)

// NoteKind is the type of a Note. Each creator's notes of one kind form a stream.
type NoteKind uint8

const (
	// NoteOnline says that the creator has opened the round. It has no body.
	NoteOnline NoteKind = iota + 1
	// NoteModel is the creator's signature of a certificate.ModelStatement. Its body is from EncodeModelNote.
	NoteModel
	// NoteAttestation holds the hashes of the stripe results that the creator computed.
	NoteAttestation

	// streamKindCount counts the note kinds and the events, which are kind 0.
	streamKindCount = int(NoteAttestation) + 1
)

// Limits on the notes of kind NoteAttestation. A creator has at most one note of each other kind in a round.
const (
	MaxAttestationBytes = 4 << 10
	MaxAttestationCount = 64
)

const (
	hashBytes      = len(signing.Hash{})
	modelNoteBytes = 3 * hashBytes
	// noteRecordTag starts the WAL record of an own note. The records of package consensus start with a lower byte.
	noteRecordTag = 0x80
)

// Note is a signed statement by a full node that is gossiped outside the DAG. Of a creator's conflicting notes, a
// node keeps the first that it receives.
type Note struct {
	Kind      NoteKind
	Creator   genesis.Participant
	Body      []byte
	Signature signing.Signature
}

// EncodeModelNote returns the body of the NoteModel that signs statement.
func EncodeModelNote(statement certificate.ModelStatement) []byte {
	return slices.Concat(statement.DecisionDigest[:], statement.ModelHash[:], statement.AggregateRoot[:])
}

// ModelStatement returns the statement that the Signature of a NoteModel signs.
func (n Note) ModelStatement(config *genesis.Config, round uint64) certificate.ModelStatement {
	return certificate.ModelStatement{
		NetworkID:      config.NetworkID,
		Round:          round,
		DecisionDigest: signing.Hash(n.Body),
		ModelHash:      signing.Hash(n.Body[hashBytes:]),
		AggregateRoot:  signing.Hash(n.Body[2*hashBytes:]),
	}
}

func validateNote(kind NoteKind, sequence uint32, body []byte) error {
	switch {
	case kind == NoteOnline && sequence == 1 && len(body) == 0:
	case kind == NoteModel && sequence == 1 && len(body) == modelNoteBytes:
	case kind == NoteAttestation && sequence >= 1 && sequence <= MaxAttestationCount && len(body) <= MaxAttestationBytes:
	default:
		return fmt.Errorf("note of kind %d with sequence %d and %d body bytes is outside the limits", kind, sequence, len(body))
	}
	return nil
}

// validateSignedNote checks everything but the signature's value.
func (r *Round) validateSignedNote(signed *SignedNote) error {
	if signed.Stream >= uint32(len(r.streams)) || len(signed.Signature) != len(signing.Signature{}) {
		return fmt.Errorf("note names stream %d of %d and has a signature of %d bytes", signed.Stream, len(r.streams), len(signed.Signature))
	}
	return validateNote(NoteKind(int(signed.Stream)/r.creatorCount), signed.Sequence, signed.Body)
}

// parseNote returns the Note of a validated SignedNote.
func (r *Round) parseNote(signed *SignedNote) Note {
	note := Note{
		Kind:    NoteKind(int(signed.Stream) / r.creatorCount),
		Creator: r.config.FullNodes[int(signed.Stream)%r.creatorCount],
		Body:    signed.Body,
	}
	copy(note.Signature[:], signed.Signature)
	return note
}

func (r *Round) buildSignedBytes(note Note, sequence uint32) signing.Message {
	if note.Kind == NoteModel {
		return note.ModelStatement(r.config, r.number).Message()
	}
	return signing.NewMessage("note", r.config.NetworkID).Uint64(r.number).Uint32(uint32(note.Creator)).
		Uint8(uint8(note.Kind)).Uint32(sequence).Bytes(note.Body)
}

// PublishNote signs body and disseminates it. The next Ready holds the note and its WAL record. Publishing the body of
// an earlier own note of that kind does nothing, so a restarted node may repeat its calls.
func (r *Round) PublishNote(kind NoteKind, body []byte) error {
	if err := validateNote(kind, 1, body); err != nil {
		return err
	}
	index := int(kind)*r.creatorCount + r.self
	notes := r.streams[index].notes
	if slices.ContainsFunc(notes, func(own *SignedNote) bool { return bytes.Equal(own.Body, body) }) {
		return nil
	}
	signed := &SignedNote{Stream: uint32(index), Sequence: uint32(len(notes) + 1), Body: bytes.Clone(body)}
	if err := validateNote(kind, signed.Sequence, body); err != nil {
		return err
	}
	signature := r.key.Sign(r.buildSignedBytes(r.parseNote(signed), signed.Sequence))
	signed.Signature = signature[:]
	record, err := proto.MarshalOptions{}.MarshalAppend([]byte{noteRecordTag}, signed)
	if err != nil {
		return fmt.Errorf("encode note of kind %d: %w", kind, err)
	}
	r.noteRecords = append(r.noteRecords, record)
	r.admitNote(signed)
	return nil
}

func (r *Round) restoreNote(record []byte) error {
	signed := new(SignedNote)
	err := proto.Unmarshal(record[1:], signed)
	if err == nil {
		err = r.validateSignedNote(signed)
	}
	if err != nil {
		return fmt.Errorf("restore note of round %d: %w", r.number, err)
	}
	r.admitNote(signed)
	return nil
}

// admitNote appends a verified note to its stream, and reports false if it is not the next one.
func (r *Round) admitNote(signed *SignedNote) bool {
	s := &r.streams[signed.Stream]
	if signed.Sequence != s.height+1 {
		return false
	}
	s.notes = append(s.notes, signed)
	r.extendStream(int(signed.Stream))
	r.output.Notes = append(r.output.Notes, r.parseNote(signed))
	return true
}

type receivedNote struct {
	source *peer
	signed *SignedNote
}

// verifyNotes checks the queued notes in one signature batch.
func (r *Round) verifyNotes() {
	if len(r.noteInbox) == 0 {
		return
	}
	var batch signing.Batch
	for _, received := range r.noteInbox {
		note := r.parseNote(received.signed)
		batch.Add(r.config.Verifier(note.Creator), r.buildSignedBytes(note, received.signed.Sequence), note.Signature)
	}
	_, valid := batch.Verify()
	for index, received := range r.noteInbox {
		if !valid[index] {
			r.reportFaulty(received.source)
		} else if r.admitNote(received.signed) && int(received.signed.Stream)%r.creatorCount == r.self {
			r.output.UnknownOwnEvent = true
		}
	}
	r.noteInbox = nil
}
