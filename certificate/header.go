package certificate

import (
	"cmp"
	"encoding/json"
	"fmt"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/wire"
	"github.com/jinhollow/jinhollow/signing"
)

// A Header's encoding is
//
//	u8(2) | u32(participant) | u64(round) | base model hash | payload hash | value digest | u8(repeat) | optional Report | signature
//
// A legacy one lacks the first byte and the claims. It starts with 0, the high byte of every valid participant.
const (
	headerVersion = 2
	// HeaderSize is the length of an encoded Header that is not legacy and has no Report.
	HeaderSize = 1 + 4 + 8 + 32 + 32 + 16 + 1 + 64
)

// Header is a lab's signed commitment to its update of one round.
type Header struct {
	Participant   genesis.Participant
	Round         uint64
	BaseModelHash signing.Hash
	// PayloadHash is the Merkle root of the payload.
	PayloadHash signing.Hash
	Claims
	// IsLegacy selects the layout of protocol versions 1 to 4, which has no field for the Claims.
	IsLegacy  bool
	Signature signing.Signature
}

func (h Header) appendSignedFields(message signing.Message) signing.Message {
	message = message.Uint32(uint32(h.Participant)).Uint64(h.Round).Hash(h.BaseModelHash).Hash(h.PayloadHash)
	if h.IsLegacy {
		return message
	}
	return h.Claims.appendFields(message)
}

// Message returns the signed bytes.
func (h Header) Message(networkID signing.Hash) signing.Message {
	if h.IsLegacy {
		return h.appendSignedFields(signing.NewMessage("header", networkID))
	}
	return h.appendSignedFields(signing.NewMessage("header-v2", networkID))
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
	if !h.IsLegacy {
		data = append(data, headerVersion)
	}
	return append(h.appendSignedFields(data), h.Signature[:]...)
}

// ReadHeader decodes what Header.Append wrote.
func ReadHeader(reader *wire.Reader) Header {
	header := Header{IsLegacy: reader.HasNextByte(0)}
	if !header.IsLegacy {
		reader.Version(headerVersion)
	}
	header.Participant, header.Round = genesis.Participant(reader.Uint32()), reader.Uint64()
	reader.Fill(header.BaseModelHash[:])
	reader.Fill(header.PayloadHash[:])
	if !header.IsLegacy {
		header.Claims = readClaims(reader)
	}
	reader.Fill(header.Signature[:])
	return header
}

// headerJSON is the JSON form of a Header. That of a legacy one has no claims.
type headerJSON struct {
	Participant   genesis.Participant `json:"participant"`
	Round         uint64              `json:"round"`
	BaseModelHash signing.Hash        `json:"base_model_hash"`
	PayloadHash   signing.Hash        `json:"payload_hash"`
	*Claims
	Signature signing.Signature `json:"signature"`
}

// MarshalJSON implements json.Marshaler.
func (h Header) MarshalJSON() ([]byte, error) {
	fields := headerJSON{h.Participant, h.Round, h.BaseModelHash, h.PayloadHash, &h.Claims, h.Signature}
	if h.IsLegacy {
		fields.Claims = nil
	}
	return json.Marshal(fields)
}

// UnmarshalJSON implements json.Unmarshaler.
func (h *Header) UnmarshalJSON(data []byte) error {
	var fields headerJSON
	err := json.Unmarshal(data, &fields)
	claims := *cmp.Or(fields.Claims, new(Claims))
	*h = Header{fields.Participant, fields.Round, fields.BaseModelHash, fields.PayloadHash, claims, fields.Claims == nil, fields.Signature}
	return cmp.Or(err, claims.Validate())
}
