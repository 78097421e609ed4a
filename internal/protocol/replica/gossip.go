package replica

import (
	"slices"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/internal/protocol/consensus"
	"github.com/jinhollow/jinhollow/internal/protocol/dispersal"
	"github.com/jinhollow/jinhollow/internal/protocol/gossip"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
	"github.com/jinhollow/jinhollow/internal/protocol/nodepb"
	"github.com/jinhollow/jinhollow/internal/protocol/roundclock"
	"github.com/jinhollow/jinhollow/internal/update"
)

func (r *Replica) startGossip(records [][]byte) error {
	round := r.round
	round.gossip = r.options.Factory.NewGossip(consensus.Options{
		RoundContext: round.RoundContext, Layout: round.layout, Self: r.roster.Self, Key: r.options.Key,
		AdoptOwnEvents: r.signer.AdoptsOwnEvents(round.Round), SignatureCache: r.options.Cache.Signatures,
		BannedForkers: r.forkers.listBanned(round.RoundContext), Tuning: r.timing,
		PeriodRequest: r.dispersal.GetPeriodRequest(r.timing, round.Config, round.PeriodState),
	}, gossip.Options{
		Topology: r.roster.mesh.GetTopology(),
		VerifyKey: func(header certificate.Header, reveal []byte) bool {
			return update.VerifyReveal(round.Config.NetworkID, header, reveal)
		},
	})
	round.consensus, round.isReplaying = round.gossip.GetConsensus(), len(records) > 0
	if err := round.gossip.Restore(records); err != nil {
		return err
	}
	round.gossip.Tick(r.now)
	for _, neighbor := range r.links.neighbors {
		if neighbor.purpose == machine.PurposeGossip {
			round.gossip.AddPeer(r.now, neighbor.id)
		}
	}
	return nil
}

func (r *Replica) advanceGossip(round *round) {
	// The next Ready drops the round, and nothing that it has signed meanwhile may leave.
	if r.mustDropRounds() {
		return
	}
	ready := machine.Advance(round.gossip, r.now)
	if !r.checkWrite("write the WAL", round.Round, persistRecords(round.wal, &ready)) {
		return
	}
	r.addOutput(&ready.Output)
	if evidence := slices.Concat(ready.Forks, ready.Evidence); len(evidence) > 0 {
		r.catchUp.AddEvidence(r.now, evidence)
		r.forkers.addEvidence(evidence)
	}
	if round == r.round {
		r.distributeItems(&ready)
		r.followConsensus(&ready.Ready)
	}
}

func persistRecords(wal *countingWAL, ready *gossip.Ready) error {
	if len(ready.Records) > 0 {
		if err := wal.AppendRecords(ready.Records); err != nil {
			return err
		}
	}
	if ready.MustSync || wal.hasUnsyncedHeader {
		return wal.Sync()
	}
	return nil
}

// distributeItems gives the other machines the headers, keys and notes of the open round.
func (r *Replica) distributeItems(ready *gossip.Ready) {
	round := r.round
	if len(ready.Headers) > 0 && round.state == stateOpen {
		round.lastHeaderAt = machine.At(r.now)
	}
	r.signer.HandleRoundOutput(r.now, ready.Ready)
	r.catchUp.AddRoundHeaders(r.now, ready.Headers)
	r.relayHeaders(ready.DelayedHeaders)
	r.aggregation.AddNotes(r.now, round.Round, ready.Notes)
	round.isReplaying = false
	if headers := ready.FetchableHeaders; len(headers) > 0 {
		r.updateTransfer(func(transfer transfer) { transfer.AddHeaders(r.now, headers) })
	}
	for _, evidence := range ready.Evidence {
		// Evidence of an earlier round hides a second header in this one, because only the first against a lab is reported.
		if len(evidence.Headers) > 0 {
			r.updateTransfer(func(transfer transfer) { transfer.AddRefusal(r.now, evidence.Participant) })
		}
	}
	r.recordOffences(&ready.Output)
	r.feedKeyShares(ready)
	for _, key := range ready.Keys {
		id := update.ID{Participant: key.Participant, PayloadHash: key.PayloadHash}
		r.updateTransfer(func(transfer transfer) {
			transfer.AddKey(r.now, dispersal.Key{ID: id, Reveal: update.Reveal(key.Reveal)})
		})
	}
	for _, note := range ready.Notes {
		switch note.Kind {
		case gossip.NoteOnline:
			r.countOnlineNode()
		case gossip.NoteModel:
			if note.Creator == r.roster.Self {
				round.hasSignedModel = true
				r.catchUp.MarkModelSigned()
			}
		case gossip.NoteClosed:
			r.addClosedNote(note)
		case gossip.NoteProgress:
			r.updateTransfer(func(transfer transfer) { transfer.AddProgressNote(r.now, note.Creator, note.Body) })
		}
	}
}

// relayHeaders submits headers to the gossip neighbours, as a light node does to its uplinks.
func (r *Replica) relayHeaders(headers []certificate.Header) {
	for _, header := range headers {
		data := nodepb.Encode(&nodepb.Message{Header: header.Append(nil)})
		for _, neighbor := range r.links.neighbors {
			if neighbor.purpose == machine.PurposeGossip {
				r.ready.Send(neighbor.id, machine.ChannelNode, data)
			}
		}
	}
}

// countOnlineNode starts the timer of round 1 once a quorum signs it.
func (r *Replica) countOnlineNode() {
	round := r.round
	if round.onlineCount++; round.onlineCount == round.Config.Quorum() && round.Round == 1 {
		r.logger.Info("a quorum of full nodes is online", "round", round.Round)
		r.catchUp.SetDeadline(r.now, r.now+round.Period(), roundclock.Observed)
		r.followDeadline()
	}
}

// followConsensus acts on the steps that the open round's DAG has taken.
func (r *Replica) followConsensus(ready *consensus.Ready) {
	round := r.round
	if ready.Deadline {
		r.enterState(stateDeadline)
	}
	if ready.DeadlineQuorum {
		r.observeClosing(roundclock.Observed)
		r.announceClosing()
	}
	if ready.DeadlineQuorum || ready.Progressed != nil || len(ready.TimelyHeaders)+len(ready.Evidence) > 0 {
		r.updateTransfer(func(transfer transfer) { transfer.HandleConsensus(r.now) })
	}
	if ready.Cut {
		r.enterState(stateCut)
	}
	if ready.ExpectedTable != nil {
		r.aggregation.ExpectTable(r.now, round.Round, *ready.ExpectedTable)
	}
	if ready.Decided != nil && round.state < stateDecided {
		r.catchUp.MarkDecidedLocally()
		if ready.Decided.Amendment != "" {
			r.catchUp.ExpectChange(r.now)
		}
		r.aggregation.Decide(r.now, *ready.Decided)
	}
	if ready.Decision != nil {
		r.checkWrite("store the decision", round.Round, r.storage.AddTrustedDecision(*ready.Decision))
	}
}

func (r *Replica) publishNote(kind gossip.NoteKind, body []byte) {
	if err := r.round.gossip.PublishNote(kind, body); err != nil {
		r.logger.Error("publish a note", "round", r.round.Round, "kind", kind, "error", err)
	}
}

func (r *Replica) maintainMesh() {
	if r.roster.mesh == nil {
		return
	}
	isStalled := len(r.links.neighbors) == 0
	if round := r.round; round != nil && round.gossip != nil {
		isStalled = isStalled || round.gossip.IsStalled(r.now) || r.isOverdue()
	}
	if peers, isChanged := r.roster.mesh.Select(r.now, isStalled); isChanged {
		r.requestGossipNeighbors(peers)
	}
}

// isOverdue reports whether the open round has waited too long for its next certificate.
func (r *Replica) isOverdue() bool {
	return r.round.state > stateOpen && r.now-r.round.progressAt > r.getSchedule().OverdueDelay()
}
