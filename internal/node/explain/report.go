package explain

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/ledger"
)

// OutcomePending is Report.Outcome until the round is decided.
const OutcomePending = "pending"

const standingAdvice = "Publish base minus trained weights, with the recipe's tokenizer, labels and learning rate. " +
	"Data that is unlike the other labs' can also lower a reputation."

// Report says why an update did or did not count. Only Outcome, Reason, PayloadHash and Reputation are certified.
type Report struct {
	Round uint64 `json:"round"`
	certificate.DecisionEntry
	Name string `json:"name"`
	// Reputation is the lab's after the round, from 0 to 1. It is nil until the model is certified.
	Reputation *float64 `json:"reputation,omitempty"`
	// Source is the full node whose record supplies the fields below. It is nil if none has one.
	Source        *genesis.Participant  `json:"source"`
	FullNodeCount int                   `json:"full_node_count"`
	Timely        bool                  `json:"timely"`
	Endorsers     []genesis.Participant `json:"endorsers"`
	// ShortStripes lists the stripes without enough endorsements.
	ShortStripes []int           `json:"short_stripes"`
	Refusals     []RefusalReport `json:"refusals"`
	// Advice says what the lab should change. It is empty for an accepted update of a lab in full standing.
	Advice string `json:"advice"`
	// Summary states all of the above in sentences, one per line.
	Summary string `json:"summary"`
}

// RefusalReport describes the refusals of one reason. Value, Limit and Detail are those of the median refusal.
type RefusalReport struct {
	Reason   string                `json:"reason"`
	Refusers []genesis.Participant `json:"refusers"`
	Value    float32               `json:"value"`
	Limit    float32               `json:"limit"`
	Detail   string                `json:"detail"`
}

// Input is what BuildReport explains.
type Input struct {
	Config      *genesis.Config
	Round       uint64
	Participant genesis.Participant
	// Value is the certified decision, or nil.
	Value *certificate.Value
	// Standing is the lab's after the round, or nil until the model is certified.
	Standing *certificate.Standing
	// IsJoining says that the lab did not count in the round's aggregate.
	IsJoining bool
	// IsPaused is ledger.IsPausedRound, and for the open round says that Config accepts no updates.
	IsPaused bool
	// Ban is the participant's latest, which may be later than Round.
	Ban certificate.Ban
	// Record, which may be nil, came from the full node Source.
	Record *Record
	Source genesis.Participant
}

// BuildReport requires that input.Participant is in input.Config.Members.
func BuildReport(input Input) Report {
	report := Report{
		Round: input.Round, DecisionEntry: certificate.DecisionEntry{Participant: input.Participant, Outcome: OutcomePending},
		Name: input.Config.Members[input.Participant].Name, FullNodeCount: len(input.Config.FullNodes),
		Endorsers: []genesis.Participant{}, ShortStripes: []int{}, Refusals: []RefusalReport{},
	}
	if input.Value != nil {
		report.DecisionEntry = certificate.NewDecisionEntry(input.Participant, *input.Value)
	}
	outcome, advice := describeOutcome(input)
	lines := []string{fmt.Sprintf("Round %d, participant %d (%q): %s.", input.Round, input.Participant, report.Name, outcome)}
	if count := input.Config.Settings.GetFragmentCount(); count > 1 {
		lines = append(lines, fmt.Sprintf("The round carries fragment %d of %d, as does round %d.", input.Config.FragmentIndex(input.Round), count, input.Round+uint64(count)))
	}
	if input.IsJoining && input.Value.Kind == certificate.Accept {
		lines, report.Reputation = append(lines, ledger.JoiningNote), new(0.0)
	} else if standing := input.Standing; standing != nil {
		report.Reputation = new(float64(standing.Reputation) / certificate.FullReputation)
		if note := ledger.DescribeStanding(*standing); note != "" {
			lines, advice = append(lines, note), cmp.Or(advice, standingAdvice)
		}
	}
	if record := input.Record; record != nil {
		report.Source, report.Timely, report.Endorsers = &input.Source, record.IsTimely, append(report.Endorsers, record.Endorsers...)
		isShort := record.HasHeader && record.Shortfall != 0 && (input.Value == nil || input.Value.Kind == certificate.Rejected)
		if isRefusedAfterEndorsement(input) {
			lines = append(lines, "Every stripe has enough endorsements, but an update also needs the approval of more than half of the full nodes.")
		} else if record.HasHeader {
			extent := map[bool]string{true: ", at least in part,"}[isShort && len(record.Endorsers) > 0]
			lines = append(lines, fmt.Sprintf("Endorsed%s by %d of %d full nodes%s.", extent, len(record.Endorsers), report.FullNodeCount, formatSet(record.Endorsers)))
		}
		if isShort {
			report.ShortStripes = slices.Collect(record.Shortfall.All())
			lines = append(lines, "Stripes without enough endorsements"+formatSet(report.ShortStripes)+".")
		}
		for _, group := range record.Refusals {
			refusal := group.Median
			report.Refusals = append(report.Refusals, RefusalReport{refusal.Reason.String(), group.Refusers, refusal.Value, refusal.Limit, refusal.GetDetail()})
			lines = append(lines, fmt.Sprintf("Refused as %s by %d%s: %s.", refusal.Reason, len(group.Refusers), formatSet(group.Refusers), refusal.GetDetail()))
		}
	}
	if report.Advice = advice; advice != "" {
		lines = append(lines, "What to change: "+advice)
	}
	if input.Record == nil {
		lines = append(lines, fmt.Sprintf("No full node that answered has a record of the endorsements; records are kept for %d rounds.", RetainedRounds))
	} else if input.Record.HasHeader {
		lines = append(lines, fmt.Sprintf("The endorsements and refusals are full node %d's record and are not certified.", input.Source))
	}
	report.Summary = strings.Join(lines, "\n")
	return report
}

// isRefusedAfterEndorsement reports whether a rejected update has passed the checks of its pieces, and failed those of the approval.
func isRefusedAfterEndorsement(input Input) bool {
	record := input.Record
	return input.Value != nil && input.Value.Kind == certificate.Rejected && record.IsTimely && record.Shortfall == 0 &&
		2*(record.CountVerdicts()-len(record.Endorsers)) >= len(input.Config.FullNodes)
}

// describeShortage returns what a rejected update with a timely header has lacked.
func describeShortage(input Input) string {
	switch record := input.Record; {
	case record != nil && record.Shortfall != 0:
		return "excluded as rejected: at least one of its stripes had too few endorsements"
	case record != nil && isRefusedAfterEndorsement(input):
		return "excluded as rejected: it had too few approvals"
	}
	return "excluded as rejected: it had too few approvals or endorsements"
}

const useOwnData = "Use training data and a random seed that differ from the other lab's."

func describeOutcome(input Input) (outcome, advice string) {
	const publishEarlier = "Publish before the round's deadline, and keep the node connected until the round is decided."
	const useOneNode = "Run exactly one node with the lab's key, and never copy its data directory. GET /v1/evidence has the proof."
	record := input.Record
	switch {
	case !input.Config.IsActive(input.Participant):
		return "the lab had been removed from the roster", ""
	case input.Config.Weight(input.Participant) == 0 && (input.Value == nil || input.Value.Kind == certificate.Missing):
		return "the member has weight 0, so it only votes", ""
	case input.Config.Settings.State == genesis.Paused && (input.Value == nil || input.Value.Kind == certificate.Missing):
		return "the run was paused, so it accepted no updates", ""
	case input.IsPaused && (input.Value == nil || input.Value.Kind == certificate.Missing):
		return "no lab published, as while the network waits for its vote on a new protocol version", ""
	case input.Value == nil && record != nil && !record.HasHeader:
		return "not decided yet, and no header has arrived", ""
	case input.Value == nil:
		return "not decided yet", ""
	}
	switch input.Value.Kind {
	case certificate.Accept:
		if input.Value.IsRepeat {
			return "accepted, with 0 credit: the lab was paid for the same update of the same base model before", ""
		}
		if !ledger.IsCreditFinal(input.Config, input.Standing != nil) {
			return "accepted; its credit is certified with the round's model", ""
		}
		standing := cmp.Or(input.Standing, new(certificate.NewStanding(input.Participant)))
		return fmt.Sprintf("accepted, with %d credit", ledger.ComputeCredit(input.Config, *input.Value, *standing)), ""
	case certificate.Missing:
		return "excluded as missing: no header reached the full nodes in time", publishEarlier
	case certificate.Equivocation:
		return "excluded for equivocation: its key signed two conflicting messages" + describeBan(input), useOneNode
	case certificate.Banned:
		return "excluded as banned, for an earlier equivocation" + describeBan(input), "Wait until the ban ends. " + useOneNode
	}
	switch {
	case record == nil:
		return describeShortage(input), ""
	case !record.IsTimely:
		return "excluded as rejected: its header came after the deadline", publishEarlier
	case record.IsDuplicate && !isRefusedAfterEndorsement(input):
		return "excluded as rejected: it has the values of another lab's accepted update, which this round's seed prefers", useOwnData
	case len(record.Refusals) > 0 && record.Refusals[0].Median.GetAdvice() != "":
		return describeShortage(input), record.Refusals[0].Median.GetAdvice()
	}
	return describeShortage(input) + " when the grace period ended; later ones do not count", publishEarlier
}

// describeBan returns "" if a later ban or a vote has replaced the one of input.Round.
func describeBan(input Input) string {
	ban := input.Ban
	if input.Round < ban.PunishedRound || input.Round > ban.LastRound || ban.LastRound == ban.PunishedRound {
		return ""
	}
	return fmt.Sprintf(", which bans it for %d rounds, through round %d", ban.LastRound-ban.PunishedRound, ban.LastRound)
}

// formatSet returns ascending values as " (0-4,9)", or "" if there are none.
func formatSet[T ~int | ~uint32](values []T) string {
	var ranges []string
	for start, end := 0, 0; start < len(values); start = end + 1 {
		for end = start; end+1 < len(values) && values[end+1] == values[end]+1; {
			end++
		}
		text := fmt.Sprint(values[start])
		if end > start {
			text += fmt.Sprint("-", values[end])
		}
		ranges = append(ranges, text)
	}
	if ranges == nil {
		return ""
	}
	return " (" + strings.Join(ranges, ",") + ")"
}
