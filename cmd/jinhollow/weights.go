package main

import (
	"fmt"
	"os"
	"slices"

	"github.com/jinhollow/jinhollow/genesis"
)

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
