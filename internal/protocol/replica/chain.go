package replica

import (
	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/internal/protocol/catchup"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
)

func hasGrown(previous, head catchup.Head) bool {
	return head.CertifiedRound != previous.CertifiedRound || head.GetDecidedRound() != previous.GetDecidedRound()
}

func (r *Replica) isBehindStorage(stored catchup.Head) bool {
	return hasGrown(r.head, stored) || stored.FirstDamagedRound != r.head.FirstDamagedRound
}

// followChain gives the machines the certificates that were stored since the last call. Nothing else moves the node
// to another round.
func (r *Replica) followChain() {
	previous, head := r.head, r.storage.GetHead()
	if !r.isBehindStorage(head) {
		return
	}
	r.head = head
	r.handleNewDecisions()
	if head.CertifiedRound != previous.CertifiedRound {
		r.closing.RecordCertificate(r.now)
	}
	r.catchUp.SetHead(r.now, head)
	r.signer.Follow(r.now, head, r.catchUp.GetState())
	r.aggregation.SetHead(r.now, head.CertifiedRound, head.Decision)
	if previous.FirstDamagedRound == 0 && head.FirstDamagedRound != 0 {
		r.logger.Warn("the archive is damaged; fetching its certificates again", "first_round", head.FirstDamagedRound)
	}
	if head.Config != previous.Config {
		r.storage.SetConfig(head.Config)
		r.logger.Info("configuration changed", "first_round", head.Config.FirstRound, "config", head.Config.Digest.Short(),
			"full_nodes", len(head.Config.FullNodes), "state", head.Config.Settings.State)
	}
	if r.round != nil && hasGrown(previous, head) {
		r.round.progressAt = r.now
	}
}

// handleNewDecisions reports whether it has read all decisions of the head. Otherwise retryDisk continues.
func (r *Replica) handleNewDecisions() bool {
	for ; r.handledRound < r.head.GetDecidedRound(); r.handledRound++ {
		decision, err := r.storage.GetDecision(r.handledRound + 1)
		if !r.checkWrite("read the decision", r.handledRound+1, err) {
			return false
		}
		r.handleDecision(decision)
	}
	return true
}

// handleDecision takes each durable decision exactly once, in the order of the rounds.
func (r *Replica) handleDecision(decision certificate.Decision) {
	event := Event{Kind: EventDecision, Round: decision.Statement.Round, Decision: &decision}
	if round := r.round; round != nil && round.Round == event.Round {
		r.applyDecision(decision)
		event.Consensus, event.LastHeaderAt = round.consensus, round.lastHeaderAt
		r.logger.Info("round decided", "round", event.Round, "accepted", len(decision.Table.Accepted()))
	}
	r.signer.HandleDecision(r.storage.GetConfig(event.Round), decision)
	r.catchUp.HandleDecision(r.now, decision)
	r.emit(event)
}

func (r *Replica) advanceCatchUp() {
	ready := machine.Advance(r.catchUp, r.now)
	r.storeEvidence(ready.Evidence)
	r.addOutput(&ready.Output)
	r.ready.FinishedHeaders, r.ready.Conflict = ready.FinishedHeaders, ready.Conflict
	round := r.round
	if round == nil {
		return
	}
	r.followDeadline()
	if round.consensus == nil {
		return
	}
	for _, header := range ready.RoundHeaders {
		r.logIgnoredInput("header", round.consensus.AddHeader(r.now, header))
	}
	for _, evidence := range ready.RoundEvidence {
		r.logIgnoredInput("evidence", round.consensus.AddEvidence(r.now, evidence))
	}
}

// storeEvidence archives list, and the evidence that a disk failure has delayed.
func (r *Replica) storeEvidence(list []certificate.Evidence) {
	r.unsavedEvidence = append(r.unsavedEvidence, list...)
	for len(r.unsavedEvidence) > 0 && r.diskFailure == nil {
		if evidence := r.unsavedEvidence[0]; r.checkWrite("store evidence", evidence.Round, r.storage.AddEvidence(evidence)) {
			r.logger.Warn("equivocation", "participant", evidence.Participant, "round", evidence.Round)
			r.unsavedEvidence = r.unsavedEvidence[1:]
		}
	}
}

func (r *Replica) logIgnoredInput(kind string, err error) {
	if err != nil {
		r.logger.Debug(kind+" ignored", "round", r.round.Round, "error", err)
	}
}
