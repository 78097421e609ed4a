package scenario

import (
	"cmp"
	"slices"
)

// LabAdversaryKinds misbehave in what a lab publishes. Their node is otherwise honest.
var LabAdversaryKinds = []string{
	"equivocate", "equivocate_after_accept", "withhold", "late", "malformed", "sign_flip", "scale", "zero", "noise",
	"label_flip", "ascent", "spread_ascent", "steady_ascent", "curvature", "fixed_direction",
	"alie", "inner_product", "backdoor", "stripe_poison", "replay", "replay_aggregate", "stale_base", "copy",
	"decoy", "preempt", "oppose", "mix", "partial_replay", "borderline", "drip", "withhold_key", "withhold_piece",
	"stagger_keys",
}

// FullNodeAdversaryKinds deviate from the protocol of a full node, and count against the fault bound f.
var FullNodeAdversaryKinds = []string{
	"silent", "endorse_all", "censor", "fork", "fork_bomb", "event_flood", "split_votes", "frame", "repeat_messages",
	"wrong_model", "slow_serve", "fetch_only", "lie_to_joiner", "false_deadline", "twin", "mutate_messages", "early_cut",
}

// Adversary makes Nodes misbehave in Rounds. Zero values select the kind's defaults.
type Adversary struct {
	Kind      string    `toml:"kind"`
	Nodes     Set       `toml:"nodes"`
	Rounds    Set       `toml:"rounds"`
	Factor    float64   `toml:"factor"`
	Noise     float64   `toml:"noise"`
	AgeRounds uint64    `toml:"age_rounds"`
	Victims   *Set      `toml:"victims"`
	Shares    []float64 `toml:"shares"`
	Branches  int       `toml:"branches"`
	// Surround replaces Nodes by all the neighbours of this lab.
	Surround *int `toml:"surround"`
}

func (a *Adversary) applyDefaults() {
	a.AgeRounds = cmp.Or(a.AgeRounds, 1)
	if a.Kind == "equivocate" && len(a.Shares) == 0 {
		a.Shares = []float64{0.5, 0.5}
	}
}

// IncludesKind reports whether the adversary does what one of kind does.
func (a *Adversary) IncludesKind(kind string) bool {
	return a.Kind == kind || a.Kind == AdversaryStaggerKeys && kind == AdversaryMalformed
}

// IsFullNodeKind reports whether the adversary deviates from the protocol of a full node.
func (a *Adversary) IsFullNodeKind() bool { return slices.Contains(FullNodeAdversaryKinds, a.Kind) }

// IsHonest reports whether node has been no adversary up to and including round.
func (s *Scenario) IsHonest(node int, round uint64) bool {
	return !slices.ContainsFunc(s.Adversaries, func(a Adversary) bool {
		return a.Nodes.Contains(node) && uint64(a.Rounds.GetMinimum()) <= round
	})
}

// IsByzantine reports whether node has been a full-node adversary up to and including round.
func (s *Scenario) IsByzantine(node int, round uint64) bool {
	return slices.ContainsFunc(s.Adversaries, func(a Adversary) bool {
		return a.Nodes.Contains(node) && uint64(a.Rounds.GetMinimum()) <= round && a.IsFullNodeKind()
	})
}

// HasAdversary reports whether node runs an adversary of one of kinds in round.
func (s *Scenario) HasAdversary(node int, round uint64, kinds ...string) bool {
	return slices.ContainsFunc(s.Adversaries, func(a Adversary) bool {
		return a.Nodes.Contains(node) && a.Rounds.ContainsRound(round) && slices.Contains(kinds, a.Kind)
	})
}

// IsVictim reports whether adversary attacks node. By default it attacks every
// lab that is never an adversary.
func (s *Scenario) IsVictim(adversary *Adversary, node int) bool {
	if adversary.Victims != nil {
		return adversary.Victims.Contains(node)
	}
	return s.IsHonest(node, LastPossibleRound)
}

// ListVictims returns the labs that adversary attacks.
func (s *Scenario) ListVictims(adversary *Adversary) []int {
	return slices.DeleteFunc(new(Set).ListBelow(s.Labs), func(node int) bool { return !s.IsVictim(adversary, node) })
}

// IsLeftToTrainer reports whether adversary only marks its labs as dishonest,
// because an external trainer produces their updates.
func (s *Scenario) IsLeftToTrainer(adversary *Adversary) bool {
	return s.Model.Trainer == TrainerExternal && !adversary.IsFullNodeKind()
}

// SignsConflicts reports whether the adversary may produce evidence against itself.
func (a *Adversary) SignsConflicts() bool {
	return slices.Contains([]string{"equivocate", "equivocate_after_accept", "fork", "fork_bomb", "split_votes", "frame", "twin"}, a.Kind)
}
