package signer

import (
	"cmp"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/wire"
	"github.com/jinhollow/jinhollow/signing"
)

// SessionID identifies one process of a key. Of two sessions, the greater one supersedes the other.
type SessionID struct {
	// Generation exceeds that of every session that the process knew. Nonce is random.
	Generation uint64 `json:"generation"`
	Nonce      uint64 `json:"nonce,string"`
}

func (id SessionID) compare(other SessionID) int {
	return cmp.Or(cmp.Compare(id.Generation, other.Generation), cmp.Compare(id.Nonce, other.Nonce))
}

// session is a SessionID that the key has signed, so no peer can invent one:
//
//	generation u64 | nonce u64 | signature (64)
type session struct {
	id        SessionID
	signature signing.Signature
}

func (id SessionID) appendFields(message signing.Message) signing.Message {
	return message.Uint64(id.Generation).Uint64(id.Nonce)
}

func (id SessionID) buildMessage(networkID signing.Hash) signing.Message {
	return id.appendFields(signing.NewMessage("session", networkID))
}

func (s session) isSignedBy(config *genesis.Config, participant genesis.Participant) bool {
	return config.Verifier(participant).Verify(s.id.buildMessage(config.NetworkID), s.signature)
}

func (s session) encode() []byte { return append(s.id.appendFields(nil), s.signature[:]...) }

func readSession(reader *wire.Reader) session {
	s := session{id: SessionID{Generation: reader.Uint64(), Nonce: reader.Uint64()}}
	reader.Fill(s.signature[:])
	return s
}
