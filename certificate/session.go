package certificate

import (
	"cmp"
	"fmt"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/wire"
	"github.com/jinhollow/jinhollow/signing"
)

// Session is the random number of one process of a key. It is 0 for a key of which no decision has named a process.
type Session uint64

// Sessions names, by participant, the process that may sign in a round. It is never modified in place. Evidence ignores it.
type Sessions []Session

// Get returns 0 for a participant that s lacks.
func (s Sessions) Get(participant genesis.Participant) Session {
	if uint64(participant) >= uint64(len(s)) {
		return 0
	}
	return s[participant]
}

// Digest returns the hash that a DecisionStatement commits to.
func (s Sessions) Digest(networkID signing.Hash) signing.Hash {
	return signing.Sum(s.Append(signing.NewMessage("sessions", networkID)))
}

// Append appends the encoding of s to data.
func (s Sessions) Append(data []byte) []byte {
	message := signing.Message(data).Uint32(uint32(len(s)))
	for _, session := range s {
		message = message.Uint64(uint64(session))
	}
	return message
}

// ReadSessions decodes what Sessions.Append wrote.
func ReadSessions(reader *wire.Reader) (sessions Sessions) {
	for range reader.Count(8) {
		sessions = append(sessions, Session(reader.Uint64()))
	}
	return sessions
}

// computeNextSessions returns the sessions after a round that has decided registrations. A new key starts without one.
func (c RoundContext) computeNextSessions(registrations []Registration, nextConfig *genesis.Config) Sessions {
	next := make(Sessions, len(c.Config.Members))
	copy(next, c.Sessions)
	for _, registration := range registrations {
		if registration.NamesSession() {
			next[registration.Participant] = registration.Session
		}
	}
	for index, member := range c.Config.Members {
		if nextMember := nextConfig.Members[index]; nextMember.Removed || nextMember.PublicKey != member.PublicKey {
			next[index] = 0
		}
	}
	return next
}

// RegistrationSize is the length of an encoded Registration.
const RegistrationSize = 4 + 8 + 4 + 8 + len(signing.Signature{})

// Registration is a process's request that the decision of Round names its Session.
type Registration struct {
	Participant genesis.Participant
	Round       uint64
	// Generation exceeds that of every earlier registration that the process knows.
	Generation uint32
	Session    Session
	Signature  signing.Signature
}

// NewDeparture returns the unsigned notice that participant is inactive after round. It is the least Registration, so a
// process that starts in that round outranks it.
func NewDeparture(participant genesis.Participant, round uint64) Registration {
	return Registration{Participant: participant, Round: round}
}

// NewAbsence returns the unsigned notice that participant will have no update in round, which therefore need not wait for
// it. A decision that includes it is as one without it.
func NewAbsence(participant genesis.Participant, round uint64) Registration {
	return Registration{Participant: participant, Round: round, Generation: 1}
}

// NamesSession is false for a departure and an absence, which change no session.
func (r Registration) NamesSession() bool { return r.Session != 0 }

// IsDeparture reports whether r is the result of NewDeparture.
func (r Registration) IsDeparture() bool { return !r.NamesSession() && r.Generation == 0 }

// IsAbsence reports whether r is the result of NewAbsence, or has a later generation.
func (r Registration) IsAbsence() bool { return !r.NamesSession() && r.Generation > 0 }

// Compare orders the registrations of one participant, whatever their signatures. A round decides the greatest that it sees.
func (r Registration) Compare(other Registration) int {
	return cmp.Or(cmp.Compare(r.Round, other.Round), cmp.Compare(r.Generation, other.Generation), cmp.Compare(r.Session, other.Session))
}

func (r Registration) appendFields(message signing.Message) signing.Message {
	return message.Uint32(uint32(r.Participant)).Uint64(r.Round).Uint32(r.Generation).Uint64(uint64(r.Session))
}

// Message returns the signed bytes.
func (r Registration) Message(networkID signing.Hash) signing.Message {
	return r.appendFields(signing.NewMessage("registration", networkID))
}

// Sign returns r with the signature of key.
func (r Registration) Sign(networkID signing.Hash, key *signing.PrivateKey) Registration {
	r.Signature = key.Sign(r.Message(networkID))
	return r
}

// Verify checks that a member of config has signed r.
func (r Registration) Verify(config *genesis.Config) error {
	if !config.IsActive(r.Participant) || !config.Verifier(r.Participant).Verify(r.Message(config.NetworkID), r.Signature) {
		return fmt.Errorf("the registration of participant %d in round %d has no valid signature", r.Participant, r.Round)
	}
	return nil
}

// Append appends the encoding of r to data.
func (r Registration) Append(data []byte) []byte {
	return append(r.appendFields(data), r.Signature[:]...)
}

// ReadRegistration decodes what Registration.Append wrote.
func ReadRegistration(reader *wire.Reader) Registration {
	r := Registration{
		Participant: genesis.Participant(reader.Uint32()), Round: reader.Uint64(), Generation: reader.Uint32(), Session: Session(reader.Uint64()),
	}
	reader.Fill(r.Signature[:])
	return r
}
