package dag

import (
	"encoding/binary"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/availability"
	"github.com/jinhollow/jinhollow/internal/protocol/lattice"
	"github.com/jinhollow/jinhollow/internal/wire"
	"github.com/jinhollow/jinhollow/signing"
)

// Body is what an event carries. It never holds a vote.
type Body struct {
	Headers      []certificate.Header
	Evidence     []certificate.Evidence
	Endorsements []Endorsement
	// Approvals holds the participants whose update has passed the audit of the creator's audit stripes, or is nil.
	Approvals lattice.Bits
	Refusals  []Refusal
	Change    *certificate.Change
	// Ticket is the creator's own.
	Ticket        *certificate.Ticket
	Registrations []certificate.Registration
	// DecisionSignature is opaque to the DAG: a node checks it against its own decision statement.
	DecisionSignature *signing.Signature
}

// IsEmpty reports whether the body has no item.
func (b *Body) IsEmpty() bool {
	itemCount := len(b.Headers) + len(b.Evidence) + len(b.Endorsements) + len(b.Refusals) + len(b.Registrations)
	return itemCount == 0 && b.Approvals == nil && b.Change == nil && b.Ticket == nil && b.DecisionSignature == nil
}

// Endorsement endorses the given stripes of the headers that its event sees for Participants.
type Endorsement struct {
	Stripes      availability.StripeSet
	Participants lattice.Bits
}

// Refusal refuses the header that its event sees for Participant.
type Refusal struct {
	Participant genesis.Participant
	Reason      []byte
}

// Each body item is one of these tags followed by its encoding.
const (
	tagHeader       = 1 + iota // certificate.Header
	tagEvidence                // certificate.Evidence
	tagEndorsement             // stripe set (8) | set of participants
	tagRefusal                 // participant (2) | length (1) | reason
	tagChange                  // certificate.Change
	tagSignature               // signature (64)
	tagApprovals               // set of participants
	tagTicket                  // certificate.Ticket
	tagRegistration            // certificate.Registration
)

func (g *Graph) appendBody(data []byte, body Body) []byte {
	for _, header := range body.Headers {
		data = header.Append(append(data, tagHeader))
	}
	for _, evidence := range body.Evidence {
		data = evidence.Append(append(data, tagEvidence))
	}
	for _, endorsement := range body.Endorsements {
		form, participants := g.encodeParticipants(endorsement.Participants)
		data = append(binary.BigEndian.AppendUint64(append(data, tagEndorsement|form), uint64(endorsement.Stripes)), participants...)
	}
	if body.Approvals != nil {
		form, participants := g.encodeParticipants(body.Approvals)
		data = append(append(data, tagApprovals|form), participants...)
	}
	for _, refusal := range body.Refusals {
		data = appendUint16(append(data, tagRefusal), int(refusal.Participant))
		data = append(append(data, byte(len(refusal.Reason))), refusal.Reason...)
	}
	if body.Change != nil {
		data = body.Change.Append(append(data, tagChange))
	}
	if body.Ticket != nil {
		data = body.Ticket.Append(append(data, tagTicket))
	}
	for _, registration := range body.Registrations {
		data = registration.Append(append(data, tagRegistration))
	}
	if body.DecisionSignature != nil {
		data = append(append(data, tagSignature), body.DecisionSignature[:]...)
	}
	return data
}

// decodeBody also applies the validity rules that need neither parents nor signatures.
func (g *Graph) decodeBody(data []byte) (Body, error) {
	var body Body
	if len(data) == 0 {
		return body, nil
	}
	reader := wire.NewReader(data)
	carried, refused := g.Space.NewBits(), g.Space.NewBits()
	claimSlot := func(slots lattice.Bits, participant genesis.Participant) {
		if !g.IsEligible(participant) || slots.Has(lattice.Slot(participant)) {
			reader.Fail("participant %d is banned, not in the roster, or repeated in the body", participant)
			return
		}
		slots.Add(lattice.Slot(participant))
	}
	for reader.Remaining() > 0 {
		switch tag := reader.Uint8(); {
		case tag == tagHeader:
			header := certificate.ReadHeader(reader)
			claimSlot(carried, header.Participant)
			if err := g.checkHeaderRound(header); err != nil {
				reader.Fail("%w", err)
			}
			body.Headers = append(body.Headers, header)
		case tag == tagEvidence:
			evidence := certificate.ReadEvidence(reader)
			claimSlot(carried, evidence.Participant)
			if !g.Bans.CountsEvidence(evidence, g.Round) {
				reader.Fail("evidence of round %d against participant %d does not count in round %d",
					evidence.Round, evidence.Participant, g.Round)
			}
			body.Evidence = append(body.Evidence, evidence)
		case tag&^formMask == tagEndorsement && len(body.Endorsements) < g.StripeCount:
			endorsement := Endorsement{Stripes: availability.StripeSet(reader.Uint64()), Participants: g.readParticipants(reader, tag&formMask)}
			if endorsement.Stripes>>g.StripeCount != 0 {
				reader.Fail("stripes %#x of an endorsement are out of range", uint64(endorsement.Stripes))
			}
			body.Endorsements = append(body.Endorsements, endorsement)
		case tag&^formMask == tagApprovals && body.Approvals == nil:
			body.Approvals = g.readParticipants(reader, tag&formMask)
		case tag == tagRefusal:
			refusal := Refusal{Participant: genesis.Participant(readUint16(reader))}
			claimSlot(refused, refusal.Participant)
			if refusal.Reason = reader.Bytes(int(reader.Uint8())); len(refusal.Reason) > MaxReasonBytes {
				reader.Fail("a refusal's reason has %d bytes, the limit is %d", len(refusal.Reason), MaxReasonBytes)
			}
			body.Refusals = append(body.Refusals, refusal)
		case tag == tagChange && body.Change == nil:
			body.Change = new(certificate.ReadChange(reader))
		case tag == tagTicket && body.Ticket == nil:
			body.Ticket = new(certificate.ReadTicket(reader))
		case tag == tagRegistration && g.Config.Settings.Has(genesis.RuleSessions):
			r := certificate.ReadRegistration(reader)
			if r.Round != g.Round || !g.Config.IsActive(r.Participant) || carried.Has(g.Space.GetSessionSlot(r.Participant)) {
				reader.Fail("the registration of participant %d for round %d does not count in round %d, or is repeated", r.Participant, r.Round, g.Round)
				break
			}
			carried.Add(g.Space.GetSessionSlot(r.Participant))
			body.Registrations = append(body.Registrations, r)
		case tag == tagSignature && body.DecisionSignature == nil:
			body.DecisionSignature = new(signing.Signature)
			reader.Fill(body.DecisionSignature[:])
		default:
			reader.Fail("body item %d is unknown or too often repeated", tag)
		}
	}
	return body, reader.Finish()
}

// GetBody decodes event's body.
func (g *Graph) GetBody(event *Event) Body {
	body, err := g.decodeBody(g.getContent(event).body)
	if err != nil {
		panic("decode the body of an admitted event: " + err.Error())
	}
	return body
}
