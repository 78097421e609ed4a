package adversary

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/audit"
	"github.com/jinhollow/jinhollow/internal/chunkstore"
	"github.com/jinhollow/jinhollow/internal/modelstore"
	"github.com/jinhollow/jinhollow/internal/node"
	"github.com/jinhollow/jinhollow/internal/protocol/catchup"
	"github.com/jinhollow/jinhollow/internal/protocol/consensus"
	"github.com/jinhollow/jinhollow/internal/protocol/dispersal"
	"github.com/jinhollow/jinhollow/internal/protocol/gossip"
	"github.com/jinhollow/jinhollow/internal/protocol/replica"
	"github.com/jinhollow/jinhollow/internal/protocol/signer"
	"github.com/jinhollow/jinhollow/internal/testing/byzantine"
	"github.com/jinhollow/jinhollow/internal/testing/localnet/scenario"
	"github.com/jinhollow/jinhollow/internal/transport"
	"github.com/jinhollow/jinhollow/signing"
)

// Factory is the node.Factory of one node of a scenario, for localnet and the simulator alike. It wraps only the
// machines that the node's adversaries change.
type Factory struct {
	node.DefaultFactory
	Scenario *scenario.Scenario
	Node     int
	// ReportAttack is called whenever the adversary with that index acts.
	ReportAttack func(index int, round uint64)
	// FindVariant, if set, returns the stored payload that an equivocator gives to peer instead of the released one.
	FindVariant func(round uint64, peer genesis.Participant) (dispersal.Key, bool)
	// Headers are sent by a node whose lab signs without it.
	Headers HeaderQueue

	store            catchup.Store
	mutator          *mutator
	settingsOnce     sync.Once
	falseRefusalRate float64
}

// SelfSigningKinds are the lab adversaries that sign headers without their node.
var SelfSigningKinds = []string{
	scenario.AdversaryEquivocate, scenario.AdversaryLate, scenario.AdversaryMalformed, scenario.AdversaryStaleBase, scenario.AdversaryCopy,
	scenario.AdversaryStaggerKeys,
}

// HasKind reports whether the node runs an adversary of one of kinds in any round.
func (f *Factory) HasKind(kinds ...string) bool {
	return slices.ContainsFunc(f.Scenario.Adversaries, func(a scenario.Adversary) bool {
		return a.Nodes.Contains(f.Node) && slices.Contains(kinds, a.Kind)
	})
}

// FindAttack returns the index of the adversary of kind that the node runs in round.
func (f *Factory) FindAttack(round uint64, kind string) (index int, isActive bool) {
	for index := range f.Scenario.Adversaries {
		if a := &f.Scenario.Adversaries[index]; a.IncludesKind(kind) && a.Nodes.Contains(f.Node) && a.Rounds.ContainsRound(round) {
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
	var result signer.Machine
	switch {
	case f.HasKind(scenario.AdversaryTwin, scenario.AdversaryMutateMessages) || f.HasKind(SelfSigningKinds...):
		result = NewSharedKeySigner(now, options)
	case f.HasKind(scenario.AdversaryLieToJoiner):
		result = &falseRegistrar{Machine: signer.New(now, options), factory: f, withheld: map[genesis.Participant][][]byte{}}
	default:
		result = signer.New(now, options)
	}
	if m := f.getMutator(); m != nil {
		result = mutatedSigner{result, m}
	}
	return result
}

// NewCatchUp implements replica.Factory.
func (f *Factory) NewCatchUp(now time.Duration, options catchup.Options) replica.CatchUp {
	for _, neighbor := range f.Scenario.GetNodeSettings(f.Node).Neighbors {
		options.InitialUplinks = append(options.InitialUplinks, genesis.Participant(neighbor))
	}
	f.store = options.Store
	result := f.DefaultFactory.NewCatchUp(now, options)
	if f.HasKind(scenario.AdversaryFalseDeadline, scenario.AdversaryLieToJoiner) {
		result = FalseClaims{result, f.alterClaim}
	}
	if f.HasKind(SelfSigningKinds...) || f.HasKind(scenario.AdversaryEquivocateAfterAccept) {
		result = f.Headers.wrapCatchUp(result, f.store, func(peer genesis.Participant) bool {
			return f.Scenario.IsByzantine(int(peer), scenario.LastPossibleRound)
		})
	}
	if f.HasKind(scenario.AdversaryRepeatMessages) {
		result = &repeater{CatchUp: result, factory: f}
	}
	if m := f.getMutator(); m != nil {
		result = mutatedCatchUp{result, m}
	}
	return result
}

// NewDispersal implements replica.Factory.
func (f *Factory) NewDispersal(random *rand.Rand) dispersal.Protocol {
	var result dispersal.Protocol = dispersal.New(random)
	if f.HasKind(TransferKinds...) {
		result = &Transfer{Protocol: result, factory: f}
	}
	if f.HasKind(scenario.AdversaryCensor) {
		result = &falseProgress{Protocol: result, factory: f}
	}
	if m := f.getMutator(); m != nil {
		result = mutatedDispersal{result, m}
	}
	return result
}

// NewGossip implements replica.Factory.
func (f *Factory) NewGossip(consensusOptions consensus.Options, options gossip.Options) gossip.Protocol {
	var protocol gossip.Protocol
	if spec, isActive := f.findByzantineSpec(consensusOptions.Round); isActive {
		protocol = byzantine.New(spec, consensusOptions, options)
	} else if _, isActive := f.FindAttack(consensusOptions.Round, scenario.AdversaryEarlyCut); isActive {
		protocol = f.newEarlyCutter(consensusOptions, options)
	} else if m := f.getMutator(); m != nil {
		protocol = byzantine.NewEditor(m.alterDraft, consensusOptions, options)
	} else {
		protocol = gossip.New(consensusOptions, options)
	}
	if rate := f.Scenario.Gossip.ForcedEventRate; rate > 0 {
		protocol = byzantine.ForceEvents(protocol, rate)
	}
	if f.HasKind(scenario.AdversaryWrongModel) {
		protocol = WrongModel{protocol, func() bool { return f.StartAttack(consensusOptions.Round, scenario.AdversaryWrongModel) != nil }}
	}
	if m := f.getMutator(); m != nil {
		protocol = mutatedGossip{protocol, m}
	}
	return protocol
}

func (f *Factory) findByzantineSpec(round uint64) (byzantine.Spec, bool) {
	for _, kind := range byzantine.ListKinds() {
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
		return spec, true
	}
	return byzantine.Spec{}, false
}

func (f *Factory) censors(round uint64, lab genesis.Participant) bool {
	censor := f.StartAttack(round, scenario.AdversaryCensor)
	return censor != nil && f.Scenario.IsVictim(censor, int(lab))
}

// NewAuditor implements node.Factory.
func (f *Factory) NewAuditor(round *audit.Round) chunkstore.Auditor {
	if !f.HasKind(scenario.AdversaryCensor, scenario.AdversaryEndorseAll) && f.Scenario.GetNodeSettings(f.Node).FalseRefusalRate == 0 {
		return round
	}
	return auditor{round, f}
}

// NewPieceSource implements node.Factory.
func (f *Factory) NewPieceSource(chunks *chunkstore.Store) modelstore.Pieces {
	if !f.HasKind(scenario.AdversaryWrongModel) {
		return chunks
	}
	return WrongResults{chunks, func(round uint64) bool { return f.StartAttack(round, scenario.AdversaryWrongModel) != nil }}
}

// NewBlobServer implements node.Factory.
func (f *Factory) NewBlobServer(models *modelstore.Store) transport.CallHandler {
	if !f.HasKind(scenario.FullNodeAdversaryKinds...) {
		return models.ServeChunk
	}
	return CorruptBlobs(DelayBlobs(models.ServeChunk, f.GetServeDelay), f.IsLyingToJoiners)
}

// GetServeDelay returns the time after which the node answers requester's request for a chunk of round, or -1 for never.
func (f *Factory) GetServeDelay(round uint64, requester genesis.Participant) time.Duration {
	if f.censors(round, requester) || f.StartAttack(round, scenario.AdversarySilent) != nil ||
		f.StartAttack(round, scenario.AdversaryFetchOnly) != nil {
		return -1
	}
	if slow := f.StartAttack(round, scenario.AdversarySlowServe); slow != nil {
		return time.Duration(cmp.Or(slow.Factor, DefaultServeDelay) * float64(f.Scenario.Genesis.Period()))
	}
	return 0
}
