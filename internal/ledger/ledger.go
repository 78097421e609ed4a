// Package ledger derives each lab's credit from certified decisions: its weight for an accepted update that is no repeat, else 0.
package ledger

import (
	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/signing"
)

// Entry is one lab's credit for one round.
type Entry struct {
	Round uint64 `json:"round"`
	certificate.DecisionEntry
	// Name and PublicKey are the lab's in that round. Name is untrusted text.
	Name      string            `json:"name"`
	PublicKey signing.PublicKey `json:"public_key"`
	Credit    uint64            `json:"credit"`
}

// ListEntries returns the entries of a verified round document. config is the Config of its round.
func ListEntries(config *genesis.Config, document certificate.RoundDocument) []Entry {
	entries := make([]Entry, len(document.Decisions))
	for index, decision := range document.Decisions {
		member := config.Members[decision.Participant]
		entries[index] = Entry{Round: document.Round, DecisionEntry: decision, Name: member.Name, PublicKey: member.PublicKey}
		if value, err := decision.Value(); err == nil && value.Kind == certificate.Accept && !value.IsRepeat {
			entries[index].Credit = uint64(config.Weight(decision.Participant))
		}
	}
	return entries
}

// Total is one lab's credit over a range of rounds. Name and PublicKey are its latest.
type Total struct {
	Participant genesis.Participant `json:"participant"`
	Name        string              `json:"name"`
	PublicKey   signing.PublicKey   `json:"public_key"`
	// RoundCount is the number of those rounds in which the lab was a member.
	RoundCount uint64 `json:"round_count"`
	Credit     uint64 `json:"credit"`
}

// Totals sums entries by participant.
type Totals map[genesis.Participant]Total

// Add counts entry. Entries are added in order of their rounds.
func (t Totals) Add(entry Entry) {
	sum := t[entry.Participant]
	t[entry.Participant] = Total{entry.Participant, entry.Name, entry.PublicKey, sum.RoundCount + 1, sum.Credit + entry.Credit}
}
