package replica

import (
	"fmt"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/availability"
	"github.com/jinhollow/jinhollow/internal/protocol/catchup"
	"github.com/jinhollow/jinhollow/internal/protocol/consensus"
	"github.com/jinhollow/jinhollow/internal/protocol/dispersal"
	"github.com/jinhollow/jinhollow/internal/protocol/gossip"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
	"github.com/jinhollow/jinhollow/internal/protocol/roundclock"
	"github.com/jinhollow/jinhollow/internal/protocol/signer"
	"github.com/jinhollow/jinhollow/internal/protocol/timing"
	"github.com/jinhollow/jinhollow/internal/update"
	"github.com/jinhollow/jinhollow/signing"
)

// roundState is how far the node has come in a round. It only increases, and may skip values.
//
//	To         When
//	Open       the node holds the previous round's certified model, and its key is in the roster
//	Deadline   its own timer expires, its DAG marks the deadline, or it learns that the round has closed
//	Cut        a full node has emitted its cut
//	Decided    the decision certificate is durable
//	Draining   the node holds the round's model, or the next round is certified; a full node forwards gossip for IdleTimeout
//
// A disk failure, or a lower permission from the signer, drops the round in any state. It then opens again from its WAL.
type roundState uint8

const (
	stateOpen roundState = iota
	stateDeadline
	stateCut
	stateDecided
	stateDraining
)

// round is the node's state in one round.
type round struct {
	certificate.RoundContext
	baseModelHash signing.Hash
	layout        *availability.Layout
	wal           *countingWAL
	// ownReveal is WALContents.OwnReveal. It opens the holders' copy of the own payload, even if the node has lost its own.
	ownReveal *update.Reveal

	state roundState
	// deadline is unset until the timer of round 1 starts.
	deadline machine.Deadline
	// postponement is what a saturated CPU adds to deadline.
	postponement time.Duration
	openedAt     time.Duration
	// progressAt is when the deadline passed, the chain last grew, or draining began.
	progressAt time.Duration
	permission signer.Permission
	// isLastAsMember says that the decision removes the key. Peers refuse it once the next round is decided.
	isLastAsMember bool
	// transfer exists from signer.PermitModel on. deferred holds its inputs until then.
	transfer transfer
	deferred []func(transfer)
	// estimatedLead replaces transfer.GetPublishLead while transfer is nil.
	estimatedLead time.Duration

	// The other fields are those of a full node. consensus is that of gossip.
	gossip    gossip.Protocol
	consensus *consensus.Round
	// isReplaying is true until the other machines have the output of the WAL's records, which includes the own notes.
	isReplaying bool
	// suspended is the last argument of transfer.SetFlooders.
	suspended []genesis.Participant
	// closingProof holds the NoteClosed of the first f+1 creators.
	closingProof gossip.ClosingProof
	shareLists   shareLists
	// onlineCount full nodes have announced that they sign round 1.
	onlineCount int
	// lastHeaderAt is when the last header before the deadline arrived.
	lastHeaderAt       machine.Deadline
	hasSubmittedChange bool
	hasSignedModel     bool
}

// getSchedule returns that of the open round.
func (r *Replica) getSchedule() timing.Schedule {
	return r.timing.GetSchedule(r.round.Config, r.round.PeriodState)
}

func (r *Replica) getFinalizedRound() uint64 {
	if r.model == nil {
		return 0
	}
	return r.model.Round
}

// updateRounds is the only place where a round opens, finishes or is dropped while the replica runs.
func (r *Replica) updateRounds() {
	if r.draining != nil && r.now >= r.draining.progressAt+r.timing.IdleTimeout {
		r.dropDrainingRound()
	}
	if r.isRoundFinished() {
		r.finishRound()
	}
	if r.mustDropRounds() {
		r.dropRounds()
	}
	if r.canOpenRound() {
		r.openRound()
	}
}

func (r *Replica) openRound() {
	round := &round{RoundContext: r.head.GetRoundContext(), baseModelHash: r.head.ModelHash}
	layout, err := r.options.Cache.GetLayout(round.RoundContext, r.storage)
	if r.layoutError = err; err != nil {
		return
	}
	round.layout = layout
	wal, contents, err := r.storage.OpenWAL(round.Round)
	if !r.checkWrite("open the WAL", round.Round, err) {
		return
	}
	countedWAL := newCountingWAL(wal, contents)
	round.wal, round.ownReveal, r.round = countedWAL, contents.OwnReveal, round
	r.publishedRound = 0 // The WAL says whether the header has become durable.
	signerRound := signer.Round{
		Number: round.Round, Self: r.roster.Self, BaseModelHash: round.baseModelHash, OwnHeader: contents.OwnHeader,
		CountSyncedRecords: countedWAL.getSyncedCount, HasSignedModel: func() bool { return round.hasSignedModel },
	}
	gossipRecords := r.openKeyShares(contents.Records)
	if r.roster.IsFull {
		if !r.checkWrite("replay the WAL", round.Round, r.startGossip(gossipRecords)) {
			r.dropRounds()
			return
		}
		signerRound.DAG = signer.NewDAG(round.Config, round.consensus)
		r.aggregation.OpenRound(r.now, round.Config, round.Round, round.layout)
	}
	r.signer.OpenRound(signerRound)
	r.catchUp.OpenRound(r.now)
	r.startTimer()
	round.estimatedLead = dispersal.EstimatePublishLead(r.buildTransferOptions(), r.measurements)
	r.logger.Info("round opened", "round", round.Round, "base_model", round.baseModelHash.Short())
	r.emit(Event{Kind: EventOpen, Round: round.Round})
	if r.head.Decision != nil {
		r.applyDecision(*r.head.Decision)
	}
	r.submitApprovedChange()
}

// enterState moves the open round forward to state, unless it has reached it.
func (r *Replica) enterState(state roundState) {
	round := r.round
	if round.state >= state {
		return
	}
	if round.state == stateOpen {
		round.progressAt = r.now
		// With f false samples, "no time left" from a node that has all headers could end the round before the last one has spread.
		if clock := r.catchUp.GetClock(); clock != nil && (round.consensus == nil || !round.consensus.HasAllHeaders()) {
			clock.MarkPassed()
		}
		deadline, _ := round.deadline.Get()
		r.emit(Event{Kind: EventDeadline, Round: round.Round, TimeLeft: max(deadline-r.now, -round.postponement)})
	}
	if round.state = state; state == stateCut {
		// The wait for uploads before the deadline is no stall.
		deadline, _ := round.deadline.Get()
		round.progressAt = max(round.progressAt, min(r.now, deadline))
		r.emit(Event{Kind: EventCut, Round: round.Round})
	}
}

// applyDecision gives the open round its durable, certified decision.
func (r *Replica) applyDecision(decision certificate.Decision) {
	r.enterState(stateDecided)
	r.observeClosing(roundclock.Estimated)
	r.updateTransfer(func(transfer transfer) { transfer.MarkDecided(r.now, decision.Table) })
	r.updateBlobAdmission()
	r.round.isLastAsMember = !catchup.FindRole(decision.NextConfig(r.round.Config), r.options.Key.Public()).IsMember
	if round := r.round; round.consensus != nil && round.consensus.GetDecision() == nil {
		if err := round.consensus.AdoptTrustedDecision(decision); err != nil {
			panic(fmt.Sprintf("replica: consensus refuses the certified decision of round %d: %v", round.Round, err))
		}
	}
}

func (r *Replica) advanceRounds() {
	if r.round != nil && r.isPastDeadline() {
		r.enterState(stateDeadline)
	}
	for _, round := range [...]*round{r.draining, r.round} {
		if round != nil && round.gossip != nil {
			r.advanceGossip(round)
		}
	}
}

func (r *Replica) finishRound() {
	r.dropDrainingRound()
	round := r.round
	var table certificate.Table
	// The chunks may be the only copy until this node's aggregate is durable.
	if decision, err := r.storage.GetDecision(round.Round); err == nil && r.getFinalizedRound() >= round.Round {
		table = decision.Table
	}
	if round.gossip != nil {
		r.roster.offenders.EndRound(round.Round, round.consensus.HasForks())
	}
	r.closeRound(table)
	if round.gossip == nil {
		round.wal.Close()
		return
	}
	r.logger.Debug("gossip received", "round", round.Round, "statistics", round.gossip.GetStatistics())
	// The last signatures then reach the neighbours without a request for the certificate.
	round.state, round.progressAt, r.draining = stateDraining, r.now, round
	round.consensus.DisableSigning()
}

func (r *Replica) closeRound(finalizedTable certificate.Table) {
	round := r.round
	if r.round = nil; r.signer.GetOwnHeader() != nil {
		r.publishedRound = round.Round
	}
	r.signer.CloseRound()
	r.keyShares.CloseRound()
	r.catchUp.CloseRound(r.now)
	r.aggregation.CloseRound(r.now)
	if round.transfer != nil {
		round.transfer = nil
		r.dispersal.CloseRound()
		r.checkWrite("close the payloads", round.Round, r.storage.ClosePayloads(finalizedTable))
	}
	if round.Config != r.roster.Config {
		r.dispersal.SetConfig(r.roster.Config, r.options.Cache.GetFixedLayout(r.roster.Config), r.roster.Self)
	}
}

func (r *Replica) dropDrainingRound() {
	if round := machine.Take(&r.draining); round != nil {
		round.wal.Close()
		r.emit(Event{Kind: EventDrained, Round: round.Round, Consensus: round.consensus})
	}
}

// dropRounds discards the rounds in memory, as a crash would, and keeps their files.
func (r *Replica) dropRounds() {
	r.dropDrainingRound()
	if round := r.round; round != nil {
		r.closeRound(nil)
		round.wal.Close()
	}
}

// findGossipRound returns the round that takes gossip of the given number, or nil.
func (r *Replica) findGossipRound(number uint64) *round {
	for _, round := range [...]*round{r.round, r.draining} {
		if round != nil && round.Round == number && round.gossip != nil {
			return round
		}
	}
	return nil
}

// FindConsensus returns, for reading only, the state of the open or the draining round of a full node, or nil.
func (r *Replica) FindConsensus(number uint64) *consensus.Round {
	if round := r.findGossipRound(number); round != nil {
		return round.consensus
	}
	return nil
}

// Period replaces that of RoundContext with timing.GetPeriod.
func (r *round) Period() time.Duration { return timing.GetPeriod(r.Config, r.PeriodState) }
