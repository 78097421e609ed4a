package certificate

import (
	"fmt"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/wire"
	"github.com/jinhollow/jinhollow/signing"
)

// Ticket is a full node's candidate for the next round's seed. The smallest Output wins.
type Ticket struct {
	Participant genesis.Participant
	Proof       signing.VRFProof
}

func (c RoundContext) getTicketMessage() signing.Message {
	return signing.NewMessage("ticket", c.Config.NetworkID).Uint64(c.Round).Hash(c.Seed)
}

// NewTicket returns the ticket of participant, whose key is key. It counts only if Config.HasTicket.
func (c RoundContext) NewTicket(participant genesis.Participant, key *signing.PrivateKey) Ticket {
	return Ticket{Participant: participant, Proof: key.Prove(c.getTicketMessage())}
}

// Verify checks that t counts in the round of context.
func (t Ticket) Verify(context RoundContext) error {
	if !context.Config.HasTicket(t.Participant, context.Round) {
		return fmt.Errorf("participant %d has no ticket in round %d", t.Participant, context.Round)
	}
	if !t.Proof.Verify(context.Config.Members[t.Participant].PublicKey, context.getTicketMessage()) {
		return fmt.Errorf("the ticket of participant %d in round %d has an invalid proof", t.Participant, context.Round)
	}
	return nil
}

// Output returns the value of a verified ticket. It is the same for all of a participant's valid tickets of a round.
func (t Ticket) Output() signing.Hash { return t.Proof.Output() }

// Append appends the encoding of t to data.
func (t Ticket) Append(data []byte) []byte {
	return append(signing.Message(data).Uint32(uint32(t.Participant)), t.Proof[:]...)
}

// ReadTicket decodes what Ticket.Append wrote.
func ReadTicket(reader *wire.Reader) Ticket {
	ticket := Ticket{Participant: genesis.Participant(reader.Uint32())}
	reader.Fill(ticket.Proof[:])
	return ticket
}
