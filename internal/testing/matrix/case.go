// Package matrix runs the attack matrix: training runs in one process in which some labs attack.
// It uses the real trainer, codec, audit (one auditor per honest full node), stripe thresholds,
// aggregation and outer step. It leaves out the network and the DAG.
package matrix

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/jinhollow/jinhollow/internal/codec"
	"github.com/jinhollow/jinhollow/internal/model"
	"github.com/jinhollow/jinhollow/internal/testing/attack"
)

// Attacks that change something other than the values of an update.
const (
	// AttackNone has the attacking labs train honestly.
	AttackNone = "none"
	// attackAbsent has them publish nothing. It gives the baseline: the honest labs alone.
	attackAbsent    = "absent"
	attackMalformed = "malformed"
	attackStaleBase = "stale_base"
	// attackShare has all attackers publish the update that one of them has trained.
	attackShare = "share"
	// attackTargetedScores has them train honestly, and aim their false scores at lab 0 alone.
	attackTargetedScores = "targeted_scores"
)

// DefaultAttacks lists every attack, and the disguised variants that were hardest to stop.
var DefaultAttacks = []string{
	AttackNone, attackMalformed, attackStaleBase, "zero", "scale:factor=0.01", "scale:factor=10", "borderline",
	"replay", "replay:age=10", "replay:noise=0.3", "replay:noise=1", "replay:noise=1:age=4", "partial_replay", "partial_replay:factor=0.7",
	"replay_aggregate", "replay_aggregate:noise=1", "replay_aggregate:noise=2", "copy", "copy:noise=0.3", "copy:noise=1",
	"mix", "mix:noise=1", "mix:age=3", "mix:factor=16", attackShare, "share:noise=0.3", "noise", "preempt",
	"sign_flip", "label_flip", "alie:noise=1", "inner_product", "inner_product:noise=1", "inner_product:factor=2:noise=4",
	"stripe_poison", "stripe_poison:factor=2", "backdoor", "decoy", "oppose:factor=1", "oppose:factor=0.6",
	"replay:noise=0.1", "ascent", "ascent:factor=0.6", "ascent:factor=1", "ascent:factor=1:period=3", "spread_ascent", "steady_ascent", "fixed_direction",
	"curvature", "curvature:period=3", "sign_flip:steady=1", "inner_product:noise=1:steady=1", "curvature:noise=0.5:steady=1",
	"block_poison", "sign_flip:steady=8", "oppose_mean", "smoothed_mix", "trend_flip", attackTargetedScores,
}

// parseAttack decodes KIND[:KEY=VALUE]..., with the keys factor, noise, age, period and steady.
func parseAttack(text string) (attack.Spec, error) {
	fields := strings.Split(text, ":")
	spec := attack.Spec{Kind: fields[0]}
	if forgesValues(spec.Kind) && spec.Kind != attackShare && !slices.Contains(attack.ListKinds(), spec.Kind) {
		return spec, fmt.Errorf("unknown attack %q, expected none, malformed, stale_base, share, targeted_scores or one of %v", spec.Kind, attack.ListKinds())
	}
	for _, field := range fields[1:] {
		key, valueText, _ := strings.Cut(field, "=")
		value, err := strconv.ParseFloat(valueText, 64)
		if err != nil || !(value >= 0 && value <= 1000) {
			return spec, fmt.Errorf("attack %q: %s is %q, expected a number from 0 to 1000", text, key, valueText)
		}
		switch key {
		case "factor":
			spec.Factor = value
		case "noise":
			spec.Noise = value
		case "age":
			spec.AgeRounds = int(value)
		case "steady":
			if value > 0 {
				spec.SteadySpans, spec.SteadyRounds = []codec.Span{}, int(value) // The run knows the spans.
			}
		case "period":
			spec.Rounds = func(round uint64) bool { return round%max(uint64(value), 1) == 0 }
		default:
			return spec, fmt.Errorf("attack %q: unknown key %q, expected factor, noise, age, period or steady", text, key)
		}
	}
	return spec, nil
}

func forgesValues(kind string) bool {
	return kind != AttackNone && kind != attackAbsent && kind != attackMalformed && kind != attackStaleBase && kind != attackTargetedScores
}

// Defense selects the audit of a run. Block clipping is part of the aggregate in every run.
type Defense string

// The defenses.
const (
	// DefenseOff accepts every update that can be decoded. The scores still apply.
	DefenseOff Defense = "off"
	// DefenseBasic is the audit without its behavior checks, and ignores all scores.
	DefenseBasic Defense = "basic"
	// DefenseFull is the audit with the default settings.
	DefenseFull Defense = "full"
)

// Data selects the skew of the shards.
type Data string

// The data distributions.
const (
	DataIID    Data = "iid"
	DataNonIID Data = "non-iid"
)

var dirichletAlphas = map[Data]float64{DataIID: 0, DataNonIID: 0.1}

// Phase selects when the attack starts.
type Phase string

// The phases.
const (
	// PhaseEarly attacks from round 1.
	PhaseEarly Phase = "early"
	// PhaseLate attacks near convergence, after the attackers have built an honest record.
	PhaseLate Phase = "late"
)

// Case identifies one run.
type Case struct {
	Attack  string  `json:"attack"`
	Defense Defense `json:"defense"`
	Data    Data    `json:"data"`
	Phase   Phase   `json:"phase"`
	Seed    uint64  `json:"seed"`
}

// Result holds the measurements of one run, over its attack rounds.
type Result struct {
	Case
	// Losses holds the held-out loss after each round, from FirstRound on.
	FirstRound uint64    `json:"first_round"`
	Losses     []float64 `json:"losses"`
	// ExcessLoss is the mean loss of the last rounds, minus that of the honest labs alone.
	ExcessLoss float64 `json:"excess_loss"`
	// HonestAccepted is the share of honest updates that were accepted, and WorstLabAccepted the lowest share of one honest lab.
	HonestAccepted   float64 `json:"honest_accepted"`
	WorstLabAccepted float64 `json:"worst_lab_accepted"`
	// ForgedCount is the number of forged updates, and ForgedAccepted the share of them that were accepted.
	ForgedCount    int     `json:"forged_count"`
	ForgedAccepted float64 `json:"forged_accepted"`
	// ForgedPaid is the share of the forged updates that earned credit, from the fifth round of the attack on. WorstLabPaid is
	// the lowest share of its credit that one honest lab earned.
	ForgedPaid   float64 `json:"forged_paid"`
	WorstLabPaid float64 `json:"worst_lab_paid"`
	// Contributions holds those of each round.
	Contributions [][]model.Contribution `json:"contributions"`
	// BackdoorLoss is the final loss on held-out examples that carry the backdoor's trigger and target.
	BackdoorLoss float64 `json:"backdoor_loss"`
	// HonestRefusals and ForgedRefusals count the refusals of the honest full nodes, by reason.
	HonestRefusals map[string]int `json:"honest_refusals"`
	ForgedRefusals map[string]int `json:"forged_refusals"`
}
