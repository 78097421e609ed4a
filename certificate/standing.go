package certificate

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"sort"

	"github.com/jinhollow/jinhollow/genesis"
)

const (
	// FullReputation is the Reputation of a lab whose update counts with its whole weight.
	FullReputation = 255
	// MaxPaidHarm is the largest Harm with which an accepted update earns credit.
	MaxPaidHarm = 127

	standingSize = 4
	// MaxStandingsBytes bounds the length of a valid Standings.
	MaxStandingsBytes = standingSize * genesis.MaxMembers
)

// Standing is what the other labs have measured of one lab's earlier updates.
type Standing struct {
	Participant genesis.Participant `json:"participant"`
	// Reputation multiplies the lab's weight in the aggregate, in units of 1/FullReputation.
	Reputation uint8 `json:"reputation"`
	// Harm accumulates the evidence that the lab's own updates raise the other labs' loss.
	Harm uint8 `json:"harm"`
}

// NewStanding returns the standing with which a lab starts.
func NewStanding(participant genesis.Participant) Standing {
	return Standing{Participant: participant, Reputation: FullReputation}
}

// IsPaid reports whether an accepted update of the lab earns credit.
func (s Standing) IsPaid() bool { return s.Harm <= MaxPaidHarm }

// Standings holds the Standing of every lab. It is the encoding of those that differ from NewStanding, in ascending order
// of participant, so the zero value is that of a new network and a ModelStatement stays comparable.
//
//	| participant u16, big-endian | reputation u8 | harm u8 |
type Standings string

// NewStandings encodes list, which is in ascending order of participant.
func NewStandings(list []Standing) Standings {
	var encoded []byte
	for _, standing := range list {
		if standing != NewStanding(standing.Participant) {
			encoded = append(binary.BigEndian.AppendUint16(encoded, uint16(standing.Participant)), standing.Reputation, standing.Harm)
		}
	}
	return Standings(encoded)
}

func (s Standings) decodeRecord(index int) Standing {
	record := s[index*standingSize:]
	return Standing{genesis.Participant(record[0])<<8 | genesis.Participant(record[1]), record[2], record[3]}
}

// Get returns the standing of participant.
func (s Standings) Get(participant genesis.Participant) Standing {
	count := len(s) / standingSize
	index := sort.Search(count, func(index int) bool { return s.decodeRecord(index).Participant >= participant })
	if index < count && s.decodeRecord(index).Participant == participant {
		return s.decodeRecord(index)
	}
	return NewStanding(participant)
}

// List returns the standings that differ from NewStanding.
func (s Standings) List() []Standing {
	list := make([]Standing, len(s)/standingSize)
	for index := range list {
		list[index] = s.decodeRecord(index)
	}
	return list
}

// validate checks that s is the canonical encoding of standings in a round under config.
func (s Standings) validate(config *genesis.Config) error {
	if s != "" && !config.Settings.Has(genesis.RuleStandings) {
		return fmt.Errorf("standings need protocol_version %d, but the round has %d", genesis.RuleStandings, config.Settings.ProtocolVersion)
	}
	list := s.List()
	for index, standing := range list {
		if int(standing.Participant) >= len(config.Members) || index > 0 && standing.Participant <= list[index-1].Participant {
			return fmt.Errorf("standings name participant %d at index %d, expected members in ascending order", standing.Participant, index)
		}
	}
	if NewStandings(list) != s {
		return fmt.Errorf("standings of %d bytes have a partial record or an initial standing", len(s))
	}
	return nil
}

// MarshalJSON implements json.Marshaler.
func (s Standings) MarshalJSON() ([]byte, error) { return json.Marshal(s.List()) }

// UnmarshalJSON implements json.Unmarshaler.
func (s *Standings) UnmarshalJSON(data []byte) error {
	var list []Standing
	if err := json.Unmarshal(data, &list); err != nil {
		return err
	}
	for _, standing := range list {
		if standing.Participant >= genesis.MaxMembers || standing == NewStanding(standing.Participant) {
			return fmt.Errorf("standings list %+v, expected a participant below %d without the initial standing", standing, genesis.MaxMembers)
		}
	}
	*s = NewStandings(list)
	return nil
}
