// Package ledger derives each lab's credit from certified rounds: its weight for an accepted update that is no repeat, unless its
// standing withholds it.
package ledger

import (
	"strings"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/signing"
)

// JoiningNote describes an accepted update of a joining lab.
const JoiningNote = "The lab was joining, so its update earned credit without entering the model."

// RepeatNote describes an accepted update that its header marks as a repeat.
const RepeatNote = "The update repeats one that an earlier round has accepted, so it earned no credit."

// Entry is one lab's credit for one round.
type Entry struct {
	Round uint64 `json:"round"`
	certificate.DecisionEntry
	// Name and PublicKey are the lab's in that round. Name is untrusted text.
	Name      string            `json:"name"`
	PublicKey signing.PublicKey `json:"public_key"`
	Credit    uint64            `json:"credit"`
	// Reputation is the share of the lab's weight with which an update counted. Note says why it is lower, or the credit is.
	Reputation float64 `json:"reputation"`
	Note       string  `json:"note,omitempty"`
}

// IsCreditFinal reports whether the credit of a decided round under config is known. The standings are certified with the model.
func IsCreditFinal(config *genesis.Config, isModelCertified bool) bool {
	return isModelCertified || !config.Settings.Has(genesis.RuleStandings)
}

// ComputeCredit returns what a lab earns for its entry of a table, with its standing after that round.
func ComputeCredit(config *genesis.Config, value certificate.Value, standing certificate.Standing) uint64 {
	if value.Kind != certificate.Accept || value.IsRepeat || !standing.IsPaid() {
		return 0
	}
	return uint64(config.Weight(standing.Participant))
}

// ListEntries returns the entries of a verified round document whose credit is final. config is the Config of its round.
func ListEntries(config *genesis.Config, document certificate.RoundDocument) []Entry {
	entries := make([]Entry, len(document.Decisions))
	for index, decision := range document.Decisions {
		member, standing := config.Members[decision.Participant], document.Standings.Get(decision.Participant)
		value, _ := decision.Value() // The document is verified.
		entries[index] = Entry{
			Round: document.Round, DecisionEntry: decision, Name: member.Name, PublicKey: member.PublicKey, Credit: ComputeCredit(config, value, standing),
			Reputation: float64(standing.Reputation) / certificate.FullReputation, Note: DescribeStanding(standing),
		}
		if value.Kind == certificate.Accept && document.Activity.Get(decision.Participant).IsJoining {
			entries[index].Reputation, entries[index].Note = 0, JoiningNote
		}
		if value.IsRepeat {
			entries[index].Note = strings.TrimSpace(RepeatNote + " " + DescribeStanding(standing))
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
	// TokenCount is the sum that the lab has reported with its accepted updates. Nobody verifies it.
	TokenCount uint64 `json:"tokens"`
}

// Totals sums entries by participant.
type Totals map[genesis.Participant]Total

// Add counts entry. Entries are added in order of their rounds.
func (t Totals) Add(entry Entry) { t[entry.Participant] = t[entry.Participant].addEntry(entry) }

func (t Total) addEntry(entry Entry) Total {
	return Total{entry.Participant, entry.Name, entry.PublicKey, t.RoundCount + 1, t.Credit + entry.Credit, t.TokenCount + entry.TokenCount}
}
