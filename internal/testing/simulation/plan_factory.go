package simulation

import (
	"slices"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/internal/protocol/consensus"
	"github.com/jinhollow/jinhollow/internal/protocol/gossip"
	"github.com/jinhollow/jinhollow/internal/protocol/replica"
	"github.com/jinhollow/jinhollow/internal/protocol/signer"
	"github.com/jinhollow/jinhollow/internal/testing/adversary"
	"github.com/jinhollow/jinhollow/internal/testing/byzantine"
)

// planFactory is the replica.Factory of one node of a Plan.
type planFactory struct {
	replica.DefaultFactory
	simulation *simulation
	node       *node
}

// NewSigner keeps a full node voting although its lab signs headers without it.
func (f planFactory) NewSigner(now time.Duration, options signer.Options) signer.Machine {
	if slices.Contains([]LabKind{Borderline, Withholder, Late, Equivocator, AtCut}, f.simulation.Labs[f.node.id]) {
		return adversary.IgnoreOwnHeaders(signer.New(now, options))
	}
	return signer.New(now, options)
}

func (f planFactory) NewGossip(consensusOptions consensus.Options, options gossip.Options) gossip.Protocol {
	s := f.simulation
	if consensusOptions.Round > s.RoundCount {
		return gossip.New(consensusOptions, options)
	}
	record := s.getRound(consensusOptions.RoundContext)
	if kind := s.Byzantine[int(f.node.id)]; kind != "" {
		return byzantine.New(s.buildAdversary(kind, s.network.Keys), consensusOptions, options)
	}
	return &checkedGossip{Protocol: gossip.New(consensusOptions, options), simulation: s, node: f.node, record: record}
}

// checkedGossip checks each output of an honest node's round.
type checkedGossip struct {
	gossip.Protocol
	simulation *simulation
	node       *node
	record     *roundRecord
	// knownEvidence holds the evidence that the node has learned in the round.
	knownEvidence []certificate.Evidence
}

func (g *checkedGossip) Restore(records [][]byte) error {
	err := g.Protocol.Restore(records)
	if err != nil {
		g.node.fail("node %d cannot restore its WAL: %v", g.node.id, err)
	}
	return err
}

func (g *checkedGossip) Ready() gossip.Ready {
	ready := g.Protocol.Ready()
	g.knownEvidence = append(g.knownEvidence, ready.Evidence...)
	g.simulation.checkReady(g, &ready)
	return ready
}
