package main

import (
	"cmp"
	"math/bits"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/signing"
)

// journal/fragment-formats.md and fragment-training.md have the reasons for these.
const (
	// maxChosenFragmentParameters keeps the memory of a node below 13 GB.
	maxChosenFragmentParameters = 1_250_000_000
	// minSplitParameters is the size of a model or fragment up to which slow links lengthen the period instead of splitting it.
	minSplitParameters = 1 << 27
	// maxChosenPeriod is the longest period that is preferred to twice the fragments, which halve the outer steps of each.
	maxChosenPeriod = 4 * time.Minute
)

// chooseSettings returns the settings of a new network with these members and tensors: the fewest fragments that its memory
// and links allow, and a period that fits them. The settings that overrides names have those values, which are valid.
func chooseSettings(members []genesis.Member, tensors []genesis.Tensor, overrides map[string]any) (genesis.Settings, error) {
	file := genesis.File{Members: members, Model: genesis.Model{Tensors: tensors}}
	var named genesis.Settings
	if err := cmp.Or(named.Override(overrides), file.Model.Validate()); err != nil {
		return named, err
	}
	fragmentCount := cmp.Or(named.FragmentCount, 1)
	isCountFree := named.FragmentCount == 0 && genesis.RuleFragments.AppliesTo(cmp.Or(named.ProtocolVersion, genesis.ProtocolVersion))
	canSplit := func() bool { return isCountFree && fragmentCount < genesis.MaxFragmentCount }
	for canSplit() && file.Model.ParameterCount() > fragmentCount*maxChosenFragmentParameters {
		fragmentCount *= 2
	}
	for ; ; fragmentCount *= 2 {
		file.Settings = newFoundingSettings(members, fragmentCount)
		if err := file.Settings.Override(overrides); err != nil {
			return named, err
		}
		file.Model.SetInitialHashes(genesis.NewFragmentHashes(make([]signing.Hash, fragmentCount)...))
		config, err := file.Build()
		if err != nil {
			return named, err
		}
		minPeriod := estimateSizing(config).minPeriod
		if minPeriod > cmp.Or(named.Period(), maxChosenPeriod) && canSplit() && countUpdatedParameters(tensors) > fragmentCount*minSplitParameters {
			continue
		}
		if named.RoundPeriod == 0 {
			// The estimate has a margin of a quarter, so it may be rounded down.
			file.Settings.RoundPeriod = max(file.Settings.RoundPeriod, genesis.Duration(min(minPeriod.Round(time.Minute), genesis.MaxPeriod)))
		}
		return file.Settings, nil
	}
}

// countUpdatedParameters omits the frozen tensors, which cause no traffic.
func countUpdatedParameters(tensors []genesis.Tensor) (count int) {
	for _, tensor := range tensors {
		if tensor.Kind != genesis.Frozen {
			count += tensor.ElementCount()
		}
	}
	return count
}

// newFoundingSettings returns the defaults of a network of fragmentCount fragments.
func newFoundingSettings(members []genesis.Member, fragmentCount int) genesis.Settings {
	settings := genesis.DefaultSettings()
	settings.OuterRate = chooseOuterRate(listWeights(members))
	if fragmentCount > 1 {
		// A result of 2 bits would round away the share of a light lab (journal/bugs/bug-narrow-result-drops-light-labs.md).
		settings.FragmentCount, settings.UpdateBits = fragmentCount, 1
		// Bans and the warm-up last as many cycles, and a cycle's seeds together are as safe as one seed of an unsplit model.
		settings.BanRounds *= uint64(fragmentCount)
		settings.HolderWarmupRounds *= uint64(fragmentCount)
		settings.HolderSecurityBits += bits.Len(uint(fragmentCount - 1))
	}
	return settings
}
