package reference

import (
	"math"
	"slices"

	"github.com/jinhollow/jinhollow/genesis"
)

// Lab is one member's state in "Activity".
type Lab struct {
	IsJoining, IsProvisional, IsInactive bool
	MissingRounds                        int
}

// Activity follows the tables of a network from round 1. The zero value is that before round 1.
type Activity struct {
	// Labs is indexed by participant, and holds the states after the last table.
	Labs   []Lab
	config *genesis.Config
}

// ApplyTable takes the next round, and returns its Round without updates. reasons has the reason of each member's entry, or "" for an accept.
func (a *Activity) ApplyTable(config *genesis.Config, stripeCount int, reasons []string) Round {
	a.startRound(config)
	acceptedCount, acceptedWeight := 0, int64(0)
	if config.Settings.State != genesis.Running {
		return a.newRound(stripeCount)
	}
	joiningWeight, startedWeight := 0, 0
	for participant, reason := range reasons {
		lab, weight := &a.Labs[participant], config.Weight(genesis.Participant(participant))
		if lab.IsJoining || lab.IsProvisional {
			lab.IsJoining, lab.IsProvisional = true, false
			if joiningWeight += weight; reason == "" {
				startedWeight += weight
			}
		}
		switch {
		case weight == 0:
		case reason == "":
			lab.IsInactive, lab.MissingRounds = false, 0
			acceptedCount, acceptedWeight = acceptedCount+1, acceptedWeight+int64(weight)
		case reason == "missing" && !lab.IsInactive:
			lab.MissingRounds++
		default:
			lab.MissingRounds = 0
		}
	}
	admitted := Activity{Labs: slices.Clone(a.Labs), config: config}
	if admitted.admitAll(); admitted.newRound(stripeCount).isStep(acceptedCount, acceptedWeight) {
		for participant, lab := range a.Labs {
			a.Labs[participant].IsJoining, a.Labs[participant].IsProvisional = false, lab.IsJoining && 2*startedWeight < joiningWeight
		}
	}
	return a.newRound(stripeCount)
}

func (a *Activity) admitAll() {
	for participant := range a.Labs {
		a.Labs[participant].IsJoining, a.Labs[participant].IsProvisional = false, false
	}
}

func (a *Activity) startRound(config *genesis.Config) {
	a.Labs = append(a.Labs, make([]Lab, len(config.Members)-len(a.Labs))...)
	hasCountedWeightChanged := false
	for participant := 0; a.config != nil && participant < len(a.Labs); participant++ {
		lab, before, after := &a.Labs[participant], a.config.Weight(genesis.Participant(participant)), config.Weight(genesis.Participant(participant))
		hasCountedWeightChanged = hasCountedWeightChanged || before > 0 && !lab.IsJoining && !lab.IsProvisional && before != after
		if lab.MissingRounds == 30 {
			lab.IsInactive, lab.MissingRounds = true, 0
		}
		if after == 0 || before == 0 {
			*lab = Lab{IsJoining: after > 0}
		}
	}
	if a.config = config; hasCountedWeightChanged {
		a.admitAll()
	}
}

func (a *Activity) newRound(stripeCount int) Round {
	round, rosterWeight := NewRound(a.config, stripeCount), 0
	for participant, lab := range a.Labs {
		if lab.IsJoining {
			round.Weights[participant] = 0
		} else if rosterWeight += round.Weights[participant]; lab.IsInactive {
			round.InactiveWeight += round.Weights[participant]
		}
	}
	thousandths := int(math.Round(1000 * a.config.Settings.GetMinActiveWeight()))
	for 1000*(rosterWeight-round.InactiveWeight) < thousandths*rosterWeight {
		round.InactiveWeight--
	}
	return round
}
