package main

import (
	"fmt"
	"os"
	"slices"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/weighted"
)

// majorityOuterRate is the default outer_rate where one lab has over half of the weight. The mean then averages little
// of that lab's noise away, and at the usual rate the network ends worse than the lab alone (journal/weights.md).
const majorityOuterRate = 0.7

// chooseOuterRate returns the default outer_rate of a roster with these weights.
func chooseOuterRate(weights []int) float64 {
	if len(weights) > 0 && 2*slices.Max(weights) > weighted.Sum(weights) {
		return majorityOuterRate
	}
	return genesis.DefaultSettings().OuterRate
}

func listWeights(members []genesis.Member) (weights []int) {
	for _, member := range members {
		weights = append(weights, member.GetWeight())
	}
	return weights
}

// checkWeightsDeclared refuses new members that would get the default weight of 1 beside weights of another unit.
func checkWeightsDeclared(existing, added []genesis.Member) error {
	isWeighted := func(member genesis.Member) bool { return !member.Removed && member.GetWeight() > 1 }
	index := slices.IndexFunc(added, func(member genesis.Member) bool { return member.Weight == nil })
	if index >= 0 && slices.ContainsFunc(slices.Concat(existing, added), isWeighted) {
		return inputErrorf("lab %q declares no weight, but others do: add \"weight = N\" to its entry, in the same unit", added[index].Name)
	}
	return nil
}

// warnAboutWeights prints what founders should know about the weights of config.
func warnAboutWeights(config *genesis.Config) {
	if !slices.ContainsFunc(config.Members, func(member genesis.Member) bool { return member.Weight != nil }) {
		fmt.Fprintln(os.Stderr, "no lab declares its compute, so all count equally. If some take far more steps per round than others, pass --weight PARTICIPANT=WEIGHT for each")
	}
	for _, warning := range config.ListWarnings() {
		fmt.Fprintln(os.Stderr, "warning:", warning)
	}
}
