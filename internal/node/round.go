package node

import (
	"context"
	"fmt"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/audit"
	"github.com/jinhollow/jinhollow/internal/chunkstore"
	"github.com/jinhollow/jinhollow/internal/protocol/availability"
	"github.com/jinhollow/jinhollow/internal/protocol/consensus"
	"github.com/jinhollow/jinhollow/internal/protocol/dispersal"
	"github.com/jinhollow/jinhollow/internal/protocol/gossip"
	"github.com/jinhollow/jinhollow/internal/protocol/replica"
	"github.com/jinhollow/jinhollow/internal/protocol/signer"
	"github.com/jinhollow/jinhollow/internal/protocol/timing"
	"github.com/jinhollow/jinhollow/internal/update"
	"github.com/jinhollow/jinhollow/signing"
)

// lingerTimeout is how long a finished round still forwards gossip, so that the
// last signatures reach the neighbours without a request for the certificate.
const lingerTimeout = 2 * time.Second

// round is a node's state in one round. It belongs to the event loop, except for
// the fields that never change.
type round struct {
	number        uint64
	config        *genesis.Config
	baseModelHash signing.Hash
	context       certificate.RoundContext
	layout        *availability.Layout
	// ctx ends when the round is closed.
	ctx    context.Context
	cancel context.CancelFunc

	wal *wal
	// protocol is nil on a light node.
	protocol gossip.Protocol
	// transfer, chunks and audit exist while the node signs. audit is nil on a light node.
	transfer       *dispersal.Round
	deferredInputs []func()
	chunks         *chunkstore.Round
	audit          *audit.Round
	isSigning      bool
	// permission is the signer's, as far as the round has acted on it.
	permission signer.Permission

	timer     *replica.Timer
	lingerEnd time.Duration
	decision  *certificate.Decision
	// isLastAsMember is true if decision removes the node's key. Peers may then disconnect before they send the model certificate.
	isLastAsMember bool

	fullRoundState
}

// updateRounds closes the open round once the chain or the model has passed it,
// and opens the next when the node holds its base model.
func (n *Node) updateRounds() {
	if r := n.lingering; r != nil && n.now() >= r.lingerEnd {
		n.dropLingeringRound()
	}
	if r := n.round; r != nil && (n.finalizedRound >= r.number || n.head.CertifiedRound > r.number) {
		n.finishRound(r)
	}
	isReady := n.hasModel && n.finalizedRound == n.head.CertifiedRound && n.identity.isMember && n.diskFailure == nil
	if n.round == nil && isReady && n.head.Config.Settings.State != genesis.Ended {
		if err := n.openRound(); err != nil {
			n.handleDiskFailure(err)
		}
	}
}

func (n *Node) openRound() error {
	r := &round{number: n.head.CertifiedRound + 1, config: n.head.Config, baseModelHash: n.head.ModelHash}
	r.context = n.head.RoundContext()
	r.layout = availability.NewRoundLayout(r.context)
	wal, contents, err := openWAL(n.options.FS, r.number)
	if err != nil {
		return fmt.Errorf("open the WAL of round %d: %w", r.number, err)
	}
	r.ctx, r.cancel = context.WithCancel(n.ctx)
	r.wal = wal
	n.round = r
	r.timer = &n.timer
	r.timer.OpenRound(n.now(), r.number, timing.New(r.config))
	if n.identity.isFull {
		if err := n.startProtocol(r, contents.protocolRecords); err != nil {
			return err
		}
	}
	n.openSignerRound(r, contents.ownHeaders)
	n.catchUp.OpenRound(n.now())
	n.applyDeadline(r)
	n.updateDeadlineReports()
	n.logger.Info("round opened", "round", r.number, "base_model", r.baseModelHash.Short())
	n.emit(Event{Kind: EventOpen, Round: r.number})
	if n.head.Decision != nil {
		n.adoptDecision(r, *n.head.Decision)
	}
	n.submitApprovedChange(r)
	return nil
}

func (n *Node) startProtocol(r *round, records [][]byte) error {
	coreOptions := consensus.Options{
		RoundContext: n.head.RoundContext(), Layout: r.layout,
		Self: n.identity.participant, Key: n.options.Key,
		AdoptOwnEvents: n.signer.AdoptsOwnEvents(r.number),
	}
	gossipOptions := gossip.Options{Topology: n.mesh.Topology(), VerifyKey: func(header certificate.Header, reveal []byte) bool {
		return update.VerifyReveal(r.config.NetworkID, header, reveal)
	}}
	if hook := n.options.Hooks.NewProtocol; hook != nil {
		r.protocol = hook(coreOptions, gossipOptions)
	} else {
		r.protocol = gossip.New(coreOptions, gossipOptions)
	}
	n.aggregation.OpenRound(n.now(), r.config, r.number, coreOptions.Layout)
	if err := r.protocol.Restore(records); err != nil {
		return fmt.Errorf("restore round %d from the WAL: %w", r.number, err)
	}
	r.protocol.Tick(n.now())
	for id, p := range n.peers {
		if p.isGossipNeighbor && r.config.IsFull(id) {
			r.protocol.AddPeer(n.now(), id)
		}
	}
	return nil
}

// adoptDecision gives r its durable, certified decision.
func (n *Node) adoptDecision(r *round, decision certificate.Decision) {
	r.decision = &decision
	_, remainsMember := decision.NextConfig(r.config).FindParticipant(n.options.Key.Public())
	r.isLastAsMember = !remainsMember
	n.passDeadline(r)
	r.timer.ObserveDecision(n.now())
	if r.protocol == nil {
		return
	}
	r.table = decision.Table
	if core := r.protocol.Consensus(); core.Decision() == nil {
		if err := core.AdoptTrustedDecision(decision); err != nil {
			panic(fmt.Sprintf("node: the core refuses the certified decision of round %d: %v", r.number, err))
		}
	}
}

// advanceRound runs r's timers and output, and returns the time of its next timer.
func (n *Node) advanceRound(r *round) time.Duration {
	next := n.nextMaintenance
	if r == n.round {
		n.updateSigning(r)
	}
	if r.chunks != nil {
		n.takeChunkResults(r)
	}
	if r.protocol != nil && r.wal != nil {
		return min(next, n.advanceProtocol(r))
	}
	if deadline, isRunning := r.timer.GetDeadline(); isRunning && !r.timer.HasPassed() {
		if n.now() < deadline {
			return min(next, deadline)
		}
		n.passDeadline(r)
	}
	return next
}

func (n *Node) detachRound(r *round) {
	n.round = nil
	r.cancel()
	n.signer.CloseRound()
	n.aggregation.CloseRound(n.now())
	n.catchUp.CloseRound(n.now())
}

// finishRound closes a round whose model is certified.
func (n *Node) finishRound(r *round) {
	n.dropLingeringRound()
	n.detachRound(r)
	if r.protocol != nil {
		n.logger.Debug("gossip received", "round", r.number, "statistics", r.protocol.Statistics())
	}
	// The chunks may be the only copy until this node's aggregate is durable.
	if err := n.closeDataPlane(r, n.finalizedRound >= r.number); err != nil {
		n.handleDiskFailure(err)
	}
	if r.protocol != nil && n.diskFailure == nil {
		r.lingerEnd = n.now() + lingerTimeout
		n.lingering = r
	} else {
		r.closeWAL()
	}
}

func (r *round) closeWAL() {
	if r.wal != nil {
		r.wal.close()
		r.wal = nil
	}
}

func (n *Node) dropLingeringRound() {
	if n.lingering != nil {
		n.storeExplanations(n.lingering)
		n.lingering.closeWAL()
		n.lingering = nil
	}
}

// dropRounds discards the rounds in memory, as a crash would, and keeps their files.
func (n *Node) dropRounds() {
	n.dropLingeringRound()
	if r := n.round; r != nil {
		n.detachRound(r)
		if err := n.closeDataPlane(r, false); err != nil {
			n.logger.Warn("close the round", "round", r.number, "error", err)
		}
		r.closeWAL()
	}
}

// findGossipRound returns the round that takes gossip of the given number, or nil.
func (n *Node) findGossipRound(number uint64) *round {
	for _, r := range [...]*round{n.round, n.lingering} {
		if r != nil && r.number == number && r.protocol != nil {
			return r
		}
	}
	return nil
}
