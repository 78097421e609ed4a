package certificate

import (
	"fmt"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/wire"
	"github.com/jinhollow/jinhollow/signing"
)

// HeaderSize is the length of an encoded Header.
const HeaderSize = 4 + 8 + 32 + 32 + 64

// Header is a lab's signed commitment to its update of one round.
type Header struct {
	Participant genesis.Participant `json:"participant"`
	Round       uint64              `json:"round"`
	// BaseModelHash includes the Claims from protocol version 4 on. HasBaseModel compares it with a model hash.
	BaseModelHash signing.Hash `json:"base_model_hash"`
	// PayloadHash is the Merkle root of the payload.
	PayloadHash signing.Hash      `json:"payload_hash"`
	Signature   signing.Signature `json:"signature"`
}

func (h Header) appendSignedFields(message signing.Message) signing.Message {
	return message.Uint32(uint32(h.Participant)).Uint64(h.Round).Hash(h.BaseModelHash).Hash(h.PayloadHash)
}

// Message returns the signed bytes.
func (h Header) Message(networkID signing.Hash) signing.Message {
	return h.appendSignedFields(signing.NewMessage("header", networkID))
}

// Sign returns h with its signature set.
func (h Header) Sign(networkID signing.Hash, key *signing.PrivateKey) Header {
	h.Signature = key.Sign(h.Message(networkID))
	return h
}

// SameContent reports whether the headers are equal apart from their signatures.
func (h Header) SameContent(other Header) bool {
	h.Signature = other.Signature
	return h == other
}

// Verify checks the signature.
func (h Header) Verify(config *genesis.Config) error {
	if !config.Verifier(h.Participant).Verify(h.Message(config.NetworkID), h.Signature) {
		return fmt.Errorf("header of participant %d in round %d has an invalid signature", h.Participant, h.Round)
	}
	return nil
}

// Append appends the encoding of h to data.
func (h Header) Append(data []byte) []byte {
	return append(h.appendSignedFields(data), h.Signature[:]...)
}

// ReadHeader decodes what Header.Append wrote.
func ReadHeader(reader *wire.Reader) Header {
	header := Header{Participant: genesis.Participant(reader.Uint32()), Round: reader.Uint64()}
	reader.Fill(header.BaseModelHash[:])
	reader.Fill(header.PayloadHash[:])
	reader.Fill(header.Signature[:])
	return header
}
