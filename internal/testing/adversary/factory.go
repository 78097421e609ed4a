package adversary

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/catchup"
	"github.com/jinhollow/jinhollow/internal/protocol/consensus"
	"github.com/jinhollow/jinhollow/internal/protocol/dispersal"
	"github.com/jinhollow/jinhollow/internal/protocol/gossip"
	"github.com/jinhollow/jinhollow/internal/protocol/replica"
	"github.com/jinhollow/jinhollow/internal/protocol/signer"
	"github.com/jinhollow/jinhollow/internal/testing/byzantine"
	"github.com/jinhollow/jinhollow/internal/testing/localnet/scenario"
	"github.com/jinhollow/jinhollow/signing"
)

// Factory is the replica.Factory of one node of a scenario, for localnet and the simulator alike. It wraps only the
// machines that the node's adversaries change.
type Factory struct {
	replica.DefaultFactory
	Scenario *scenario.Scenario
	Node     int
	// ReportAttack is called whenever the adversary with that index acts.
	ReportAttack func(index int, round uint64)
	// FindVariant is that of Transfer.
	FindVariant func(round uint64, peer genesis.Participant) (dispersal.Key, bool)
	// EditSpec, if set, changes the parameters of an adversary of package byzantine.
	EditSpec func(*byzantine.Spec)

	store catchup.Store
}

// SelfSigningKinds are the lab adversaries that sign headers without their node.
var SelfSigningKinds = []string{"equivocate", "equivocate_after_accept", "withhold", "late", "malformed", "stale_base", "copy"}

// HasKind reports whether the node runs an adversary of one of kinds in any round.
func (f *Factory) HasKind(kinds ...string) bool {
	return slices.ContainsFunc(f.Scenario.Adversaries, func(a scenario.Adversary) bool {
		return a.Nodes.Contains(f.Node) && slices.Contains(kinds, a.Kind)
	})
}

// FindAttack returns the index of the adversary of kind that the node runs in round.
func (f *Factory) FindAttack(round uint64, kind string) (index int, isActive bool) {
	for index := range f.Scenario.Adversaries {
		if a := &f.Scenario.Adversaries[index]; a.Kind == kind && a.Nodes.Contains(f.Node) && a.Rounds.ContainsRound(round) {
			return index, true
		}
	}
	return 0, false
}

// StartAttack returns the adversary of kind that the node runs in round, or nil, and reports that it acts.
func (f *Factory) StartAttack(round uint64, kind string) *scenario.Adversary {
	index, isActive := f.FindAttack(round, kind)
	if !isActive {
		return nil
	}
	f.ReportAttack(index, round)
	return &f.Scenario.Adversaries[index]
}

// NewSigner implements replica.Factory.
func (f *Factory) NewSigner(now time.Duration, options signer.Options) signer.Machine {
	if f.HasKind("twin") || f.HasKind(SelfSigningKinds...) {
		return NewSharedKeySigner(now, options)
	}
	if f.HasKind("lie_to_joiner") {
		return falseRegistrar{signer.New(now, options), f}
	}
	return signer.New(now, options)
}

// NewCatchUp implements replica.Factory.
func (f *Factory) NewCatchUp(now time.Duration, options catchup.Options) replica.CatchUp {
	for _, neighbor := range f.Scenario.GetNodeSettings(f.Node).Neighbors {
		options.InitialUplinks = append(options.InitialUplinks, genesis.Participant(neighbor))
	}
	if f.store = options.Store; f.HasKind("false_deadline", "lie_to_joiner") {
		return falseClaims{catchup.New(now, options), f}
	}
	return catchup.New(now, options)
}

// NewDispersal implements replica.Factory.
func (f *Factory) NewDispersal(random *rand.Rand) dispersal.Protocol {
	if !f.HasKind(TransferKinds...) {
		return dispersal.New(random)
	}
	return &Transfer{Protocol: dispersal.New(random), Scenario: f.Scenario, ReportAttack: f.ReportAttack, FindVariant: f.FindVariant}
}

// NewGossip implements replica.Factory.
func (f *Factory) NewGossip(consensusOptions consensus.Options, options gossip.Options) gossip.Protocol {
	var protocol gossip.Protocol
	if spec, isActive := f.findByzantineSpec(consensusOptions.Round); isActive {
		protocol = byzantine.New(spec, consensusOptions, options)
	} else {
		protocol = gossip.New(consensusOptions, options)
	}
	if rate := f.Scenario.Gossip.ForcedEventRate; rate > 0 {
		protocol = byzantine.ForceEvents(protocol, rate)
	}
	if f.HasKind("wrong_model") {
		protocol = WrongModel{protocol, func() bool { return f.StartAttack(consensusOptions.Round, "wrong_model") != nil }}
	}
	return protocol
}

func (f *Factory) findByzantineSpec(round uint64) (byzantine.Spec, bool) {
	for _, kind := range byzantine.Kinds() {
		index, isActive := f.FindAttack(round, kind)
		if !isActive {
			continue
		}
		adversary := &f.Scenario.Adversaries[index]
		spec := byzantine.Spec{
			Kind: kind, Seed: f.Scenario.Seed, Branches: adversary.Branches, Victims: f.Scenario.ListParticipants(adversary.Victims),
			Colluders: map[genesis.Participant]*signing.PrivateKey{}, OnAct: func() { f.ReportAttack(index, round) },
		}
		for _, colluder := range f.Scenario.ListParticipants(&adversary.Nodes) {
			spec.Colluders[colluder] = f.Scenario.DeriveKey(int(colluder))
		}
		if f.EditSpec != nil {
			f.EditSpec(&spec)
		}
		return spec, true
	}
	return byzantine.Spec{}, false
}

// GetServeDelay returns the time after which the node answers requester's call for a blob of round, or -1 for never.
func (f *Factory) GetServeDelay(round uint64, requester genesis.Participant) time.Duration {
	censor := f.StartAttack(round, "censor")
	isCensored := censor != nil && f.Scenario.IsVictim(censor, int(requester))
	if isCensored || f.StartAttack(round, "silent") != nil || f.StartAttack(round, "fetch_only") != nil {
		return -1
	}
	if slow := f.StartAttack(round, "slow_serve"); slow != nil {
		return time.Duration(cmp.Or(slow.Factor, DefaultServeDelay) * float64(f.Scenario.Genesis.Period()))
	}
	return 0
}
